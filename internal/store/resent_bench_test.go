package store

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

// numberedBatches returns a function that reviews the batch with a number, and allocates nothing itself.
func numberedBatches(r *RecentBatches, keys string, outcome codec.Outcome) func(number int) {
	command := batchOf(1, 1, keys)
	job := engine.Job{Index: 1, Stamp: 1, Outcomes: make(outcomes, len(keys))}
	return func(number int) {
		binary.LittleEndian.PutUint16(command[1:], uint16(1+number%codec.MaxNarrowSalt))
		for i := range job.Outcomes {
			binary.LittleEndian.PutUint32(command[len(command)-codec.IDBytes-i*(3+codec.IDBytes):], uint32(number))
			job.Outcomes[i] = outcome
		}
		if outcome == duplicate {
			codec.MarkResent(command)
		}
		job.Data = codec.AppendCommand(job.Data[:0], command)
		noteClaims(&job)
		r.Review(&job, true)
	}
}

func BenchmarkSavedBatch(b *testing.B) {
	save := numberedBatches(newRecentBatches(b), "a", saved)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		save(i)
	}
}

func BenchmarkResentBatch(b *testing.B) {
	for _, claims := range []int{24_000, 2*maxClaims - 32} {
		for _, keys := range []string{"a", "abcdefghijklmnop"} {
			b.Run(fmt.Sprintf("claims=%d/updates=%d", claims, len(keys)), func(b *testing.B) {
				r, batches := newRecentBatches(b), claims/len(keys)
				save, resend := numberedBatches(r, keys, saved), numberedBatches(r, keys, duplicate)
				for i := range batches {
					save(i)
				}
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					resend(i * 7919 % batches)
				}
			})
		}
	}
}
