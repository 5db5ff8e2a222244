package backfill

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A ledger can't count the events that only a fill has brought, since another fill brings them again. So each fill stores in the catalog how
// many events its files had in each stretch of time, and a later fill's files must have as many.

const maxStretches = 256

// eventCounts has the number of an entity type's updates, on all shards, in each of a period's equal stretches.
type eventCounts struct {
	entity schema.EntityID
	period codec.Period
	counts []uint64
	// earlierRepairs is how many of notebook.repairs preceded the fill.
	earlierRepairs int
}

func (c *eventCounts) stretch(i int) codec.Period {
	millis := (c.period.To-c.period.From-1)/int64(len(c.counts)) + 1
	from := c.period.From + int64(i)*millis
	return c.period.Intersect(codec.Period{From: from, To: from + millis})
}

func (c *eventCounts) job() admin.Job {
	data := varint.Append(c.period.AppendTo(varint.Append(nil, uint64(c.entity))), c.counts...)
	return admin.Job{Name: fmt.Sprintf("%s%016x", admin.FilledPrefix, xxh3.Hash(varint.Append(data, uint64(c.earlierRepairs)))), Note: data}
}

func (b *notebook) addFilled(job admin.Job) {
	r := codec.NewReader(job.Note)
	c := eventCounts{entity: schema.EntityID(r.Int(math.MaxUint16)), period: r.Period(), earlierRepairs: len(b.repairs)}
	for r.More() && len(c.counts) < maxStretches {
		c.counts = append(c.counts, r.Uvarint())
	}
	if r.Done() && len(c.counts) > 0 && !c.period.Empty() {
		b.filled = append(b.filled, c)
	}
}

// fillCensus counts a fill's updates in the stretches of earlier fills, and in its own.
type fillCensus struct {
	mu           sync.Mutex
	earlier, own []eventCounts // earlier corresponds to notebook.filled
}

func (j *Job) newFillCensus(book *notebook, targets []*target) *fillCensus {
	census := &fillCensus{earlier: slices.Clone(book.filled)}
	for i := range census.earlier {
		census.earlier[i].counts = make([]uint64, len(census.earlier[i].counts))
	}
	lacked := map[schema.EntityID]codec.Period{}
	for _, t := range targets {
		lacked[t.entity.ID] = lacked[t.entity.ID].Hull(j.rows.period.Intersect(codec.Period{From: t.provenSince, To: t.lacksBefore}))
	}
	for entity, period := range lacked {
		if !period.Empty() {
			census.own = append(census.own, eventCounts{entity, period, make([]uint64, maxStretches), len(book.repairs)})
		}
	}
	return census
}

// add counts a shard's updates.
func (f *fillCensus) add(sorted []update) {
	times := map[schema.EntityID][]int64{}
	for i := range sorted {
		entity := codec.EntityOf(sorted[i].key())
		times[entity] = append(times[entity], sorted[i].time)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range slices.Concat(f.earlier, f.own) {
		for i := range c.counts {
			p := c.stretch(i)
			first, _ := slices.BinarySearch(times[c.entity], p.From)
			count, _ := slices.BinarySearch(times[c.entity][first:], p.To)
			c.counts[i] += uint64(count)
		}
	}
}

// disproveByEarlierFills raises the targets' provenSince past each stretch in which the files have fewer events than an earlier fill's had.
func (j *Job) disproveByEarlierFills(book *notebook, census *fillCensus, targets []*target, since int64) {
	for n, earlier := range book.filled {
		for i, count := range earlier.counts {
			p := earlier.stretch(i)
			if census.earlier[n].counts[i] >= count || p.From < since ||
				slices.ContainsFunc(book.repairs[earlier.earlierRepairs:], p.Overlaps) || !j.mayHaveFilledSpan(earlier.entity, p) {
				continue
			}
			for _, t := range targets {
				isCompared := t.entity.ID == earlier.entity || t.entity.AddedIn > 1
				beginsAtKeep := p.Contains(j.neededFrom(t)) && j.rows.period.From > p.From // so the files lack the stretch's expired events
				if isCompared && !beginsAtKeep && p.To <= t.lacksBefore {
					t.disprove(&overlap{Span: codec.Span{First: p.From, Last: p.To - 1}, lacksFilled: true}, p.To)
				}
			}
		}
	}
}

// mayHaveFilledSpan is false where the ledgers have counted all of an entity type's events.
func (j *Job) mayHaveFilledSpan(entity schema.EntityID, p codec.Period) bool {
	return slices.ContainsFunc(j.ledgers, func(l *codec.Ledger) bool {
		return slices.ContainsFunc(l.Spans[entity], func(s codec.Span) bool { return s.Period().Overlaps(p) && (s.Unverifiable || s.Count == 0) })
	})
}

func (j *Job) saveCounts(ctx context.Context, census *fillCensus) error {
	if j.cluster.Map().Rules < codec.RulesV8 {
		return nil
	}
	for _, c := range census.own {
		if err := j.saveJob(ctx, c.job()); err != nil {
			return err
		}
	}
	return nil
}
