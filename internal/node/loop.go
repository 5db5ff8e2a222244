package node

import (
	"context"
	"errors"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/socket"
)

// clientLoop serves many clients on one goroutine. A small caller's packet holds one or two requests, and waking a
// goroutine for it would cost more than they do. In a loop's turn, all the packets that have come share one wake-up,
// and their reads share their waits for memory.
//
// It must never be held up, so it gives a session with anything large in it back to that session's own goroutine.
type clientLoop struct {
	poller *socket.Poller[*session]
	server requestServer
}

// startLoops starts one for each core. Without any, each session is served by its own goroutine.
func (n *Node) startLoops() {
	for range cores() {
		poller, err := socket.NewPoller[*session]()
		if err != nil {
			if !errors.Is(err, errors.ErrUnsupported) {
				n.log.Warn("clients will cost more CPU, as their sockets can't be polled together", "error", err)
			}
			return
		}
		l := &clientLoop{poller: poller, server: requestServer{node: n}}
		n.loops = append(n.loops, l)
		context.AfterFunc(n.ctx, poller.Interrupt)
		n.goroutines.Go(l.run)
	}
}

// serve returns once the session has ended or become heavy, or the node has stopped.
func (l *clientLoop) serve(s *session) {
	if l.poller.Add(s.stream, s) == nil {
		<-s.returned
	}
}

func (l *clientLoop) run() {
	n := l.server.node
	var ready []*session
	for n.ctx.Err() == nil {
		ready = l.poller.Wait(ready[:0])
		started := l.server.turn(ready)
		for _, s := range ready {
			if s.ended || s.heavy {
				l.poller.Remove(s.stream)
				s.returned.raise()
			}
		}
		clear(ready)
		if n.tasks.behind(started) {
			time.Sleep(started + flow.ReadInterval - now().Mono)
		}
	}
	for _, s := range l.poller.Close() {
		s.returned.raise()
	}
}
