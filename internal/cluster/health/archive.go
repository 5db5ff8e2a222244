package health

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// archiveIsBehind is the age at which the alert LatelyArchiveBehind begins to count. It outlasts any failover.
const archiveIsBehind = 30 * time.Second

func (s *Survey) hasArchive() bool {
	return slices.ContainsFunc(s.m.Nodes, func(n shardmap.Node) bool { return s.answers[n.ID] != nil && s.answers[n.ID].HasArchive })
}

func (s *Survey) noteArchive(status *admin.Status) {
	var without []string
	var fault string
	upTo := map[shardmap.ShardID]int64{}
	for _, n := range s.m.Nodes {
		if a := s.answers[n.ID]; a != nil && !a.Starting {
			if !a.HasArchive {
				without = append(without, n.Name)
			}
			if a.ArchiveFault != "" {
				fault = fmt.Sprintf("The archive is falling behind. On %s, %s.", n.Name, a.ArchiveFault)
			}
			for _, c := range a.Copies {
				upTo[c.Shard] = max(upTo[c.Shard], c.ArchivedUpTo)
			}
		}
	}
	if !s.hasArchive() || s.m.Restoring {
		return
	}
	s.noteRetention(status)
	status.ArchivedUpTo = math.MaxInt64
	for id := range s.m.Groups() {
		status.ArchivedUpTo = min(status.ArchivedUpTo, upTo[id])
	}
	switch age := status.Time.Sub(time.UnixMilli(status.ArchivedUpTo)); {
	case without != nil:
		status.Notes = append(status.Notes, fmt.Sprintf("The archive lacks the shards that are led by %s. Start every node with --archive.", words.List(without)))
	case fault != "":
		status.Notes = append(status.Notes, fault)
	case status.ArchivedUpTo == 0:
		status.Notes = append(status.Notes, "The archive is not known to have every shard yet. If that lasts, see the nodes' logs.")
	case age > archiveIsBehind:
		status.Notes = append(status.Notes, fmt.Sprintf("The archive is %v behind. See the nodes' logs.", age.Round(time.Second)))
	}
}

// takeoverNote says what a standby, a promotion or a restore waits for.
func (s *Survey) takeoverNote() string {
	switch t := s.m.Takeover; {
	case s.m.IsStandby() && !t.Unfinished && s.m.EndedLease != 0:
		return `A promotion has ended the first region's lease, so that region stops serving. Unless "lately promote" is still running, run it again.`
	case s.m.IsStandby() && !t.Unfinished:
		return `This standby refuses every call until "lately promote".`
	case !t.Unfinished, s.m.Restoring && !s.m.FollowsArchive():
		return ""
	case s.m.IsStandby():
		return `A promotion has begun, so this standby takes nothing more from the archive. Unless "lately promote" is still running, run it again.`
	case t.WithoutArchive && !s.m.WasPromoted():
		return fmt.Sprintf(`The restored backup has the entities that were erased since %s. Repeat those erasures, with "lately erase --repeat". `+
			`Then, or if there were none, run "lately restore" again with --erasures-repeated.`, time.UnixMilli(t.ErasuresFrom).UTC().Format(time.RFC3339))
	case t.WithoutArchive:
		return `This cluster was promoted without its archive, and may lack the last revocations and parts of the last erasures. ` +
			`Run "lately promote" again with the archive. If that is lost, repeat them yourself, and run "lately vouch".`
	case s.m.WasPromoted():
		return `The promotion has yet to repeat the archive's last erasures. Unless "lately promote" is still running, run it again.`
	}
	return `The restore has yet to repeat the archive's later erasures. Unless "lately restore" is still running, run it again.`
}
