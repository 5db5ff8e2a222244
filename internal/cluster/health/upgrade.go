package health

import (
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// ReadyForNewestRules reports whether a node, which may not have answered, could switch to this release's rules now.
// The switch writes a file, so it waits for a full disk too.
func ReadyForNewestRules(a *Answer) bool {
	return a != nil && a.NewestRules >= codec.NewestRules && !a.DiskFull
}

// noteUpgrade says which nodes keep the cluster from this release's rules, or have been left behind by them.
func (s *Survey) noteUpgrade(status *admin.Status) {
	var silent, old, full []shardmap.NodeID
	for _, n := range s.m.Nodes {
		switch a := s.answers[n.ID]; {
		case ReadyForNewestRules(a):
		case !s.Up(n.ID):
			silent = append(silent, n.ID)
		case a.NewestRules < codec.NewestRules:
			old = append(old, n.ID)
		default:
			full = append(full, n.ID)
		}
	}
	runOld := s.clause(old, "runs an older release", "run an older release")
	status.Rules = s.m.Rules.OrFirst()
	if status.Rules >= codec.NewestRules {
		for _, clause := range runOld {
			status.Notes = append(status.Notes, clause+", which the cluster has refused since its upgrade. Install the present one.")
		}
		return
	}
	reasons := slices.Concat(runOld,
		s.clause(silent, "must be started or removed", "must be started or removed"),
		s.clause(full, "has a full disk", "have full disks"))
	if reasons != nil {
		status.UpgradeWaitsFor = s.names(slices.Concat(old, silent, full))
		status.Notes = append(status.Notes,
			"The upgrade is waiting: "+strings.Join(reasons, "; ")+". Until it ends, new features are off and a node can be rolled back.")
	}
}
