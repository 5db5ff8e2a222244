package archive

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestAllHaveStoppedOnlyOnceNoneKnowsOfAnother(t *testing.T) {
	archived := &shardmap.Map{Nodes: []shardmap.Node{{ID: 1}, {ID: 2}}}
	grown := &shardmap.Map{Nodes: []shardmap.Node{{ID: 1}, {ID: 2}, {ID: 3}}, Removed: []shardmap.Node{{ID: 4, GivenUpAt: 1}, {ID: 5}}}
	timeline := Keyless(t.TempDir()).TimelineOf(archived)
	for i, last := range []*shardmap.Map{grown, archived, grown, archived} {
		if all, err := timeline.NoteStop(t.Context(), shardmap.NodeID(i+1), last); err != nil || all != (i == 3) {
			t.Errorf("after node %d, all have stopped: %v (%v)", i+1, all, err)
		}
	}
}
