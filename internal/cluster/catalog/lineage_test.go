package catalog

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestCatalogsOfDifferentLineagesGiveNoNodeIDTwice(t *testing.T) {
	given := map[shardmap.NodeID]bool{}
	for _, lineage := range []uint64{0, 1025, 1026, 2049} {
		h := start(t)
		h.accept(Command{Rules: codec.RulesV4})
		h.run(Command{Adopt: InLineage(h.Map(), lineage)})
		for _, name := range []string{"first", "second"} {
			h.accept(join(name))
			n, _ := h.Map().NodeNamed(name)
			if given[n.ID] {
				t.Errorf("lineage %d gave the ID %d again", lineage, n.ID)
			}
			given[n.ID] = true
		}
	}
}
