package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	memoryBudget = 64 << 20
	// refusalsPerAnswer is how many reads a node refuses in the time that it takes to answer one.
	refusalsPerAnswer = 20
)

// serving is a process's shell around package requests. It has one event loop for requests, and applies entries on another
// unless the shape has oneCore.
type serving struct {
	server *requests.Server
	worker *requests.Worker
	// probersClock is read every second, as that of a caller in steady use is.
	probersClock replicaset.CallerClock
	probersLost  time.Duration

	// connections are the clients' open ones, and ready are those with requests that the loop has yet to read.
	connections []*connection
	ready       []*requestQueue
	socket      datagramSocket
	turnDue     bool
	// polledAt is when the last turn began, by the node's clock, and busyUntil when it ends, in true time.
	polledAt, busyUntil time.Duration
	// spent is the time that the present turn has taken so far. It is counted only while inTurn is set.
	spent  time.Duration
	inTurn bool
	// packets have come or gone since the applier last began a batch, which they delay.
	packets int
	// With oneCore, batch is being applied, which takes batchLeft more. It may span slices, since the simulated costs are larger than real ones.
	batch     []*store.Task
	batchLeft time.Duration

	// wakeAt is when the worker is next run, by the node's clock, or flow.Never.
	wakeAt time.Duration
	// stall is how long the next read is put to sleep halfway.
	stall time.Duration
	// datesRequest says that the next look at the wall clock only dates a request's arrival, and belongs to no read.
	datesRequest bool

	// answered and applied wait to be judged. retrying says that those reads were held.
	answered []*probeConn
	retrying bool
	applied  []appliedEntry
}

type appliedEntry struct{ data, outcomes []byte }

func (p *process) startServing() {
	p.server = requests.New(requests.Config{
		Self: p.id, Map: p.shards, ReadPath: p.host.ReadPath(), Clock: loopClock{p}, Metrics: loopCosts{p},
		MemoryBudget: cmp.Or(p.c.memoryBudget, memoryBudget), MemoryUsed: p.memoryUsed,
		Defer: func(r requests.DeferredRead) {
			p.later(time.Millisecond, func() { p.server.AnswerDeferred(r, wire.MaxMessageBytes) })
		},
		OnAnswer: p.noteAnswer, ReadPages: p.readPages, NeverQuiet: p.c.round > 0 && !p.c.crowded,
	})
	p.worker, p.wakeAt = p.server.NewWorker(), flow.Never
	p.endHotPeriod()
	p.readProbersClock()
}

func (p *process) memoryUsed() (bytes int64) {
	for id := range shardID(p.c.shards) {
		if v := p.view(id); v != nil {
			bytes += v.Machine.Shard.Bytes()
		}
	}
	return bytes
}

func (p *process) endHotPeriod() {
	p.server.EndHotPeriod(time.Unix(0, 0).Add(p.Mono()))
	p.later(time.Second, p.endHotPeriod)
}

func (p *process) readProbersClock() {
	p.probersClock.Note(p.probersTime(), p.time())
	p.later(time.Second, p.readProbersClock)
}

func (p *process) newSession(conn requests.Conn) *requests.Session {
	return p.server.NewSession(conn, func() wire.Rights { return wire.RightRead | wire.RightWrite | wire.RightAdmin | wire.RightExtend }, func(string) {})
}

// endSession lets the loop read what has arrived, as a node does before it notices the end of a connection.
func (p *process) endSession(k *requestQueue) {
	p.later(time.Millisecond, func() {
		if len(k.requests) > 0 {
			p.endSession(k)
		} else if k.session != nil {
			p.server.EndSession(k.session)
		}
	})
}

func (p *process) receiveRequest(worker *requests.Worker, session *requests.Session, message []byte, notBefore flow.Instant) {
	if err := worker.Receive(session, message, notBefore); err != nil {
		p.c.fail("crash", "%v can't decode a request: %v", p, err)
	}
}

// requestsArrived has the loop read a connection, as soon as its present turn has ended.
func (p *process) requestsArrived(k *requestQueue) {
	if !k.listed {
		k.listed, k.notBefore = true, p.polledAt
		p.ready = append(p.ready, k)
	}
	p.scheduleTurn()
}

func (p *process) scheduleTurn() {
	if !p.turnDue {
		p.turnDue = true
		p.later(p.busyUntil-p.c.now, p.turn)
	}
}

// turn serves a share of what each connection has sent, in rotation, for up to flow.AnswerBudget.
func (p *process) turn() {
	p.turnDue, p.inTurn, p.polledAt = false, true, p.Mono()
	for n := len(p.ready); n > 0 && p.spent < flow.AnswerBudget; n-- {
		k, share := p.ready[0], flow.TurnShare(len(p.ready))
		p.ready = p.ready[1:]
		p.worker.Begin(p.Mono() + p.spent)
		for read := 0; read < share && len(k.requests) > 0 && p.spent < flow.AnswerBudget; k.requests = k.requests[1:] {
			p.receiveRequest(p.worker, k.session, k.requests[0], k.notBefore)
			read += len(k.requests[0])
		}
		if k.listed = len(k.requests) > 0; k.listed {
			p.ready = append(p.ready, k)
		}
		if p.c.perAnswer > 0 { // queued reads have yet to take their time
			p.worker.Flush()
		}
	}
	p.worker.End()
	p.inTurn = false
	answering := p.spent
	if p.c.oneCore {
		answering += time.Duration(p.packets) * p.c.perPacket
		p.applyForSlice()
	}
	p.server.Worked(flow.Worked{All: p.spent, Answering: answering}, 1)
	p.busyUntil, p.spent = p.c.now+p.spent, 0
	if len(p.ready) > 0 || p.c.oneCore && p.hasTasks() {
		p.scheduleTurn()
	}
	p.stepIfWanted()
	p.scheduleWake()
}

// applyForSlice ends the turn of a node whose one loop also applies entries, and pays for packets.
func (p *process) applyForSlice() {
	p.spent, p.packets = p.spent+time.Duration(p.packets)*p.c.perPacket, 0
	until := p.spent + flow.Slice(p.tasks.Backlog(p.Mono()), p.spent, p.server.CheckEvents())
	for p.spent < until && p.hasTasks() {
		if len(p.batch) == 0 {
			p.batch = p.tasks.Take(p.Mono(), nil, 0)
			p.batchLeft = p.timeToApply(p.batch)
		}
		took := min(p.batchLeft, until-p.spent)
		p.spent, p.batchLeft = p.spent+took, p.batchLeft-took
		if batch := p.batch; p.batchLeft == 0 {
			p.batch = nil
			p.later(p.spent, func() { p.apply(batch) })
		}
	}
}

func (p *process) hasTasks() bool { return len(p.batch) > 0 || !p.tasks.Empty() }

func (p *process) stepIfWanted() {
	if p.server.WantsStep() {
		p.step(func() {})
	}
}

// runDue retries the held reads, and sends the acknowledgements that are due.
func (p *process) runDue() {
	p.worker.RunDue(p.Mono(), !p.tasks.Backlog(p.Mono()).Awaited)
	p.retrying = true
	p.judgeAnswers()
	p.retrying = false
	p.scheduleWake()
}

// scheduleWake runs the worker, and if need be the host, no sooner than the server asks for. So a wake-up that the
// server forgets to ask for shows as a late reply.
func (p *process) scheduleWake() {
	at := p.server.Due()
	if p.server.WantsStep() {
		at = 0
	}
	if at >= p.wakeAt {
		return
	}
	p.wakeAt = at
	p.later(max(time.Duration(float64(at-p.Mono())/p.rate), 0)+time.Microsecond, func() {
		if p.wakeAt == at {
			p.wakeAt = flow.Never
			p.stepIfWanted()
			p.runDue()
		}
	})
}

// entryApplied takes the outcomes of an entry that this node has proposed.
func (p *process) entryApplied(token any, at replica.Position, outcomes []byte, known codec.KnownClaims) {
	proposal := token.(*requests.Proposal)
	p.applied = append(p.applied, appliedEntry{bytes.Clone(proposal.Data), bytes.Clone(outcomes)})
	p.worker.Applied(proposal, at, outcomes, known)
}

// judgeApplied runs before any of those outcomes can have left the node.
func (p *process) judgeApplied() {
	for _, entry := range p.applied {
		outcomes := entry.outcomes
		for e := range p.c.oracle.eventsIn(entry.data) {
			if e != nil {
				p.c.oracle.decided(e, codec.Outcome(outcomes[0]))
			}
			outcomes = outcomes[1:]
		}
	}
	p.applied = p.applied[:0]
}

// loopClock is the node's clock as a worker sees it. It runs on during a turn.
type loopClock struct{ p *process }

func (k loopClock) Mono() time.Duration { return k.p.Mono() + k.p.spent }

// Now is read between a reader's look at the view and its read of the state, so this is where a read stalls.
func (k loopClock) Now() replicaset.Time {
	c, now := k.p.c, replicaset.Time{Mono: k.Mono(), WallMs: k.p.WallMs()}
	if stall := k.p.stall; k.p.datesRequest {
		k.p.datesRequest = false
	} else if stall > 0 {
		readStalls := c.probes.readStalls
		k.p.stall, c.probes.readStalls = 0, 0
		c.stats["reads put to sleep halfway"]++
		c.run(stall)
		c.probes.readStalls = readStalls
	}
	return now
}

// loopCosts implements requests.Metrics, and charges the present turn for its work.
type loopCosts struct{ p *process }

func (m loopCosts) spend(cost time.Duration) {
	if m.p.inTurn {
		m.p.spent += cost
	}
}

func (m loopCosts) Refused(cause string, count int) {
	m.p.c.stats["refused: "+cause] += count
	m.spend(m.p.c.perAnswer / refusalsPerAnswer)
}

func (m loopCosts) Answered(shardID)                          { m.spend(m.p.c.perAnswer) }
func (m loopCosts) StoodIn()                                  {}
func (loopCosts) Acknowledged(shardID, []byte, time.Duration) {}

// messages yields those of whole frames, without their prefixes.
func messages(frames []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(frames) > 0 {
			end := wire.PrefixBytes + int(binary.LittleEndian.Uint32(frames))
			if !yield(frames[wire.PrefixBytes:end]) {
				return
			}
			frames = frames[end:]
		}
	}
}

// replies decodes whole frames. The bodies are views of them.
func (c *cluster) replies(frames []byte) iter.Seq[wire.Reply] {
	return func(yield func(wire.Reply) bool) {
		for message := range messages(frames) {
			reply, err := wire.ParseReply(message)
			if err != nil {
				c.fail("crash", "a reply can't be decoded: %v", err)
			}
			if !yield(reply) {
				return
			}
		}
	}
}
