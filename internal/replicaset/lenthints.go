package replicaset

import (
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The host lends a shard's hints the updates that other copies have counted. A primary needn't wait for those to be due (debts.go), if
// it would admit them, and their salt lets it tell a living sender that its own call has saved the event.

// admitsUnsaved reports whether a primary would save an event that it didn't admit.
func (v *View) admitsUnsaved(command []byte) bool {
	return v.Memory == pressure.None && v.RefusalOf(command) == Accepted
}

// addLentHints takes what the host has left.
func (p *pendingList) addLentHints(now Time) {
	lent, owed := p.tail.takeLent()
	p.addHints(now, lent, false)
	p.addHints(now, owed, true)
}

func (p *pendingList) addHints(now Time, commands []byte, isOwed bool) {
	for command := range codec.Commands(commands) {
		var batch codec.Batch
		if codec.KindOf(command) != codec.KindLive || !batch.Open(command) {
			continue
		}
		u := pendingUpdate{version: batch.Version, isOwed: isOwed, salt: batch.Salt &^ codec.ResentSalt}
		if u.key, u.body, u.time = batch.Next(); len(u.body) >= codec.IDBytes && !engine.MayBeOutOfTime(u.time, now.WallMs) {
			p.hints.add(now.Mono, hashKey(u.key), u, false)
			delete(p.busy, string(u.key))
		}
	}
}

// collectEarlyHints runs before each sweep of a serving primary's hints.
func (p *pendingList) collectEarlyHints(v *View) {
	var early, command []byte
	for _, u := range p.hints.queue {
		if !u.isOwed || u.isGone() || u.refused || u.salt == 0 {
			continue
		}
		command = u.appendCommand(command[:0])
		if u.isOwed = !v.admitsUnsaved(command); !u.isOwed && !v.Machine.Shard.HasSaved(u.key, u.body) {
			early = codec.AppendCommand(early, command)
		}
	}
	p.tail.mu.Lock()
	defer p.tail.mu.Unlock()
	p.tail.early = append(p.tail.early, early...)
}

// logEarlyHints saves those that the primary still admits, and has time for. The others wait until they are due.
func (h *Host) logEarlyHints(g *group) {
	t := &h.readPath.pending[g.id].tail
	t.mu.Lock()
	early := t.early
	t.early = nil
	t.mu.Unlock()
	if len(early) == 0 || g.ledTail() == nil || !h.mayRescue(g) {
		return
	}
	var commands []byte
	room := h.roomForDebts(g)
	for command := range codec.Commands(early) {
		if len(commands) < room && g.view.admitsUnsaved(command) {
			commands = codec.AppendCommand(commands, command)
		}
	}
	if len(commands) > 0 {
		g.copy.Propose(tail.Rescue(commands, nil), nil, false)
		h.touch(g)
	}
}
