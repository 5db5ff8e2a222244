package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// loader reads a snapshot's pages into a store. Between items the store is valid enough to be written out or freed.
//
// Its own snapshots a shard takes on their checksum, which FinishLoad tests before anything reads inside a table or a
// run. A backup comes from a client, who could make the checksum fit, so each of those is checked too. That takes
// twice as long.
type loader struct {
	thorough bool
	carry    []byte // the start of an item that the next page goes on with
	items    uint64
	checksum uint32
	ended    bool
	failed   bool
	cache    *arena.Cache // on loan only while a page is read

	// From the head:
	format    codec.Rules
	index     uint64
	stamp     int64
	restore   *restore
	follows   bool
	following following
}

// maxItemBytes leaves room for the largest schema.
const maxItemBytes = 64 << 20

// isBounded reports whether an item must fit maxItemBytes. A shard loads whatever it has written itself, and a manifest holds
// any number of past schemas.
func (l *loader) isBounded(st *store, kind byte) bool {
	return l.thorough && (kind != itemManifest || st.rules < codec.RulesV8)
}

// Load reads the next page of a snapshot into a new shard. It keeps no reference to the page. After an error the
// shard is good only for closing.
func (s *Shard) Load(page []byte) (err error) {
	s.pool.arena.Maintain()
	s.change(func() {
		if s.loader == nil {
			if s.closed || s.index > 0 || s.store.parsedSchema != nil || s.restore != nil {
				err = errors.New("engine: only a new shard can be loaded")
				return
			}
			s.loader = &loader{}
		}
		// Shards that load together would otherwise take the same few locks of the pool for every record.
		cache := s.pool.arena.BorrowCache(s.loader.cache)
		s.store.Cache, s.loader.cache = cache, cache
		err = s.loader.load(s.store, page)
		s.store.Cache = nil
		cache.Return()
	})
	return err
}

// FinishLoad checks that the snapshot was whole, and makes the shard ready.
func (s *Shard) FinishLoad() error { return s.FinishLoadInPieces(nil) }

// FinishLoadInPieces is FinishLoad with pauses. It holds the shard's lock through them, which no reader wants yet.
func (s *Shard) FinishLoadInPieces(between pause.Func) (err error) {
	s.change(func() {
		l := s.loader
		if l == nil || !l.whole() {
			err = fmt.Errorf("%w: it is cut short or damaged", ErrCorrupt)
			return
		}
		if err = s.store.openFiles(); err != nil {
			return
		}
		if l.restore == nil {
			err = s.store.finishLoad(between)
		} else {
			s.store.buildIDIndexes(between)
		}
		if err == nil {
			s.index = l.index
			s.store.stamp = l.stamp
			s.restore = l.restore
			s.store.follows, s.following = l.follows, l.following
			s.loader = nil
			s.publishStreams()
		}
	})
	return err
}

// strict reports whether a backup must also keep within the bounds on its cost, which RulesV1 didn't ask.
func (l *loader) strict(st *store) bool { return l.thorough && st.rules >= codec.RulesV2 }

func (l *loader) whole() bool {
	return l.ended && !l.failed && len(l.carry) == 0 && l.checksum == checksumResidue
}

// nextItem returns the item at the start of data, and its whole size, which is more than len(data) if it is cut short.
func nextItem(data []byte, isBounded bool) (kind byte, body []byte, size int) {
	length, n := binary.Uvarint(data[1:])
	size = 1 + n + int(length)
	switch {
	case n < 0 || length > math.MaxInt32 || isBounded && length > maxItemBytes:
		return 0, nil, 1
	case n == 0:
		return 0, nil, len(data) + 1
	case size > len(data):
		return 0, nil, size
	}
	return data[0], data[1+n : size], size
}

func (l *loader) load(st *store, page []byte) error {
	if l.failed {
		return ErrCorrupt
	}
	l.checksum = crc32.Update(l.checksum, castagnoli, page)
	for len(page) > 0 || len(l.carry) > 0 {
		data := page
		if len(l.carry) > 0 {
			data = l.carry
		}
		isBounded := l.isBounded(st, data[0])
		kind, body, size := nextItem(data, isBounded)
		// A snapshot taken now would hold the start of this item inside one of its own.
		if isBounded && size > maxItemBytes/2 && l.strict(st) {
			l.failed, l.carry = true, nil
			return ErrCorrupt
		}
		if size > len(data) {
			if len(page) == 0 {
				return nil
			}
			n := min(size-len(l.carry), len(page))
			l.carry, page = append(l.carry, page[:n]...), page[n:]
			continue
		}
		if err := l.loadItem(st, kind, body); err != nil {
			l.failed, l.carry = true, nil
			return err
		}
		if len(l.carry) > 0 {
			l.carry = l.carry[:0]
		} else {
			page = page[size:]
		}
	}
	return nil
}

func (l *loader) loadItem(st *store, kind byte, body []byte) error {
	r, ok := codec.NewReader(body), false
	switch {
	case l.ended != (kind == itemDetachedIDs || kind == itemFile) || (l.items == 0) != (kind == itemHead) || (l.items == 1) != (kind == itemState):
	case kind == itemHead:
		if err := l.readHead(st, &r); err != nil {
			return err
		}
		ok = r.Done()
	case kind == itemState:
		// Only an empty store may be given another schema.
		ok = st.parsedSchema == nil
		if ok {
			records := r.Uvarint()
			st.readState(&r, l.format)
			ok = r.Done()
			if st.isParent() {
				records /= uint64(st.shards / st.ancestry.parentShards)
			}
			if ok && st.parsedSchema != nil {
				st.index.Reserve(records)
			}
		}
	case kind == itemEnd:
		l.ended, ok = true, len(body) == crc32.Size
	case st.parsedSchema == nil:
	case kind == itemManifest:
		ok = l.items == 2 && l.format >= codec.RulesV5 && st.readManifest(&r, l.thorough)
	case kind == itemFile:
		ok = st.loadFile(&r, l.thorough)
	case kind == itemRecord:
		ok = st.loadRecord(body, l.thorough)
	case kind == itemLeaf:
		ok = st.loadLeaf(&r, l.thorough)
	case kind == itemIDs:
		ok = st.loadIDs(&r, l.strict(st))
	case kind == itemDetachedIDs:
		ok = st.loadDetachedIDs(&r, l.strict(st))
	}
	if !ok {
		return fmt.Errorf("%w: item %d, of kind %d", ErrCorrupt, l.items, kind)
	}
	l.items++
	return nil
}

// loadBlock makes a block from its era and body.
func (st *recordState) loadBlock(saved []byte) block.Editor {
	ed := st.NewBlock(saved[2:], 0)
	ed.Block.SetEra(binary.LittleEndian.Uint16(saved))
	return ed
}

func (st *store) loadRecord(saved []byte, thorough bool) bool {
	r := codec.NewReader(saved)
	r.Take(2)
	key := r.Take(uint64(r.Int(codec.MaxKeyBytes)))
	if len(key) == 0 || len(saved) > maxRecordBytes || len(saved)-len(r.Rest())-len(key) != 3+min(len(key)>>7, 1) {
		return false
	}
	hash, ours := st.index.Hash(key), !thorough || st.owns(key)
	e := st.entityOf(key)
	if isNote(key) {
		ours = validNote(key, r.Rest())
	} else {
		ours = ours && validSections(e, r, thorough)
	}
	if !ours || st.index.Find(key, hash) != nil {
		return false
	}
	record := st.loadBlock(saved)
	if isNote(key) {
		st.notes++
		st.erasures = st.erasures || key[1] == noteErasure
	} else if !st.claimSections(e, &record, thorough) {
		record.Free()
		return false
	}
	st.index.Insert(hash, &record)
	if st.isSiblings(key) {
		st.dropKey(key) // which tells loadLeaf of its trees
	}
	return true
}

func readSection(r *codec.Reader) (object schema.ObjectID, f block.Form, data []byte) {
	tag := r.Int(math.MaxUint16<<block.FormBits | block.FormMask)
	return schema.ObjectID(tag >> block.FormBits), block.Form(tag & block.FormMask), r.Take(uint64(r.Byte()) | uint64(r.Byte())<<8)
}

// claimSections claims a loaded record's trees, and removes the sections of dropped objects.
func (st *store) claimSections(e *entity, record *block.Editor, thorough bool) bool {
	for s := record.Block.FirstSection(); s.Exists(); {
		if e.isDelta(s) {
			if !st.validDelta(record.Block, s, thorough) {
				return false
			}
			s = record.Block.SectionAt(s.End)
			continue
		}
		o := st.owner(e, record.Block, s)
		if o == nil {
			record.RemoveSection(s)
			s = record.Block.SectionAt(s.Head)
			continue
		}
		st.overflows = st.overflows || s.Form() == block.FormOverflow
		if s.Form() == block.FormTree {
			record.Block[2] |= block.HasTrees
			for i, c := range o.contents() {
				t := st.loadTree(o, binary.LittleEndian.Uint32(record.Block[s.Start+4*i:]), c)
				if t == nil || t.Referenced {
					return false
				}
				t.Referenced = true
			}
		}
		st.usage[o.ordinal].bytes += int64(s.End - s.Head)
		s = record.Block.SectionAt(s.End)
	}
	return true
}

// loadTree returns the tree of this number, or nil if it is known as another kind.
func (st *store) loadTree(o *object, number uint32, c tree.Content) *tree.Tree {
	if number >= tree.MaxTrees {
		return nil
	}
	t := st.trees.Ensure(number)
	if t.State == tree.Free {
		*t = o.emptyTree(number, c)
	}
	if t.Entity != o.entity || t.Object != o.ID || t.Content != c {
		return nil
	}
	return t
}

func (st *store) loadLeaf(r *codec.Reader, thorough bool) bool {
	number := uint32(r.Int(tree.MaxTrees))
	o := st.entity(schema.EntityID(r.Int(math.MaxUint16))).object(schema.ObjectID(r.Int(math.MaxUint16)))
	c, saved := tree.Content(r.Byte()), r.Rest()
	switch {
	case len(saved) <= 2:
		return false
	case o == nil:
		return true // its object was dropped
	case !slices.Contains(o.contents(), c) || len(saved) > maxRecordBytes:
		return false
	case c == tree.HoldsItems && !thorough && len(saved) > 2+run.HeaderBytes:
	case !o.validContent(c, saved[2:]):
		return false
	}
	t := st.loadTree(o, number, c)
	if t == nil || t.State == tree.Dead {
		return t != nil
	}
	leaf := st.loadBlock(saved)
	st.trees.AddLeaf(st.size(o), t, &leaf)
	return true
}

func (st *store) loadIDs(r *codec.Reader, strict bool) bool {
	table, number := &st.ids.Table, r.Uvarint()
	if number == backlogTable && st.rules >= codec.RulesV2 {
		table = &st.streams.backlog.Table
	} else if number == laterIDsTable && st.rules >= codec.RulesV6 {
		table = &st.laterIDs
	} else if number != 0 {
		table = nil
		for _, o := range st.allObjects() {
			if uint64(o.ID) == number {
				table = st.history(o).fill
			}
		}
	}
	return !r.Failed() && table != nil && table.Load(r.Rest(), strict)
}

// finishLoad checks what spans items, and builds the ID indexes.
func (st *store) finishLoad(between pause.Func) error {
	if !st.hasAllFiles() {
		return fmt.Errorf("%w: it lacks some of its files", ErrCorrupt)
	}
	if st.isParent() {
		st.leaveSiblingsTrees()
	}
	afterTree := between.Every(treesInAPiece)
	for t := range st.trees.All {
		if afterTree(); !t.Referenced || !st.trees.InOrder(t) {
			return fmt.Errorf("%w: tree %d has no owner, or its leaves overlap", ErrCorrupt, t.Number)
		}
	}
	if err := errors.Join(st.ids.check(), st.streams.backlog.check()); err != nil {
		return err
	}
	st.buildIDIndexes(between)
	st.reviewStreams()
	return nil
}

// check tests that the periods describe the IDs that were loaded.
func (m *recentIDs) check() error {
	end := m.Head
	for _, p := range m.periods {
		if p.end < end {
			return fmt.Errorf("%w: its IDs are out of order", ErrCorrupt)
		}
		end = p.end
	}
	if end != m.Tail {
		return fmt.Errorf("%w: it has %d IDs, and times for %d", ErrCorrupt, m.Len(), end-m.Head)
	}
	return nil
}

// buildIDIndexes indexes the IDs that were loaded in bulk.
func (st *store) buildIDIndexes(between pause.Func) {
	for _, table := range st.idTables() {
		if table.Len() > 0 && (!table.Indexed() || st.rules < codec.RulesV2) {
			table.BuildIndex(between)
		}
	}
}
