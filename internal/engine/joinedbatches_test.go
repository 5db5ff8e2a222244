package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func (r *rig) applyJob(commands ...[]byte) Job {
	r.index++
	jobs := []Job{{Shard: r.shard, Index: r.index, Stamp: r.now}}
	for _, command := range commands {
		jobs[0].Data = codec.AppendCommand(jobs[0].Data, command)
	}
	r.applier.Apply(jobs)
	return jobs[0]
}

func TestTheEventsOfAnEntrysChecksShareOneSlice(t *testing.T) {
	const checks = groupSize / 2
	r := newRig(t, attemptsSchema)
	var commands [][]byte
	for i := range checks {
		commands = append(commands, r.live(attemptsOn(fmt.Sprint("c", i), i, 1)...))
	}
	before := r.shard.changes
	if r.applyJob(commands...); r.shard.changes != before+1 {
		t.Errorf("%d batches were applied in %d slices", checks, r.shard.changes-before)
	}
}

func TestABatchOfAnotherSchemaIsRefusedBetweenTwoThatAreSaved(t *testing.T) {
	r := newRig(t, attemptsSchema)
	old := r.live(attemptsOn("c", 0, 1)...)
	r.evolve(attemptsSchema + "remember_ids: 11m")
	got := r.applyJob(r.live(attemptsOn("c", 1, 1)...), old, r.live(attemptsOn("c", 2, 1)...)).Outcomes
	if want := []codec.Outcome{codec.Saved, codec.WrongSchema, codec.Saved}; !slices.Equal(got, want) {
		t.Errorf("the outcomes are %v, and should be %v", got, want)
	}
}

func TestAnUpdateKeepsItsClaimOnlyInItsOwnBatch(t *testing.T) {
	r := newRig(t, attemptsSchema)
	events := append(attemptsOn("c", 0, groupSize), attemptsOn("d", 0, 1)...) // the last has the ID of the first
	batch := func(salt uint64) []byte { return codec.WithSalt(r.live(events...), salt) }
	first := r.applyJob(batch(1), batch(2), batch(0))
	claims := first.Claims[:2*len(events)]
	if distinct := slices.Compact(slices.Sorted(slices.Values(claims))); !first.OnlyFirstTries || len(distinct) != len(claims) || slices.Max(first.Claims[len(claims):]) != 0 {
		t.Errorf("two salts gave %d claims for %d updates each, and no salt gave %x", len(distinct), len(events), first.Claims[len(claims):])
	}

	resent := codec.Filter(nil, batch(1), func(i int) bool { return i >= 2 })
	codec.MarkResent(resent)
	if second := r.applyJob(resent); second.OnlyFirstTries || !slices.Equal(second.Claims, claims[2:len(events)]) {
		t.Errorf("a resent part of the batch has the claims %x, and its first try had %x", second.Claims, claims[2:len(events)])
	}
	if third := r.applyJob(codec.ShedIDs(), batch(1)); third.OnlyFirstTries || !slices.Equal(third.Claims[1:], claims[:len(events)]) {
		t.Errorf("behind another command, the batch has the claims %x", third.Claims)
	}
}
