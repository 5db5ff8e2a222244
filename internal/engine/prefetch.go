package engine

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file asks for memory before it is needed. Nothing here changes a shard, or can change a result.

// prefetchJob asks for the i-th job's shard and data, if there is such a job.
func prefetchJob(jobs []Job, i int) {
	if i >= len(jobs) {
		return
	}
	job := &jobs[i]
	if i == 0 || job.Shard != jobs[i-1].Shard {
		arena.PrefetchValue(job.Shard, shardUpdateBytes)
	}
	if len(job.Data) > 0 {
		arena.PrefetchValue(&job.Data[0], min(len(job.Data), 1024))
	}
}

// prefetch asks for what the group needs, in rounds of which each uses what the last one brought.
func (a *Applier) prefetch(pool *arena.Pool) {
	for i := range a.slices {
		p := &a.slices[i]
		if i == 0 || p.store != a.slices[i-1].store {
			a.hintShard(p.store)
		}
		a.hintUpdates(p)
	}
	a.hints.Flush()
	for i := range a.slices {
		a.locate(&a.slices[i], a.slices[i].from)
		a.hintSpans(&a.slices[i])
	}
	n := a.updateCount
	arena.PrefetchAll(a.lines[:n], 0)
	arena.PrefetchAll(a.slots[:n], keyindex.SlotReach)

	for _, line := range a.lines[:n] {
		line.HintSpill(&a.hints)
	}
	var all keyindex.Slot
	for i, home := range a.slots[:n] {
		var likely keyindex.Slot
		if u := &a.updates[i]; home != nil {
			s := u.segment.Likely(pool, u.hash)
			a.slots[i], likely = s, *s
		}
		a.likely[i], all = likely, all|likely
		if likely != 0 {
			a.hints.Add(pool, likely.Ref())
		}
	}
	clear(a.likely[n : n+updatesAhead])
	a.hints.Flush()
	for _, s := range a.likely[:updatesAhead] {
		s.Prefetch(pool)
	}
	if all&keyindex.SlotHasTrees != 0 {
		a.probe(pool)
	}
}

// hintSpans asks for the newest span of each update's ledger, where it most likely belongs. For a late update it asks
// for all that a search within the limit of lateness visits.
func (a *Applier) hintSpans(p *batchSlice) {
	const lateSpans = 8
	st, updates := p.store, a.updates[p.from:p.to]
	var hinted uint64
	for i := range updates {
		u := &updates[i]
		late := u.time < st.stamp-spanMillis/8
		if (hinted>>(u.entity&63)&1 != 0 && !late) || u.entity >= len(st.ledgers) {
			continue
		}
		hinted |= 1 << (u.entity & 63)
		spans, wanted := st.ledgers[u.entity].spans, 1
		if late && p.header.kind == codec.KindLive {
			wanted = lateSpans
		}
		for j := max(len(spans)-wanted, 0); j < len(spans); j++ {
			arena.HintValue(&a.hints, &spans[j])
		}
	}
}

// hintShard asks for the parts of a shard that lie outside its struct, and that any update needs.
func (a *Applier) hintShard(st *store) {
	hintEnds(&a.hints, st.sizes)
	st.trees.Hint(&a.hints)
	if n := len(st.ids.periods); n > 0 {
		arena.HintValue(&a.hints, &st.ids.periods[n-1])
	}
}

func hintEnds[T any](hints *arena.Hints, values []T) {
	if n := len(values); n > 0 {
		arena.HintValue(hints, &values[0])
		arena.HintValue(hints, &values[n-1])
	}
}

// hintUpdates asks for what locate will read, and for where a slice's IDs and outcomes will go. A malformed update
// keeps an earlier one's hash and ID, which do as well as any, here and in locate.
func (a *Applier) hintUpdates(p *batchSlice) {
	st, hints, updates := p.store, &a.hints, a.updates[p.from:p.to]
	if cap(p.job.Outcomes) > 0 {
		arena.HintValue(hints, &p.job.Outcomes[:1][0])
	}
	ids := &st.ids
	needsIDs := ids.Indexed() && !p.header.uniqueIDs
	var entities uint64
	for i := range updates {
		u := &updates[i]
		if st.index.Directory != nil {
			arena.HintValue(hints, st.index.SegmentOf(u.hash))
		}
		if needsIDs {
			u.idHash = ids.Hash(&u.id)
			ids.HintHome(hints, u.idHash)
		}
		entities |= 1 << (u.entity & 63)
	}
	for entities &= 1<<len(st.ledgers) - 1; entities != 0; entities &= entities - 1 {
		arena.HintValue(hints, &st.ledgers[bits.TrailingZeros64(entities)])
	}
	if needsIDs {
		ids.HintTail(hints, len(updates))
	}
}

// prefetchPending asks for the lines of the ID index that a read will search for an entity's pending updates.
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

// probe fetches the nodes and leaves that the group will need.
func (a *Applier) probe(pool *arena.Pool) {
	for _, s := range a.likely[:a.updateCount] {
		if s&keyindex.SlotHasTrees != 0 {
			s.Prefetch(pool)
		}
	}
	a.probes = a.probes[:0]
	for i := range a.slices {
		p := &a.slices[i]
		for j := p.from; j < p.to; j++ {
			if s := a.likely[j]; s&keyindex.SlotHasTrees != 0 && a.updates[j].key != nil && p.job.Shard.serving() {
				a.probes = p.store.probeUpdate(a.probes, p.store.Block(s.Ref()), &a.updates[j])
			}
		}
	}
	tree.RunProbes(a.probes)
}

// probeUpdate adds a probe for each tree that an update will change.
func (st *store) probeUpdate(probes []tree.Probe, record block.Block, u *update) []tree.Probe {
	inputs := u.inputs
	for i := range inputs {
		o := inputs[i].object
		if section := record.FindTag(o.tag); section.Form() == block.FormTree {
			numbers := record[section.Start:section.End]
			if len(numbers) > 4 {
				probes = st.trees.AddProbe(probes, st.treeAt(numbers, 0), uint64(inputs[i].value))
			}
			probes = st.trees.AddProbe(probes, st.treeAt(numbers, len(numbers)/4-1), uint64(u.time/max(o.bucket, 1)))
		}
	}
	return probes
}

// probeQuery fetches what a query's first few questions need of a record's trees.
func (st *store) probeQuery(e *entity, record block.Block, r codec.Reader, now int64) {
	var space [8]tree.Probe
	probes := space[:0]
	for ask := (codec.Ask{}); r.More() && len(probes) < len(space); {
		r.Ask(&ask)
		o, section := e.object(ask.Object), record.Find(ask.Object)
		if o == nil || section.Form() != block.FormTree {
			continue
		}
		switch numbers := record[section.Start:section.End]; ask.Op {
		case codec.OpValue:
			probes = st.trees.AddProbe(probes, st.treeAt(numbers, len(numbers)/4-1), uint64(ask.Start(now)/max(o.bucket, 1)))
		case codec.OpItems:
		default:
			probes = st.trees.AddProbe(probes, st.treeAt(numbers, 0), ask.Member)
		}
	}
	tree.RunProbes(probes)
}
