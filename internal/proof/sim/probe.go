package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	window       = time.Hour
	writeTimeout = 300 * time.Millisecond
)

// probes send single requests to any node in any mode, as no sensible client would, and their replies are judged at
// the node. They reach every node, whatever is cut between the nodes, and may be lost, repeated or delayed.
type probes struct {
	c       *cluster
	encoder *codec.Encoder
	// gap is the usual time between requests; zero stops them.
	gap time.Duration
	// bulky is the share of writes that are large enough to fill a follower's window.
	bulky float64
	// readStalls is the share of reads whose goroutine is put to sleep halfway.
	readStalls float64
}

func (l *probes) init(c *cluster) { l.c, l.encoder = c, c.codec.NewEncoder() }

// start sends random requests until gap is cleared.
func (l *probes) start(gap time.Duration) {
	l.gap = gap
	l.request()
}

func (l *probes) request() {
	c := l.c
	if l.gap == 0 {
		return
	}
	c.after(c.between(0, 2*l.gap), l.request)
	shard := shardID(c.rand.IntN(c.shards))
	if n := c.rand.IntN(10); n < 4 {
		age := pick(c.rand, 0, 0, 0, 0, 0, time.Minute, lateness-time.Second, lateness+10*time.Second)
		if n == 0 && !c.onlyRealClients {
			l.sendBurst(shard, age)
			return
		}
		w := l.newWrite(shard, 1+c.rand.IntN(2), age)
		w.awaited = c.round > 0 && c.chance(0.1)
		w.keepTrying(1 + c.rand.IntN(12))
		if c.chance(0.05) {
			c.after(c.between(0, 4*time.Second), func() { w.keepTrying(3) })
		}
	} else {
		mode := pick(c.rand, wire.Primary, wire.Quorum, wire.Secondary)
		r := &read{key: c.oracle.anyKey(shard), mode: mode}
		r.send(c, l.guess(shard, mode == wire.Primary))
	}
}

// guess picks a node. It favours any that believes itself primary, rightly or not.
func (l *probes) guess(shard shardID, primary bool) *machine {
	c := l.c
	if primary && c.chance(0.5) {
		return c.primary(shard)
	}
	first := c.rand.IntN(len(c.machines))
	for i := range c.machines {
		m := c.machines[(first+i)%len(c.machines)]
		if v := m.view(shard); v != nil && (v.Leads || !primary) {
			return m
		}
	}
	return c.machines[first]
}

// write is a batch of events for one key, which is sent again with the same IDs until it has an outcome.
type write struct {
	c      *cluster
	key    *key
	events []*event
	// commands has the one with the events, and perhaps a large one that nobody asks about.
	commands [][]byte
	// awaited says that a check waits for the write, so it isn't gathered into a round.
	awaited bool
	// fromCheck says that a check which saves after has brought it.
	fromCheck bool
	// outcomes are those of the last reply that decided the events.
	outcomes []codec.Outcome
}

// attempt is one arrival of a write at a node.
type attempt struct {
	*write
	// newestEpoch is the highest that had a primary when the write arrived.
	newestEpoch replica.Epoch
	finished    bool
	// heldBy is the process that has admitted it, if any has.
	heldBy *process
}

func (l *probes) newWrite(shard shardID, events int, age time.Duration) *write {
	c := l.c
	w := &write{c: c, key: c.oracle.keyWithRoom(shard, events)}
	var batch codec.Builder
	batch.Reset(l.encoder)
	for range events {
		e := w.key.newEvent(c.trueMs() - age.Milliseconds())
		w.events, e.lateFromTheStart = append(w.events, e), age > lateness+5*time.Second
		update := l.updateOf(e)
		c.oracle.expect(update, e)
		batch.Add(update)
	}
	w.commands = [][]byte{batch.AppendTo(nil)}
	if l.bulky > 0 && c.chance(l.bulky) {
		w.commands = append(w.commands, l.largeCommand(shard))
	}
	return w
}

// largeCommand returns a large command for a key that nobody asks about.
func (l *probes) largeCommand(shard shardID) []byte {
	var batch codec.Builder
	batch.Reset(l.encoder)
	name := api.String("key", l.c.oracle.nameIn(shard, card, "ballast"))
	update := l.encode(fmt.Sprint(l.c.now), l.c.trueMs(), name, api.String("ballast", strings.Repeat("b", 1000)))
	for range 100 {
		batch.Add(update)
	}
	return batch.AppendTo(nil)
}

func (l *probes) updateOf(e *event) []byte {
	e.schemaVersion = l.c.codec.Schema().Version
	e.firstSchemaVersion = cmp.Or(e.firstSchemaVersion, e.schemaVersion)
	return l.encode(e.String(), e.timeMs, e.fields()...)
}

func (l *probes) encode(id string, timeMs int64, fields ...api.Field) []byte {
	updates, _, _, err := l.encoder.Append(nil, nil, &api.Event{ID: id, Time: time.UnixMilli(timeMs), Fields: fields})
	if err != nil {
		panic(err)
	}
	return updates[0].Data
}

func (w *write) keepTrying(tries int) {
	w.outcomes = nil
	w.send(w.c.probes.guess(w.key.shard, true))
	if tries > 1 {
		w.c.after(writeTimeout, func() {
			if w.outcomes == nil {
				w.keepTrying(tries - 1)
			}
		})
	}
}

func (w *write) send(to *machine) {
	w.c.network.carry(func() {
		if p := to.process; p != nil {
			p.perform(func() { p.serveWrite(w) })
		}
	})
}

// op returns the operation for one of the write's commands. In a cluster without rounds each is urgent, which scripts rely on.
func (w *write) op(command int) wire.Op {
	op := wire.Op{Shard: w.key.shard, Command: w.commands[command], Urgent: w.awaited || w.c.round == 0, FromCheck: w.fromCheck}
	op.SetSlot(uint32(command))
	return op
}

func (w *write) newAttempt() *attempt {
	return &attempt{write: w, newestEpoch: w.c.audit.newestEpoch[w.key.shard]}
}

func (p *process) serveWrite(w *write) {
	var ops []wire.Op
	for i := range w.commands {
		ops = append(ops, w.op(i))
	}
	p.serveProbe(p.worker, &probeConn{p: p, attempt: w.newAttempt()}, ops...)
	p.stepIfWanted()
}

// probeConn is the connection of one probe. It judges the replies as they leave the node.
type probeConn struct {
	p        *process
	attempt  *attempt
	read     *read
	isJudged bool
}

// probersTime is the clock of the one caller that all probes come from. It has the node's rate, and loses only probersLost.
func (p *process) probersTime() time.Duration {
	return time.Duration(float64(p.c.now-p.probersLost) * p.rate)
}

// serveRequest gives a worker a turn with one request, on a new connection. It works on a paused process too.
func (p *process) serveRequest(worker *requests.Worker, conn requests.Conn, ops []wire.Op) {
	frame, start := wire.BeginRequest(nil, p.probersTime())
	for i := range ops {
		frame = wire.AppendOp(frame, &ops[i])
	}
	worker.Begin(p.Mono())
	session := p.newSession(conn)
	session.Clock, p.datesRequest = &p.probersClock, true
	p.receiveRequest(worker, session, wire.EndFrame(frame, start)[wire.PrefixBytes:], p.Mono())
	worker.End()
	p.scheduleWake()
}

func (p *process) serveProbe(worker *requests.Worker, conn *probeConn, ops ...wire.Op) {
	p.serveRequest(worker, conn, ops)
	if conn.read == nil || conn.read.saves == nil {
		conn.noteAdmitted()
	}
	p.judgeAnswers()
}

// noteAdmitted is called once the node has either admitted the write or refused it. For the event of a check, that is when the node
// replies to the questions.
func (k *probeConn) noteAdmitted() {
	if a := k.attempt; a != nil && !a.finished {
		a.heldBy = k.p
		for _, e := range a.events {
			k.p.inHand[e]++
			k.p.c.oracle.offered(e)
		}
	}
}

// Unsent implements requests.Conn.
func (k *probeConn) Unsent() int { return 0 }

// Send implements requests.Conn.
func (k *probeConn) Send(frames []byte) {
	for reply := range k.p.c.replies(frames) {
		switch slot, isAck := wire.SlotOf(reply.Tag); {
		case k.p.dead || slot != 0: // news, or the reply to a large command
		case isAck:
			k.attempt.acknowledged(k.p, reply)
		case k.read.done:
			k.p.c.fail("once", "a read of %s was answered twice", k.read.key.name)
		default:
			reply.Body = bytes.Clone(reply.Body)
			k.read.reply, k.read.done = reply, true
			k.p.answered = append(k.p.answered, k)
		}
	}
}

func (a *attempt) acknowledged(p *process, reply wire.Reply) {
	c := a.c
	if a.finished {
		c.fail("once", "the write of %v was answered twice", a.events)
	}
	a.finished = true
	if a.heldBy != nil {
		for _, e := range a.events {
			a.heldBy.inHand[e]--
		}
	}
	if reply.Status == wire.Unknown {
		c.stats["writes of unknown outcome"]++
	}
	if reply.Status != wire.OK {
		return
	}
	outcomes := make([]codec.Outcome, len(a.events))
	for i := range outcomes {
		outcomes[i] = codec.Outcome(reply.Body[i])
	}
	if c.trace != nil {
		c.logf("%v answers %v in epoch %d at %d: %v", p, a.events, reply.Epoch, reply.Position, outcomes)
	}
	if !outcomes[0].Retryable() {
		c.oracle.acknowledged(a, replica.Epoch(reply.Epoch), outcomes)
		c.network.carry(func() { a.outcomes = outcomes })
	}
}
