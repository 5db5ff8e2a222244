package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// judgeAnswers checks the values of all reads of one entity.
func (j *judge) judgeAnswers(l *ledger) {
	j.judgeAudited(l)
	byObject := map[string][]reading{}
	for _, r := range l.readings {
		byObject[r.Object] = append(byObject[r.Object], r)
	}
	for _, name := range slices.Sorted(maps.Keys(byObject)) {
		o, readings := objects[objectKey{l.entity, name}], byObject[name]
		least := sweep(o, l.updates, readings, func(u *update) history.Instant { return u.acked }, reading.owed)
		if o.sequence {
			j.judgeSequences(l, readings, least)
			continue
		}
		most := sweep(o, l.updates, readings,
			func(u *update) history.Instant { return u.sent }, func(r reading) history.Instant { return r.call.End })
		for i, r := range readings {
			j.judgeBounds(r, l.withOwnEvent(r, o, least[i]), most[i])
		}
		totals := l.wholeTotals(readings)
		j.judgeShown(totals)
		j.judgePositions(totals)
		if name == "attempts" {
			j.judgeRacingChecks(l, totals)
		}
	}
}

// judgeAudited checks that the entity was read back after its last
// acknowledged write. Without that, a lost write could go unseen.
func (j *judge) judgeAudited(l *ledger) {
	last := history.Instant(-1)
	for _, u := range l.updates {
		if u.acked != never {
			last = max(last, u.acked)
		}
	}
	if last < 0 {
		return
	}
	audited := slices.ContainsFunc(l.readings, func(r reading) bool {
		return r.call.Purpose == history.Audit && r.owed() > last
	})
	j.expect(Recovers, audited, func() string {
		return fmt.Sprintf("%s %s could not be read back after the last write", l.entity, l.key)
	})
}

func (j *judge) judgeBounds(r reading, least, most int64) {
	j.expect(r.shortfall(), r.Value >= least, func() string {
		return fmt.Sprintf("%s is short: %d had been acknowledged", j.describe(r), least)
	})
	j.expect(Once, r.Value <= most, func() string {
		return fmt.Sprintf("%s is too high: only %d had been sent and not rejected", j.describe(r), most)
	})
}

// ownUpdate returns the update that the reading's call saved first, or nil.
func (l *ledger) ownUpdate(r reading) *update {
	if len(r.call.Writes) != 1 {
		return nil
	}
	i, found := slices.BinarySearchFunc(l.updates, r.call.Writes[0].Event, func(u *update, index int) int {
		return cmp.Compare(u.index, index)
	})
	if !found || !r.saves(l.updates[i]) {
		return nil
	}
	return l.updates[i]
}

// withOwnEvent raises a lower bound by the event that the same check saved.
func (l *ledger) withOwnEvent(r reading, o object, least int64) int64 {
	u := l.ownUpdate(r)
	switch {
	case u == nil || u.acked < r.owed() || u.TimeMs < r.FromMs:
		return least
	case o.member == nil:
		return least + o.weight(u.Event)
	case r.Member == "" || r.Member == o.member(u.Event):
		return max(least, o.weight(u.Event))
	}
	return least
}

// wholeTotals returns the readings whose window holds every event that the
// entity may have. Their values can only grow, so they can be compared.
func (l *ledger) wholeTotals(readings []reading) []reading {
	oldest := int64(math.MaxInt64)
	for _, u := range l.updates {
		if u.sent != never {
			oldest = min(oldest, u.TimeMs)
		}
	}
	return slices.DeleteFunc(slices.Clone(readings), func(r reading) bool { return r.Member != "" || r.FromMs > oldest })
}

// judgeShown checks that what a primary has shown, every later primary read
// shows, and that the audit shows what any copy has shown.
func (j *judge) judgeShown(totals []reading) {
	byEnd := slices.SortedFunc(slices.Values(totals), func(a, b reading) int { return cmp.Compare(a.call.End, b.call.End) })
	byStart := slices.SortedFunc(slices.Values(totals), func(a, b reading) int { return cmp.Compare(a.call.Start, b.call.Start) })
	var highest, highestPrimary *reading
	for _, r := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].call.End < r.call.Start; byEnd = byEnd[1:] {
			earlier := &byEnd[0]
			if highest == nil || earlier.Value > highest.Value {
				highest = earlier
			}
			if earlier.Role == history.RolePrimary && (highestPrimary == nil || earlier.Value > highestPrimary.Value) {
				highestPrimary = earlier
			}
		}
		floor := highestPrimary
		if r.call.Purpose == history.Audit {
			floor = highest
		}
		if floor != nil && !r.call.Secondary {
			j.expect(r.shortfall(), r.Value >= floor.Value, func() string {
				return fmt.Sprintf("%s went back from %s", j.describe(r), j.describe(*floor))
			})
		}
	}
}

// judgePositions checks that a later position never holds less, whichever
// copies answer. It fails when copies diverge, or show what isn't committed.
func (j *judge) judgePositions(totals []reading) {
	// Equal positions may differ by an entry that is being applied.
	sorted := slices.SortedFunc(slices.Values(totals), func(a, b reading) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Value, b.Value))
	})
	for i := 1; i < len(sorted); i++ {
		earlier, later := sorted[i-1], sorted[i]
		j.expect(Durable, later.Value >= earlier.Value, func() string {
			return fmt.Sprintf("%s holds less than the earlier position of %s", j.describe(later), j.describe(earlier))
		})
	}
}

// judgeRacingChecks checks that, of the checks that save an event on one card,
// the k-th saved sees at least k.
func (j *judge) judgeRacingChecks(l *ledger, totals []reading) {
	var racing []reading
	counted := map[*update]bool{}
	for _, r := range totals {
		if u := l.ownUpdate(r); u != nil && !counted[u] {
			counted[u] = true
			racing = append(racing, r)
		}
	}
	slices.SortFunc(racing, func(a, b reading) int { return cmp.Compare(a.Value, b.Value) })
	for i, r := range racing {
		j.expect(Fresh, r.Value > int64(i), func() string {
			return fmt.Sprintf("%s: %d checks each saved an event and saw no more than that", j.describe(r), i+1)
		})
	}
}
