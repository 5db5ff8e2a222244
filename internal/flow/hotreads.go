package flow

import (
	"maps"
	"math"
)

// HotReads finds the sources that offer a large share of a loop's recent reads. A source is an entity or a client, named by a hash.
//
// It counts the busiest sources by the Space-Saving algorithm (Metwally, Agrawal and El Abbadi, 2005). A source with over 1/hotCounters of the
// reads always has a counter, whatever the others do. The counts are halved after hotReadsWindow reads or after hotReadsHalfLife, whichever
// is first. So a bot shows within milliseconds, and nothing is hot on a quiet node.
type HotReads struct {
	// Share is what a hot source has more than.
	Share float64

	sources  [hotCounters]uint64
	counters [hotCounters]hotCounter
	reads    int
	total    float64
	halveAt  Instant
}

const hotCounters = 16

type hotCounter struct {
	// offered includes what the source has inherited with the counter. reads is how many of its own have arrived.
	offered, inherited float32
	reads              int32
	// variance is that of its own offered reads, as estimated from those that clients have not held back.
	variance float32
}

// Add counts a read that stands for so many offered ones, and reports whether its source is hot.
func (h *HotReads) Add(now Instant, source uint64, offered float64) (hot bool) {
	if now >= h.halveAt+DecayTime { // the loop was idle, so nothing has halved its counts
		*h = HotReads{Share: h.Share}
	}
	if h.reads >= hotReadsWindow || now >= h.halveAt {
		h.halve(now)
	}
	h.reads++
	h.total += offered
	c := h.counterOf(source)
	c.offered, c.reads = c.offered+float32(offered), c.reads+1
	c.variance += float32(offered * (offered - 1))
	// One read of a busy shopper at a merchant whose checks are held back may stand for dozens. That must not make the shopper hot too.
	own := float64(c.offered-c.inherited) - math.Sqrt(float64(c.variance))
	return c.reads >= fewestHotSamples && own >= fewestHotReads && own > h.Share*h.total
}

// counterOf gives the lowest counter to a source that has none.
func (h *HotReads) counterOf(source uint64) *hotCounter {
	lowest, least := 0, h.counters[0].offered
	for i := range h.sources {
		if h.sources[i] == source {
			return &h.counters[i]
		}
		if offered := h.counters[i].offered; offered < least {
			lowest, least = i, offered
		}
	}
	h.sources[lowest], h.counters[lowest] = source, hotCounter{offered: least, inherited: least}
	return &h.counters[lowest]
}

func (h *HotReads) halve(now Instant) {
	h.reads, h.total, h.halveAt = h.reads/2, h.total/2, now+hotReadsHalfLife
	for i := range h.counters {
		c := &h.counters[i]
		c.offered, c.inherited, c.reads, c.variance = c.offered/2, c.inherited/2, c.reads/2, c.variance/4
	}
}

// KeyRates measures the reads a second of a few keys. The zero value is ready for use.
type KeyRates struct {
	sums    map[uint64]*decayingSum
	sweepAt Instant
}

// Add counts a read that stands for so many offered ones, and returns its key's rate over about the last DecayTime.
func (r *KeyRates) Add(now Instant, key uint64, offered float64) (perSecond float64) {
	if r.sums == nil {
		r.sums = map[uint64]*decayingSum{}
	}
	if now >= r.sweepAt {
		maps.DeleteFunc(r.sums, func(_ uint64, sum *decayingSum) bool { return sum.value(now) < 1 })
		r.sweepAt = now + DecayTime
	}
	if r.sums[key] == nil {
		r.sums[key] = new(decayingSum)
	}
	r.sums[key].add(now, offered)
	return r.sums[key].value(now) / DecayTime.Seconds()
}
