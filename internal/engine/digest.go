package engine

import (
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// digest is a running hash of a sequence of values. It finds accidents, and is not made to resist forgery.
type digest uint64

// mix is the finaliser of SplitMix64.
func mix(v uint64) uint64 {
	v = (v ^ v>>30) * 0xbf58476d1ce4e5b9
	v = (v ^ v>>27) * 0x94d049bb133111eb
	return v ^ v>>31
}

func (d *digest) add(values ...uint64) {
	for _, v := range values {
		*d = digest(mix(uint64(*d) + 0x9e3779b97f4a7c15 ^ v))
	}
}

// Digest hashes everything that a later answer or outcome can depend on, and nothing of how it is laid out. It takes
// time in proportion to the shard's size, but keeps no reader waiting.
func (s *Shard) Digest() uint64 {
	var d digest
	st := s.store
	if r := s.restore; r != nil {
		d.add(r.pages, r.items)
		return uint64(d)
	}
	d.add(uint64(s.schemaVersion()), uint64(st.newest), uint64(st.ids.forgotten), st.ids.fieldsSince)
	for _, l := range st.losses {
		d.add(uint64(l.Gap), uint64(l.To))
	}
	if st.rules >= codec.RulesV2 {
		d.add(st.hasher.Sum64(st.appendStreams(st.appendPast(nil))), st.revisions.count, st.revisions.backedUp)
		d.addIDs(&st.streams.backlog.Table)
		for _, l := range st.losses {
			d.add(uint64(l.From), l.entity)
		}
		for _, h := range st.histories {
			d.add(uint64(h.orphans.From), uint64(h.orphans.To))
		}
	}
	if st.rules == codec.RulesV4 {
		d.add(uint64(st.late.expectedFrom), uint64(st.late.firstWrite))
	}
	if st.rules >= codec.RulesV4 {
		d.add(uint64(st.schemaInForce), st.hasher.Sum64(st.appendRecoveries(nil)))
		for _, h := range st.histories {
			d.add(st.hasher.Sum64(h.lateFirsts.appendTo(nil)))
		}
	}
	if st.rules >= codec.RulesV3 {
		d.add(st.hasher.Sum64(st.split.appendTo(nil)))
		d.add(st.hasher.Sum64(st.blocked.appendTo(nil)))
		d.add(st.hasher.Sum64(st.lastChange.appendTo(nil)))
		d.add(st.hasher.Sum64(st.missing.appendTo(nil)))
	}
	if st.rules >= codec.RulesV5 {
		d.add(st.hasher.Sum64(st.appendSections(nil)))
	}
	if loads := st.appendCureNeeds(st.appendLoads(nil)); loads != nil {
		d.add(st.hasher.Sum64(loads))
	}
	if st.knowsEarlierFields() {
		d.add(st.hasher.Sum64(st.appendEarlierFields(nil)))
	}
	d.addIDs(&st.ids.Table)
	for _, o := range st.allObjects() {
		d.add(uint64(st.history(o).completeFrom), uint64(st.history(o).fedFrom))
		if st.filling(o) {
			d.addIDs(st.history(o).fill)
		}
	}
	var sum uint64 // of the records, whose order differs from copy to copy
	st.eachRecord(func(record block.Block) {
		if key, _ := record.Key(); !st.isStaleNote(key) {
			sum += st.digestRecord(record)
		}
	})
	if st.usesDisk && s.serving() {
		filed, err := st.digestFiles()
		if sum += filed; err != nil {
			s.change(func() { st.failDisk(err) })
		}
	}
	d.add(sum)
	return uint64(d)
}

func (d *digest) addIDs(t *dedup.Table) {
	for at := t.Head; at < t.Tail; {
		for ids := t.BytesFrom(at, t.Tail); len(ids) > 0; ids, at = ids[dedup.IDBytes:], at+1 {
			id := dedup.LoadID(ids)
			d.add(id.Low, uint64(id.High)<<32|uint64(id.Fingerprint))
		}
	}
}

func (st *recordState) digestRecord(record block.Block) (sum uint64) {
	key, _ := record.Key()
	e, keySum := st.entityOf(key), st.hasher.Sum64(key)
	for s := record.FirstSection(); s.Exists(); s = record.SectionAt(s.End) {
		var d digest
		data := record[s.Start:s.End]
		switch o := e.object(s.Object()); {
		case isNote(key):
			d.addRows(data, 0)
		case o == nil:
		case s.Form() == block.FormInline:
			st.digestContents(&d, o, data, st.horizonFor(o, record), st.limitIn(o, data, s.Form()))
		case s.Form() == block.FormTree:
			t := st.treeAt(data, 0)
			later, limit := int(t.Rows), st.limitIn(o, data, s.Form())
			st.trees.EachLeaf(t, func(leaf block.Block) {
				later -= t.Content.RowsIn(leaf.Body())
				horizon := st.horizonFor(o, record)
				if t.Content == tree.HoldsMembers {
					horizon = st.horizonFor(o, leaf)
				}
				st.digestContents(&d, o, leaf.Body(), horizon, limit-later)
			})
		case codec.LoadTime(data) >= st.horizonFor(o, record):
			d.add(uint64(codec.LoadTime(data)))
		}
		if d != 0 {
			d.add(keySum, uint64(s.Object()))
			sum += uint64(d)
		}
	}
	return sum
}

// digestContents is told how much of a sequence's limit its later items have left.
func (st *recordState) digestContents(d *digest, o *object, data []byte, horizon int64, limit int) {
	if o.content != tree.HoldsItems {
		d.addRows(data, horizon/o.unit)
		return
	}
	r := run.Run(data)
	if r.Count() == 0 {
		return
	}
	var names [codec.MaxNames]uint64
	for i, size := range r.Sizes() {
		names[i] = st.hasher.Sum64(r[r.NameAt(i):][:size])
	}
	for first, at, time, left := r.ItemsAt(), r.ItemsAt(), r.Oldest(), r.Count(); at < len(r); left-- {
		gap, cell, end := r.Item(at)
		if at > first {
			time += gap
		}
		at = end
		if time < horizon || left > limit+1 || (left > limit && !st.retainsFrom(time)) {
			continue
		}
		d.add(uint64(time))
		for cell < end {
			form, number, next := r.Cell(cell)
			cell = next
			switch form {
			case codec.CellName:
				d.add(names[number])
			case codec.CellBytes:
				d.add(st.hasher.Sum64(r[next-number : next]))
			default:
				d.add(form, uint64(number))
			}
		}
	}
}

func (d *digest) addRows(data []byte, horizon int64) {
	var t table.Table
	t.Open(data)
	for i := range t.Rows {
		r := t.Row(i)
		time := int64(r.Key)
		if t.IsSet() {
			time = r.A
		}
		if time >= horizon {
			d.add(r.Key, uint64(r.A), uint64(r.B))
		}
	}
}
