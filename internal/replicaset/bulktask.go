package replicaset

import (
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
)

// bulkTaskBytes take an event loop about two slices to apply.
const bulkTaskBytes = 16 << 10

// isBulk reports whether a task is long, and no live write's own: it has chunks of an import, or catches up a copy that is new or was away.
//
// A secondary that had kept up, and has fallen behind since, is short of CPU. Its tasks must then slow the node's admission down, and so
// don't give way.
func (h *Host) isBulk(g *group, t *store.Task) bool {
	if t.Work() <= bulkTaskBytes {
		g.fellBehind = false
		return false
	}
	wasFresh := g.view != nil && g.view.FreshAsOf != 0 && h.now.Mono-g.view.FreshAsOf < replica.MaxStaleness
	g.fellBehind = g.fellBehind || wasFresh
	return !g.fellBehind && !h.isAwaited(g) || t.HasImport()
}
