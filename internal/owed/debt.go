// Package owed keeps the updates that checks have counted, and that no log is known to have: a primary has refused them or failed to
// log them, or another copy has answered in its place. Their senders usually save them within a second, but may die first.
//
// A node keeps such a debt until its shard's log has each update, or a mark for it. No timer and no budget ends that. Package
// replicaset takes debts to their primaries, as docs/internals/pending.md explains.
package owed

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Debt is what a node came to owe one shard at one moment.
type Debt struct {
	// ID is the same on every node that has the debt, although each drops the updates that it finds saved.
	ID      uint64
	SinceMs int64
	// IsShared says that a primary has given it to a majority of the shard's copies, so that every later primary learns of it.
	IsShared bool
	// IsBlind says that it marks all entities, in place of debts that a killed process had only in its heap. Other nodes may have those.
	IsBlind bool
	// Commands is a run of live commands with one update each, and of commands that mark missing events.
	Commands []byte
}

// New returns a debt with a copy of the updates and marks in a run of commands.
func New(run []byte, sinceMs int64, isShared bool) Debt {
	commands := make([]byte, 0, len(run))
	for command := range codec.Commands(run) {
		if _, isUpdate := codec.FirstUpdate(command); isUpdate || isMark(command) {
			commands = codec.AppendCommand(commands, command)
		}
	}
	return Debt{ID: xxh3.Hash(commands), SinceMs: sinceMs, IsShared: isShared, Commands: commands}
}

func isMark(command []byte) bool { return codec.KindOf(command) == codec.KindMarkMissing }

// HasMark is false for a debt of updates alone.
func (d Debt) HasMark() bool {
	for command := range codec.Commands(d.Commands) {
		if isMark(command) {
			return true
		}
	}
	return false
}

// debtKind begins a debt in a run of commands. It is no codec.Kind, so whatever looks for updates in the run passes over it.
const debtKind = 0xff

// AppendTo adds the debt to a run of commands.
func (d Debt) AppendTo(run []byte) []byte {
	var room [32]byte
	head := varint.Append(binary.LittleEndian.AppendUint64(append(room[:0], debtKind), d.ID), uint64(d.SinceMs), varint.Flags(d.IsShared, d.IsBlind))
	return append(append(binary.AppendUvarint(run, uint64(len(head)+len(d.Commands))), head...), d.Commands...)
}

// In yields copies of the debts in a run of commands.
func In(run []byte) iter.Seq[Debt] {
	return func(yield func(Debt) bool) {
		for command := range codec.Commands(run) {
			if len(command) < 9 || command[0] != debtKind {
				continue
			}
			r := varint.NewReader(command[9:])
			d := Debt{ID: binary.LittleEndian.Uint64(command[1:]), SinceMs: int64(r.Uvarint())}
			r.Flags(&d.IsShared, &d.IsBlind)
			if d.Commands = bytes.Clone(r.Rest()); !r.Failed() && !yield(d) {
				return
			}
		}
	}
}

// maySave is false for an update that was nearly too late or too early. Its sender may have been told that it is rejected, so it is only marked.
func (d Debt) maySave(command []byte) bool {
	u, isUpdate := codec.FirstUpdate(command)
	return isUpdate && !engine.MayBeOutOfTime(u.Time, d.SinceMs)
}

// AppendSavable adds the updates that a shard may yet save to a run of commands.
func (d Debt) AppendSavable(run []byte) []byte {
	for command := range codec.Commands(d.Commands) {
		if d.maySave(command) {
			run = codec.AppendCommand(run, command)
		}
	}
	return run
}

// Settlement builds the entry that settles some debts. It saves the updates that the primary admits, and marks the others.
func Settlement(debts []*Entry, admits func(command []byte) bool) []byte {
	var savable, unsavable, marks []byte
	for _, d := range debts {
		for command := range codec.Commands(d.Commands) {
			switch {
			case isMark(command):
				marks = codec.AppendCommand(marks, command)
			case d.maySave(command):
				savable = codec.AppendCommand(savable, command)
			default:
				unsavable = codec.AppendCommand(unsavable, command)
			}
		}
	}
	return append(append(tail.Rescue(savable, admits), tail.Rescue(unsavable, func([]byte) bool { return false })...), marks...)
}

// Message takes debts to a shard's primary, or tells a node which of its debts the log has settled. It needs codec.RulesV8.
type Message struct {
	Group shardmap.ShardID
	// Debts is a run of commands.
	Debts   []byte
	Settled []uint64
}

// Bytes is about the size of the encoded message.
func (m *Message) Bytes() int { return len(m.Debts) + 8*len(m.Settled) }

// Append encodes the message.
func (m *Message) Append(dst []byte) []byte {
	dst = codec.AppendBytes(varint.Append(dst, uint64(m.Group)), m.Debts)
	return varint.Append(varint.Append(dst, uint64(len(m.Settled))), m.Settled...)
}

// ReadMessage returns a message whose Debts are a view of the input.
func ReadMessage(r *varint.Reader) Message {
	m := Message{Group: replica.ReadGroup(r), Debts: r.Bytes()}
	for range r.Count() {
		m.Settled = append(m.Settled, r.Uvarint())
	}
	return m
}
