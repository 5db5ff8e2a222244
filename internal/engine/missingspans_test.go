package engine

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (r *rig) cardHash(card string) uint64 {
	updates, _, _, _ := r.codec.NewEncoder().Append(nil, nil, new(payment("e", noon, card, "m1", 1)))
	key, _, _ := codec.SplitUpdate(updates[0].Data)
	return r.codec.EntityHash(key)
}

func (r *rig) markSpans(spans ...codec.MissingSpan) {
	r.t.Helper()
	var missing codec.Missing
	for _, span := range spans {
		missing.AddSpan(span)
	}
	r.must(missing.Command())
}

func TestABotsMarksLeaveOthersExact(t *testing.T) {
	r := newestTallowmere(t)
	honest := payment("honest", noon-2*minute, "c1", "m1", 1)
	r.giveUp(honest)
	for round := range 10 {
		var events []api.Event
		for n := range 1000 {
			events = append(events, payment(fmt.Sprint(round, "-", n), noon-int64(n), "bot", "m1", 1))
		}
		r.giveUp(events...)
	}
	if m := &r.shard.store.missing; len(m.spans.MissingSpans) != 1 || m.unlisted != nil {
		t.Errorf("one card's burst takes %d spans, and %d bytes of a filter", len(m.spans.MissingSpans), len(m.unlisted))
	}
	r.restart()
	r.must(r.live(honest))
	r.want(attemptsOf("c1", hour), "1")
	r.want(attemptsOf("bot", hour), "0+")
}

func TestAFloodOfMarkedCardsLeavesRecentWindowsOfOthersExact(t *testing.T) {
	const rounds, cards = 40, 5000
	r := newestTallowmere(t)
	for round := range int64(rounds) {
		var events []api.Event
		for n := range cards {
			events = append(events, payment("e", noon-(rounds-round)*minute, fmt.Sprint(round, "-", n), "m1", 1))
		}
		r.giveUp(events...)
	}
	r.restart()
	if spans := len(r.shard.store.missing.spans.MissingSpans); spans > maxMissingSpans {
		t.Errorf("the shard has %d spans", spans)
	}
	for n := range cards {
		r.want(attemptsOf(fmt.Sprint(n%rounds, "-", n), hour), "0+")
		r.want(attemptsOf(fmt.Sprint("other", n), 10*minute), "0")
	}
}

func TestASpanFlagsOnlyItsObjectAndEndsWithItsCure(t *testing.T) {
	lacked := codec.Period{From: noon - 3*minute, To: noon - 2*minute}
	repair := func(to int64) func(*rig) {
		return func(r *rig) {
			r.pass(10 * minute)
			r.repairNothing(codec.Period{From: noon - 5*minute, To: to}, nil)
		}
	}
	for name, c := range map[string]struct {
		cure func(*rig)
		want string
	}{
		"nothing":                    {func(*rig) {}, "0+"},
		"a repair":                   {repair(noon), "0"},
		"a repair of another period": {repair(noon - 3*minute), "0+"},
		"an erasure":                 {func(r *rig) { r.erase("card", "c1") }, "0"},
		"time":                       {func(r *rig) { r.pass(hour) }, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newestTallowmere(t)
			_, attempts, _ := r.codec.FindObject("card.attempts")
			r.markSpans(codec.MissingSpan{Entity: r.cardHash("c1"), Object: codec.OnlyObject(attempts.ID), Period: lacked})
			digest := r.shard.Digest()
			if r.restart(); r.shard.Digest() != digest {
				t.Error("a restart changed the digest")
			}
			r.want(attemptsOf("c1", hour), "0+")
			r.want(attemptsOf("c1", minute), "0")
			r.want(attemptsOf("c2", hour), "0")
			r.want(question("card", "c1", "merchants", hour), "0")
			c.cure(r)
			r.want(attemptsOf("c1", hour), c.want)
		})
	}
}

func TestASpanOfAllEntitiesFlagsThem(t *testing.T) {
	r := tallowmere(t)
	r.must(codec.SetRules(codec.RulesV6))
	r.markSpans(codec.MissingSpan{Period: codec.Period{From: noon - 3*minute, To: noon - 2*minute}})
	r.want(attemptsOf("c1", hour), "0+")
	r.want(attemptsOf("c1", minute), "0")
}
