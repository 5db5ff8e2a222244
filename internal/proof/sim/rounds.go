package sim

import (
	"slices"

	"github.com/latelydb/lately/internal/host"
)

// rounds gathers a process's writes, and gives its host.Rhythm the timers that a real node does.
type rounds struct {
	rhythm   host.Rhythm
	gathered []*write
	// begun and waits number the rounds and the waits for their fsyncs, so that a timer can tell that it was reset.
	begun, waits int
	heldFrames   []*host.Frame
}

// serveWrite proposes a write at once if a check waits for it, and else with the next round.
func (p *process) serveWrite(w *write) {
	c := p.c
	if c.round == 0 || w.awaited {
		p.step(func() { p.propose(w) })
		return
	}
	if len(p.gathered) == 0 {
		p.later(c.about(c.round)/2, p.proposeRound)
	}
	p.gathered = append(p.gathered, w)
}

func (p *process) proposeRound() {
	p.c.stats["rounds"]++
	p.begun++
	round, writes := p.begun, p.gathered
	p.gathered = nil
	p.step(func() {
		p.rhythm.BeginRound()
		for _, w := range writes {
			p.propose(w)
		}
	})
	p.later(p.c.round+host.RoundSlack, func() {
		if p.begun == round {
			p.step(p.rhythm.Overdue)
		}
	})
}

// pace sends a step's frames and starts its fsync, or keeps them for their moment.
func (p *process) pace(out *host.Output) {
	pace := p.rhythm.Pass(out, p.store.End())
	for _, f := range out.Frames {
		switch {
		case f.Heartbeat != nil:
			p.send(f)
		case pace.Hold:
			p.heldFrames = append(p.heldFrames, f)
		default:
			// A peer's frames share a queue, so this one takes the held ones along.
			p.sendHeld(func(held *host.Frame) bool { return held.To == f.To })
			p.send(f)
		}
	}
	if pace.Sync {
		p.sync()
	} else if out.Sync {
		p.c.stats["fsyncs put off until a round"]++
	}
	if pace.StartWait {
		p.waits++
		wait := p.waits
		p.later(host.MaxSyncWait, func() {
			if p.waits == wait {
				p.rhythm.Release()
				p.sendAllHeld()
			}
		})
	}
	if pace.Release {
		p.sendAllHeld()
	}
}

func (p *process) sendAllHeld() { p.sendHeld(func(*host.Frame) bool { return true }) }

func (p *process) sendHeld(due func(*host.Frame) bool) {
	p.heldFrames = slices.DeleteFunc(p.heldFrames, func(f *host.Frame) bool {
		if due(f) {
			p.send(f)
		}
		return due(f)
	})
}
