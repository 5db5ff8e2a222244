package backfill

import (
	"context"
	"math"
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
