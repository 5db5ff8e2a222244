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

	// An outage of any length ends one generation only.
	apply(60_000, []uint16{4}, fresh, fresh)
	apply(60_002, []uint16{1}, known, own)
	apply(60_000+generationMs, []uint16{5}, fresh, fresh)
	apply(60_000+generationMs, []uint16{1, 4}, slices.Repeat(known, 2), slices.Concat(known, own))

	for salt := range uint16(2 * generationSize) {
		apply(60_000+generationMs, []uint16{100 + salt}, fresh, fresh)
	}
	apply(60_000+generationMs, []uint16{5, 100 + generationSize}, slices.Repeat(known, 2), slices.Concat(known, own))
}

func TestALargeBatchDoesNotLengthenLaterSearches(t *testing.T) {
	var r RecentBatches
	r.add(1, 0, append(slices.Repeat([]codec.Outcome{codec.Duplicate}, 100_000), codec.Saved))
	if searched := len(r.newer.hashes) + len(r.older.hashes); searched != 1 {
		t.Fatalf("a search goes through %d hashes", searched)
	}
}
