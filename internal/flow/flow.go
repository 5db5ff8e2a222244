// Package flow decides when work moves: which writes are admitted, how long they
// gather, when the log is synced, which reads are refused, and what may be sent again.
//
// Packets, fsyncs and log entries cost far more than the updates in them, so
// writes wait to be batched, and reads never do. Each queue on a write's way
// leaves when it is idle, when it is full, or when it is due, and takes everything
// along. The waits add up to one deadline, which the write carries. A write that
// a caller is blocked on is urgent, and is due at once.
//
// # The way of a write
//
//  1. The client turns an event into updates, and queues each for its shard's
//     primary. The queue leaves at once if the client is idle or its callers are
//     all blocked ([Callers]). Otherwise it leaves when its [Pace] says, or, if it
//     is small, in the packet of a read that goes the same way.
//  2. The node's [Gatherer] admits the write, and merges it with the other
//     writes of its shard into one log entry.
//  3. A round ([Rounds]) proposes all entries together: one frame to each peer,
//     and one fsync. A busy node has one in each [RoundInterval], a third fewer
//     once they are large, or half as many in a fleet.
//  4. The secondaries fsync and acknowledge. If the round was small, they do that
//     in their own next round, so that a node of a large cluster makes one fsync
//     and one packet to each peer in a round, however many peers it has. In a
//     fleet, the rounds of a shard's nodes spread out, so that one follows soon.
//  5. An event loop applies the committed entry, ahead of those that nobody waits
//     for ([ApplyQueue]). It looks for reads after each [Slice] of such work.
//  6. The acknowledgement leaves with the next answer to the same client, or else
//     at the write's deadline.
//
// # Overload
//
// A node admits only as many writes as it can answer soon. It refuses imports
// first, then hot entities, then the clients that have more than their share, and
// last the events of checks that save after.
//
// An event needs all of its updates, on several nodes, so refusing a random part
// of the updates would save almost no event whole. A refusal therefore only slows
// the client down ([Window]): it keeps one packet in flight, sends the refused
// updates again, and holds whole calls back for as long as their callers wait ([Waitlist]).
//
// A node that has more checks than it can answer in time tells its clients which
// share to hold back ([CheckLimit]). Those of hot keys and hot clients go first
// ([HotReads]). It refuses a read only once that is late ([IsLate]), and the client
// doesn't ask again. The event of a held-back check is sent without its query, through an
// [EventWindow]. If that check was hot, the node pushes the event back while it is short of time.
// Whatever is sent again comes out of a budget ([RetryBudget]).
//
// The package has no sockets, goroutines, locks or clocks. Real nodes and
// clients run it, and so does the simulator. Its numbers are all in limits.go.
package flow

import (
	"math"
	"time"
)

// Instant is a reading of a clock that never steps.
type Instant = time.Duration

// Never is later than any reading.
const Never Instant = math.MaxInt64

// decayingSum is a sum whose terms fade, so it is about what was added in the last DecayTime.
type decayingSum struct {
	sum float64
	at  Instant
}

func (r *decayingSum) add(now Instant, amount float64) { r.sum = r.value(now) + amount }

func (r *decayingSum) value(now Instant) float64 {
	if now > r.at {
		r.sum *= math.Exp(-float64(now-r.at) / float64(DecayTime))
		r.at = now
	}
	return r.sum
}

// spend takes one from the sum, unless that would overdraw it by more than the reserve.
func (r *decayingSum) spend(now Instant, reserve float64) bool {
	if r.value(now)+reserve < 1 {
		return false
	}
	r.add(now, -1)
	return true
}
