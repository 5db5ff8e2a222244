package server

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAVoidedLogIsLostFromWhereTheHistoriesParted(t *testing.T) {
	const end, nothing = 500, 0
	for name, c := range map[string]struct {
		voided, surviving []int64
		lostFrom          int64
	}{
		"it ended before the recovery":             {nil, []int64{600}, nothing},
		"it outlasted the recovery":                {nil, []int64{200}, 200},
		"it outlasted two":                         {nil, []int64{200, 400}, 200},
		"it outlasted only the first of two":       {nil, []int64{200, 600}, 200},
		"both have been through an earlier one":    {[]int64{100}, []int64{100, 200}, 200},
		"it ended between two":                     {[]int64{100}, []int64{100, 600}, nothing},
		"it was recovered after the other side":    {[]int64{300}, []int64{200}, 200},
		"it was recovered, and the other one late": {[]int64{300}, []int64{600}, 300},
		"the last release made the recovery":       {nil, nil, nothing},
	} {
		got, outlasted := logEnd{end, c.voided}.afterParting(c.surviving)
		if outlasted != (c.lostFrom != nothing) || outlasted && got != (codec.Period{From: c.lostFrom, To: end}) {
			t.Errorf("%s: got %v, %v; want a loss from %d", name, got, outlasted, c.lostFrom)
		}
	}
}
