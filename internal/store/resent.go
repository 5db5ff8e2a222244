package store

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A generation of batches ends at whichever comes first. The one before it is kept too.
const (
	generationMs   = 5000
	generationSize = 4096
)

// RecentBatches remembers the batches that a shard has applied lately. A client whose
// reply was lost sends the same bytes again, and can't tell by itself whether the
// duplicates that it then hears of are its own work or another caller's.
//
// Every copy keeps them, so they outlast a failover. They decide only what is
// said, never what is counted, and so checkpoints leave them out.
type RecentBatches struct {
	opened       int64 // the stamp at which newer began
	newer, older generation
}

// generation keeps its batches' duplicates apart from their hashes, so that a search takes no longer after a large batch.
type generation struct {
	hashes     []uint64
	starts     []int   // for each batch, where its duplicates start
	duplicates []int32 // the numbers, within their batches, of the updates that were duplicates
}

func (g *generation) duplicatesOf(batch int) []int32 {
	if batch+1 < len(g.starts) {
		return g.duplicates[g.starts[batch]:g.starts[batch+1]]
	}
	return g.duplicates[g.starts[batch]:]
}

// Review notes an applied entry's batches. In one that was resent, it changes to
// Repeated each Duplicate that wasn't one when the batch first came.
func (r *RecentBatches) Review(job *engine.Job) {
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

func (r *RecentBatches) recognise(hash uint64, outcomes []codec.Outcome) bool {
	for _, g := range [...]*generation{&r.older, &r.newer} {
		at := slices.Index(g.hashes, hash)
		if at < 0 {
			continue
		}
		duplicates := g.duplicatesOf(at)
		for i, outcome := range outcomes {
			if len(duplicates) > 0 && duplicates[0] == int32(i) {
				duplicates = duplicates[1:]
			} else if outcome == codec.Duplicate {
				outcomes[i] = codec.Repeated
			}
		}
		return true
	}
	return false
}

func (r *RecentBatches) add(hash uint64, stamp int64, outcomes []codec.Outcome) {
	if len(outcomes) > 0 && !slices.Contains(outcomes, codec.Saved) {
		return // it has nothing to claim
	}
	if stamp-r.opened >= generationMs || len(r.newer.hashes)+len(r.newer.duplicates) >= generationSize {
		emptied := generation{hashes: r.older.hashes[:0], starts: r.older.starts[:0]}
		r.opened, r.older, r.newer = stamp, r.newer, emptied
	}
	g := &r.newer
	g.hashes, g.starts = append(g.hashes, hash), append(g.starts, len(g.duplicates))
	for i, outcome := range outcomes {
		if outcome == codec.Duplicate {
			g.duplicates = append(g.duplicates, int32(i))
		}
	}
}
