package engine

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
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
	arena.PrefetchAll(a.slots[:n], slotReach)

	for _, line := range a.lines[:n] {
		if line != nil && line[idSlotsPerLine-1] != 0 {
			// It is full, or was, and the lines that it spills into often are too.
			arena.HintAfter(&a.hints, line, 1)
			arena.HintAfter(&a.hints, line, 2)
		}
	}
	var all slot
	for i, home := range a.slots[:n] {
		var likely slot
		if u := &a.updates[i]; home != nil {
			s := u.segment.likely(pool, u.hash)
			a.slots[i], likely = s, *s
		}
		a.likely[i], all = likely, all|likely
		if likely != 0 {
			a.hints.Add(pool, likely.ref())
		}
	}
	clear(a.likely[n : n+updatesAhead])
	a.hints.Flush()
	for _, s := range a.likely[:updatesAhead] {
		s.prefetch(pool)
	}
	if all&slotHasTrees != 0 {
		a.probe(pool)
	}
}

func (s slot) prefetch(pool *arena.Pool) {
	if s != 0 {
		pool.Prefetch(s.ref(), s.bytes())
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
	if n := len(st.trees.pages); n > 0 {
		arena.HintValue(&a.hints, &st.trees.pages[0])
	}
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
	needsIDs := len(ids.index.pages) > 0 && !p.header.uniqueIDs
	var entities uint64
	for i := range updates {
		u := &updates[i]
		if st.index.directory != nil {
			arena.HintValue(hints, st.index.segmentOf(u.hash))
		}
		if needsIDs {
			u.idHash = ids.index.hashOf(&u.id)
			arena.HintValue(hints, &ids.index.pages[ids.index.home(u.idHash)/idLinesPerPage])
		}
		entities |= 1 << (u.entity & 63)
	}
	for entities &= 1<<len(st.ledgers) - 1; entities != 0; entities &= entities - 1 {
		arena.HintValue(hints, &st.ledgers[bits.TrailingZeros64(entities)])
	}
	if needsIDs {
		tail := ids.lastPage + arena.Ref(ids.tail%idsPerPage*eventIDBytes)
		for at := 0; at < len(updates)*eventIDBytes+64; at += 64 {
			hints.Add(st.pool, tail+arena.Ref(at))
		}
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
			id := newEventID(body, bound)
			st.ids.prefetch(&id)
		}
	}
}

// probe fetches the nodes and leaves that the group will need.
func (a *Applier) probe(pool *arena.Pool) {
	for _, s := range a.likely[:a.updateCount] {
		if s&slotHasTrees != 0 {
			s.prefetch(pool)
		}
	}
	a.probes = a.probes[:0]
	for i := range a.slices {
		p := &a.slices[i]
		for j := p.from; j < p.to; j++ {
			if s := a.likely[j]; s&slotHasTrees != 0 && a.updates[j].key != nil && p.job.Shard.serving() {
				a.probes = p.store.probeUpdate(a.probes, p.store.block(s.ref()), &a.updates[j])
			}
		}
	}
	runProbes(a.probes)
}
