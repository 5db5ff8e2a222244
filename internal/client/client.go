// Package client is the Go client's logic: routing, batching, retries and failover.
//
// It is a state machine without sockets, goroutines or clocks. Package transport runs it on real connections, and the
// simulator on simulated ones. The shell repeats three steps under one lock:
//
//  1. [Client.Advance], with the present time.
//  2. Any inputs: Start, Cancel, Connected, Receive, Disconnected, Tick, and those for the map.
//  3. [Client.EndStep] if the step took time, [Client.Flush], and then what the [Output] asks for.
//
// A [Call] becomes operations, each a read or a write for one shard (op.go). An operation is queued, sent or done, and
// every failure passes it to one function, which picks the next copy or queues it (route.go). Each node has one failure
// detector (silence.go) and one window for writes (window.go). Writes gather into batches (gather.go), and reads never wait.
// The events of checks that travel without their queries wait in one outbox for each node (outbox.go).
package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Config sets up a Client. The root package's Config explains the first four fields.
type Config struct {
	// Gather is zero to let the client choose by the size of the cluster.
	Gather          time.Duration
	MaxPendingBytes int
	IdleTimeout     time.Duration

	Boot wire.Boot
	Rand *rand.Rand
	// OnGiveUp gets each event of a check with SaveAfter that the client has stopped trying to save. It runs in
	// Finished.Finish.
	OnGiveUp func(GivenUp)
	// HasMarkedAll, if set, reports whether the shards have the marks of all events that OnGiveUp has got. It must not block.
	HasMarkedAll func() bool
	// OnConflict gets a duplicate, and a type of entity that was added later and holds other values under its ID. It must not block.
	OnConflict func(with *codec.Codec, event *api.Event, entity schema.EntityID)
	// SendDatagram is needed once the client has a ticket. It must neither block nor keep the packet. See channel.go.
	SendDatagram func(on *Conn, packet []byte)
}

// View is one version of the map, with the codec of its schema. It never changes.
type View struct {
	*shardmap.Map
	Codec *codec.Codec
}

// Stats holds counts since New. The root package's Stats explains them.
type Stats struct {
	UndeclaredFields, Retries, QuorumReads, Silences, PushedBack, HeldBackChecks, AbandonedEvents, Requests, Flushes, Datagrams, Repairs uint64

	Connections, Channels int
}

// Output is what the shell must do after a step. Its slices are valid until the next step.
type Output struct {
	// Dial lists new connections. The shell reports each to Connected or Disconnected.
	Dial []*Conn
	// Relay lists connections that the shell is still dialing, and that have now been given a Relay.
	Relay []*Conn
	// Send lists connections that have bytes for Client.TakeFrames.
	Send []*Conn
	// Close lists connections that the client has dropped. It ignores all further input from them.
	Close []*Conn
	// Suspect lists open connections that may be dead while their nodes are alive. The shell may test them, and end those that are.
	Suspect []*Conn
	// Finished lists the calls that have ended. The shell calls Finish on them outside its lock.
	Finished Finished
	// Refresh says how soon the shell should fetch the map.
	Refresh Refresh
	// MapChanges is nil unless a node has replied to AskMapChanges.
	MapChanges *MapChanges
	// TickAt is when to call Tick, or flow.Never.
	TickAt flow.Instant
}

// Refresh says why the client wants a newer map.
type Refresh struct {
	// Awaited says that calls wait for it, between BeginRefresh and EndRefresh.
	Awaited bool
	// Suggested says that an operation found no copy, which may have moved, or that a newer schema may accept a refused question.
	Suggested bool
	// Announced, if not zero, is a version of the map that a node has told of.
	Announced uint64
	// Source, if not zero, is a node that has named a newer version, or its relay, since a fetch takes no relay.
	// It was picked at random, so clients that fetch from it spread out.
	Source shardmap.NodeID
}

// Client is the state of one client. It is not safe for concurrent use.
type Client struct {
	config Config
	view   *View
	now    flow.Instant
	// closing says that no further check may save after.
	closing, closed bool

	nodes []*node // in the order of their first use, so that a simulation repeats exactly
	byID  map[shardmap.NodeID]*node
	// nodeCache spares most look-ups in byID their cache misses.
	nodeCache [128]*node
	shards    []shardState
	calls     callLists
	// pending is the memory of unfinished reads and writes, indexed by opKind.
	pending [2]int
	// unsaved counts the events of checks with SaveAfter whose results have yet to be reported, and abandoned those that
	// were reported as Unknown. Calls change them as they finish, outside the shell's lock.
	unsaved   atomic.Int64
	abandoned atomic.Uint64

	retries  retryState
	cutOff   cutOffQueues
	dials    dialState
	gatherer gatherer
	channels channels
	outboxes outboxes
	// electing are the nodes that operations are parked for.
	electing   []*node
	resuming   resumption
	heldKeys   heldKeys
	heldChecks heldChecks
	continued  *View // the last of the previous lineage, if its calls went on
	// forkedAt is when the client last entered a new lineage, whose logs have other positions.
	forkedAt flow.Instant
	limits   checkLimits
	detector detector
	nearest  nearestNode
	pathsDue flow.Instant
	// phase keeps the reviews of many clients apart.
	phase time.Duration
	// maintainAt is when idle connections are next looked for, and predialedVersion is the map that was then current.
	maintainAt       flow.Instant
	predialedVersion uint64
	// changesAsked counts the calls of AskMapChanges.
	changesAsked uint16

	stats        Stats
	out, flushed Output
}

// New returns a client that has no connections.
func New(config Config, view *View, now flow.Instant) *Client {
	c := &Client{
		config: config, view: view, now: now, byID: map[shardmap.NodeID]*node{}, shards: make([]shardState, len(view.Shards)),
		maintainAt: flow.Never, pathsDue: flow.Never, predialedVersion: view.Version,
		heldKeys: heldKeys{names: map[nameID]*keyName{}, renameAt: flow.Never, sendAt: flow.Never}, heldChecks: heldChecks{due: flow.Never},
	}
	c.retries.due, c.gatherer.due = flow.Never, flow.Never
	c.detector.readsDue, c.detector.writesDue = flow.Never, flow.Never
	c.gatherer.salts = config.Rand.Uint64()
	draw := uint32(c.gatherer.salts >> 32)
	c.heldKeys.serial = draw
	c.phase = time.Duration(draw)
	c.limits.draw = float64(draw) / (1 << 32)
	return c
}

// Advance sets the time for the calls that follow. It is a reading of a clock that never steps, and is never zero.
func (c *Client) Advance(now flow.Instant) {
	c.discountOwnPause(now)
	c.now = max(c.now, now)
}

// Now returns the latest time that Advance has set.
func (c *Client) Now() flow.Instant { return c.now }

// Tick does all that is due by the clock.
func (c *Client) Tick() {
	c.expireCalls()
	c.failSlowShadows()
	c.detectSilence()
	c.tickElections()
	c.reviewPaths()
	c.resendDue()
	c.reviewCutOffQueues()
	c.retryDue()
	c.sendGatheredIfDue()
	if c.now >= c.maintainAt {
		c.maintain()
	}
}

// Flush ends a step.
func (c *Client) Flush() *Output {
	c.resumeOutdated()
	resumeDue := c.resumeWrites()
	eventsDue := min(c.returnHeldChecks(), c.sendOutboxes(), c.reviewHeldKeys())
	c.sendThrottled()
	c.sendGatheredIfIdle()
	c.scheduleThrottled()
	channelsDue := c.runChannels()
	c.out.TickAt = min(channelsDue, c.calls.nextDeadline(), c.detector.due(), c.retries.due, c.gatherer.due, c.maintainAt, eventsDue)
	c.out.TickAt = min(c.out.TickAt, c.electionsDue(), resumeDue, c.pathsDue, c.cutOff.due(), c.limitHandshakes())
	c.out, c.flushed = c.flushed, c.out
	clear(c.out.Dial)
	clear(c.out.Send)
	clear(c.out.Close)
	c.out = Output{Dial: c.out.Dial[:0], Send: c.out.Send[:0], Close: c.out.Close[:0]}
	return &c.flushed
}

// SetView takes a newer map.
func (c *Client) SetView(view *View) {
	if old := c.view; view != old && view.Supersedes(old.Map) {
		c.view, c.calls.someOutdated = view, true
		c.followRecoveries(old)
		c.renameSoon()
		for i := range c.shards {
			c.shards[i].lostCopy = false
		}
	}
}

// ErrClosed ends the calls of a client that has been closed.
var ErrClosed = &api.Error{Code: api.CodeUnavailable, Message: "the client is closed"}

// BeginClose refuses further checks with SaveAfter, so that the shell can wait until none is Unsaved.
func (c *Client) BeginClose() {
	c.closing = true
	c.hurryOutboxes()
}

// AbortCalls ends all calls, and so gives up the events of checks. The shell can then still have their windows marked.
func (c *Client) AbortCalls() { c.abortAll(ErrClosed) }

// Close ends all calls and drops all connections.
func (c *Client) Close() {
	c.closed = true
	c.abortAll(ErrClosed)
	for _, n := range c.nodes {
		c.dropAll(n, ErrClosed)
	}
	c.electing, c.cutOff.queues, c.pathsDue = nil, nil, flow.Never
	c.retries.due, c.gatherer.due, c.maintainAt = flow.Never, flow.Never, flow.Never
}

// Unsaved returns how many events of checks with SaveAfter have no result yet. Any goroutine may call it.
func (c *Client) Unsaved() int { return int(c.unsaved.Load()) }

// Stats returns the client's counts.
func (c *Client) Stats() Stats {
	c.stats.AbandonedEvents = c.abandoned.Load()
	c.stats.Channels = c.openChannels()
	return c.stats
}

// Pending returns the memory that unfinished operations are charged.
func (c *Client) Pending() int { return c.pending[readOp] + c.pending[writeOp] }
