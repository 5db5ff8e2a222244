package owed

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Fold brings a shard's debts within its part of the node's budget. The oldest first shrink to marks that list their IDs, at some 30 bytes
// each, and that a save still ends. Only if those don't fit do they become one mark of entities and times, which stays.
func (l *Ledger) Fold(id shardmap.ShardID, budget int) {
	a := &l.accounts[id]
	for _, fold := range []func(shardmap.ShardID, int){l.foldToLists, l.foldToSpans} {
		if excess := min(a.bytes-budget/len(l.accounts), l.bytes-budget); excess > 0 {
			fold(id, excess+a.bytes/16)
			slices.SortStableFunc(a.entries, func(x, y *Entry) int { return cmp.Compare(x.Since, y.Since) })
		}
	}
}

// foldToLists spares the newest debts, so that some can always be saved.
func (l *Ledger) foldToLists(id shardmap.ShardID, excess int) {
	entries, isListed := l.accounts[id].entries, map[*Entry]bool{}
	var list codec.Missing
	var first *Entry
	endList := func() {
		if first != nil {
			mark := &Entry{Debt: New(codec.AppendCommand(nil, list.Command()), first.SinceMs, false), Since: first.Since}
			if l.accounts[id].byID[mark.ID] == nil {
				l.list(id, mark)
				excess += mark.bytes()
			}
		}
		list, first = codec.Missing{}, nil
	}
	for _, e := range entries[:len(entries)*7/8] {
		if excess <= 0 {
			break
		}
		if e.HasMark() {
			continue
		}
		for command := range codec.Commands(e.Commands) {
			if first == nil || e.Since < first.Since {
				first = e
			}
			u, _ := codec.FirstUpdate(command)
			if list.List(u); list.IsFull() {
				endList()
			}
		}
		isListed[e], excess = true, excess-e.bytes()
	}
	endList()
	l.release(id, func(e *Entry) bool { return isListed[e] })
}

func (l *Ledger) foldToSpans(id shardmap.ShardID, excess int) {
	a := &l.accounts[id]
	folded, mark := a.folded, &Entry{Since: flow.Never}
	l.release(id, func(e *Entry) bool {
		if e.ID != a.foldedID && (excess <= 0 || !l.addSpans(&folded, e.Commands)) {
			return false
		}
		if e.ID != a.foldedID {
			excess -= e.bytes()
		}
		if e.Since < mark.Since {
			mark.Since, mark.SinceMs = e.Since, e.SinceMs
		}
		return true
	})
	if !folded.IsEmpty() {
		mark.Debt = New(codec.AppendCommand(nil, folded.Command()), mark.SinceMs, false)
		a.folded, a.foldedID = folded, mark.ID
		l.list(id, mark)
	}
}

// addSpans reports whether the commands are all updates, or lists of them.
func (l *Ledger) addSpans(to *codec.Missing, commands []byte) bool {
	add := func(u codec.MissingUpdate) {
		to.AddSpan(codec.MissingSpan{Entity: l.config.Hasher.Sum64(u.Key), Period: codec.Period{From: u.Time, To: u.Time + 1}})
	}
	for command := range codec.Commands(commands) {
		if u, isUpdate := codec.FirstUpdate(command); isUpdate {
			add(u)
			continue
		}
		mark, err := codec.ParseControl(command)
		if err != nil || len(mark.Missing.Spans) > 0 || !mark.Missing.UnlistedIn.Empty() {
			return false
		}
		for u := range mark.Missing.Listed() {
			add(u)
		}
	}
	return true
}
