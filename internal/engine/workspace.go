package engine

import (
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// workspace puts one entity's objects on disk together. It is a recordState with a single record, so the ordinary write code
// replays deferred updates in it, and the ordinary read code answers from it. It changes nothing of its shard, so a read lock
// is enough to use it.
type workspace struct {
	recordState
	shard *recordState

	entity   *entity
	inMemory block.Block  // the shard's record of the entity, or nil
	resident objectSet    // of that record
	record   block.Editor // has the other objects on disk

	eras     []era
	deferred deferredUpdate
	space    scratch
	own      diskState
	indexes  groupIndexes
	buffer   []byte
}

func newWorkspace(p *Pool) *workspace {
	w := new(workspace)
	w.recordState = recordState{Heap: block.Heap{Pool: p.arena}, scratch: &w.space, shared: p, disk: &w.own}
	w.trees.Init(&w.Heap, &w.recordState)
	w.trees.Scratch, w.own.workspace = &w.space.Scratch, w
	return w
}

// borrowWorkspace returns an empty workspace, which is good until the shard's era changes. Call giveBack afterwards.
func (st *recordState) borrowWorkspace() *workspace {
	w := st.shared.workspaces.Get().(*workspace)
	w.shard, w.Cache = st, st.Pool.BorrowCache(nil)
	w.rules, w.placement, w.upgradedAt = st.rules, st.placement, st.upgradedAt
	w.eras = append(append(w.eras, st.disk.eras...), st.presentEra())
	return w
}

func (w *workspace) giveBack() {
	w.clear()
	w.Cache.Return()
	w.shard, w.Cache, w.inMemory, w.histories, w.eras = nil, nil, nil, nil, emptied(w.eras)
	w.shared.workspaces.Put(w)
}

func (w *workspace) clear() {
	if w.record.Block == nil {
		return
	}
	if w.record.Block[2]&block.HasTrees != 0 {
		for t := range w.trees.All {
			if t.Root != 0 {
				w.trees.FreeSubtree(t.Root, t.Height)
			}
			w.trees.Release(t)
		}
	}
	w.record.Free()
	w.record = block.Editor{}
}

// moveTo takes the workspace to a moment of its shard's past or present.
func (w *workspace) moveTo(e *era, stamp, expectedFrom int64) {
	w.Era, w.parsedSchema, w.histories, w.raisedLimits = e.number, e.parsedSchema, e.histories, e.raisedLimits
	w.stamp, w.late.expectedFrom = stamp, expectedFrom
	w.usage = slices.Grow(w.usage[:0], len(e.objects))[:len(e.objects)]
	if w.record.Block != nil && w.record.Block.Era() != e.number {
		w.trimRecord(&w.record, false)
	}
}

func (w *workspace) lastEra() *era { return &w.eras[len(w.eras)-1] }

// begin starts on an entity, from its entry in a file. It reports what addEntry does.
func (w *workspace) begin(key []byte, inMemory block.Block, entry []byte, thorough bool) bool {
	const roomForUpdates = 256
	w.clear()
	w.moveTo(w.lastEra(), 0, 0) // nothing may expire before the deferred updates have been replayed
	w.entity, w.inMemory = w.entityOf(key), inMemory
	w.resident = w.shard.residents(w.entity, inMemory)
	w.buffer = codec.AppendBytes(w.buffer[:0], key)
	w.record = w.NewBlock(w.buffer, min(len(entry), largeRecordBytes)+roomForUpdates)
	number, _ := binary.Uvarint(entry)
	w.record.Block.SetEra(uint16(number))
	return len(entry) == 0 || w.addEntry(&w.record, w.entity, entry, w.resident, thorough)
}

// replay applies deferred updates, each as of its own moment, so the result is that of a copy which never deferred them.
func (w *workspace) replay(key, updates []byte) {
	w.space.indexes = &w.indexes
	defer func() { w.indexes.forget(); w.space.indexes, w.rules = nil, w.shard.rules }()
	for r, u := codec.NewReader(updates), &w.deferred; r.More(); {
		u.read(&r, key, w.eras)
		w.moveTo(u.era, u.stamp, u.expectedFrom)
		if w.hasBlocked, w.rules = u.hasBlocked, w.shard.rules; !u.isOfV8 {
			w.rules = min(w.rules, codec.RulesV7)
		}
		for i := range u.inputs {
			in := &u.inputs[i]
			if o := w.entity.object(in.object.ID); o != nil && o.OnDisk && !w.resident.has(o) {
				w.writeObject(&w.record, in, u.time)
			}
		}
	}
}

// compose gives the workspace an entity as it is now. entry is from the file of its range.
func (w *workspace) compose(key []byte, inMemory block.Block, home *hashRange, entry []byte) {
	w.begin(key, inMemory, entry, false)
	w.replay(key, w.shard.disk.deferredSince(key, inMemory, home.merged))
	w.moveTo(w.lastEra(), w.shard.stamp, w.shard.late.expectedFrom)
}

// fetch is compose for a caller that has only the key.
func (w *workspace) fetch(key []byte, pages *Pages) error {
	record := w.shard.findRecord(key)
	home, entry, err := w.shard.findEntry(key, record, pages)
	if err == nil {
		w.compose(key, record, home, entry)
	}
	return err
}

// findEntry returns an entity's range, and its entry unless its record has made that void.
func (st *recordState) findEntry(key []byte, record block.Block, pages *Pages) (home *hashRange, entry []byte, err error) {
	hash := st.fileHash(key)
	home = st.disk.rangeOf(hash)
	if st.entityOf(key).keepsOnDisk() && !deltaOf(record).adopted() {
		entry, _, err = home.entry(pages, hash, key)
	}
	return home, entry, err
}

// holding returns the record that has one of the entity's objects, which may be nil, and the trees that this record names.
func (w *workspace) holding(o *object) (block.Block, *tree.Forest) {
	if o.OnDisk && !w.resident.has(o) {
		return w.record.Block, &w.trees
	}
	return w.inMemory, &w.shard.trees
}

// isEmpty reports whether the entity has no contents anywhere, expired or not.
func (w *workspace) isEmpty() bool { return !hasContents(w.record.Block) && !hasContents(w.inMemory) }

// hasContents reports whether a record, which may be nil, has a section besides its delta.
func hasContents(record block.Block) bool {
	if record == nil {
		return false
	}
	s := record.FirstSection()
	return s.Exists() && (s.Object() != deltaObject || s.End < len(record))
}

// copyTo adds some of a record's objects to another, which lacks them. Both must be of the present era.
func (w *workspace) copyTo(to *recordState, target *block.Editor, from *recordState, source block.Block, objects objectSet) {
	w.buffer = from.appendEntry(w.buffer[:0], objects, source)
	to.addEntry(target, w.entity, w.buffer, objectSet{}, false)
}

// trimAll does to the workspace's record and trees all that the sweep would.
func (w *workspace) trimAll() {
	if w.record.Block[2]&block.HasTrees != 0 {
		for t := range w.trees.All {
			var leaf tree.Position
			for more := t.State == tree.Live; more && t.Root != 0; {
				_, more = w.sweepLeaf(w.entity.object(t.Object), t, &leaf)
			}
		}
	}
	// An overflow mark may go only once its set has.
	for before := 0; before != len(w.record.Block); {
		before = len(w.record.Block)
		w.trimRecord(&w.record, true)
	}
}
