package transport

import (
	"errors"
	"net"
	"sync/atomic"

	"github.com/latelydb/lately/internal/wire"
)

// The reader releases the dispatcher after repliesPerLock replies, to run callbacks.
const repliesPerLock = 32

// activityConn notes that bytes arrived, also in the middle of a long message.
type activityConn struct {
	net.Conn
	heard *atomic.Bool
}

func (r activityConn) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	if n > 0 {
		r.heard.Store(true)
	}
	return n, err
}

// receive acts on replies until the connection fails. Of those that arrive together, those to writes go last.
func (d *dispatcher) receive(l *link, conn net.Conn) error {
	reader := wire.NewReader(activityConn{conn, &l.heard}, wire.MaxMessageBytes)
	var replies [2][]wire.Reply // by the last bit of their tags
	for {
		replies[0], replies[1] = replies[0][:0], replies[1][:0]
		for n := 0; n == 0 || n < repliesPerLock && reader.Buffered(); n++ {
			message, err := reader.Next()
			if err != nil {
				return err
			}
			reply, err := wire.ParseReply(message)
			if err != nil {
				return err
			}
			if reply.Tag == wire.TagNodesChanged {
				d.client.directory.suggestVersion(reply.Position)
				continue
			}
			bit := reply.Tag & 1
			reply.Tag >>= 1
			replies[bit] = append(replies[bit], reply)
		}
		if err := d.handleReplies(l, replies[0]); err != nil {
			return err
		}
		if len(replies[1]) > 0 {
			piggyback := l.pipe.currentPiggyback()
			if piggyback == nil {
				return errStrayReply
			}
			piggyback.heard.Store(true)
			if err := d.client.writes.handleReplies(piggyback, replies[1]); err != nil {
				return err
			}
		}
	}
}

var errStrayReply = errors.New("a reply to no request")

func (d *dispatcher) handleReplies(l *link, replies []wire.Reply) (err error) {
	if len(replies) == 0 {
		return nil
	}
	d.mu.Lock()
	defer d.unlock()
	for i := 0; i < len(replies) && err == nil; i++ {
		err = d.handleReply(l, &replies[i])
	}
	if d.progressed != nil {
		d.progressed()
	}
	return err
}

func (d *dispatcher) handleReply(l *link, reply *wire.Reply) error {
	if l.dropped {
		return net.ErrClosed
	}
	p := l.peer
	p.down = nil
	if reply.Tag == pingTag {
		l.pinged, l.latestReplied = false, max(l.latestReplied, l.pingSerial)
		return nil
	}
	if reply.Tag >= uint64(len(l.slots)) || l.slots[reply.Tag].request == nil {
		return errStrayReply
	}
	tag := uint32(reply.Tag)
	s := l.slots[tag]
	l.slots[tag] = slot{}
	l.free = append(l.free, tag)
	if l.timedSince != 0 && l.timedTag == tag {
		if s.serial > l.latestReplied { // else it was set aside, which says nothing of the node's speed
			d.measure(l, now()-l.timedSince)
		}
		l.timedSince = 0
	}
	l.replies, l.latestReplied = l.replies+1, max(l.latestReplied, s.serial)
	if !s.abandoned {
		d.countLive(l, s.request.routing(), -1)
		p.served = true
	}

	rt := s.request.routing()
	primary := reply.Primary
	if reply.Status == wire.OK && reply.Role == wire.RolePrimary {
		primary = p.id
		if s.abandoned {
			d.shardQueues[rt.shard].avoided = 0
		}
	}
	dir := d.client.directory
	redirected := reply.Status == wire.NotPrimary && primary != 0 && !rt.singleAttempt
	// A slow node's reply may come after another copy has named the new primary.
	wasThoughtToLead := redirected && (s.abandoned || rt.retired || dir.primary(dir.view(), rt.shard) == p.id)
	dir.learn(rt.shard, primary, reply.Epoch)
	if wasThoughtToLead {
		d.recheck(p)
	}
	if !rt.retired && (!s.abandoned || reply.Status == wire.OK && s.request.acceptsLateReply(reply)) {
		d.handle(s.request, reply, p)
	}
	return nil
}
