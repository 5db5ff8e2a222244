package requests

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
)

const (
	// maxInquiries bounds the open ones. A client whose inquiry is dropped gets the news with its next reply.
	maxInquiries = 4096
	// News of a successor waits for those of the node's other shards, so that they share a packet.
	successorNewsWait = 10 * time.Millisecond
	// A packet for each of a thousand clients would hold up checks, so a node sends only toldAtOnce in each tellGap.
	toldAtOnce, tellGap = 64, time.Millisecond
)

// inquiry is a client's question whether another node is silent. It has no reply of its own. Until that node is heard, and for at
// most flow.InquiryLasts, the client is sent each piece of news at once: that the node is silent, and then who succeeds it.
type inquiry struct {
	about   shardmap.NodeID
	session *Session
	until   flow.Instant
}

type inquiries struct {
	// anyArrived says that the host has yet to see some.
	anyArrived, anyOpen atomic.Bool
	// due is when the open ones may have news, or flow.Never. It changes under mu.
	due atomic.Int64

	mu            sync.Mutex
	arrived, open []inquiry
	// untold are the sessions that are to get the news after those, without having asked.
	untold []*Session
}

func (q *inquiries) add(i inquiry) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.arrived)+len(q.open) < maxInquiries {
		q.arrived = append(q.arrived, i)
		q.anyArrived.Store(true)
	}
}

// step has the host ping the nodes of new inquiries, and closes the inquiries that are settled.
func (q *inquiries) step(h *replicaset.Host, now flow.Instant) {
	if !q.anyArrived.Load() && !q.anyOpen.Load() {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, i := range q.arrived {
		h.Suspect(i.about)
	}
	q.open = slices.DeleteFunc(append(q.open, q.arrived...), func(i inquiry) bool { return now >= i.until || !h.Suspects(i.about) })
	q.arrived = slices.Delete(q.arrived, 0, len(q.arrived))
	q.anyArrived.Store(false)
	q.anyOpen.Store(len(q.open) > 0)
}

func (q *inquiries) tellBy(at flow.Instant) {
	if q.anyOpen.Load() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.due.Store(min(q.due.Load(), int64(at)))
	}
}

// tellAll has the news sent to every client, so that none loses a check in finding out.
func (q *inquiries) tellAll(sessions []*Session, now flow.Instant) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.untold = sessions
	q.due.Store(min(q.due.Load(), int64(now)))
}

// tell sends the news that is due, first to the clients whose inquiries are open.
func (q *inquiries) tell(n *news, now flow.Instant) {
	if now < flow.Instant(q.due.Load()) {
		return
	}
	for _, s := range q.nextToTell(n, now) {
		if n.tell(s, now) {
			s.out.flush()
		}
	}
}

func (q *inquiries) nextToTell(n *news, now flow.Instant) (sessions []*Session) {
	q.mu.Lock()
	defer q.mu.Unlock()
	add := func(s *Session) {
		if len(sessions) < toldAtOnce && n.isNewTo(s) {
			sessions = append(sessions, s)
		}
	}
	for _, i := range q.open {
		add(i.session)
	}
	for ; len(q.untold) > 0 && len(sessions) < toldAtOnce; q.untold = q.untold[1:] {
		add(q.untold[0])
	}
	if len(sessions) == toldAtOnce {
		q.due.Store(int64(now + tellGap))
	} else {
		q.untold = nil
		q.due.Store(int64(flow.Never))
	}
	return sessions
}
