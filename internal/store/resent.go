package store

import (
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A generation of claims ends once it has minClaims and has outlasted a failover, or else once it has maxClaims. The one
// before it is kept too.
const (
	minClaims     = 4096
	maxClaims     = 1 << 18
	generationAge = 15 * time.Second
)

// RecentBatches remembers which batch has saved each of a shard's latest updates. A client whose reply was lost sends its
// batch again, and can't tell by itself whether the duplicates that it then hears of are its own work or another caller's.
// Either try may reach the log without some of its updates, so each update has its own claim.
//
// Every copy keeps them, so they outlast a failover. They decide only what is
// said, never what is counted, and so checkpoints leave them out. Where the first
// try may be among those that it has forgotten or never saw, it says that it can't tell.
type RecentBatches struct {
	opened       logMoment // when newer began
	newer, older claimSet
	// unknownUpTo is the latest entry that may have held a claim which isn't here, or zero.
	unknownUpTo logMoment
	stamp       int64 // of the last entry
	started     bool
}

type logMoment struct {
	index uint64
	stamp int64
}

// NewRecentBatches returns a RecentBatches that keeps its claims in the pool until Close.
func NewRecentBatches(pool *engine.Pool) RecentBatches {
	return RecentBatches{newer: claimSet{pool: pool.Arena()}, older: claimSet{pool: pool.Arena()}}
}

// Close frees the claims.
func (r *RecentBatches) Close() {
	r.newer.clear()
	r.older.clear()
}

// compact moves the claims that keep the pool from giving memory back. A quiet shard may hold its last ones for ever.
func (r *RecentBatches) compact() {
	r.newer.compact()
	r.older.compact()
}

// Known says how far back from the last entry every batch is remembered.
func (r *RecentBatches) Known() codec.KnownClaims {
	return codec.KnownClaims{After: r.unknownUpTo.index, ForMs: uint32(min(max(r.stamp-r.unknownUpTo.stamp, 0), math.MaxUint32))}
}

// Review notes an applied entry's batches. If this copy replies to their senders, it also changes each Duplicate of a resent batch:
// to Repeated if an earlier try of the batch has saved it, and to Unattributed if it can't tell.
func (r *RecentBatches) Review(job *engine.Job, replies bool) {
	now := logMoment{job.Index, job.Stamp}
	if !r.started && job.Index > 1 { // the copy was loaded from a checkpoint
		r.unknownUpTo, r.opened = now, now
	}
	r.started, r.stamp = true, job.Stamp
	isLarge := r.newer.len() >= minClaims || r.older.len() >= 2*minClaims // so a shard that falls idle frees its claims
	if r.newer.len() >= maxClaims || isLarge && now.stamp-r.opened.stamp >= generationAge.Milliseconds() {
		if r.older.len() > 0 && r.unknownUpTo.index < r.opened.index {
			r.unknownUpTo = r.opened
		}
		r.older.clear()
		r.opened, r.older, r.newer = now, r.newer, r.older
	}
	if job.OnlyFirstTries {
		r.add(job.Claims, job.Outcomes)
		return
	}
	claims, outcomes := job.Claims, job.Outcomes
	for command := range codec.Commands(job.Data) {
		if codec.KindOf(command).Restores() { // another cluster's batches have saved what it brings
			r.unknownUpTo = now
		}
		var batch codec.Batch
		count := 1
		if batch.Open(command) {
			count = batch.Count
		}
		if replies && batch.Salt&codec.ResentSalt != 0 && slices.Contains(outcomes[:count], codec.Duplicate) {
			r.attribute(batch, claims[:count], outcomes[:count])
		}
		r.add(claims[:count], outcomes[:count])
		claims, outcomes = claims[count:], outcomes[count:]
	}
}

func (r *RecentBatches) add(claims []codec.Claim, outcomes []codec.Outcome) {
	for i, claim := range claims {
		if claim != 0 && outcomes[i] == codec.Saved {
			r.newer.add(claim)
		}
	}
}

// attribute decides whose work each Duplicate of a resent batch is.
func (r *RecentBatches) attribute(batch codec.Batch, claims []codec.Claim, outcomes []codec.Outcome) {
	seen := map[codec.Claim]bool{} // of an update that the batch has twice, only the first was saved
	for i, claim := range claims {
		_, _, time := batch.Next()
		if outcomes[i] != codec.Duplicate || claim == 0 || seen[claim] {
			continue
		}
		seen[claim] = true
		switch {
		case r.newer.contains(claim) || r.older.contains(claim):
			outcomes[i] = codec.Repeated
		// No try can have saved an event while that was too early.
		case r.unknownUpTo.stamp != 0 && time-api.MaxEarliness.Milliseconds() <= r.unknownUpTo.stamp:
			outcomes[i] = codec.Unattributed
		}
	}
}
