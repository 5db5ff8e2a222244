package transport

import (
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// schemaWitnesses collects the nodes that have answered one refresh. It is safe for concurrent use.
type schemaWitnesses struct {
	cluster *shardmap.Map

	mu sync.Mutex
	// zones has an element for each witness.
	zones []string
}

func (w *schemaWitnesses) add(addr string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// A seed may be another name of a node that has answered.
	if i := slices.IndexFunc(w.cluster.Nodes, func(n shardmap.Node) bool { return n.Addr == addr }); i >= 0 {
		w.zones = append(w.zones, w.cluster.Nodes[i].Zone)
	} else if client.SchemaWitnesses(w.cluster) == 1 {
		w.zones = append(w.zones, "")
	}
}

// suffice reports whether the witnesses confirm a schema. Those of one zone do so only if the other zones can't change the
// schema without it.
func (w *schemaWitnesses) suffice() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.zones) == 0 || len(w.zones) < client.SchemaWitnesses(w.cluster) {
		return false
	}
	zone := w.zones[0]
	if zone == "" || slices.ContainsFunc(w.zones, func(other string) bool { return other != zone }) {
		return true
	}
	elsewhere := 0
	for _, id := range w.cluster.Catalog.Want {
		if node, ok := w.cluster.Node(id); !ok || node.Zone != zone {
			elsewhere++
		}
	}
	return 2*elsewhere <= len(w.cluster.Catalog.Want)
}
