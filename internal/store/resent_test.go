package store

import (
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestReceiptsTellABatchsOwnDuplicates(t *testing.T) {
	const saved, duplicate, repeated = codec.Saved, codec.Duplicate, codec.Repeated
	type outcomes = []codec.Outcome
	var recent RecentBatches
	// apply reviews an entry with a batch of two updates for each salt. At even stamps they are marked as resent.
	apply := func(stamp int64, salts []uint16, got, want outcomes) {
		t.Helper()
		job := engine.Job{Stamp: stamp, Outcomes: slices.Clone(got)}
		for _, salt := range salts {
			header := []byte{byte(codec.KindLive), byte(salt), byte(salt >> 8), 2}
			if stamp%2 == 0 {
				codec.MarkResent(header)
			}
			job.Data = codec.AppendCommand(job.Data, append(header, make([]byte, 60)...))
		}
		recent.Review(&job)
		if !slices.Equal(job.Outcomes, want) {
			t.Fatalf("salts %v at %d gave %v, want %v", salts, stamp, job.Outcomes, want)
		}
	}
	fresh, known, own := outcomes{saved, saved}, outcomes{duplicate, duplicate}, outcomes{repeated, repeated}

	apply(1, []uint16{1, 2, 0}, outcomes{saved, saved, saved, duplicate, saved, saved}, outcomes{saved, saved, saved, duplicate, saved, saved})
	apply(2, []uint16{0, 2, 3, 1}, slices.Repeat(known, 4), slices.Concat(known, outcomes{repeated, duplicate}, known, own))
	apply(3, []uint16{1}, known, known)
	apply(4, []uint16{3}, known, known)

	// A try that the shard couldn't apply claims nothing.
	apply(5, []uint16{4}, outcomes{codec.Unavailable, codec.Unavailable}, outcomes{codec.Unavailable, codec.Unavailable})
	apply(6, []uint16{4}, known, known)

	// No length of time makes it forget.
	for stamp := int64(60_000); stamp < 600_000; stamp += 60_000 {
		apply(stamp, []uint16{uint16(stamp / 1000)}, fresh, fresh)
	}
	apply(600_000, []uint16{1}, known, own)

	for salt := range uint16(2 * generationSize) {
		apply(600_001, []uint16{1000 + salt}, fresh, fresh)
	}
	unsure := outcomes{codec.Unattributed, codec.Unattributed}
	apply(600_002, []uint16{1, 1000 + generationSize}, slices.Repeat(known, 2), slices.Concat(unsure, own))
	apply(600_003, []uint16{1}, known, known)
}

func TestACopyThatWasLoadedCannotAttributeEarlierEvents(t *testing.T) {
	const loadedAt = 1_000_000
	var recent RecentBatches
	recent.Review(&engine.Job{Index: 100, Stamp: loadedAt})
	for time, want := range map[int64]codec.Outcome{loadedAt + 60_000: codec.Unattributed, loadedAt + 60_001: codec.Duplicate} {
		command := append(codec.AppendTime([]byte{byte(codec.KindLive), 1, 0, 1, 1}, time), 1, 2*codec.IDBytes, 'k', 0)
		codec.MarkResent(command)
		job := engine.Job{Index: 101, Stamp: time, Outcomes: []codec.Outcome{codec.Duplicate}}
		job.Data = codec.AppendCommand(nil, append(command, make([]byte, codec.IDBytes)...))
		if recent.Review(&job); job.Outcomes[0] != want {
			t.Errorf("a resent event from %d ms after the load is %v, want %v", time-loadedAt, job.Outcomes[0], want)
		}
	}
}

func TestALargeBatchDoesNotLengthenLaterSearches(t *testing.T) {
	var r RecentBatches
	r.add(1, logMoment{}, append(slices.Repeat([]codec.Outcome{codec.Duplicate}, 100_000), codec.Saved))
	if searched := len(r.newer.hashes) + len(r.older.hashes); searched != 1 {
		t.Fatalf("a search goes through %d hashes", searched)
	}
}

func TestEveryBatchAfterForgottenUpToIsRecognised(t *testing.T) {
	var recent RecentBatches
	review := func(index uint64, salt uint16, resent bool, outcome codec.Outcome) codec.Outcome {
		command := append([]byte{byte(codec.KindLive), byte(salt), byte(salt >> 8), 1}, make([]byte, 60)...)
		if resent {
			codec.MarkResent(command)
		}
		job := engine.Job{Index: index, Stamp: 1, Data: codec.AppendCommand(nil, command), Outcomes: []codec.Outcome{outcome}}
		recent.Review(&job)
		return job.Outcomes[0]
	}
	const last = 3*generationSize + 10
	for index := uint64(1); index <= last; index++ {
		review(index, uint16(index), false, codec.Saved)
	}
	forgotten := recent.ForgottenUpTo()
	if forgotten == 0 || last-forgotten < generationSize {
		t.Fatalf("batches are forgotten up to %d of %d", forgotten, last)
	}
	for index := forgotten + 1; index <= last; index++ {
		if got := review(last+1, uint16(index), true, codec.Duplicate); got != codec.Repeated {
			t.Fatalf("the batch at %d is %v, though only those up to %d are forgotten", index, got, forgotten)
		}
	}
}
