package engine

import "github.com/latelydb/lately/internal/engine/arena"

// This file asks for memory before it is needed. Nothing here changes a shard, or can change a result.

func (j *Job) prefetch() {
	arena.PrefetchValue(j.Shard, shardUpdateBytes)
	if len(j.Data) > 0 {
		arena.PrefetchValue(&j.Data[0], min(len(j.Data), 1024))
	}
}

// prefetch asks for what the group needs, in rounds of which each uses what the last one brought.
func (a *Applier) prefetch(pool *arena.Pool) {
	for i := range a.slices {
		a.hintShard(&a.slices[i])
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
			arena.HintAfter(&a.hints, line) // it is full, or was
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

// hintSpans asks for the newest span of each update's ledger, where it most likely belongs.
func (a *Applier) hintSpans(p *batchSlice) {
	var hinted uint64
	for i := p.from; i < p.to; i++ {
		entity := a.updates[i].entity
		if hinted&(1<<entity) != 0 || entity >= len(p.store.ledgers) {
			continue
		}
		hinted |= 1 << entity
		if spans := p.store.ledgers[entity].spans; len(spans) > 0 {
			arena.HintValue(&a.hints, &spans[len(spans)-1])
		}
	}
}

// hintShard asks for the parts of a shard that lie outside its struct. A malformed update keeps an earlier one's hash
// and ID, which do as well as any, here and in locate.
func (a *Applier) hintShard(p *batchSlice) {
	st, hints, updates := p.store, &a.hints, a.updates[p.from:p.to]
	if cap(p.job.Outcomes) > 0 {
		arena.HintValue(hints, &p.job.Outcomes[:1][0])
	}
	if n := len(st.sizes); n > 0 {
		arena.HintValue(hints, &st.sizes[0])
		arena.HintValue(hints, &st.sizes[n-1])
	}
	if n := len(st.ledgers); n > 0 {
		arena.HintValue(hints, &st.ledgers[0])
		arena.HintValue(hints, &st.ledgers[n/2])
		arena.HintValue(hints, &st.ledgers[n-1])
	}
	if n := len(st.trees.pages); n > 0 {
		arena.HintValue(hints, &st.trees.pages[0])
	}
	if x := &st.index; len(x.directory) > 8 {
		for i := range updates {
			arena.HintValue(hints, x.segmentOf(updates[i].hash))
		}
	} else if n := len(x.directory); n > 0 {
		arena.HintValue(hints, &x.directory[0])
		arena.HintValue(hints, &x.directory[n-1])
	}
	ids := &st.ids
	if len(ids.periods) == 0 || len(ids.index.pages) == 0 || p.header.Chunk.Unique {
		return
	}
	arena.HintValue(hints, &ids.periods[len(ids.periods)-1])
	for at := 0; at < len(updates)*eventIDBytes+64; at += 64 {
		hints.Add(st.pool, ids.lastPage+arena.Ref(ids.tail%idsPerPage*eventIDBytes)+arena.Ref(at))
	}
	if x := &ids.index; len(x.pages) > 16 {
		for i := range updates {
			arena.HintValue(hints, &x.pages[x.home(x.hashOf(&updates[i].id))/idLinesPerPage])
		}
	} else {
		arena.HintValue(hints, &x.pages[0])
		arena.HintValue(hints, &x.pages[len(x.pages)-1])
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
