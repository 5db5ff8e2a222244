package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// RecoveryMarkPrefix begins the name of a job that only marks a recovery of the catalog, which may have lost other jobs.
const RecoveryMarkPrefix = "history-recovery-"

// MissingRecoveryMark returns the mark of the last recovery of the map's catalog, if there was one and jobs lacks its mark.
// The catalog that stores the mark gives it its time, which is then no earlier than the recovery.
func MissingRecoveryMark(m *shardmap.Map, jobs []Job) (mark Job, missing bool) {
	mark = Job{Name: fmt.Sprintf("%s%x-%d", RecoveryMarkPrefix, m.Cluster, catalog.LegacyRangeOf(m)), Done: true, Repair: true}
	if len(m.Forks) > 0 {
		mark.Name += "-" + m.Lineage().String()
	}
	return mark, (len(m.Forks) > 0 || catalog.LegacyRangeOf(m) > 0) && !slices.ContainsFunc(jobs, func(job Job) bool { return job.Name == mark.Name })
}

// PresumedRecoveryMark returns the mark for a backup of this cluster that doesn't say whether its catalog was ever recovered.
func PresumedRecoveryMark(cluster [16]byte) Job {
	return Job{Name: fmt.Sprintf("%s%x-presumed", RecoveryMarkPrefix, cluster), Done: true, Repair: true}
}

// RestoreMarkPrefix begins the name of a job that only marks a backup's restore, which has lost the jobs that followed the backup.
const RestoreMarkPrefix = "history-restore-"

// RestoreMark returns the job that follows a backup's own. Its note is when the backup began, and the catalog gives it the time of the restore.
func RestoreMark(backupID []byte, began time.Time) Job {
	return Job{Name: fmt.Sprintf("%s%x", RestoreMarkPrefix, backupID), Note: codec.AppendTime(nil, began.UnixMilli()), Done: true, Repair: true}
}
