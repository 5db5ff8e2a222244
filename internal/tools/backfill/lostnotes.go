package backfill

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Only its note shows that a Disjoint import was made, and a recovery of the catalog may lose notes. Nothing records when
// that was, so the first job after it stores a mark in the catalog, whose time is no earlier. A backup keeps the marks, and adds
// the last one if no job has stored it yet.

// markRecovery stores that mark, unless the catalog has it.
func (j *Job) markRecovery(ctx context.Context) error {
	mark, wasRecovered := admin.MissingRecoveryMark(j.cluster.Map(), nil)
	if !wasRecovered || j.options.DryRun {
		return nil
	}
	return j.saveJob(ctx, mark)
}

// unrecordedBefore returns the event time before which an import may have saved rows and lost its note, or 0.
func (j *Job) unrecordedBefore(jobs []admin.Job) (before int64) {
	if _, missing := admin.MissingRecoveryMark(j.cluster.Map(), jobs); missing {
		return math.MaxInt64
	}
	for _, job := range jobs {
		if strings.HasPrefix(job.Name, admin.RecoveryMarkPrefix) {
			before = max(before, job.Before.Add(api.MaxEarliness).UnixMilli()+1)
		}
	}
	return before
}

func (j *Job) refuseUnrecorded(p codec.Period) error {
	return j.refuseImport(p, "the catalog was recovered, or restored from a backup before format 4, and may have lost its record of an import of these rows, "+
		"which would then count twice. If no earlier import had any of them, give --force. If one had, or you can't tell, run a repair %s", withAllEvents)
}

// restore is one of a backup. It undoes an import together with its note, so a repeat is right until something else has brought the rows again.
type restore struct {
	// gap has the times of the live events that it has lost. No undone import had later rows.
	gap codec.Period
	// earlierRepairs is how many of notebook.repairs the backup had.
	earlierRepairs int
}

func (b *notebook) addRestore(mark admin.Job) {
	r := codec.NewReader(mark.Note)
	gap := codec.Period{From: r.Time() - api.MaxLateness.Milliseconds(), To: mark.Before.Add(api.MaxEarliness).UnixMilli() + 1}
	b.restores = append(b.restores, restore{gap, len(b.repairs)})
}

// mayBeBackSinceRestore reports whether a repair, a top-up or a stream may have brought back rows of a period that an undone import had.
func (j *Job) mayBeBackSinceRestore(book *notebook, p codec.Period) bool {
	if len(book.restores) == 0 { // earlier releases left no mark, so only the awaited vouch shows their restores
		return j.hasLoss(codec.GapUndone) && slices.ContainsFunc(book.repairs, p.Overlaps)
	}
	return slices.ContainsFunc(book.restores, func(r restore) bool {
		older := p.Intersect(codec.Period{To: r.gap.To})
		isGapClosed := !r.gap.Overlaps(j.restoreGap())
		return !older.Empty() && slices.ContainsFunc(book.repairs[r.earlierRepairs:], older.Overlaps) || isGapClosed && p.Overlaps(r.gap)
	})
}

// restoreGap covers what the shards still lack because of restores.
func (j *Job) restoreGap() (gap codec.Period) {
	for _, ledger := range j.ledgers {
		gap = gap.Hull(lossOf(ledger, codec.GapRestore))
	}
	return gap
}
