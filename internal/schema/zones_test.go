package schema

import (
	"bytes"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/zoneinfo"
)

func TestZonesFollowTheLawsOf2026(t *testing.T) {
	for zone, want := range map[string]int64{"America/Vancouver": 5, "America/Edmonton": 6, "America/Winnipeg": 7, "Africa/Casablanca": 12} {
		s := parseDeriving(t, "date(time, 'America/New_York')", "hour(time, '"+zone+"')")
		row, event := make(Row, s.RowLen()), eventAtDawn()
		event.Time = time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
		if _, err := s.Bind(row, event); err != nil || row[s.AnyField("day").ID].Int() != want {
			t.Errorf("at noon in UTC the hour in %s is %v, want %d: %v", zone, row[s.AnyField("day").ID], want, err)
		}
	}
}

func TestAZoneIsOutdatedOnlyIfItsOffsetsDiffer(t *testing.T) {
	newYork, _ := zoneinfo.Rules("America/New_York")
	if !haveSameOffsets(newYork, bytes.ReplaceAll(newYork, []byte("EDT"), []byte("XDT"))) {
		t.Error("another abbreviation counts as a change")
	}
	if haveSameOffsets(newYork, bytes.Replace(newYork, []byte("M3.2.0"), []byte("M3.3.0"), 1)) {
		t.Error("a later start of summer time in future years doesn't count")
	}
}
