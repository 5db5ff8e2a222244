package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file checks the records, tables and runs of a snapshot, whose bytes may be damaged or forged.

func validNote(key, sections []byte) bool {
	r := codec.NewReader(sections)
	_, f, data := readSection(&r)
	if len(key) != 2+16 || f != block.FormInline || !r.Done() || !table.Valid(data, false) {
		return false
	}
	var t table.Table
	t.Open(data)
	return t.Rows > 0 && t.Key(t.Rows-1) < chunksPerNote
}

func validSections(e *entity, r codec.Reader, thorough bool) bool {
	var seen []uint32
	for r.More() {
		id, f, data := readSection(&r)
		o := e.object(id)
		if o == nil || (!thorough && f == block.FormInline) {
			continue
		}
		tag := block.TagOf(id, f|block.FormTree)
		if slices.Contains(seen, tag) || !o.validSection(f, data) {
			return false
		}
		seen = append(seen, tag)
	}
	return r.Done()
}

func (o *object) validSection(f block.Form, data []byte) bool {
	switch {
	case o.ID == codec.SeenObject && (f == block.FormTree || len(data) > tinySectionBytes):
		return false
	case f == block.FormInline:
		return o.validContent(o.content, data)
	case f == block.FormTree:
		return len(data) == 4*len(o.contents())
	default:
		return f == block.FormOverflow && len(data) == codec.TimeBytes
	}
}

func (o *object) validContent(c tree.Content, data []byte) bool {
	if c == tree.HoldsItems {
		if !run.Valid(data) || o.isGrouped() && !validGroups(data) {
			return false
		}
		oneLargeItem := run.Run(data).Count() == 1 && len(data) <= maxRecordBytes
		return len(data) <= 2*c.LeafBytes() || oneLargeItem
	}
	return table.Valid(data, c == tree.HoldsMembers)
}
