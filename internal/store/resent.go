package store

import (
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// generationSize ends a generation of batches. The one before it is kept too.
const generationSize = 4096

// RecentBatches remembers the batches that a shard has applied lately. A client whose
// reply was lost sends the same bytes again, and can't tell by itself whether the
// duplicates that it then hears of are its own work or another caller's.
//
// Every copy keeps them, so they outlast a failover. They decide only what is
// said, never what is counted, and so checkpoints leave them out. Where the first
// try may be among those that it has forgotten or never saw, it says that it can't tell.
type RecentBatches struct {
	opened       logMoment // when newer began
	newer, older generation
	// unknownUpTo is the latest entry that may have held a batch which isn't here, or zero.
	unknownUpTo logMoment
	started     bool
}

type logMoment struct {
	index uint64
	stamp int64
}

// ForgottenUpTo returns the index after which every batch is remembered. A client that sent its first try after the
// shard had applied that entry can take Unattributed for Duplicate.
func (r *RecentBatches) ForgottenUpTo() uint64 { return r.unknownUpTo.index }

// generation keeps its batches' duplicates apart from their hashes, so that a search takes no longer after a large batch.
type generation struct {
	hashes     []uint64
	duplicates []duplicate // in order
}

// duplicate names an update by its batch's number in the generation, and its own in the batch.
type duplicate struct {
	batch, update int32
	outcome       codec.Outcome // Duplicate or Unattributed
}

// duplicatesFrom returns the duplicates of a batch, and those of all later ones.
func (g *generation) duplicatesFrom(batch int) []duplicate {
	first := sort.Search(len(g.duplicates), func(i int) bool { return int(g.duplicates[i].batch) >= batch })
	return g.duplicates[first:]
}

// Review notes an applied entry's batches. In one that was resent, it changes to
// Repeated each Duplicate that wasn't one when the batch first came, or else to Unattributed.
func (r *RecentBatches) Review(job *engine.Job) {
	if !r.started && job.Index > 1 { // the copy was loaded from a checkpoint
		r.unknownUpTo = logMoment{job.Index, job.Stamp}
	}
	r.started = true
	// While every update is saved, no batch needs to be opened.
	anyUnsaved := slices.ContainsFunc(job.Outcomes, func(outcome codec.Outcome) bool { return outcome != codec.Saved })
	rest := job.Outcomes
	for command := range codec.Commands(job.Data) {
		var outcomes []codec.Outcome
		if anyUnsaved {
			count := codec.Count(command)
			outcomes, rest = rest[:count], rest[count:]
		}
		salt, resent, body := codec.Unsalt(command)
		if salt == 0 {
			continue
		}
		hash := xxh3.Hash(body) ^ uint64(salt)<<48
		if resent && r.recognise(hash, outcomes) {
			continue
		}
		if resent {
			r.doubt(command, outcomes)
		}
		r.add(hash, logMoment{job.Index, job.Stamp}, outcomes)
	}
}

// doubt changes to Unattributed each Duplicate that a forgotten first try may have saved. No try can have saved an
// event while that was too early.
func (r *RecentBatches) doubt(command []byte, outcomes []codec.Outcome) {
	var batch codec.Batch
	if r.unknownUpTo.stamp == 0 || !batch.Open(command) {
		return
	}
	for i, outcome := range outcomes {
		if _, _, time := batch.Next(); outcome == codec.Duplicate && time-api.MaxEarliness.Milliseconds() <= r.unknownUpTo.stamp {
			outcomes[i] = codec.Unattributed
		}
	}
}

func (r *RecentBatches) recognise(hash uint64, outcomes []codec.Outcome) bool {
	for _, g := range [...]*generation{&r.older, &r.newer} {
		at := slices.Index(g.hashes, hash)
		if at < 0 {
			continue
		}
		duplicates := g.duplicatesFrom(at)
		for i, outcome := range outcomes {
			if len(duplicates) > 0 && int(duplicates[0].batch) == at && int(duplicates[0].update) == i {
				if outcome == codec.Duplicate {
					outcomes[i] = duplicates[0].outcome
				}
				duplicates = duplicates[1:]
			} else if outcome == codec.Duplicate {
				outcomes[i] = codec.Repeated
			}
		}
		return true
	}
	return false
}

func (r *RecentBatches) add(hash uint64, at logMoment, outcomes []codec.Outcome) {
	if len(outcomes) > 0 && !slices.Contains(outcomes, codec.Saved) {
		return // it has nothing to claim
	}
	if len(r.newer.hashes)+len(r.newer.duplicates) >= generationSize {
		if len(r.older.hashes) > 0 {
			r.unknownUpTo = r.opened
		}
		emptied := generation{hashes: r.older.hashes[:0]}
		r.opened, r.older, r.newer = at, r.newer, emptied
	}
	g := &r.newer
	g.hashes = append(g.hashes, hash)
	for i, outcome := range outcomes {
		if outcome == codec.Duplicate || outcome == codec.Unattributed {
			g.duplicates = append(g.duplicates, duplicate{int32(len(g.hashes) - 1), int32(i), outcome})
		}
	}
}
