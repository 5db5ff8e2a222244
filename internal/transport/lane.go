package transport

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
)

// A lane carries a client's reads, those of its reads that wait for a primary, or
// its writes, so that no read queues behind bulk or behind an election. All work alike:
//
//   - A call (call.go) becomes requests, each for one shard.
//   - A request goes to the shard's primary, then to its other copies, and if
//     all refuse it waits at the shard's gate (route.go). A slow read goes to
//     the other copies at once (hedge.go).
//   - A link to each node sends whatever is ready in one write (link.go, pipe.go).
//   - One timer notices timeouts, silent nodes and due
//     retries. No call has a goroutine or a timer of its own.
//
// One mutex guards a lane and everything in it. Encoding, system calls and
// callbacks happen outside it. No goroutine holds two lanes' locks.
type lane struct {
	habits
	client *Client

	mu      sync.Mutex
	closed  bool
	calls   callList
	untimed callList // those without a deadline
	ended   *call    // calls whose callbacks run once mu is released
	peers   map[shardmap.NodeID]*peer
	links   []*link
	gates   []gate // by shard
	stalled []shardmap.ShardID
	resting []request // pushed back, and waiting to be sent again
	pending int       // bytes that unfinished requests hold
	sent    int       // requests on links, awaiting a reply
	budget  flow.Budget
	// used says that the lane has sent on a connection of its own since the last tidy, which saw mapVersion.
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
	// tickedAt and tidiedAt are when the timer last did each.
	tickedAt, tidiedAt instant
	// progressed, if set, is called after each tick and each run of replies.
	progressed func()
}

// habits are what differs between the lanes.
type habits struct {
	tick time.Duration
	// patience is how long a node may be wholly silent, with requests and a ping
	// outstanding, before those go elsewhere. A long round trip lengthens it.
	patience time.Duration
	// hasty says that requests are small, and that another copy can serve them at once.
	hasty bool
}

var (
	// A read sent twice costs little, and other copies can answer it at once.
	readHabits = habits{tick: 2 * time.Millisecond, patience: 10 * time.Millisecond, hasty: true}
	// A read that needs the primary gains as little elsewhere as a write does.
	primaryReadHabits = habits{tick: 5 * time.Millisecond, patience: 250 * time.Millisecond}
	// A write gains nothing elsewhere before an election, which takes 600 ms.
	writeHabits = habits{tick: 5 * time.Millisecond, patience: 250 * time.Millisecond}
)

func (l *lane) idleTick() time.Duration { return min(flow.Memory, l.client.config.IdleTimeout) }

func newLane(c *Client, h habits) *lane {
	l := &lane{
		habits: h, client: c,
		peers: map[shardmap.NodeID]*peer{},
		gates: make([]gate, c.Shards()),

		mapVersion: c.Map().Version,
	}
	l.tidiedAt = now() - rand.N(l.idleTick())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timer = time.AfterFunc(l.idleTick(), l.onTick)
	return l
}

// unlock releases the lane, and then runs the callbacks of calls that ended.
func (l *lane) unlock() {
	ended := l.ended
	l.ended = nil
	l.mu.Unlock()
	for ended != nil {
		c := ended
		ended, c.next = c.next, nil
		if c.unwatch != nil {
			c.unwatch()
		}
		c.owner.finish()
	}
}

func (l *lane) startTicking() {
	if !l.ticking {
		l.ticking, l.tickedAt = true, now()
		l.timer.Reset(l.tick)
	}
}

func (l *lane) onTick() {
	l.mu.Lock()
	defer l.unlock()
	if l.closed {
		return
	}
	t := now()
	l.expireCalls(t)
	l.listen(t, min(t-l.tickedAt, 2*l.tick))
	l.sendProbes(t)
	l.wakeResting(t)
	if t-l.tidiedAt >= l.idleTick() {
		l.tidy(t)
		l.tidiedAt = t
	}
	if l.progressed != nil {
		l.progressed()
	}
	l.tickedAt, l.ticking = t, l.calls.head != nil || l.untimed.head != nil || l.pending > 0 || l.sent > 0
	if l.ticking {
		l.timer.Reset(l.tick)
	} else {
		l.timer.Reset(l.idleTick())
	}
}

func (l *lane) close() {
	l.mu.Lock()
	defer l.unlock()
	l.closed = true
	l.timer.Stop()
	for _, c := range []*call{l.calls.head, l.untimed.head} {
		for c != nil {
			next := c.next
			l.abortCall(c, errClosed)
			c = next
		}
	}
	for len(l.links) > 0 {
		l.drop(l.links[0], errClosed)
	}
}

// admit reports why a shard can take no more, if so. A shard may hold as much
// as is still free, so stuck shards always leave room for the others: n of them
// take n/(n+1) of the whole.
func (l *lane) admit(shard int) *api.Error {
	if l.gates[shard].pending < l.client.config.MaxPendingBytes-l.pending {
		return nil
	}
	return errQueueFull
}

var errQueueFull = api.Errorf(api.CodeOverloaded, "the client has too many unfinished requests for this shard")

// charge counts more bytes against a request's shard, until it is retired.
func (l *lane) charge(t *trip, bytes int) {
	t.bytes += bytes
	l.gates[t.shard].pending += bytes
	l.pending += bytes
}

// retire ends a request's travels. A reply that comes later is ignored.
func (l *lane) retire(t *trip) {
	l.charge(t, -t.bytes)
	t.leaveWindow()
	t.retired = true
}
