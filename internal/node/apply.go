package node

import (
	"errors"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire"
)

// waiter is the token of a proposal. Exactly one of its methods is called, and neither blocks.
type waiter interface {
	// done gets the entry's result, and notes which clients now have replies to be sent.
	done(n *Node, at replica.Position, result []byte, toFlush *flushList)
	fail(n *Node, reply wire.Reply)
}

func (q *taskQueue) runApplier() {
	n := q.node
	var (
		toFlush flushList
		batch   []*store.Task
	)
	applier := store.Applier{Store: n.store, Done: func(token any, at replica.Position, result []byte) {
		token.(waiter).done(n, at, result, &toFlush)
	}}
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-q.due:
		}
		for turn := 0; n.ctx.Err() == nil; turn++ {
			var more bool
			batch, more = q.take(batch[:0], turn > 0)
			if len(batch) == 0 {
				break
			}
			applier.Run(batch)
			if !more || toFlush.due(now().Mono) {
				toFlush.flush()
			}
			n.finishTasks(batch)
			if more {
				yieldCore()
			}
		}
		toFlush.flush()
	}
}

func (n *Node) finishTasks(batch []*store.Task) {
	for _, t := range batch {
		if t.Snapshot != nil {
			n.snapshots <- t.Snapshot // there is only ever one
		}
		if t.Err != nil && !errors.Is(t.Err, store.ErrRetired) {
			n.log.Error("a copy's log can't be read back", "group", t.Group.String(), "error", t.Err)
		}
		n.announceCatalog(t.Machine)
	}
	n.step(func(h *host.Host) {
		h.Prefetch(len(batch), func(i int) shardmap.ShardID { return batch[i].Group })
		for _, t := range batch {
			h.Applied(t)
		}
	})
}

func (n *Node) announceCatalog(m *store.Machine) {
	if published := m.Map(); published != nil {
		n.config.OnCatalog(published)
	}
}
