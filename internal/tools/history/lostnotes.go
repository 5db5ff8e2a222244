package history

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Only its note shows that a Disjoint import was made, and a recovery of the catalog may lose notes. Nothing records when
// that was, so the first job after it stores a mark in the catalog, whose time is no earlier. Backups keep the marks.

const recoveryMarkPrefix = "history-recovery-"

// recoveryMark names the mark of the catalog's last recovery, or is empty if there was none.
func (j *Job) recoveryMark() string {
	m := j.cluster.Map()
	if catalog.LineageOf(m) == 0 {
		return ""
	}
	return fmt.Sprintf("%s%x-%d", recoveryMarkPrefix, m.Cluster, catalog.LineageOf(m))
}

// markRecovery stores that mark, unless the catalog has it.
func (j *Job) markRecovery(ctx context.Context) error {
	if j.recoveryMark() == "" || j.options.DryRun {
		return nil
	}
	return j.saveJob(ctx, admin.Job{Name: j.recoveryMark(), Done: true, Repair: true})
}

// unrecordedBefore returns the event time before which an import may have saved rows and lost its note, or 0.
func (j *Job) unrecordedBefore(jobs []admin.Job) (before int64) {
	unmarked := j.recoveryMark()
	for _, job := range jobs {
		if strings.HasPrefix(job.Name, recoveryMarkPrefix) {
			before = max(before, job.Before.Add(api.MaxEarliness).UnixMilli()+1)
		}
		if job.Name == unmarked {
			unmarked = ""
		}
	}
	if unmarked != "" {
		return math.MaxInt64
	}
	return before
}

func (j *Job) refuseUnrecorded(p codec.Period) error {
	return j.refuseImport(p, "the catalog was recovered, and may have lost its record of an import of these rows, which would then count twice. "+
		"If no import before the recovery had any of them, give --force. If one had, or you can't tell, run a repair %s", withAllEvents)
}
