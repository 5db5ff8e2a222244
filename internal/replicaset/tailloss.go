package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

// A peer replies to each Forward, in order. So its reply to a later one shows that an earlier one was lost, or the reply to that, however
// late the peer is. The primary then asks again at once, as TCP does (RFC 8985), and its timer can allow for the queues of a busy peer.

// maxAwaitedForwards bounds those that are remembered for a peer which doesn't reply.
const maxAwaitedForwards = 1024

// sentForward is one that has had no reply.
type sentForward struct {
	group   shardmap.ShardID
	through tail.Number
	at      replica.Instant
	// isFirst says that the peer hadn't been asked about that batch before, so that its reply can be timed.
	isFirst bool
}

// sentForwards are those to one peer, oldest first.
type sentForwards struct {
	// The first so many of list are done with.
	list []sentForward
	done int
}

func (s *sentForwards) add(f sentForward) {
	if s.done = max(s.done, len(s.list)-maxAwaitedForwards); s.done > len(s.list)/2 {
		s.list, s.done = slices.Delete(s.list, 0, s.done), 0
	}
	s.list = append(s.list, f)
}

// takeThrough returns the Forwards up to the one that a Confirm replies to, or none. They are valid until the next add.
func (s *sentForwards) takeThrough(m *tail.Confirm) []sentForward {
	awaited := s.list[s.done:]
	n := 1 + slices.IndexFunc(awaited, func(f sentForward) bool { return f.group == m.Group && f.through == m.Through })
	s.done += n
	return awaited[:n]
}

// noteReply times a Confirm, and finds the losses that it shows.
func (h *Host) noteReply(from *peer, m *tail.Confirm) {
	sent := from.forwards.takeThrough(m)
	if len(sent) == 0 {
		return
	}
	// Forwards that were under way together have met the same queues. If each were a sample, the times would seem never to vary.
	if replied := sent[len(sent)-1]; replied.isFirst && replied.at >= from.sampledAt && !m.Refused {
		from.timeConfirm(replied.at, h.now.Mono)
	}
	for _, lost := range sent[:len(sent)-1] {
		g := h.group(lost.group)
		if g == nil || g.tail.lead == nil || !lost.isFirst {
			continue
		}
		if l := g.tail.lead; !l.isRetried && (l.passed < lost.through || l.held < min(lost.through, l.lastUpdate)) {
			h.retryNow(l)
		}
	}
}

// retryNow has this step ask all peers, if answers still wait by then.
func (h *Host) retryNow(l *tailLead) {
	if l.retryAt != 0 {
		l.retryAt, h.tailsDue = h.now.Mono, h.now.Mono
	}
}
