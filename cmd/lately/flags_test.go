package main

import (
	"testing"
	"time"
)

// The advice after a loss can name a period from the beginning of time.
func TestARepairMayStartIn1970(t *testing.T) {
	for text, want := range map[string]int64{"1970-01-01T00:00:00Z": 0, "2027-01-05T12:00:00Z": 1799150400000, "1799150400000": 1799150400000} {
		var start time.Time
		if err := (startFlag{timeFlag{&start}}).Set(text); err != nil || start.IsZero() || start.UnixMilli() != want {
			t.Errorf("%s was read as %v: %v", text, start, err)
		}
	}
	if (startFlag{timeFlag{new(time.Time)}}).Set("1799150400") == nil {
		t.Error("Unix seconds were taken")
	}
}
