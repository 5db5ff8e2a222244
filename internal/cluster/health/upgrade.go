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

// noteUpgrade says which nodes keep the cluster from this release's rules.
func (s *Survey) noteUpgrade(status *admin.Status) {
	if status.Rules = s.m.Rules.OrFirst(); status.Rules >= codec.NewestRules {
		return
	}
	var silent, old, full []shardmap.NodeID
	for _, n := range s.m.Nodes {
		switch a := s.answers[n.ID]; {
		case ReadyForNewestRules(a):
			continue
		case !s.Up(n.ID):
			silent = append(silent, n.ID)
		case a.NewestRules < codec.NewestRules:
			old = append(old, n.ID)
		default:
			full = append(full, n.ID)
		}
		status.UpgradeWaitsFor = append(status.UpgradeWaitsFor, n.Name)
	}
	reasons := slices.Concat(
		s.clause(old, "runs an older release", "run an older release"),
		s.clause(silent, "must be started or removed", "must be started or removed"),
		s.clause(full, "has a full disk", "have full disks"))
	if reasons != nil {
		status.Notes = append(status.Notes, "The upgrade is waiting: "+strings.Join(reasons, "; ")+". Until it ends, new features are off and a node can be rolled back.")
	}
}
