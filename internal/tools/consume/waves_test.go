package consume

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestHowRecordsAreCutIntoWaves(t *testing.T) {
	// Each word is a record, and each letter one of its keys. A record with ! is too old, and one with ? is out of turn.
	for _, test := range []struct {
		shortOfTime bool
		waves       string
	}{
		{false, "a b cd | d a | a"},
		{false, "a! a! b | a"},
		{false, "a a! | a"},
		{true, "a ab? b? c a! c?"},
	} {
		now := time.Now()
		var rest []*candidate
		for word := range strings.FieldsSeq(strings.ReplaceAll(test.waves, "|", "")) {
			c := &candidate{keys: strings.Split(strings.TrimRight(word, "!?"), ""), decoded: api.Event{Time: now}}
			if strings.HasSuffix(word, "!") {
				c.decoded.Time = now.Add(-api.MaxLateness)
			}
			rest = append(rest, c)
		}
		var got []string
		for len(rest) > 0 {
			wave := cutWave(rest, now.UnixMilli(), test.shortOfTime)
			for _, c := range wave {
				got = append(got, strings.Join(c.keys, "")+map[*api.Error]string{errTooOldToCheck: "!", errNotInTurn: "?"}[c.err])
			}
			got, rest = append(got, "|"), rest[len(wave):]
		}
		if got := strings.Join(got[:len(got)-1], " "); got != test.waves {
			t.Errorf("got %q, want %q", got, test.waves)
		}
	}
}
