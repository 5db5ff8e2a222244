package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// RetentionFlag gives the value of --archive-retention that the catalog is to take, or 0 if none. A change needs every node's word, since
// a shorter value deletes history, and a longer one keeps erased keys. The first value is the longest among the nodes that answer.
func (s *Survey) RetentionFlag() (longest time.Duration) {
	isUnanimous, agreeing := true, 0
	for _, n := range s.m.Nodes {
		switch a := s.answers[n.ID]; {
		case n.IsGivenUp():
		case a == nil:
			isUnanimous = false
		case a.ArchiveRetention == 0: // the node is starting, or has yet to be given the archive
			return 0
		default:
			isUnanimous = isUnanimous && (longest == 0 || longest == a.ArchiveRetention)
			longest, agreeing = max(longest, a.ArchiveRetention), agreeing+1
		}
	}
	// After a recovery, the only survivor may be the node with the wrong flag.
	if agreeing < placement.Copies && slices.ContainsFunc(slices.Concat(s.m.Nodes, s.m.Removed), shardmap.Node.IsGivenUp) {
		isUnanimous = false
	}
	if !isUnanimous && s.m.ArchiveRetention.InForce != 0 {
		return 0
	}
	return longest
}

func (s *Survey) noteRetention(status *admin.Status) {
	inForce := s.m.ArchiveRetention.InForce
	var differing []string
	for _, n := range s.m.Nodes {
		if a := s.answers[n.ID]; a != nil && inForce != 0 && a.ArchiveRetention != 0 && a.ArchiveRetention != inForce {
			differing = append(differing, n.Name)
		}
	}
	if differing == nil {
		return
	}
	advice := "It changes only once every node has been restarted with the same new value, and lost nodes have been replaced."
	if s.RetentionFlag() == s.m.ArchiveRetention.Flag {
		advice = "It was inherited from the first region. Restart every node with that value, and then with any other that you want."
	}
	status.Notes = append(status.Notes, fmt.Sprintf("The archive's retention is %v, and the --archive-retention of %s differs. %s", inForce, words.List(differing), advice))
}
