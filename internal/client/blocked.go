package client

import "github.com/latelydb/lately/internal/flow"

// When all channels fall silent, the nodes have stalled, the client is cut off, or a firewall has begun to drop datagrams. Only the
// last is worth a handshake with every node. So the client replaces one channel at a time. If that ends in a TCP connection which gets
// a reply, all channels send once more. If none of them is answered, datagrams are blocked.

// commonSilence holds what has happened since a channel last opened or brought bytes.
type commonSilence struct {
	since, replacedAt flow.Instant
	// replaced is the node whose channel was replaced then.
	replaced *node
	// blockedAt is zero until TCP has brought a reply.
	blockedAt flow.Instant
}

func (s *channels) noteHeard(now flow.Instant) { s.worked, s.silence = true, commonSilence{since: now} }

func (s *channels) areAllSilent(now flow.Instant) bool {
	return s.worked && now-s.silence.since > reconnectAfter
}

// mayReplace reports whether a dead channel may be replaced now. It first concludes that datagrams are blocked, if that is due.
func (s *channels) mayReplace(now flow.Instant) bool {
	if at := s.silence.blockedAt; at != 0 && now >= at {
		s.worked = false
	}
	isTesting := s.silence.replaced != nil && (s.silence.replaced.isDialing() || now-s.silence.replacedAt <= reconnectAfter)
	return !s.areAllSilent(now) || !isTesting
}

// noteReplyByTCP is for a connection that was dialed because a channel didn't open.
func (s *channels) noteReplyByTCP(now flow.Instant) {
	if !s.areAllSilent(now) || s.silence.blockedAt != 0 {
		return
	}
	s.silence.blockedAt = now + resendAfter
	for _, ch := range s.waiting {
		if ch.conn.connected {
			ch.resends = 0
			ch.await(0)
		}
	}
}
