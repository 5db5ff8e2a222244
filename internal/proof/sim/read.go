package sim

import (
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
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

	arrivedAt time.Duration
	ticket    replica.Ticket
	reply     wire.Reply
	done      bool
	shown     uint64
}

func (r *read) answered() bool { return r.done && r.reply.Status == wire.OK }

func (r *read) encoded() *codec.Query { return cmp.Or(r.query, &r.key.query) }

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
	if r.saves != nil {
		p.serveWrite(r.saves)
	}
	var clock host.Clock = p.machine
	if readStalls := c.clients.readStalls; readStalls > 0 && c.chance(readStalls) {
		clock = stallingClock{p.machine, c.between(0, 1500*time.Millisecond)}
	}
	p.readWith(r, clock)
}

func (p *process) readWith(r *read, clock host.Clock) {
	c := p.c
	request := wire.Read{Shard: r.key.shard, Mode: r.mode, Query: r.encoded().Data}
	newestEpoch := c.audit.newestEpoch[r.key.shard]
	reply, next := p.host.ReadPath().Read(nil, request, r.ticket, clock)
	switch {
	case p.dead:
	case next == host.Reply || c.now-r.arrivedAt >= holdLimit:
		r.reply, r.done = reply, true
		if c.trace != nil {
			c.logf("%v reads %s in mode %v: %v, role %v, epoch %d, position %d", p, r.key.name, r.mode, reply.Status, reply.Role, reply.Epoch, reply.Position)
		}
		if reply.Status == wire.OK {
			c.oracle.shown(p, r, newestEpoch)
		}
	default:
		if next == host.AskTicket {
			p.later(0, func() { p.step(func() { r.ticket = p.host.TicketFor(r.key.shard) }) })
		}
		p.held = append(p.held, r)
		if len(p.held) == 1 {
			p.later(holdLimit, p.retryReads)
		}
	}
}

func (p *process) retryReads() {
	held := p.held
	p.held = nil
	for _, r := range held {
		p.readWith(r, p.machine)
	}
}

// stallingClock lets the world move on between a reader's look at the view and its read of the state.
type stallingClock struct {
	*machine
	sleep time.Duration
}

func (s stallingClock) WallMs() int64 {
	c, wallMs := s.c, s.machine.WallMs()
	readStalls := c.clients.readStalls
	c.clients.readStalls = 0
	c.stats["reads put to sleep halfway"]++
	c.run(s.sleep)
	c.clients.readStalls = readStalls
	return wallMs
}
