package daemon

import (
	"context"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/retry"
)

// knownToClientsAfter is how long after a node has joined even an idle client has it in its map.
const knownToClientsAfter = transport.RoutineRefreshGap + 5*time.Second

// arrivals remembers when this process first saw each node that joined while it ran.
type arrivals struct {
	seenAt sync.Map // from a shardmap.NodeID to a time.Time
}

func (a *arrivals) note(old, next *shardmap.Map) {
	for _, n := range next.Nodes {
		if _, known := old.Node(n.ID); !known {
			a.seenAt.Store(n.ID, time.Now())
		}
	}
}

// untilClientsKnowOne gives how long it may take until every client knows one of a map's active nodes.
func (a *arrivals) untilClientsKnowOne(current *shardmap.Map) time.Duration {
	wait := knownToClientsAfter
	for _, n := range current.Nodes {
		if n.State != shardmap.Active {
			continue
		}
		at, isNew := a.seenAt.Load(n.ID)
		if !isNew {
			return 0
		}
		wait = min(wait, knownToClientsAfter-time.Since(at.(time.Time)))
	}
	return wait
}

// stayForIdleClients keeps a removed node handing out the map while some clients may know only nodes that are leaving.
func (m *member) stayForIdleClients(ctx context.Context) {
	if wait := m.arrivals.untilClientsKnowOne(m.latest.Load()); wait > 0 {
		m.stopping.Store(true)
		m.log.Info("removed from the cluster; staying until idle clients know its new nodes", "for", wait.Round(time.Second))
		retry.Sleep(ctx, wait)
	}
}
