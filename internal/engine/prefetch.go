package engine

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file prefetches what the applier is about to read. To hint at an address is to add it to the next burst of prefetches.
// Nothing here changes a shard, or can change a result.

// prefetchJob prefetches the i-th job's shard and data, if there is such a job.
func prefetchJob(jobs []Job, i int) {
	if i >= len(jobs) {
		return
	}
	job := &jobs[i]
	if i == 0 || job.Shard != jobs[i-1].Shard {
		arena.PrefetchValue(job.Shard, shardHotBytes)
	}
	if len(job.Data) > 0 {
		arena.PrefetchValue(&job.Data[0], min(len(job.Data), 1024))
	}
}

// Prefetch starts to load what HasFiles reads.
func (s *Shard) Prefetch() { prefetch.Value(&s.device) }

// places has what the look-ahead finds for each update of a group. An update that lacks something has a zero there.
type places struct {
	segments  [groupSize]*keyindex.Segment
	idPages   [groupSize]*arena.Ref
	idOffsets [groupSize]arena.Ref
	slots     [groupSize]*keyindex.Slot // its home, and then the likely one
	lines     [groupSize]*dedup.Line
	records   [groupSize + updatesAhead]arena.Span
	withTrees uint64 // a bit for each update whose likely record has some that are yet to be fetched
}

func (p *places) clearPlaces(updates int) {
	clear(p.segments[:updates])
	clear(p.idPages[:updates])
	clear(p.slots[:updates])
	clear(p.lines[:updates])
	clear(p.records[:updates])
	p.withTrees = 0
}

// prefetch prefetches what the group needs, in bursts of which each uses what the last one brought.
func (a *Applier) prefetch(pool *arena.Pool) {
	n := a.updateCount
	for i := range a.slices {
		a.hintSlice(&a.slices[i], i == 0 || a.slices[i].store != a.slices[i-1].store)
	}
	a.hints.Flush()
	arena.PrefetchAll(a.segments[:n], 0)
	arena.PrefetchAll(a.idPages[:n], 0)

	for i := range a.slices {
		a.hintLateSpans(&a.slices[i])
	}
	a.findHomes(pool)
	a.hints.Flush()
	arena.PrefetchAll(a.lines[:n], 0)
	arena.PrefetchAll(a.slots[:n], keyindex.SlotReach)

	a.findRecords(pool)
	a.hints.Flush()
	for _, record := range a.records[:updatesAhead] {
		record.Prefetch()
	}
}

// findHomes sets the slot and the line at which each update's searches start.
func (a *Applier) findHomes(pool *arena.Pool) {
	for i, segment := range a.segments[:a.updateCount] {
		if segment != nil {
			a.slots[i] = segment.At(pool, segment.Home(uint64(a.updates[i].hash)))
		}
		if page := a.idPages[i]; page != nil {
			a.lines[i] = arena.At[dedup.Line](pool, *page+a.idOffsets[i])
		}
	}
}

// findRecords sets each update's likely slot and record, and hints at the record.
func (a *Applier) findRecords(pool *arena.Pool) {
	for i, segment := range a.segments[:a.updateCount] {
		if line := a.lines[i]; line != nil {
			line.HintSpill(&a.hints)
		}
		if segment == nil {
			continue
		}
		s := segment.Likely(pool, a.updates[i].hash)
		a.slots[i] = s
		if *s != 0 {
			a.records[i] = pool.Span(s.Ref(), s.Bytes())
			a.hints.AddEnds(a.records[i])
			a.withTrees |= uint64(*s&keyindex.SlotHasTrees) / keyindex.SlotHasTrees << (i & 63)
		}
	}
}

// hintLateSpans prefetches the ledgers' spans that a slice's late updates may belong in.
func (a *Applier) hintLateSpans(p *batchSlice) {
	for entities := p.lateEntities; entities != 0 && p.header.kind == codec.KindLive; entities &= entities - 1 {
		p.store.ledgers[bits.TrailingZeros32(entities)].HintLate(&a.hints)
	}
}

// hintSlice prefetches what a slice's updates need outside the first shardHotBytes of their shard.
func (a *Applier) hintSlice(p *batchSlice, firstOfShard bool) {
	st, hints := p.store, &a.hints
	if firstOfShard {
		arena.HintValue(hints, &st.openLoss)
		arena.HintValue(hints, &st.blocked)
		hintEnds(hints, st.usage)
		for i := usagesPerLine; i < min(len(st.usage)-1, 4*usagesPerLine); i += usagesPerLine {
			arena.HintValue(hints, &st.usage[i])
		}
		if n := len(st.ids.periods); n > 0 {
			arena.HintValue(hints, &st.ids.periods[n-1])
		}
	}
	for entities := p.entities; entities != 0; entities &= entities - 1 {
		hints.AddEnds(arena.SpanOf(&st.ledgers[bits.TrailingZeros32(entities)], ledger.HotBytes))
	}
	if cap(p.job.Outcomes) > 0 {
		arena.HintValue(hints, &p.job.Outcomes[:1][0])
	}
	if st.ids.Indexed() && !p.header.uniqueIDs {
		st.ids.HintTail(hints, p.to-p.from)
	}
}

func hintEnds[T any](hints *arena.Hints, values []T) {
	if n := len(values); n > 0 {
		arena.HintValue(hints, &values[0])
		arena.HintValue(hints, &values[n-1])
	}
}

// prefetchPending prefetches the lines of the ID index that a read will search for an entity's pending updates.
func (st *store) prefetchPending(key []byte, updates []pendingUpdate) {
	if len(updates) == 1 {
		return // there is nothing for its miss to overlap with
	}
	bound := st.boundHash(key)
	for i := range updates {
		if body := updates[i].body; len(body) >= codec.IDBytes {
			id := dedup.NewID(body, bound)
			st.ids.Prefetch(&id)
		}
	}
}

// probedAtOnce is how many updates have their trees fetched together. With many more, the first ones' lines and pages
// are out of the nearest caches again by the time they are applied.
const probedAtOnce = 16

// probe fetches the nodes and leaves for the next few updates of withTrees, and takes them out of it.
func (a *Applier) probe() {
	next := a.withTrees
	for n := 0; n < probedAtOnce && a.withTrees != 0; n++ {
		a.records[bits.TrailingZeros64(a.withTrees)].Prefetch()
		a.withTrees &= a.withTrees - 1
	}
	a.probes = a.probes[:0]
	slices := a.slices
	for next &^= a.withTrees; next != 0; next &= next - 1 {
		i := bits.TrailingZeros64(next)
		for slices[0].to <= i {
			slices = slices[1:]
		}
		// Earlier updates of the group may have moved the slot, or emptied it.
		if p, s := &slices[0], a.slots[i]; p.job.Shard.serving() && p.store.shape() == p.shape && s != nil && *s != 0 {
			a.probes = p.store.probeUpdate(a.probes, p.store.Block(s.Ref()), &a.updates[i])
		}
	}
	tree.RunProbes(a.probes, &a.hints)
}

// probeUpdate adds a probe for each tree that an update will change.
func (st *store) probeUpdate(probes []tree.Probe, record block.Block, u *update) []tree.Probe {
	for i := range u.inputs {
		in := &u.inputs[i]
		numbers := record.TreeNumbers(in.object.tag)
		if numbers == nil {
			continue
		}
		if in.object.content == tree.HoldsMembers {
			probes = st.trees.AddProbe(probes, st.treeAt(numbers, 0), uint64(in.value))
		}
		probes = st.trees.AddProbe(probes, st.timeline(numbers), tree.Newest)
	}
	return probes
}
