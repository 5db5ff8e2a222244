package consume

import (
	"slices"
	"strconv"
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

func TestABotGetsItsFirstAndLastRecordsCheckedAndCostsItsNeighboursNone(t *testing.T) {
	const botRecords = 1000
	for _, isBehind := range []bool{false, true} {
		now := time.Now()
		var all, bot []*candidate
		record := func(key string) *candidate {
			all = append(all, &candidate{keys: []string{key}, decoded: api.Event{Time: now}})
			return all[len(all)-1]
		}
		for i := range botRecords {
			if bot = append(bot, record("bot")); i%100 == 50 {
				record(strconv.Itoa(i))
				record(strconv.Itoa(i))
			}
		}
		findSurplus(all)
		waves := 0
		for rest := all; len(rest) > 0; waves++ {
			rest = rest[len(cutWave(rest, now.UnixMilli(), isBehind || waves >= maxOrderedWaves)):]
		}
		isUnchecked := func(c *candidate) bool { return c.err != nil }
		if isUnchecked(bot[botRecords-1]) || waves > maxTurnsOfKey+botRecords/100+1 {
			t.Errorf("behind %t: after %d waves, the bot's last record has %v", isBehind, waves, bot[botRecords-1].err)
		}
		others := slices.DeleteFunc(all, func(c *candidate) bool { return slices.Contains(bot[maxTurnsOfKey:], c) })
		if i := slices.IndexFunc(others, isUnchecked); i >= 0 && !isBehind {
			t.Errorf("a record of %s was not checked", others[i].keys[0])
		}
	}
}
