package client

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A named check with `over` takes several rounds: once its lists have come, it asks about their members. Until the check finishes, the
// members' answers follow those of its values.
type checkRound uint8

const (
	askingValues checkRound = iota
	askingMembers
	askingLateMembers // whom racing events have added to a list; usually there are none
)

// planMembers plans the next round, and reports whether there is one.
func (k *Check) planMembers(c *Client) bool {
	defer failOnPanic(&k.err)
	if k.result.Names == nil || len(k.named.Hops) == 0 || k.round == askingLateMembers {
		return false
	}
	if k.round++; k.round == askingLateMembers {
		k.result.Answers = k.named.PlanLateMembers(k.plan, &k.check, k.Wall, k.result.Answers)
		return len(k.queries()) > 0
	}
	k.result.Answers = k.named.PlanMembers(k.plan, &k.check, k.Wall, slices.Clip(k.result.Answers))
	k.planUnsavedEvent(k.named.Codec(), k.plan.Members())
	return true
}

// awaitsOnlyShadows reports whether the next round can begin though some reads are open. Otherwise a silent shard that only a shadow
// value reads would leave no time for the members, and so fail a value that callers rely on.
func (k *Check) awaitsOnlyShadows() bool {
	if k.result.Names == nil || len(k.named.Hops) == 0 || k.stale {
		return false
	}
	if k.round == askingValues {
		k.valueReads = k.reads
	}
	isNeeded := func(value int) bool {
		return !k.named.Values[value].Shadow || slices.ContainsFunc(k.named.Hops, func(h schema.Hop) bool { return h.List == value || h.Value == value })
	}
	open := 0
	for i := range k.valueReads {
		if r := &k.valueReads[i]; !r.done && r.event == nil && len(r.query.Questions) > 0 && !slices.ContainsFunc(r.query.Questions, isNeeded) {
			open++
		}
	}
	return open == k.unanswered
}

// queries returns those of the check's present round.
func (k *Check) queries() []codec.Query {
	if k.round != askingValues {
		return k.plan.MemberQueries()
	}
	return k.plan.Queries
}

// dropMembers leaves only the answers of the check's values, in the caller's slice if that is long enough.
func (k *Check) dropMembers() {
	if k.round != askingValues {
		k.result.Answers = append(slices.Clip(k.check.Into)[:0], k.result.Answers[:len(k.result.Names)]...)
		k.round = askingValues
	}
}
