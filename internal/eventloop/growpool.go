package eventloop

// growPool adds memory before applying needs it. A virtual machine holds a core for 5 to 8 ms to supply a fresh huge page
// (journal/fresh-memory.md). So one loop at a time takes that fault, while it holds no connection, entry or lock, and after it has asked
// another loop to watch the sockets. If checks are arriving and no core is free for another loop, it takes small pages instead.
func (l *loop) growPool() {
	n := l.node
	if !n.pool.GrowsSoon() || !n.loops.growing.CompareAndSwap(false, true) {
		return
	}
	defer n.loops.growing.Store(false)
	switch at := now().Mono; {
	case !n.loops.hasFreeCore() && n.server.HasChecks(at):
		n.pool.GrowInSmallPages()
	case !l.hasConnections():
		n.loops.invite(at)
		n.pool.Grow()
	}
}
