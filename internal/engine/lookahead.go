package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/wire/codec"
)

// LookaheadQueries is how many queries a Lookahead takes at once.
const LookaheadQueries = 16

// Lookahead brings into the cache what queries are about to read. A query needs its shard, a directory entry, a slot, a
// record, and maybe the nodes and leaves of trees, each of which leads to the next. Fetch prefetches each of those for all
// its queries together, so that their cache misses overlap. Read prefetches nothing. The zero value is ready to use.
type Lookahead struct {
	count   int
	queries [LookaheadQueries]queuedQuery
	hints   arena.Hints
	probes  []tree.Probe
	inputs  [maxInputs]input
}

type queuedQuery struct {
	shard *Shard
	data  codec.Reader // at the questions
	store *store       // nil unless the query is open
	key   []byte
	own   codec.OwnEvent

	hash    hashing.KeyHash
	segment *keyindex.Segment
	likely  keyindex.Slot
	// These locate the line of the ID index, if it brings an event.
	idPage   *arena.Ref
	idOffset arena.Ref
}

// Add notes a query, unless there are too many.
func (l *Lookahead) Add(s *Shard, query *codec.ParsedQuery) {
	if l.count < len(l.queries) && !query.Questions.Failed() {
		q := &l.queries[l.count]
		q.shard, q.data, q.key, q.own = s, query.Questions, query.Key, query.Event
		prefetch.ToWrite(&s.mu)
		l.hints.AddSpan(arena.SpanOf(s, shardHotBytes))
		l.count++
	}
}

// Fetch acts on the queries, and forgets them. It waits for no lock, and changes nothing.
func (l *Lookahead) Fetch() {
	queries, hints := l.queries[:l.count], &l.hints
	hints.Flush()
	for i := range queries {
		queries[i].open(hints)
	}
	hints.Flush()
	for i := range queries {
		if q := &queries[i]; q.store != nil {
			q.hintHomes(hints)
		}
	}
	hints.Flush()
	for i := range queries {
		if q := &queries[i]; q.store != nil {
			q.hintRecord(hints)
		}
	}
	hints.Flush()
	l.probes = l.probes[:0]
	for i := range queries {
		if q := &queries[i]; q.likely&keyindex.SlotHasTrees != 0 {
			l.addProbes(q)
		}
	}
	tree.RunProbes(l.probes, hints)
	for i := range queries {
		if q := &queries[i]; q.store != nil {
			q.shard.mu.RUnlock()
		}
	}
	clear(queries)
	l.count = 0
}

// open locks the query's shard and sets store, unless the shard is busy or has no records.
func (q *queuedQuery) open(hints *arena.Hints) {
	if !q.shard.mu.TryRLock() {
		return
	}
	st := q.shard.store
	if !q.shard.serving() || st.index.Directory == nil {
		q.shard.mu.RUnlock()
		return
	}
	q.store = st
	q.hash = st.index.Hash(q.key)
	q.segment = st.index.SegmentOf(q.hash)
	arena.HintValue(hints, q.segment)
	if len(q.own.Body) > 0 && st.ids.Indexed() {
		id := dedup.NewID(q.own.Body, st.boundHash(q.key))
		q.idPage, q.idOffset = st.ids.Locate(st.ids.Hash(&id))
		arena.HintValue(hints, q.idPage)
	}
}

func (q *queuedQuery) hintHomes(hints *arena.Hints) {
	pool := q.store.Pool
	hints.AddEnds(arena.SpanOf(q.segment.At(pool, q.segment.Home(uint64(q.hash))), keyindex.SlotReach))
	if q.idPage != nil {
		hints.AddEnds(pool.Span(*q.idPage+q.idOffset, 2*64)) // a full line spills into the next
	}
}

func (q *queuedQuery) hintRecord(hints *arena.Hints) {
	q.likely = *q.segment.Likely(q.store.Pool, q.hash)
	if q.likely != 0 {
		hints.AddSpan(q.store.Pool.Span(q.likely.Ref(), q.likely.Bytes()))
	}
}

// addProbes adds a probe for each tree that a query's first few questions will read, and for each large set in which
// its event's member will be looked up.
func (l *Lookahead) addProbes(q *queuedQuery) {
	const maxQuestions = 16
	st := q.store
	e, record := st.entityOf(q.key), st.Block(q.likely.Ref())
	if len(q.own.Body) > 0 && q.own.Use.CountsPending() {
		for _, in := range l.inputs[:max(e.parseInputs(q.own.Body, l.inputs[:]), 0)] {
			if in.object.content != tree.HoldsMembers {
				continue
			}
			if numbers := record.TreeNumbers(in.object.tag); numbers != nil {
				l.probes = st.trees.AddProbe(l.probes, st.treeAt(numbers, 0), uint64(in.value))
			}
		}
	}
	q.data.Pinned()
	var ask codec.Ask
	for n := 0; n < maxQuestions && q.data.More(); n++ {
		q.data.IncludesEvent()
		q.data.Ask(&ask)
		o := e.object(ask.Object)
		if o == nil || ask.Op == codec.OpItems || ask.Op == codec.OpReduce {
			continue
		}
		switch numbers := record.TreeNumbers(o.tag); {
		case numbers == nil:
		case ask.Op == codec.OpValue:
			l.probes = st.trees.AddProbe(l.probes, st.timeline(numbers), uint64(ask.Start(st.stamp)/max(o.bucket, 1)))
		default:
			l.probes = st.trees.AddProbe(l.probes, st.treeAt(numbers, 0), ask.Member)
		}
	}
}
