package client

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// A named check with `over` takes several rounds: once its lists have come, it asks about their members. Until the check finishes, the
// members' answers follow those of its values. Its shadow values may then take the same rounds again. A round without queries is skipped.
type checkRound uint8

const (
	askingValues checkRound = iota
	askingMembers
	askingLateMembers // whom racing events have added to a list; usually there are none
	askingShadows
	askingShadowMembers
	askingLateShadowMembers
)

// planNextRound reports whether there is one.
func (k *Check) planNextRound(c *Client) bool {
	defer failOnPanic(&k.err)
	if k.result.Names == nil || len(k.named.Hops) == 0 && !k.named.HasShadows() {
		return false
	}
	for k.round < askingLateShadowMembers {
		if k.round++; !k.planRound() {
			continue
		}
		queries := k.queries()
		for i := 0; i < len(queries) && k.named.Codec().Shards() != len(c.view.Shards); i++ { // the cluster has got more since the first round
			queries[i].Shard = c.view.Codec.ShardOfKey(queries[i].Key())
		}
		if !k.asksShadows() {
			return true
		}
		failure := k.beginShadowRound(c)
		if failure == nil {
			return true
		}
		for i := range queries {
			k.refuseAll(&queries[i], failure)
		}
	}
	return false
}

// planRound reports whether the present round has any query.
func (k *Check) planRound() bool {
	switch answers := slices.Clip(k.result.Answers); {
	case k.asksShadows() && !k.named.HasShadows(), k.round != askingShadows && len(k.named.Hops) == 0:
		return false
	case k.round == askingShadows:
		_, isNew := k.eventsFate()
		k.named.PlanShadows(k.plan, &k.check, isNew, answers)
	case k.round == askingMembers || k.round == askingShadowMembers:
		k.result.Answers = k.named.PlanMembers(k.plan, &k.check, k.Wall, answers, k.asksShadows())
	default:
		k.result.Answers = k.named.PlanLateMembers(k.plan, &k.check, k.Wall, answers, k.asksShadows())
		return len(k.queries()) > 0
	}
	if !k.check.Saves() {
		k.planUnsavedEvent(k.named.Codec(), k.plan.Members())
	}
	return len(k.queries()) > 0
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
	if k.round != askingValues && len(k.result.Answers) > len(k.result.Names) {
		k.result.Answers = append(slices.Clip(k.check.Into)[:0], k.result.Answers[:len(k.result.Names)]...)
	}
	k.round = askingValues
}
