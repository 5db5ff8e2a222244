package backfill

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// name hashes an update's event ID and entity key, so it stays the same if the event's time or values are corrected.
func (u *update) name() uint64 {
	key, body, _ := codec.SplitUpdate(u.data)
	id, _ := codec.IdentityOf(body)
	return id ^ xxh3.Hash(key)
}

// dropRepeats drops each update that has the ID and the key of an earlier one, and marks its row as a copy or a conflict.
func (t *rowTable) dropRepeats(updates []update) []update {
	firsts, kept := newNameTable(len(updates)), 0
	for i := range updates {
		u := &updates[i]
		first := firsts.find(u.name(), updates)
		switch {
		case *first == 0 || !bytes.Equal(updates[*first-1].key(), u.key()):
			if kept < i {
				updates[kept] = *u
			}
			kept++
			*first = uint32(kept)
		case bytes.Equal(updates[*first-1].withoutEarlier(), u.withoutEarlier()):
			t.mark(u.row, repeated)
		default:
			t.mark(u.row, reusesID)
		}
	}
	return updates[:kept]
}

// nameTable maps the names of updates, which are hashes already, to their positions, which count from 1.
type nameTable []nameEntry

// nameEntry has only half of a name, so that more of a table stays in the cache.
type nameEntry struct{ high, position uint32 }

func newNameTable(names int) nameTable { return make(nameTable, 1<<bits.Len(uint(names+names/4))) }

// find returns a pointer to a name's position among the updates, which is 0 for a new name.
func (t nameTable) find(name uint64, updates []update) *uint32 {
	for i, high := name, uint32(name>>32); ; i++ {
		if entry := &t[i&uint64(len(t)-1)]; entry.position == 0 || entry.high == high && updates[entry.position-1].name() == name {
			entry.high = high
			return &entry.position
		}
	}
}

// overlap is a span of a ledger, and the files' updates that lie in it.
type overlap struct {
	codec.Span
	// indexes locate those updates in the shard's sorted list. The ones that the span most likely holds come first: the
	// oldest, which an interrupted import has sent, or if isReordered those of a file that has since grown.
	indexes     []int
	isReordered bool
	first       codec.Tally // of the first Count of those updates
	// sameEarlierValues says that those have the span's values under fields that the schema had before. Only a fill sets it.
	sameEarlierValues bool
	// lacksFilled says that the files lack some of the events that an earlier fill has brought. Only a fill sets it.
	lacksFilled bool
}

// tallyFirst sets first. It reorders the indexes if only another order matches the span's checksum.
func (o *overlap) tallyFirst(sorted []update, interrupted []*note) {
	tally := func(indexes []int) (t codec.Tally) {
		for _, i := range indexes[:min(o.Count, uint64(len(indexes)))] {
			sorted[i].addTo(&t)
		}
		return t
	}
	o.first = tally(o.indexes)
	if o.sameEvents() || uint64(len(o.indexes)) <= o.Count {
		return
	}
	matchesBy := func(rank func(row uint32) int) bool {
		indexes := slices.SortedStableFunc(slices.Values(o.indexes), func(a, b int) int { return cmp.Compare(rank(sorted[a].row), rank(sorted[b].row)) })
		if first := tally(indexes); first.Identity == o.Identity {
			o.indexes, o.first, o.isReordered = indexes, first, true
		}
		return o.isReordered
	}
	// An import of the files' first rows has sent its own in order of time, and may have stopped between two of one time.
	for ; len(interrupted) > 0; interrupted = interrupted[1:] {
		if matchesBy(func(row uint32) int {
			return sort.Search(len(interrupted), func(i int) bool { return row < interrupted[i].rows })
		}) {
			return
		}
	}
	matchesBy(func(row uint32) int { return int(row) })
}

// sameEvents reports whether the span holds exactly the first Count of the updates, going by their IDs and times.
func (o *overlap) sameEvents() bool {
	return !o.Unverifiable && o.Count > 0 && o.first.Count == o.Count && o.first.Identity == o.Identity
}

// sameValues is sameEvents, but also compares the events' fields.
func (o *overlap) sameValues() bool { return o.sameEvents() && o.first.Content == o.Content }

// findOverlaps returns an overlap for every span of a ledger, by entity type.
func (j *Job) findOverlaps(ledger *codec.Ledger, sorted []update) map[schema.EntityID][]overlap {
	overlaps := map[schema.EntityID][]overlap{}
	for entity, spans := range ledger.Spans {
		list := make([]overlap, len(spans))
		for n, span := range spans {
			list[n].Span = span
		}
		overlaps[entity] = list
		for i := 0; i < len(sorted) && len(list) > 0; i++ {
			u := &sorted[i]
			for len(list) > 0 && list[0].Last < u.time {
				list = list[1:]
			}
			if len(list) == 0 || u.time < list[0].First || codec.EntityOf(u.key()) != entity {
				continue
			}
			list[0].indexes = append(list[0].indexes, i)
		}
		for n := range overlaps[entity] {
			overlaps[entity][n].tallyFirst(sorted, j.interrupted)
		}
	}
	return overlaps
}

// verdict says whether a shard has an update.
type verdict uint8

const (
	isNew     verdict = iota
	isHeld            // it is not sent: the shard has it, or its row is bad
	isUnknown         // its span doesn't match the files, and the shard has forgotten that span's IDs
	isChanged         // its span has the same IDs and times as the files, but other values
	isRounded         // it lies just outside a span, and may be one of that span's events with its time rounded
)

// classify returns the verdict on each of a shard's updates. It marks the rows that are erased, or that conflict with a saved event.
func (s *shard) classify(ctx context.Context, ledger *codec.Ledger, sorted []update) ([]verdict, error) {
	verdicts, toAsk := make([]verdict, len(sorted)), make([]bool, len(sorted))
	var probes []roundedProbe
	for entity, overlaps := range s.job.findOverlaps(ledger, sorted) {
		for _, o := range overlaps {
			if !o.sameEvents() {
				probes = append(probes, s.job.markRounded(entity, o.Span, sorted, verdicts, toAsk)...)
			}
		}
		for _, o := range overlaps {
			// A fill extends a span without counting its rows, so the span may hold more than its tally shows.
			mayHoldMore := o.sameEvents() && sorted[slices.Max(o.indexes[:o.Count])].time < o.Last
			for n, i := range o.indexes {
				switch {
				case !o.sameEvents():
					verdicts[i] = isUnknown
				case uint64(n) >= o.Count && (s.job.revised.Contains(sorted[i].time) || mayHoldMore):
					verdicts[i] = isUnknown
				case uint64(n) >= o.Count:
					continue
				case o.sameValues():
					verdicts[i] = isHeld
				default:
					verdicts[i] = isChanged
				}
				toAsk[i] = verdicts[i] != isHeld || sorted[i].time <= ledger.ErasedUpTo
			}
		}
	}
	if err := s.probeRounded(ctx, sorted, probes, verdicts); err != nil {
		return nil, err
	}
	asked := map[codec.InspectionKind][]int{}
	for i := range sorted {
		// The shard may still remember the ID of an event that a repair has removed, and would then reject it.
		if toAsk[i] || verdicts[i] == isNew && s.job.revised.Contains(sorted[i].time) {
			kind := codec.InspectUpdates
			if verdicts[i] != isHeld {
				kind = codec.InspectUnmatched
			}
			asked[kind] = append(asked[kind], i)
		}
	}
	s.askedIDs = len(asked[codec.InspectUnmatched]) > 0
	for _, kind := range slices.Sorted(maps.Keys(asked)) {
		for indexes := range slices.Chunk(asked[kind], codec.MaxInspectedUpdates) {
			if err := s.askIDs(ctx, kind, sorted, indexes, verdicts); err != nil {
				return nil, err
			}
		}
	}
	return verdicts, nil
}

// roundedProbe is an update that lies beside a span, and a time within that span.
type roundedProbe struct {
	index int
	time  int64
}

// probeAt returns an update with the same key and ID at another time, for an inspection.
func (u *update) probeAt(time int64) update {
	key, body, _ := codec.SplitUpdate(u.data)
	return update{data: codec.AppendProbe(nil, time, key, [codec.IDBytes]byte(body))}
}

// probeRounded asks the shard about each update as if it lay in the span beside it. If the shard has forgotten that span's IDs,
// the verdict is isRounded.
func (s *shard) probeRounded(ctx context.Context, sorted []update, probes []roundedProbe, verdicts []verdict) error {
	probes = slices.DeleteFunc(probes, func(p roundedProbe) bool { return verdicts[p.index] != isNew })
	for probes := range slices.Chunk(probes, codec.MaxInspectedUpdates) {
		asked := make([]update, len(probes))
		for n, p := range probes {
			asked[n] = sorted[p.index].probeAt(p.time)
		}
		outcomes, err := s.tryBy(ctx, codec.InspectUnmatched, asked)
		if err != nil {
			return err
		}
		for n, outcome := range outcomes {
			if outcome != codec.Saved {
				verdicts[probes[n].index] = isRounded
			}
		}
	}
	return nil
}

// markRounded finds the updates that may be a span's events with rounded times. It returns those for which the span's IDs can
// decide, and gives the others the verdict isRounded.
func (j *Job) markRounded(entity schema.EntityID, span codec.Span, sorted []update, verdicts []verdict, toAsk []bool) (probes []roundedProbe) {
	rounded := j.rows.precision.rounded(span)
	for _, edge := range []codec.Period{{From: rounded.From, To: span.First}, {From: span.Last + 1, To: rounded.To}} {
		i := sort.Search(len(sorted), func(i int) bool { return sorted[i].time >= edge.From })
		for ; i < len(sorted) && sorted[i].time < edge.To; i++ {
			if codec.EntityOf(sorted[i].key()) != entity {
				continue
			}
			toAsk[i] = true
			j.rows.mark(sorted[i].row, beside)
			if j.goesByIDs(span.Period()) {
				probes = append(probes, roundedProbe{i, span.First})
			} else {
				verdicts[i] = isRounded
			}
		}
	}
	return probes
}

func (j *Job) derivesIDs() bool {
	return j.options.Mapping.MakeIDs || len(j.options.Mapping.IDFrom) > 1
}

// goesByIDs reports whether a row of a period is new if the cluster doesn't know its ID. That is not so if either side's
// IDs were made from other columns, since the same event may have another ID on the other side.
func (j *Job) goesByIDs(p codec.Period) bool { return !j.derivesIDs() && !j.derivedIDs.Overlaps(p) }

// askIDs asks the shard whether it remembers some updates' IDs, and replaces each verdict that the reply settles.
func (s *shard) askIDs(ctx context.Context, kind codec.InspectionKind, sorted []update, indexes []int, verdicts []verdict) error {
	outcomes, err := s.tryBy(ctx, kind, updatesAt(sorted, indexes))
	if err != nil {
		return err
	}
	var erasedAt []int
	for n, i := range indexes {
		switch outcome := outcomes[n]; outcome {
		case codec.Erased:
			s.job.rows.mark(sorted[i].row, erased)
			erasedAt = append(erasedAt, i)
		case codec.IDConflict:
			if verdicts[i] != isHeld {
				s.job.rows.mark(sorted[i].row, differs)
			}
			fallthrough
		default:
			verdicts[i] = s.job.verdictAfter(outcome, verdicts[i], sorted[i].time)
		}
	}
	return s.judgeErased(ctx, sorted, erasedAt, verdicts)
}

// verdictAfter returns an update's verdict once the shard has been asked for its ID.
func (j *Job) verdictAfter(outcome codec.Outcome, v verdict, time int64) verdict {
	switch {
	case outcome == codec.IDConflict, outcome == codec.Duplicate:
		return isHeld
	case outcome != codec.Forgotten && v != isHeld && v != isRounded && j.goesByIDs(codec.Period{From: time, To: time + 1}):
		return isNew
	}
	return v
}

// judgeErased decides whether the shard has taken some erased updates, as for any others. It enters them only in its ledger, which
// must agree with the files for a later fill. Their values don't matter.
func (s *shard) judgeErased(ctx context.Context, sorted []update, indexes []int, verdicts []verdict) error {
	for _, i := range indexes {
		if verdicts[i] == isChanged {
			verdicts[i] = isHeld
		}
	}
	if indexes = slices.DeleteFunc(indexes, func(i int) bool { return verdicts[i] == isHeld }); len(indexes) == 0 {
		return nil
	}
	outcomes, err := s.tryBy(ctx, codec.InspectByID, updatesAt(sorted, indexes))
	for n, outcome := range outcomes {
		i := indexes[n]
		verdicts[i] = s.job.verdictAfter(outcome, verdicts[i], sorted[i].time)
	}
	return err
}

func updatesAt(sorted []update, indexes []int) []update {
	updates := make([]update, len(indexes))
	for n, i := range indexes {
		updates[n] = sorted[i]
	}
	return updates
}

// findConflicts marks the rows that are new by the ledger, and whose IDs the shard remembers from other events. The shard
// would reject them only once the others have been saved.
func (s *shard) findConflicts(ctx context.Context, sorted []update, verdicts []verdict) error {
	asked := make([]update, 0, codec.MaxInspectedUpdates)
	for i, v := range verdicts {
		if v == isNew {
			asked = append(asked, sorted[i])
		}
		if len(asked) < cap(asked) && (i < len(verdicts)-1 || len(asked) == 0) {
			continue
		}
		outcomes, err := s.try(ctx, asked)
		if err != nil {
			return err
		}
		for n, outcome := range outcomes {
			if outcome == codec.IDConflict {
				s.job.rows.mark(asked[n].row, differs)
			}
		}
		asked = asked[:0]
	}
	return nil
}

// try returns the outcomes that importing some updates would have, and changes nothing.
func (s *shard) try(ctx context.Context, updates []update) ([]codec.Outcome, error) {
	return s.tryBy(ctx, codec.InspectUpdates, updates)
}

func (s *shard) tryBy(ctx context.Context, kind codec.InspectionKind, updates []update) ([]codec.Outcome, error) {
	answer, err := s.inspect(ctx, codec.Inspection{Kind: kind, Batch: s.idsOf(updates)})
	if err != nil {
		return nil, err
	}
	if len(answer) != len(updates) {
		return nil, codec.ErrMalformed
	}
	outcomes := make([]codec.Outcome, len(answer))
	for i, outcome := range answer {
		outcomes[i] = codec.Outcome(outcome)
	}
	return outcomes, nil
}

// idsOf encodes updates for an inspection, without their inputs, which may be large. The result is valid until the next call.
func (s *shard) idsOf(updates []update) []byte {
	if len(updates) == 0 {
		return nil
	}
	builder := &s.builder
	builder.ResetImport(s.job.codec, codec.ChunkHeader{})
	for _, u := range updates {
		_, body, _ := codec.SplitUpdate(u.data)
		builder.Add(u.data[:len(u.data)-len(body)+codec.IDBytes])
	}
	s.inspected = builder.AppendTo(s.inspected[:0])
	return s.inspected
}
