package engine

import (
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file removes an erased key from the items of other entities.

func (st *erasureState) redact(d *codec.Redaction) codec.Outcome {
	rebuilds, items := st.splitByRebuild(d.Parts), 0
	for _, parts := range rebuilds {
		items += st.itemsIn(parts[:1])
	}
	switch {
	case st.rules < codec.RulesV2, d.OneMoment && st.rules < codec.RulesV4, d.Doubtful && st.rules < codec.RulesV5, items > codec.MaxRemovedItems:
		return codec.Invalid
	case len(d.LongKey.Fields) > 0 && st.rules < codec.RulesV6:
		return codec.Invalid
	case d.Version != st.schema.Version:
		return codec.WrongSchema
	}
	st.disk.noteErasure()
	for _, parts := range rebuilds {
		st.redactObject(d, parts)
	}
	if st.rules >= codec.RulesV4 {
		st.noteRevision()
	}
	return codec.Saved
}

// splitByRebuild returns the parts that share each rebuild of a sequence. Before RulesV8 each part has its own.
func (st *erasureState) splitByRebuild(parts []codec.Part) (rebuilds [][]codec.Part) {
	for len(parts) > 0 {
		n := 1
		for st.rules >= codec.RulesV8 && n < len(parts) && parts[n].SharesObjectWith(parts[0]) {
			n++
		}
		rebuilds, parts = append(rebuilds, parts[:n]), parts[n:]
	}
	return rebuilds
}

// redactObject takes parts that all name one object of one entity.
func (st *erasureState) redactObject(d *codec.Redaction, parts []codec.Part) {
	key, fields := parts[0].Key, searchedFields(d.Field, d.LongKey)
	e := st.entityOf(key)
	o := e.object(parts[0].Object)
	if o == nil {
		return
	}
	byValue := map[uint64][]codec.Part{}
	for _, part := range parts {
		byValue[part.Row] = append(byValue[part.Row], part)
		if st.rules >= codec.RulesV6 && e.mayHaveAsMember(o, fields) && !d.OneMoment && !d.Doubtful {
			st.keepErasure(erasedMember{fields, part.Row, min(part.Seen-1, st.erasedUpTo)})
		}
	}
	if !e.mayHoldIn(o, fields) || !st.owns(key) {
		return
	}
	v := st.viewOf(key, o)
	items := st.keptItems(&v)
	for i := range items {
		held := heldItem{e, key, o, items[i].Cells}.keyIn(fields)
		if held == nil {
			continue
		}
		for _, part := range byValue[st.hasher.Sum64(held)] {
			split, hasSplit, keepsKey := st.redactItem(d, fields, part, heldItem{e, key, o, items[i].Cells}, &items[i])
			if hasSplit {
				items = append(items, split)
			}
			if !keepsKey {
				break
			}
		}
	}
	st.replaceItems(key, o, items) // in any case, since some copies may hold the value in items that no longer count
}

// redactItem takes an item that has a part's key. A group that has had later events keeps the key, and its erased buckets become another item.
func (st *erasureState) redactItem(d *codec.Redaction, fields []schema.FieldID, part codec.Part, held heldItem, it *run.Item) (split run.Item, hasSplit, keepsKey bool) {
	switch o, before := held.object, *it; {
	case st.erasureTimeOf(before) < part.Seen && (!d.OneMoment || before.Time == part.Seen-1):
		it.Cells = st.withoutKey(held, fields)
		if d.Doubtful {
			st.doubtItem(part.Key, o, before.Time)
		}
		if o.isGrouped() {
			st.moveSplitNotes(part.Key, o, storedGroupOf(before.Cells).cell, before)
		}
		return run.Item{}, false, false
	case o.isGrouped() && !d.OneMoment && !d.Doubtful:
		split, hasSplit = st.splitOffErased(part.Key, o, it, erasedMember{fields, part.Row, part.Seen - 1})
		if hasSplit && it.Cells == nil {
			*it = split
			return run.Item{}, false, false
		}
	}
	return split, hasSplit, true
}

// doubtItem flags the answers that reach an item. answersAfter trusts the items of a doubt's last millisecond, so the doubt
// ends one later than the item's.
func (st *erasureState) doubtItem(key []byte, o *object, time int64) {
	doubted := codec.Period{From: time, To: time + 2}
	if o.isGrouped() { // the item also has the group's earlier events
		doubted.From = min(time, o.horizon(st.stamp))
	}
	st.doubt(key, o, doubted)
}
