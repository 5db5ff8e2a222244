package node

import (
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/wire"
)

// step gives the host some input and passes its output on. Nothing in it blocks.
// It reports false if the node has stopped.
func (n *Node) step(input func(*host.Host)) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return false
	}
	at := now()
	n.host.Advance(at)
	input(n.host)
	n.proposeRound(at.Mono)
	out := n.host.Flush()

	n.tasks.push(at.Mono, out.Tasks)
	n.send(out.Frames)
	if out.Sync {
		n.syncDue.raise()
	}
	for _, token := range out.Abandoned {
		token.(waiter).fail(n, wire.Reply{Status: wire.Unknown, Body: []byte("the primary changed, or ran out of disk, before the write was known to be saved")})
	}
	if len(out.Changed) > 0 {
		n.readHolder.viewsChanged()
	}
	for _, f := range out.Fetches {
		n.goroutines.Go(func() { n.fetch(f) })
	}
	if n.cleanup.add(out) {
		n.maintenanceDue.raise()
	}
	if out.NewerMap != 0 {
		n.config.OnNewerMap(out.NewerMap)
	}
	if out.TickAt != n.tickAt {
		n.tickAt = out.TickAt
		n.timer.Reset(out.TickAt - at.Mono)
	}
	return true
}

// runTimer steps the host when that has asked for it, or when writes have begun to gather.
func (n *Node) runTimer() {
	defer n.timer.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.timer.C:
			n.tick()
		case <-n.stepDue:
			n.step(func(*host.Host) {})
		}
	}
}

func (n *Node) tick() {
	n.step(func(h *host.Host) {
		n.tickAt = 0
		n.pressure = n.pressure.Next(n.pool.Used(), n.config.MemoryBudget)
		h.SetRoom(host.Room{Memory: n.pressure, DiskFull: n.store.Space().Full})
		h.Tick()
	})
}
