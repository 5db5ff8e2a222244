package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// stop is the object that a replaced node writes once it can never serve again.
type stop struct {
	// Members are the nodes that may still be serving, by the writer's last map.
	Members []shardmap.NodeID `json:"members"`
}

func (t Timeline) stopFolder() string { return t.folder() + "stopped/" }

func (t Timeline) stopName(node shardmap.NodeID) string {
	return fmt.Sprintf("%s%05d", t.stopFolder(), node)
}

// NoteStop records that a node has stopped for good, and reports whether all of the timeline's nodes have.
//
// The archived catalog can't say who those are, since a cluster that is cut off may take new nodes. But the primary that admitted
// one has it in its map. So all have stopped once no stopped node knows of another that hasn't.
func (t Timeline) NoteStop(ctx context.Context, node shardmap.NodeID, last *shardmap.Map) (allHaveStopped bool, _ error) {
	var own stop
	for i, n := range slices.Concat(last.Nodes, last.Removed) {
		if i < len(last.Nodes) || n.IsGivenUp() {
			own.Members = append(own.Members, n.ID)
		}
	}
	if err := t.archive.putJSON(ctx, t.stopName(node), own); err != nil {
		return false, err
	}
	names, err := t.archive.names(ctx, t.stopFolder())
	mayServe := func(id shardmap.NodeID) bool { return !slices.Contains(names, t.stopName(id)) }
	if err != nil || slices.ContainsFunc(own.Members, mayServe) {
		return false, err
	}
	for _, name := range names {
		var other stop
		if err := t.archive.getJSON(ctx, name, &other); err != nil || slices.ContainsFunc(other.Members, mayServe) {
			return false, err
		}
	}
	return true, nil
}
