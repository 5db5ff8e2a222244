package requests

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// pass seals an answer for the secondary that is to confirm it, if its client has a channel. The waiting acknowledgements go along.
func (s *Server) pass(shard shardmap.ShardID, a *unconfirmedAnswer) {
	o := &a.session.out
	if o.channel == nil || len(a.Body) > datagram.MaxSealedBytes {
		return
	}
	buffer := smallBuffers.Get().(*smallBuffer)
	defer giveBack(buffer[:])
	sealed, ok := o.seal(buffer[:0], a.Reply)
	if ok {
		a.sealedAs = sealed.Number
		a.isForwarded = s.readPath.Pass(shard, &a.awaits, tail.Pass{Nearest: sealed.Nearest, To: o.channel.From, Packet: sealed.Packet})
	}
}

func (o *outbox) seal(scratch []byte, r wire.Reply) (datagram.Sealed, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	frame, waiting := o.appendReply(scratch, r), o.waiting
	if o.sending { // earlier frames may have yet to reach the stream
		waiting = nil
	}
	sealed, ok := o.channel.Seal(frame, frame, waiting)
	if sealed.HasWaiting && waiting != nil {
		giveBack(waiting)
		o.waiting, o.due = nil, 0
	}
	return sealed, ok
}

// release ends the wait of a sealed answer. Unless that is Confirmed, mayLeave has made another reply of it.
func (a *unconfirmedAnswer) release(progress *replicaset.TailProgress) {
	o := &a.session.out
	if progress.Of(a.awaits) == replicaset.Confirmed {
		o.channel.Release(a.sealedAs, nil, a.isForwarded && progress.WasPassed(a.awaits))
	} else {
		o.channel.Release(a.sealedAs, o.appendReply(nil, a.Reply), false)
	}
}
