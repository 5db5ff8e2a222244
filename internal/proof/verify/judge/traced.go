package judge

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// searchLimit bounds the linearizability search for one card. A traced card has
// a dozen events at most, so a search that takes this long is itself a failure.
const searchLimit = 30 * time.Second

// eventSet is a set of a traced card's events: the sum of their amounts.
type eventSet int64

// growingSet is the sequential specification of a traced card. A write's input
// is its event; a read has no input, and its output is the whole set.
var growingSet = porcupine.Model{
	Init: func() any { return eventSet(0) },
	Step: func(state, input, output any) (bool, any) {
		if event, isWrite := input.(eventSet); isWrite {
			return true, state.(eventSet) | event
		}
		return state == output, state
	},
}

// judgeTraced checks a card whose spend names the events that it holds.
func (j *judge) judgeTraced(l *entityHistory) {
	if l.entity != history.Card || len(l.updates) == 0 || !l.updates[0].Traced {
		return
	}
	totals := l.wholeTotals(l.readings)
	sets := slices.DeleteFunc(slices.Clone(totals), func(r reading) bool { return r.Object != "spend" })
	for _, r := range sets {
		j.judgeMembers(l, r)
		for _, other := range totals {
			if other.call == r.call && other.Object == "attempts" {
				j.expect(Once, other.Value == int64(bits.OnesCount64(uint64(r.Value))), func() string {
					return fmt.Sprintf("%s disagrees with %d attempts in the same check", j.describe(r), other.Value)
				})
			}
		}
	}

	sets = withoutProvisional(sets)
	// A write is never undone, so all sets that any copy shows form one chain.
	slices.SortFunc(sets, func(a, b reading) int { return int(a.Value - b.Value) })
	for i := 1; i < len(sets); i++ {
		j.expect(Durable, sets[i-1].Value&^sets[i].Value == 0, func() string {
			return fmt.Sprintf("%s and %s each hold an event that the other lacks", j.describe(sets[i-1]), j.describe(sets[i]))
		})
	}

	result := porcupine.CheckOperationsTimeout(growingSet, operations(l, sets), searchLimit)
	j.Seen["cards checked for linearizability"]++
	j.expect(Fresh, result == porcupine.Ok, func() string {
		return fmt.Sprintf("the primary reads and writes of card %s are not shown to be linearizable (%s)", l.key, result)
	})
}

// judgeMembers checks each event against the set that one answer spells out.
func (j *judge) judgeMembers(l *entityHistory, r reading) {
	for _, u := range l.updates {
		held := r.Value&u.Amount != 0
		switch {
		case u.sent == never && r.provisional() && u.offered != never:
		case u.sent == never:
			j.expect(Late, !held, func() string {
				return fmt.Sprintf("%s counts event %d, which was rejected", j.describe(r), u.index)
			})
		case u.acked < r.owed() || r.saves(u):
			j.expect(r.shortfall(), held, func() string {
				return fmt.Sprintf("%s lacks event %d, acknowledged at %s", j.describe(r), u.index, seconds(u.acked))
			})
		case u.produced < r.streamedBefore():
			j.Seen["events owed by an answer's lag alone"]++
			j.expect(Fresh, held, func() string {
				return fmt.Sprintf("%s lacks event %d, produced at %s, with a lag of %d ms", j.describe(r), u.index, seconds(u.produced), r.StreamLagMs)
			})
		}
	}
}

// operations turns a card's history into Porcupine's terms. All tries of an
// event are one write, and one without an acknowledgement never returns. Quorum
// and secondary answers are left out, as they may lead or trail the primary's.
func operations(l *entityHistory, sets []reading) []porcupine.Operation {
	var ops []porcupine.Operation
	for _, u := range l.updates {
		if u.sent != never {
			ops = append(ops, porcupine.Operation{Input: eventSet(u.Amount), Call: int64(u.sent), Return: int64(u.acked)})
		}
	}
	for _, r := range sets {
		if r.Role == history.RolePrimary {
			ops = append(ops, porcupine.Operation{Output: eventSet(r.Value), Call: int64(r.call.Start), Return: int64(r.call.End)})
		}
	}
	return ops
}
