package sim

import (
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// waiter is the token of a proposal, or the reply to one of its commands. Exactly one of done and abandon is called.
type waiter interface {
	done(p *process, at replica.Position, outcomes []byte)
	abandon(p *process)
}

// gatheredWrite is one command in an entry.
type gatheredWrite struct {
	command []byte
	// waiter is nil for a command that nobody asks about.
	waiter waiter
}

// gatheredEntry is an entry of a round, as a waiter.
type gatheredEntry flow.Entry[gatheredWrite]

// serveWrite gathers a write for a round. In a cluster without rounds it is proposed at once, which scripts rely on.
func (p *process) serveWrite(w *write) {
	if p.c.round == 0 {
		p.step(func() { p.propose(w) })
		return
	}
	if v := p.view(w.key.shard); v == nil || v.Writes != host.Accepted {
		return
	}
	a := &attempt{write: w, newestEpoch: p.c.audit.newestEpoch[w.key.shard]}
	var first waiter = a
	for command := range codec.Commands(w.entry) {
		if !p.gather(flow.Write[gatheredWrite]{Shard: w.key.shard, Command: command, Urgent: w.awaited, Counted: w.counted}, first) {
			break
		}
		first, a.heldBy = nil, p
	}
	if a.heldBy != nil {
		for _, e := range w.events {
			p.inHand[e]++
		}
	}
	p.step(func() {})
}

func (p *process) gather(write flow.Write[gatheredWrite], w waiter) bool {
	write.Reply = gatheredWrite{write.Command, w}
	return p.gatherer.Admit(p.Mono(), write)
}

// proposeRound is part of every step.
func (p *process) proposeRound() {
	p.gatherer.AdmitWaiting(p.Mono(), p.tasks.Backlog(p.Mono()))
	waiting := p.gatherer.Waiting(p.Mono())
	if !p.c.crowded {
		waiting.Quiet = false // as if other clients kept the node busy
	}
	kind := p.host.BeginRound(waiting)
	if kind == flow.SmallRound {
		p.c.stats["small rounds"]++
	}
	for _, e := range p.gatherer.Seal(p.Mono(), kind, nil) {
		accepted := p.host.Propose(e.Shard, e.Data, (*gatheredEntry)(e)) == host.Accepted
		for _, w := range e.Replies {
			if a, judged := w.waiter.(*attempt); judged && accepted {
				p.c.oracle.logged(a.write)
			}
		}
		if !accepted {
			(*gatheredEntry)(e).abandon(p)
		}
	}
}

func (e *gatheredEntry) done(p *process, at replica.Position, outcomes []byte) {
	for _, w := range e.Replies {
		count := codec.Count(w.command)
		if w.waiter != nil {
			w.waiter.done(p, at, outcomes[:count])
		}
		outcomes = outcomes[count:]
	}
	p.gatherer.Finish(p.Mono(), (*flow.Entry[gatheredWrite])(e), true)
}

func (e *gatheredEntry) abandon(p *process) {
	for _, w := range e.Replies {
		if w.waiter != nil {
			w.waiter.abandon(p)
		}
	}
	p.gatherer.Finish(p.Mono(), (*flow.Entry[gatheredWrite])(e), false)
}
