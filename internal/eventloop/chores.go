package eventloop

import (
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/socket"
)

// A chore is a loop's work that no check waits for: sending a round's entries to a peer, or applying committed ones. Chores take a third of
// a node's time, and come in bursts of milliseconds. So on a node with checks, a loop does a slice of them only in a turn that has found
// no check, and while another loop is left to watch the sockets. Chores that are overdue don't give way (journal/chores-give-way.md).

// linkPieceBytes is one TLS record. Writing it takes about flow.MinSlice, if the kernel must cut it into packets.
const linkPieceBytes = 16 << 10

// doChores is step 4 of a turn.
func (l *loop) doChores(hadChecks bool, until flow.Instant) {
	n, group, at := l.node, &l.node.loops, loopTime()
	if n.tasks.empty() && group.links.empty() {
		return
	}
	others := group.atChores.Add(1) - 1
	defer group.atChores.Add(-1)
	mayRun := !group.choresGiveWay.Load() || !hadChecks && group.hasRoomForChores(others)
	for group.links.writeNext(at, mayRun) {
		at = loopTime()
		mayRun = mayRun && at < until
	}
	if mayRun || n.mustApply(at) {
		l.apply(until)
	}
}

// mustApply reports whether entries can't give way. A read that is held, as through an election, may be waiting for one.
func (n *Node) mustApply(at flow.Instant) bool {
	return n.server.HoldsReads() || n.tasks.backlog(at).IsOverdue()
}

// hasRoomForChores reports whether a loop may join so many others at chores.
func (g *loopGroup) hasRoomForChores(others int64) bool {
	return others == 0 || others+1 < g.running.Load()
}

// choresAreDue reports whether an idle loop would do any. If not, a loop that is at chores sees to the rest.
func (n *Node) choresAreDue() bool {
	group := &n.loops
	if n.tasks.empty() && group.links.empty() {
		return false
	}
	return !group.choresGiveWay.Load() || group.hasRoomForChores(group.atChores.Load()) || !n.tasks.empty() && n.mustApply(loopTime())
}

// linkQueue holds the links whose encoded frames are yet to be written, oldest first. They count as being flushed meanwhile.
type linkQueue struct {
	count atomic.Int64

	mu      adaptive.Mutex
	waiting []unwritten
}

// unwritten is the rest of a link's output, which belongs on one connection.
type unwritten struct {
	link  *link
	conn  *socket.Stream
	bytes []byte
	since flow.Instant
}

func (q *linkQueue) empty() bool { return q.count.Load() == 0 }

func (q *linkQueue) add(u unwritten) {
	q.mu.Lock()
	defer q.mu.Unlock()
	behind := slices.IndexFunc(q.waiting, func(other unwritten) bool { return other.since >= u.since })
	if behind < 0 {
		behind = len(q.waiting)
	}
	q.waiting = slices.Insert(q.waiting, behind, u)
	q.count.Add(1)
}

func (q *linkQueue) takeIfSince(latest flow.Instant) (u unwritten, found bool) {
	if q.empty() {
		return u, false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if found = len(q.waiting) > 0 && q.waiting[0].since <= latest; found {
		u = q.waiting[0]
		q.waiting = slices.Delete(q.waiting, 0, 1)
		q.count.Add(-1)
	}
	return u, found
}

// writeNext writes a piece for the oldest link, if that is overdue or mayRun is set, and reports whether it has. One link is finished before
// the next, since a commit needs only one secondary.
func (q *linkQueue) writeNext(at flow.Instant, mayRun bool) bool {
	latest := at - flow.ChoreWait
	if mayRun {
		latest = flow.Never
	}
	u, found := q.takeIfSince(latest)
	if !found {
		return false
	}
	piece := min(len(u.bytes), linkPieceBytes)
	if _, err := u.conn.Write(u.bytes[:piece]); err != nil {
		u.link.forget(u.conn)
	} else if u.bytes = u.bytes[piece:]; len(u.bytes) > 0 {
		q.add(u)
		return true
	}
	u.link.flush(false)
	return true
}
