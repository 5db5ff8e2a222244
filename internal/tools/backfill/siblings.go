package backfill

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// After a doubling, the descendants of a shard share its spans, and only the sum of their tallies describes one (codec.Span.SharedSince).
// So a job first compares that sum with the files' updates for the whole family. It then gives each shard the tally that makes the usual
// comparison find the same: that of its own updates if the family's match, and otherwise one that matches nothing, with its part of the count.

// sharedSpans is what a job has found out about the spans that shards share.
type sharedSpans struct {
	shares map[int]map[spanID]share // by shard
	// relatives is the number of shards in the largest family.
	relatives int
	// compare is the job's comparison of a ledger with updates, if that is not findOverlaps.
	compare func(*codec.Ledger, []update) map[schema.EntityID][]overlap
	// keys are those of a repair of entities, which counts the events of no other shard.
	keys [][][]byte

	mu   sync.Mutex
	sums map[familyType]int // see addToFamily
}

// share is one shard's part of a span.
type share struct {
	// offset is what to add to the tally that the shard reports. It holds while the shard saves further updates.
	offset codec.Tally
	// whole is the family's count. Unless the files match the span, the shard's own is made up, and may be too low or too high.
	whole uint64
	// room is whole if they don't and the shard is the eldest, and otherwise 0.
	room int
}

// familyType names one entity type on all the shards of one of the largest families.
type familyType struct {
	family int
	entity schema.EntityID
}

func (all *sharedSpans) familyTypeOf(shard int, entity schema.EntityID) familyType {
	return familyType{shard / all.relatives, entity}
}

type spanID struct {
	entity      schema.EntityID
	first, last int64
}

// family is the descendants of one shard.
type family struct{ sharedSince, first, end int }

// eachSharedSpan visits the spans that a shard shares with its siblings.
func eachSharedSpan(ledger *codec.Ledger, visit func(spanID, *codec.Span)) {
	for entity, spans := range ledger.Spans {
		for i := range spans {
			if s := &spans[i]; s.SharedSince != 0 {
				visit(spanID{entity, s.First, s.Last}, s)
			}
		}
	}
}

// resolve takes a ledger as its shard has reported it. The shared spans that have no share become Unverifiable, and those that
// were so already are no longer shared.
func (all *sharedSpans) resolve(shard int, ledger *codec.Ledger) {
	eachSharedSpan(ledger, func(id spanID, s *codec.Span) {
		own, found := all.shares[shard][id]
		s.Merge(own.offset)
		if s.Unverifiable {
			*s = s.Alone()
		} else {
			s.Unverifiable = !found
		}
	})
}

// forget undoes resolve, and drops the shard's shares.
func (all *sharedSpans) forget(shard int, ledger *codec.Ledger) {
	eachSharedSpan(ledger, func(id spanID, s *codec.Span) {
		s.Tally, s.Unverifiable = minus(s.Tally, all.shares[shard][id].offset), false
	})
	all.shares[shard] = map[spanID]share{}
}

func minus(a, b codec.Tally) codec.Tally {
	return codec.Tally{Count: a.Count - b.Count, Identity: a.Identity - b.Identity, Content: a.Content - b.Content}
}

// resolveSharedSpans precedes each comparison of the files with the shards.
func (j *Job) resolveSharedSpans(ctx context.Context) error {
	if j.shared.shares == nil {
		j.shared.shares = map[int]map[spanID]share{}
	}
	j.shared.relatives, j.shared.sums = 1, map[familyType]int{}
	families, shards := map[int][]family{}, len(j.ledgers)
	for shard, ledger := range j.ledgers {
		j.shared.forget(shard, ledger)
		defer j.shared.resolve(shard, ledger)
		eachSharedSpan(ledger, func(_ spanID, s *codec.Span) {
			f := family{sharedSince: int(s.SharedSince)}
			if shards%f.sharedSince != 0 {
				return
			}
			f.first, f.end = codec.DescendantsOf(codec.AncestorOf(shard, shards, f.sharedSince), f.sharedSince, shards)
			j.shared.relatives = max(j.shared.relatives, f.end-f.first)
			if f.first == shard && !slices.Contains(families[f.sharedSince], f) {
				families[f.sharedSince] = append(families[f.sharedSince], f)
			}
		})
	}
	for _, disjoint := range families {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(j.atOnce)
		for _, f := range disjoint {
			group.Go(func() error { return j.resolveFamily(ctx, f) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) resolveFamily(ctx context.Context, f family) error {
	if agrees, err := j.agreesOnAncestors(ctx, f); !agrees {
		return err
	}
	var size int64
	for shard := f.first; shard < f.end; shard++ {
		size = min(size+j.spool.loadedSize(shard), loadedBytes)
	}
	if err := j.memory.Acquire(ctx, size); err != nil {
		return err
	}
	defer j.memory.Release(size)
	sorted, err := j.loadFamily(f, j.spool, j.rows.dropRepeats)
	if err != nil {
		return err
	}
	bystanders, err := j.loadFamily(f, j.bystanders, withoutRepeats)
	if err != nil {
		return err
	}

	ledger, reported := j.sumLedgers(f)
	compare := j.findOverlaps
	if j.shared.compare != nil {
		compare = j.shared.compare
	}
	watched := j.findOverlaps(ledger, bystanders)
	for entity, overlaps := range compare(ledger, sorted) {
		for i, o := range overlaps {
			var tallies []codec.Tally
			room := 0
			if o.sameEvents() {
				tallies = j.tallyByShard(f, updatesAt(sorted, o.indexes[:o.Count]))
			} else {
				room = int(o.Count)
				tallies = j.divideCount(f, o.Count, slices.Concat(updatesAt(sorted, o.indexes), updatesAt(bystanders, watched[entity][i].indexes)))
			}
			id := spanID{entity, o.First, o.Last}
			for n, tally := range tallies {
				if !o.sameValues() && !o.sameEarlierValues {
					tally.Content++
				}
				j.shared.shares[f.first+n][id], room = share{minus(tally, reported[id][n]), o.Count, room}, 0
			}
		}
	}
	return nil
}

// agreesOnAncestors is false if some shards were opened at other places of their parent's log than their siblings, or have been emptied since.
func (j *Job) agreesOnAncestors(ctx context.Context, f family) (bool, error) {
	shards, all := len(j.ledgers), map[int]codec.Ancestors{}
	for number := f.first; number < f.end; number++ {
		answer, err := (&shard{job: j, number: number}).inspect(ctx, codec.Inspection{Kind: codec.InspectAncestors})
		if err != nil {
			return false, err
		}
		r := codec.NewReader(answer)
		if all[number] = r.Ancestors(shards); !r.Done() {
			return false, codec.ErrMalformed
		}
		since := slices.IndexFunc(all[number], func(a codec.Ancestor) bool { return a.Shards == f.sharedSince })
		if since < 0 || slices.ContainsFunc(all[number][since:], func(a codec.Ancestor) bool {
			eldest, _ := codec.DescendantsOf(codec.AncestorOf(number, shards, a.Shards), a.Shards, shards)
			return !slices.Contains(all[eldest], a)
		}) {
			return false, nil
		}
	}
	return true, nil
}

// loadFamily returns a family's updates in order of time. The spool may be nil.
func (j *Job) loadFamily(f family, from *spool, dropRepeats func([]update) []update) (all []update, _ error) {
	for shard := f.first; shard < f.end && from != nil; shard++ {
		updates, err := from.load(shard, &j.rows, new(loadBuffer))
		if err != nil {
			return nil, fmt.Errorf("reading back the temporary file in %s: %w", os.TempDir(), err)
		}
		all = append(all, dropRepeats(updates)...)
	}
	sortByTime(all)
	return all, nil
}

func withoutRepeats(updates []update) []update {
	seen := map[uint64]bool{}
	return slices.DeleteFunc(updates, func(u update) (isRepeat bool) {
		isRepeat, seen[u.name()] = seen[u.name()], true
		return isRepeat
	})
}

// sumLedgers returns the spans that all of a family still share, with the sums of their tallies, and each shard's part of those.
func (j *Job) sumLedgers(f family) (*codec.Ledger, map[spanID][]codec.Tally) {
	reported := map[spanID][]codec.Tally{}
	for _, ledger := range j.ledgers[f.first:f.end] {
		eachSharedSpan(ledger, func(id spanID, s *codec.Span) {
			if int(s.SharedSince) == f.sharedSince {
				reported[id] = append(reported[id], s.Tally)
			}
		})
	}
	maps.DeleteFunc(reported, func(_ spanID, parts []codec.Tally) bool { return len(parts) < f.end-f.first })
	sums := &codec.Ledger{Spans: map[schema.EntityID][]codec.Span{}}
	eachSharedSpan(j.ledgers[f.first], func(id spanID, _ *codec.Span) {
		if parts, isShared := reported[id]; isShared {
			sum := codec.Span{First: id.first, Last: id.last}
			for _, part := range parts {
				sum.Merge(part)
			}
			sums.Spans[id.entity] = append(sums.Spans[id.entity], sum)
		}
	})
	return sums, reported
}

func (j *Job) tallyByShard(f family, updates []update) []codec.Tally {
	tallies := make([]codec.Tally, f.end-f.first)
	for i := range updates {
		updates[i].addTo(&tallies[j.codec.ShardOfKey(updates[i].key())-f.first])
	}
	return tallies
}

// divideCount is for a span that the files don't match, so that only its count can be compared. Some shard lacks updates only if the family
// does, and if the family has more than the count, as many shards have too as can.
func (j *Job) divideCount(f family, count uint64, updates []update) []codec.Tally {
	inFiles, shares := j.tallyByShard(f, updates), make([]codec.Tally, f.end-f.first)
	for _, spared := range []uint64{1, 0} {
		for n := range shares {
			taken := min(count, max(inFiles[n].Count, spared)-spared-shares[n].Count)
			shares[n].Count, count = shares[n].Count+taken, count-taken
		}
	}
	lacking := -1
	for n := range shares {
		shares[n].Identity = ^inFiles[n].Identity
		if isCounted := j.shared.keys == nil || len(j.shared.keys[f.first+n]) > 0; isCounted && (lacking < 0 || inFiles[n].Count > inFiles[lacking].Count) {
			lacking = n
		}
	}
	shares[max(lacking, 0)].Count += count
	return shares
}

// withWholeCounts returns a copy of a shard's spans, whose counts are never below the true ones.
func (all *sharedSpans) withWholeCounts(shard int, entity schema.EntityID, spans []codec.Span) []codec.Span {
	spans = slices.Clone(spans)
	for i, s := range spans {
		if s.SharedSince != 0 {
			spans[i].Count = max(s.Count, all.shares[shard][spanID{entity, s.First, s.Last}].whole)
		}
	}
	return spans
}

// roomIn counts the updates that a shard and its relatives have in the shared spans which reach into a period, and don't match the files.
func (all *sharedSpans) roomIn(shard int, p codec.Period) map[schema.EntityID]int {
	room := map[schema.EntityID]int{}
	for n := range all.relatives {
		for id, own := range all.shares[shard-shard%all.relatives+n] {
			if p.Overlaps(codec.Period{From: id.first, To: id.last + 1}) {
				room[id.entity] += own.room
			}
		}
	}
	return room
}

// addToFamily adds to a number that a shard and its relatives keep together during one comparison, and returns that.
func (all *sharedSpans) addToFamily(shard int, entity schema.EntityID, count int) int {
	all.mu.Lock()
	defer all.mu.Unlock()
	id := all.familyTypeOf(shard, entity)
	all.sums[id] += count
	return all.sums[id]
}

// hasSurplus reports whether any of the numbers of addToFamily is positive.
func (all *sharedSpans) hasSurplus() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(all.sums)), func(sum int) bool { return sum > 0 })
}

// watchSharedSpans adds to a repair's watched times those of the shared spans that reach into its period.
func (r *repair) watchSharedSpans(shard int, stretches map[schema.EntityID]codec.Period) {
	r.shared.keys = r.keys
	eachSharedSpan(r.ledgers[shard], func(id spanID, s *codec.Span) {
		if s.Period().Overlaps(r.period) {
			stretches[id.entity] = stretches[id.entity].Hull(s.Period())
		}
	})
}
