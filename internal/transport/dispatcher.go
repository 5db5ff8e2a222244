package transport

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
)

// A dispatcher sends requests and retries them. A client has three: for reads, for reads that wait for a primary, and
// for writes. So no read queues behind bulk or behind an election. All work alike:
//
//   - A call (call.go) becomes requests, each for one shard.
//   - A request goes to the shard's primary, then to its other copies, and if
//     all refuse it waits in the shard's queue (route.go, shardqueue.go). A slow
//     read goes to the other copies at once (hedge.go).
//   - A link to each node sends whatever is ready in one write (link.go, pipe.go),
//     and matches the replies to their requests (replies.go).
//   - One timer notices timeouts, silent nodes (silence.go) and due
//     retries. No call has a goroutine or a timer of its own.
//
// One mutex guards a dispatcher and everything in it. Encoding, system calls and
// callbacks happen outside it. No goroutine holds two dispatchers' locks.
type dispatcher struct {
	timeouts
	client *Client

	mu          sync.Mutex
	closed      bool
	calls       callList
	untimed     callList // those without a deadline
	ended       *call    // calls whose callbacks run once mu is released
	peers       map[shardmap.NodeID]*peer
	links       []*link
	shardQueues []shardQueue // by shard
	stalled     []shardmap.ShardID
	backingOff  []request // refused as overloaded, and waiting to be sent again
	pending     int       // bytes that unfinished requests hold
	sent        int       // requests on links, awaiting a reply
	budget      flow.RetryBudget
	// used says that the dispatcher has sent on a connection of its own since the last maintenance, which saw mapVersion.
	used       bool
	mapVersion uint64
	// While corking is set, the pipes that are given requests hold them back, and are listed in corked.
	corking bool
	corked  []*pipe
	hedger  hedger

	// clock advances with the ticks, and stands still while this process is
	// paused: then the nodes weren't silent, it wasn't listening.
	clock   instant
	ticking bool
	timer   *time.Timer
	// tickedAt and maintainedAt are when the timer last did each.
	tickedAt, maintainedAt instant
	// progressed, if set, is called after each tick and each run of replies.
	progressed func()
}

// timeouts are the settings that differ between the dispatchers.
type timeouts struct {
	tick time.Duration
	// silenceTimeout is how long a node may be wholly silent, with requests and a ping
	// outstanding, before those go elsewhere. A long round trip lengthens it.
	silenceTimeout time.Duration
	// reroutesHeldReads says that a request which its node holds back goes to another copy, which can serve it at once.
	reroutesHeldReads bool
}

var (
	// A read sent twice costs little, and other copies can answer it at once.
	readTimeouts = timeouts{tick: 2 * time.Millisecond, silenceTimeout: 10 * time.Millisecond, reroutesHeldReads: true}
	// A read that needs the primary gains as little elsewhere as a write does.
	primaryReadTimeouts = timeouts{tick: 5 * time.Millisecond, silenceTimeout: 250 * time.Millisecond}
	// A write gains nothing elsewhere before an election, which takes 600 ms.
	writeTimeouts = timeouts{tick: 5 * time.Millisecond, silenceTimeout: 250 * time.Millisecond}
)

func (d *dispatcher) idleTick() time.Duration {
	return min(flow.DecayTime, d.client.config.IdleTimeout)
}

func newDispatcher(c *Client, limits timeouts) *dispatcher {
	d := &dispatcher{
		timeouts: limits, client: c,
		peers:       map[shardmap.NodeID]*peer{},
		shardQueues: make([]shardQueue, c.Shards()),

		mapVersion: c.Map().Version,
	}
	d.maintainedAt = now() - rand.N(d.idleTick())
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timer = time.AfterFunc(d.idleTick(), d.onTick)
	return d
}

// unlock releases the dispatcher, and then runs the callbacks of calls that ended.
func (d *dispatcher) unlock() {
	ended := d.ended
	d.ended = nil
	d.mu.Unlock()
	for ended != nil {
		c := ended
		ended, c.next = c.next, nil
		if c.unwatch != nil {
			c.unwatch()
		}
		c.owner.finish()
	}
}

func (d *dispatcher) startTicking() {
	if !d.ticking {
		d.ticking, d.tickedAt = true, now()
		d.timer.Reset(d.tick)
	}
}

func (d *dispatcher) onTick() {
	d.mu.Lock()
	defer d.unlock()
	if d.closed {
		return
	}
	at := now()
	d.expireCalls(at)
	d.detectSilence(at, min(at-d.tickedAt, 2*d.tick))
	d.sendProbes(at)
	d.retryAfterBackoff(at)
	if at-d.maintainedAt >= d.idleTick() {
		d.maintain(at)
		d.maintainedAt = at
	}
	if d.progressed != nil {
		d.progressed()
	}
	d.tickedAt, d.ticking = at, d.calls.head != nil || d.untimed.head != nil || d.pending > 0 || d.sent > 0
	if d.ticking {
		d.timer.Reset(d.tick)
	} else {
		d.timer.Reset(d.idleTick())
	}
}

func (d *dispatcher) close() {
	d.mu.Lock()
	defer d.unlock()
	d.closed = true
	d.timer.Stop()
	for _, c := range []*call{d.calls.head, d.untimed.head} {
		for c != nil {
			next := c.next
			d.abortCall(c, errClosed)
			c = next
		}
	}
	for len(d.links) > 0 {
		d.drop(d.links[0], errClosed)
	}
}

// admit reports why a shard can take no more, if so. A shard may hold as much
// as is still free, so stuck shards always leave room for the others: n of them
// take n/(n+1) of the whole.
func (d *dispatcher) admit(shard int) *api.Error {
	if d.shardQueues[shard].pending < d.client.config.MaxPendingBytes-d.pending {
		return nil
	}
	return errQueueFull
}

var errQueueFull = api.Errorf(api.CodeOverloaded, "the client has too many unfinished requests for this shard")

// charge counts more bytes against a request's shard, until it is retired.
func (d *dispatcher) charge(rt *route, bytes int) {
	rt.bytes += bytes
	d.shardQueues[rt.shard].pending += bytes
	d.pending += bytes
}

// retire ends a request. A reply that comes later is ignored.
func (d *dispatcher) retire(rt *route) {
	d.charge(rt, -rt.bytes)
	rt.leaveWindow()
	rt.retired = true
}
