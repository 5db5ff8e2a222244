package health

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/admin"
)

func noteOutdatedBackup(status *admin.Status) {
	if slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.RevisedSinceBackup > 0 }) {
		status.Notes = append(status.Notes, `The newest backup is older than the last import, repair, erasure or schema change, which a restore would undo. Run "lately backup".`)
	}
}
