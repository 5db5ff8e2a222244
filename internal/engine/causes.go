package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file gives an incomplete answer its cause, and counts the reads that each cause flags. A complete answer never gets here.

// blame notes why the view's answer may be incomplete, and returns the gap that says so.
func (v *view) blame(cause codec.Cause) codec.Gap {
	v.cause = cause
	return codec.GapOf(cause.Why)
}

// explain follows the answer at dst[at:], if blame was called for it. The answer may have turned out complete all the same.
func (st *store) explain(dst []byte, at int, v *view) []byte {
	cause := v.cause
	v.cause = codec.Cause{}
	// A deferred reduction has yet to be written, and keeps the gap that it was given.
	if gap, isWritten := codec.GapOfAnswer(dst[at:]); isWritten && gap != codec.GapOf(cause.Why) {
		return dst
	}
	if counter := st.shared.flagged.of(cause.Why, sourceName(&cause, v.object)); v.counted&counter.bit == 0 {
		v.counted |= counter.bit
		counter.reads.Add(1)
		counter.from.Store(cause.From)
		counter.to.Store(cause.To)
	}
	if v.ask.WantsCause {
		dst = cause.AppendTo(dst)
	}
	return dst
}

// sourceName returns the stream or the object in which a cause lies, or "" if it lies in the shard.
func sourceName(cause *codec.Cause, o *object) string {
	if codec.IsOfObject(cause.Why) {
		return o.FullName
	}
	return cause.Stream
}

// flagCounters count for all the shards of a pool. The list is replaced, never changed.
type flagCounters struct {
	mu   sync.Mutex
	list atomic.Pointer[[]*flagCounter]
}

type flagCounter struct {
	why      api.Why
	source   string
	bit      uint64 // by which a read remembers that it was counted; counters share them if there are over 64
	reads    atomic.Uint64
	from, to atomic.Int64
}

func (c *flagCounters) all() []*flagCounter {
	if list := c.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (c *flagCounters) find(why api.Why, source string) *flagCounter {
	for _, counter := range c.all() {
		if counter.why == why && counter.source == source {
			return counter
		}
	}
	return nil
}

func (c *flagCounters) of(why api.Why, source string) *flagCounter {
	if counter := c.find(why, source); counter != nil {
		return counter
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.find(why, source) == nil {
		c.list.Store(new(append(slices.Clip(c.all()), &flagCounter{why: why, source: source, bit: 1 << (len(c.all()) % 64)})))
	}
	return c.find(why, source)
}

// FlaggedReads counts the reads in which one cause has made some answer incomplete. An answer has only one cause.
type FlaggedReads struct {
	Why    api.Why
	Source string // as in Gap
	Reads  uint64
	Last   codec.Period // of the last such answer's cause
}

// FlaggedReads lists the counts of all of the pool's shards. The list only grows, and keeps its order.
func (p *Pool) FlaggedReads() (counts []FlaggedReads) {
	for _, c := range p.flagged.all() {
		counts = append(counts, FlaggedReads{c.why, c.source, c.reads.Load(), codec.Period{From: c.from.Load(), To: c.to.Load()}})
	}
	return counts
}
