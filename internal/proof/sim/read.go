package sim

import (
	"bytes"
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// read asks for a key's count and sum.
type read struct {
	key  *key
	mode wire.Mode
	// A check that saves an event after it has answered has that write, and a query of its own.
	saves *write
	query *codec.Query
	// withholdsWrite sends only that query.
	withholdsWrite bool

	arrivedAt time.Duration
	// newestEpoch is the highest that had a primary when the node began to read.
	newestEpoch replica.Epoch
	reply       wire.Reply
	done        bool
	shown       uint64
	lacksDisk   bool
	// violation is what is wrong with its answer, if that leaves the node.
	violation error
}

func (r *read) answered() bool { return r.done && r.reply.Status == wire.OK }

func (r *read) encoded() *codec.Query { return cmp.Or(r.query, &r.key.query) }

func (r *read) op() wire.Op {
	op := wire.Op{Shard: r.key.shard, Asks: true, Mode: r.mode, Query: r.encoded().Data}
	op.SetSlot(0)
	if r.saves != nil && !r.withholdsWrite {
		op.SavesEvent, op.FromCheck, op.Urgent = true, true, r.saves.op(0).Urgent
	}
	return op
}

// send delivers the read once, since a lost or repeated read shows nothing new.
func (r *read) send(c *cluster, to *machine) {
	c.after(c.about(c.latency), func() {
		if p := to.process; p != nil {
			r.arrivedAt = c.now
			p.perform(func() { p.serveRead(r) })
		}
	})
}

func (p *process) serveRead(r *read) {
	c := p.c
	var stall time.Duration
	if readStalls := c.probes.readStalls; readStalls > 0 && c.chance(readStalls) {
		stall = c.between(0, 1500*time.Millisecond)
	}
	p.readStalling(r, stall)
	p.perform(p.stepIfWanted)
}

// readStalling serves a read. Unless the stall is zero, the world moves on between the worker's look at the view and
// its read of the state, while other workers serve the node.
func (p *process) readStalling(r *read, stall time.Duration) {
	conn, worker := &probeConn{p: p, read: r}, p.worker
	op := r.op()
	if op.SavesEvent {
		conn.attempt = r.saves.newAttempt()
	}
	if stall > 0 {
		worker = p.server.NewWorker()
	}
	r.newestEpoch, p.stall = p.c.audit.newestEpoch[r.key.shard], stall
	p.serveProbe(worker, conn, op)
	p.stall = 0
}

// noteAnswer has a probe's answer judged by the state that it was read from, although it leaves later or never.
func (p *process) noteAnswer(conn requests.Conn, reply wire.Reply) {
	p.c.audit.confirmingFrames += framesPerAnswer
	if k, isProbe := conn.(*probeConn); isProbe && !p.dead {
		reply.Body = bytes.Clone(reply.Body)
		k.read.reply = reply
		p.answered = append(p.answered, k)
	}
}

// judgeAnswers runs after a worker has returned, so that the refusals of writes which left with an answer are known.
func (p *process) judgeAnswers() {
	c, answered := p.c, p.answered
	p.answered = nil
	for _, conn := range answered {
		r := conn.read
		if !conn.isJudged {
			conn.isJudged = true
			p.judgeRead(conn)
		}
		if c.trace != nil {
			c.logf("%v reads %s in mode %v: %v, role %v, epoch %d, position %d, done %t", p, r.key.name, r.mode, r.reply.Status, r.reply.Role, r.reply.Epoch, r.reply.Position, r.done)
		}
		if r.answered() && r.violation != nil {
			panic(r.violation)
		}
		if r.answered() && r.saves != nil {
			c.oracle.promised(r)
		}
	}
}

func (p *process) judgeRead(conn *probeConn) {
	c, r := p.c, conn.read
	if r.saves != nil {
		conn.noteAdmitted()
	}
	if p.retrying { // the read was held, and has only now looked at the state
		r.newestEpoch = c.audit.newestEpoch[r.key.shard]
	}
	if r.reply.Status == wire.OK {
		r.violation = c.catch(func() { c.oracle.shown(p, r) })
	}
}
