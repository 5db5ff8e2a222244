package engine

import (
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file finds an erased key where other entities hold it. codec/mention.go has the terms.

// listMentions is listRecord for a search. It gives a part with no object for a key that has a value, and for each
// value in each sequence or list, in order of time, one for its oldest item and its newest. Erasures and jobs of RulesV4 also get
// one for each item in the period, or that may be stamped ahead. It looks at every item that is still stored, expired or not.
func (l *lister) listMentions(record block.Block) (done bool) {
	key, _ := record.Key()
	e := l.entityOf(key)
	l.work++
	if e == nil {
		return true
	}
	if l.work > listWork || !l.listMembers(e, record) {
		return false
	}
	if hash, found := l.mentionInKey(e, key); found {
		l.parts = append(l.parts, codec.Part{Key: key, Row: hash})
	}
	fields := searchedFields(l.mentions.Field, l.mentions.LongKey)
	for i := range e.objects {
		o := &e.objects[i]
		record, trees := l.holding(record, o)
		if !e.mayHoldIn(o, fields) || record == nil {
			continue
		}
		s := record.Find(o.ID)
		found := map[uint64][]int64{}
		l.eachRun(&view{object: o, data: record[s.Start:s.End], isTree: s.Form() == block.FormTree, trees: trees}, func(r run.Run) bool {
			l.work += 1 + r.Count()/itemsPerWork
			for _, it := range r.AppendItems(nil, 0) {
				held := heldItem{e, key, o, it.Cells}.keyIn(fields)
				if hash := l.hasher.Sum64(held); held != nil && l.mentions.Has(hash) {
					found[hash] = append(found[hash], l.erasureTimeOf(it))
					if o.isGrouped() {
						found[hash] = append(found[hash], l.oldestErasableTime(o, it))
					}
				}
			}
			return true
		})
		for _, hash := range slices.Sorted(maps.Keys(found)) {
			times := slices.Compact(slices.Sorted(slices.Values(found[hash])))
			for i, time := range times {
				if i == 0 || i == len(times)-1 || l.rules < codec.RulesV5 && time > l.stamp-maxEarliness || l.period.Contains(time) {
					l.parts = append(l.parts, codec.Part{Key: key, Object: o.ID, Row: hash, Seen: time + 1})
				}
			}
		}
	}
	return true
}

func (l *lister) searchesMembersOf(e *entity, o *object, fields []schema.FieldID) bool {
	return l.rules >= codec.RulesV6 && e.mayHaveAsMember(o, fields)
}

// listMembers searches an entity's sets. A large one takes several pages.
func (l *lister) listMembers(e *entity, record block.Block) (done bool) {
	key, _ := record.Key()
	fields := searchedFields(l.mentions.Field, l.mentions.LongKey)
	for ; l.object < len(e.objects); l.object, l.row = l.object+1, 0 {
		o := &e.objects[l.object]
		record, trees := l.holding(record, o)
		if !l.searchesMembersOf(e, o, fields) || record == nil {
			continue
		}
		s := record.Find(o.ID)
		if s.Start < s.End && !l.listRows(&view{object: o, key: key, data: record[s.Start:s.End], isTree: s.Form() == block.FormTree, trees: trees}) {
			return false
		}
	}
	return true
}

// listMemberIfSearched gives a part for a member's first known sighting, and one for its last.
func (l *lister) listMemberIfSearched(key []byte, o *object, r table.Row) {
	hash := l.entity(o.entity).hashOfMember(l.hasher.Sum64, l.schema, searchedFields(l.mentions.Field, l.mentions.LongKey), key, r.Key)
	if !l.mentions.Has(hash) {
		return
	}
	for _, time := range slices.Compact([]int64{(r.A - r.B) * o.unit, max(r.A*o.unit, l.noteRow(l.returnNote(key, o, r.Key), 0))}) {
		l.parts = append(l.parts, codec.Part{Key: key, Object: o.ID, Row: hash, Seen: l.erasureTimeOf(run.Item{Time: time}) + 1})
	}
}

// mentionInKey returns the hash of the value that a key has in the searched field, if the search is for that.
func (l *lister) mentionInKey(e *entity, key []byte) (hash uint64, found bool) {
	n := slices.Index(e.Key, l.mentions.Field)
	if n < 0 {
		return 0, false
	}
	hash = l.hasher.Sum64(codec.KeyPart(key, n, len(e.Key)))
	return hash, l.mentions.Has(hash)
}

// erasureTimeOf returns the time that is compared with a cutoff. Only a clock that has since been set back leaves an item after
// the shard's newest event. No cutoff would reach that item, so it counts as the oldest.
func (st *recordState) erasureTimeOf(it run.Item) int64 {
	if st.rules >= codec.RulesV5 && it.Time > st.newest {
		return 0
	}
	return it.Time
}

// itemsPerWork is how many items take as long to search as a record does to find.
const itemsPerWork = 2

// columnOf returns where a sequence's or a list's items have a field, or -1.
func (o *object) columnOf(field schema.FieldID) int {
	if o.content != tree.HoldsItems {
		return -1
	}
	return slices.IndexFunc(o.Columns, func(column schema.Field) bool { return column.ID == field })
}

// mentionAt returns the hash of the value in one of an item's cells, and where that cell lies. If the item has no such
// value, all three are 0.
func (st *recordState) mentionAt(o *object, cells []byte, column int) (hash uint64, start, end int) {
	cell, start, end := o.cellAt(cells, column)
	if end == 0 {
		return 0, 0, 0
	}
	return st.hasher.Sum64(cell), start, end
}

// cellAt is mentionAt without the hashing. It spells a word out.
func (o *object) cellAt(cells []byte, column int) (cell []byte, start, end int) {
	r := codec.NewReader(cells)
	for range column {
		r.Cell()
	}
	start = len(cells) - len(r.Rest())
	form, number, _ := r.Cell()
	end = len(cells) - len(r.Rest())
	switch {
	case r.Failed(), form == codec.CellNumber && number == 0:
		return nil, 0, 0
	case form == codec.CellWord && number < uint64(len(o.Words)):
		return codec.AppendBytesCell(nil, o.Words[number]), start, end
	default:
		return cells[start:end], start, end
	}
}
