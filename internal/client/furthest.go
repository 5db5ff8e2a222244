package client

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// If all of a shard's volumes go back to snapshots, and there is no archive, only its clients know that it once had more. A primary's
// reply is never behind one that had come before its request left, and no position has two origins. If a reply breaks either rule, the
// client takes no further reply of that shard. Another copy's answer that is behind is refused too, but proves nothing about later ones.

const rolledBackMessage = "the shard has lost writes that this caller saw, so its volumes have gone back to snapshots; " +
	"repair the period since those, and then restart the caller"

// furthestReply remembers the furthest reply that a shard's primaries have given, and when that came.
type furthestReply struct {
	epoch, position uint64
	at              flow.Instant
	// behindAt is the position of a reply that was behind it, or 0. Unless isCertain, a deposed primary may have sent that.
	behindAt  uint64
	isCertain bool
	// origin is that of the furthest reply which named one, and originEnd is that reply's position.
	origin    wire.Origin
	originEnd uint64
}

// check takes a successful reply, and turns it into a refusal if the shard has gone back.
func (w *furthestReply) check(reply *wire.Reply, askedAt, now flow.Instant) {
	branch, ownBranch := reply.Epoch/shardmap.BranchSpan, w.epoch/shardmap.BranchSpan
	lacksSeen := false
	switch {
	case reply.Position == 0:
	case reply.Role != wire.RolePrimary: // it may be ahead of the primary, or not know its origin, so it isn't remembered
		isDue := askedAt-time.Duration(reply.StalenessMs)*time.Millisecond > w.at
		lacksSeen = branch == ownBranch && (w.overlapsOtherOrigin(reply) || isDue && reply.Position < w.position) || isDue && branch < ownBranch
	case branch > ownBranch: // a recovery has marked what it lost
		*w = furthestReply{}
		w.advance(reply, now)
	case branch == ownBranch && w.overlapsOtherOrigin(reply):
		w.isCertain, w.behindAt = true, reply.Position
	case !w.isCertain && reply.Epoch >= w.epoch && reply.Position >= w.position:
		w.advance(reply, now)
	case askedAt > w.at:
		commits := w.behindAt != 0 && reply.Position > w.behindAt // which a deposed primary can't
		w.isCertain = w.isCertain || branch == ownBranch && (commits || reply.Epoch >= w.epoch)
		w.behindAt = reply.Position
	}
	if lacksSeen || w.behindAt != 0 {
		reply.Status, reply.Body = wire.Unknown, []byte(rolledBackMessage)
	}
}

func (w *furthestReply) advance(reply *wire.Reply, now flow.Instant) {
	w.epoch, w.position, w.at, w.behindAt = reply.Epoch, reply.Position, now, 0
	if reply.Origin.Start != 0 {
		w.origin, w.originEnd = reply.Origin, reply.Position
	}
}

// overlapsOtherOrigin reports whether the reply and an earlier one claim some position for different origins.
func (w *furthestReply) overlapsOtherOrigin(reply *wire.Reply) bool {
	return reply.Origin.Start != 0 && reply.Origin != w.origin && max(reply.Origin.Start, w.origin.Start) <= min(reply.Position, w.originEnd)
}
