package health

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/latelydb/lately/internal/cluster/placement"
)

// moveNotes says why copies that should move don't.
func (s *Survey) moveNotes() (notes []string) {
	if s.m.MovesPaused {
		notes = append(notes, `Moves are paused, so no copy is rebuilt or moved until "lately moves resume", except those of a lost node that you have removed.`)
	}
	for _, n := range s.m.Nodes {
		if a := s.answers[n.ID]; a != nil && a.Remaining != nil {
			for _, w := range a.Remaining.Waiting {
				notes = append(notes, s.waitingRebuildNote(w))
			}
		}
	}
	return notes
}

func (s *Survey) waitingRebuildNote(w placement.WaitingRebuild) string {
	dead, _ := s.m.Node(w.Dead)
	place := ""
	if dead.Zone != "" {
		place = " in zone " + dead.Zone
	}
	return fmt.Sprintf("The copies of %s are not rebuilt, since they would fill %s past %.0f%%. Bring %[1]s back, or add a node%[4]s with --memory of at least %s and %s more of free disk.",
		s.m.Name(w.Dead), s.m.Name(w.Fills), 100*placement.RebuildShare, place, humanize.IBytes(uint64(w.Memory)), humanize.IBytes(uint64(w.Disk)))
}
