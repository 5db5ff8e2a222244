package replicaset

import (
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A check has counted each hint, and its sender may have died. So a primary saves or marks its hints before they expire, and a vote
// takes a copy's hints to the next primary. The hints of a copy that neither leads nor votes just expire.

const (
	// hintsOverdueAfter leaves a sender all its time, and the primary a few seconds before the hint expires.
	hintsOverdueAfter = flow.SaveAfterTimeout + flow.MarkingTime/2
	// maxReportedHints bounds the hints in a vote, and maxOverdueBytes those of one shard that wait while its primary can log nothing.
	// Those become one entry, which their marks may make twice as large.
	maxReportedHints, maxOverdueBytes = 256 << 10, 1 << 20
)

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

// collectOverdueHints runs before each sweep of a serving primary's hints. It needn't wait with those that it didn't refuse itself,
// if it would admit them, and their salt lets it tell a living sender that its own call has saved the event.
func (p *pendingList) collectOverdueHints(now Time, v *View) {
	var commands, early, command []byte
	for _, u := range p.hints.queue {
		if !u.isOwed || u.isGone() {
			continue
		}
		command = u.appendCommand(command[:0])
		isOverdue := now.Mono >= u.expiresAt-HintLasts+hintsOverdueAfter
		u.isOwed = !isOverdue && (u.refused || u.salt == 0 || !v.admitsUnsaved(command))
		switch {
		case u.isOwed || v.Machine.Shard.HasSaved(u.key, u.body):
		case isOverdue:
			commands = codec.AppendCommand(commands, command)
		default:
			early = codec.AppendCommand(early, command)
		}
	}
	p.tail.mu.Lock()
	defer p.tail.mu.Unlock()
	p.tail.early = append(p.tail.early, early...)
	if len(p.tail.overdue) < maxOverdueBytes {
		p.tail.overdue = append(p.tail.overdue, commands...)
	}
}

// owedHints returns the commands of the hints that a next primary should take over, and flagsUntil without those. It waits for no check.
func (p *pendingList) owedHints(now Time, v *View) (commands []byte, othersFlagUntil replica.Instant) {
	if !p.mu.TryLock() {
		return nil, p.flagsUntil()
	}
	defer p.unlock()
	return p.listOwedHints(now, v)
}

// listOwedHints is owedHints for a caller that holds mu.
func (p *pendingList) listOwedHints(now Time, v *View) (commands []byte, othersFlagUntil replica.Instant) {
	p.refresh(now, v)
	var command []byte
	for _, u := range p.hints.queue {
		if len(commands) >= maxReportedHints {
			return commands, p.flagsUntil()
		}
		if u.isOwed && !u.isGone() {
			command = u.appendCommand(command[:0])
			commands = codec.AppendCommand(commands, command)
		}
	}
	return commands, max(p.hints.droppedUntil, p.heldBackFlagsUntil())
}
