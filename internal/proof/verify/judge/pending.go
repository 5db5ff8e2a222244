package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// latenessDoubt is how far past the limit of lateness a check that saves after may still count an event.
	latenessDoubt = time.Second
	// raceSpan is within the time for which a primary counts a check's event, whatever becomes of the write.
	raceSpan = 1500 * time.Millisecond
)

// provisional reports whether the answer may count events that are never saved, so that no other answer is bound by it.
func (r reading) provisional() bool { return r.call.SaveAfter }

func withoutProvisional(readings []reading) []reading {
	return slices.DeleteFunc(slices.Clone(readings), reading.provisional)
}

// surelyOnTime reports whether no clock can have taken an update for late before a call ended.
func (j *judge) surelyOnTime(u *update, c *history.Call) bool {
	return j.WallMs(c.End+clockTolerance)-u.TimeMs < lateLimit.Milliseconds()
}

// perhapsOnTime reports whether an update's first try was near enough to being on time for a check to count it.
func (j *judge) perhapsOnTime(u *update) bool {
	const doubt = clockTolerance + latenessDoubt
	return j.WallMs(u.sent-doubt-lateLimit) <= u.TimeMs && u.TimeMs <= j.WallMs(u.sent+doubt+earlyLimit)
}

// judgeRacingAfter checks that, of the checks that save after on one card and that one primary answers in one epoch, the
// k-th sees at least k events beyond those that were acknowledged before.
func (j *judge) judgeRacingAfter(l *entityHistory, spec *workload.Object, totals []reading) {
	type racer struct {
		reading
		own *update
	}
	var racers []racer
	for _, r := range totals {
		u := l.ownUpdate(r)
		isNew := u != nil && !slices.ContainsFunc(racers, func(other racer) bool { return other.own == u })
		if isNew && r.provisional() && r.Role == history.RolePrimary && spec.Takes(u.restated) && j.surelyOnTime(u, r.call) {
			racers = append(racers, racer{r, u})
		}
	}
	slices.SortFunc(racers, func(a, b racer) int { return cmp.Compare(a.Value, b.Value) })
	for _, first := range racers {
		start, least := first.call.Start, int64(0)
		for _, u := range l.updates {
			if u.acked < start && spec.Takes(u.restated) {
				least++
			}
		}
		for _, r := range racers {
			if r.Epoch != first.Epoch || r.call.Start < start || r.call.End > start+raceSpan || r.own.acked < start {
				continue
			}
			least++
			if r.own != first.own {
				j.Seen["races of checks that save after"]++
			}
			j.expect(Fresh, r.Value >= least, func() string {
				return fmt.Sprintf("%s: with the checks that raced it in its epoch, it should have seen %d", j.describe(r.reading), least)
			})
		}
	}
}
