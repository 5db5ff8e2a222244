package store

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A generation of receipts ends at whichever comes first. The one before it is kept too.
const (
	receiptsMs    = 5000
	receiptsCount = 4096
)

// Receipts remembers the batches that a shard has applied lately. A client whose
// reply was lost sends the same bytes again, and can't tell by itself whether the
// duplicates that it then hears of are its own work or another caller's.
//
// Every copy keeps them, so they outlast a failover. They decide only what is
// said, never what is counted, and so checkpoints leave them out.
type Receipts struct {
	opened int64 // the stamp at which newer began
	// A receipt is a batch's hash, and then, for each update that was a duplicate, the hash plus its number from 1.
	newer, older []uint64
}

// Review notes an applied entry's batches. In one that was resent, it changes to
// Repeated each Duplicate that wasn't one when the batch first came.
func (r *Receipts) Review(job *engine.Job) {
	// Without duplicates no batch needs to be opened.
	anyDuplicate, rest := slices.Contains(job.Outcomes, codec.Duplicate), job.Outcomes
	for command := range codec.Commands(job.Data) {
		var outcomes []codec.Outcome
		if anyDuplicate {
			count := codec.Count(command)
			outcomes, rest = rest[:count], rest[count:]
		}
		if salt, resent, body := codec.Unsalt(command); salt != 0 {
			if hash := xxh3.Hash(body) ^ uint64(salt)<<48; !resent || !r.recognise(hash, outcomes) {
				r.add(hash, job.Stamp, outcomes)
			}
		}
	}
}

func (r *Receipts) recognise(hash uint64, outcomes []codec.Outcome) bool {
	for _, generation := range [...][]uint64{r.older, r.newer} {
		at := slices.Index(generation, hash)
		if at < 0 {
			continue
		}
		duplicates := generation[at+1:]
		for i, outcome := range outcomes {
			if len(duplicates) > 0 && duplicates[0] == hash+uint64(i+1) {
				duplicates = duplicates[1:]
			} else if outcome == codec.Duplicate {
				outcomes[i] = codec.Repeated
			}
		}
		return true
	}
	return false
}

func (r *Receipts) add(hash uint64, stamp int64, outcomes []codec.Outcome) {
	if len(outcomes) > 0 && !slices.Contains(outcomes, codec.Saved) {
		return // it has nothing to claim
	}
	if stamp-r.opened >= receiptsMs || len(r.newer) >= receiptsCount {
		r.opened, r.older, r.newer = stamp, r.newer, r.older[:0]
	}
	r.newer = append(r.newer, hash)
	for i, outcome := range outcomes {
		if outcome == codec.Duplicate {
			r.newer = append(r.newer, hash+uint64(i+1))
		}
	}
}
