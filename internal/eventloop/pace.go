package eventloop

import (
	"errors"

	"github.com/latelydb/lately/internal/flow"
)

// A paced node ([flow.CoreShare]) takes one turn at each multiple of flow.PollInterval, and sleeps in between. The nodes that share a
// core then share its timer interrupt, and none holds the core for more than a slice while the others' checks wait.

// setPaced is for one goroutine at a time. A paced node reads its UDP sockets in every turn, so it takes them out of the poller. That
// spares the sender of each datagram the poller's lock and cache lines.
func (n *Node) setPaced(paced bool) (err error) {
	if paced && !n.loops.paced.Swap(true) {
		n.loops.poller.Wake()
	}
	n.datagrams.Load().each(func(s *datagramSocket) { err = errors.Join(err, s.setWatched(!paced)) })
	if !paced && err == nil {
		n.loops.paced.Store(false)
	}
	return err
}

func (s *datagramSocket) setWatched(watched bool) error {
	switch poller := s.node.loops.poller; {
	case watched == s.watched:
	case watched:
		if err := poller.Add(s.stream, s); err != nil {
			return err
		}
	default:
		poller.Remove(s.stream)
	}
	s.watched = watched
	return nil
}

// mayNap reports whether all that is due can wait for the next poll.
func (l *loop) mayNap() bool {
	n := l.node
	return n.loops.paced.Load() && !l.hasConnections() && n.loops.askers.len() == 0
}

func (l *loop) nap(at flow.Instant) {
	sleepers := &l.node.loops.sleepers
	sleepers.Add(1)
	napUntil(at.Truncate(flow.PollInterval) + flow.PollInterval)
	l.sleep(0)
	sleepers.Add(-1)
}
