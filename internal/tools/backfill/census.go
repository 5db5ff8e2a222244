package backfill

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A repair removes whatever its files lack, so it must first count the cluster's events of its period. There are two
// ways. A count object knows its own entity's events, bucket by bucket. A ledger knows those of all entities of a type,
// span by span. A span may cross the period's edge or hold other entities' events, so the files' rows that the repair
// doesn't load, its bystanders, are counted too. Where neither way gives a count, the operator must state one.

// census compares one entity type's events on one shard with the files, over a stretch of time that no span crosses.
type census struct {
	shard   int
	entity  *codec.EntityLayout
	kept    codec.Period // the part of the repair's period that some object keeps
	spans   codec.Period // covers the spans that reach into kept
	held    uint64       // the events of those spans
	inside  uint64       // the events of those that lie within kept
	unknown codec.Period // covers those that have no count

	loaded, loadedInside uint64 // the files' updates within the stretch, and within kept
	isInterrupted        bool   // an earlier repair has begun there and not ended
	isShared             bool   // some of the spans are, so the counts mean something only together with the relatives'
}

// shortfall says by how many events the files fall short of what some censuses of one entity type hold.
type shortfall struct {
	censuses []census
	lacking  uint64
}

func (c *census) stretch() codec.Period { return c.kept.Hull(c.spans) }

// censuses returns a census for each entity type that the repair changes on a shard.
func (r *repair) censuses(shard int) (all []census) {
	horizons, entities := r.horizons(), r.codec.Layout().Entities
	for i := range entities {
		c := census{shard: shard, entity: &entities[i]}
		c.kept = codec.Period{From: max(r.period.From, horizons[c.entity.ID]), To: r.period.To}
		named := r.keys == nil || len(r.keys[shard]) > 0 && codec.EntityOf(r.keys[shard][0]) == c.entity.ID
		if !named || c.kept.Empty() {
			continue
		}
		for _, span := range r.ledgers[shard].Spans[c.entity.ID] {
			p := span.Period()
			switch {
			case !p.Overlaps(c.kept):
				continue
			case span.Unverifiable, isFilled(span, r.ledgers[shard].Spans[c.entity.ID]):
				c.unknown = c.unknown.Hull(p)
				continue
			case c.kept.Covers(p):
				c.inside += span.Count
			}
			c.held += span.Count
			c.spans, c.isShared = c.spans.Hull(p), c.isShared || span.SharedSince != 0
		}
		all = append(all, c)
	}
	return all
}

// watched returns, by shard and entity type, the times whose rows a census may need as bystanders.
func (r *repair) watched() (stretches []map[schema.EntityID]codec.Period) {
	for shard := range r.codec.Shards() {
		stretches = append(stretches, map[schema.EntityID]codec.Period{})
		for _, c := range r.censuses(shard) {
			stretches[shard][c.entity.ID] = c.spans
		}
		r.watchSharedSpans(shard, stretches[shard])
	}
	return stretches
}

func countIn(updates []update, entity schema.EntityID, p codec.Period) (count uint64) {
	for i := range updates {
		if u := &updates[i]; p.Contains(u.time) && codec.EntityOf(u.key()) == entity {
			count++
		}
	}
	return count
}

// takeCensus compares a shard's updates with its ledger, and adds to the preview what they lack or what it can't count.
func (r *repair) takeCensus(s *shard, updates []update) {
	ledger, p := r.ledgers[s.number], r.preview
	for _, c := range r.censuses(s.number) {
		c.loadedInside, c.loaded = countIn(updates, c.entity.ID, c.kept), countIn(updates, c.entity.ID, c.stretch())
		c.isInterrupted = slices.ContainsFunc(ledger.Losses, func(l codec.Loss) bool { return l.Gap == codec.GapRepairing && l.Overlaps(c.kept) })
		p.mu.Lock()
		if id := r.shared.familyTypeOf(s.number, c.entity.ID); c.isShared {
			p.families[id] = append(p.families[id], c)
		} else {
			r.judgeTogether(c)
		}
		p.mu.Unlock()
	}
}

// judgeTogether adds to the preview what the sum of some censuses of one entity type shows.
func (r *repair) judgeTogether(all ...census) {
	p, sum, isCounted := r.preview, census{}, true
	for _, c := range all {
		sum.held, sum.inside, sum.loaded, sum.loadedInside = sum.held+c.held, sum.inside+c.inside, sum.loaded+c.loaded, sum.loadedInside+c.loadedInside
		sum.unknown = sum.unknown.Hull(c.unknown)
		p.interrupted = p.interrupted || c.isInterrupted
		isCounted = isCounted && !c.isInterrupted && r.countedByObjects(&c)
	}
	switch {
	case r.keys == nil && sum.inside > sum.loadedInside:
		p.fewerEvents[all[0].entity.ID] += sum.inside - sum.loadedInside
	case isCounted:
	case !sum.unknown.Empty():
		p.unknown = p.unknown.Hull(sum.unknown.Intersect(all[0].kept))
	case sum.held > sum.loaded:
		p.short = append(p.short, shortfall{all, sum.held - sum.loaded})
	}
}

// countedByObjects reports whether every event that an entity's objects hold of the period is in a count too. The
// comparison of objects then finds any that the files lack.
func (r *repair) countedByObjects(c *census) bool {
	ledger, now := r.ledgers[c.shard], r.ledgers[0].Now
	hasEventsIn := func(p codec.Period) bool {
		return !p.Empty() && slices.ContainsFunc(ledger.Spans[c.entity.ID], func(s codec.Span) bool { return s.Period().Overlaps(p) })
	}
	return !slices.ContainsFunc(c.entity.Slots, func(slot codec.Slot) bool {
		kept := codec.Period{From: max(c.kept.From, horizon(&slot.Object, now)), To: c.kept.To}
		return !kept.Empty() && slot.TakesEvents() && !slices.ContainsFunc(c.entity.Slots, func(count codec.Slot) bool {
			if !countsEveryEvent(&count) || !implies(slot.Where, count.Where) {
				return false
			}
			completeFrom := max(horizon(&count.Object, now), ledger.Lacking[codec.ObjectRef{Entity: c.entity.ID, Object: count.ID}])
			buckets := r.period.Widen(count.Bucket)
			isCut := hasEventsIn(codec.Period{From: buckets.From, To: r.period.From}) || hasEventsIn(codec.Period{From: r.period.To, To: buckets.To})
			return !isCut && !hasEventsIn(codec.Period{From: kept.From, To: min(completeFrom, kept.To)})
		})
	})
}

// countsEveryEvent reports whether an object counts each event that meets its `where`. A count with `by` leaves out those that lack its
// field or find it full, and one with `at` those whose field has expired.
func countsEveryEvent(o *codec.Slot) bool { return o.Kind == schema.Count && o.Grouping == "" }

// implies reports whether every condition of weaker is one of stronger.
func implies(stronger, weaker schema.Where) bool {
	return !slices.ContainsFunc(weaker, func(c schema.Condition) bool {
		return !slices.ContainsFunc(stronger, func(other schema.Condition) bool { return reflect.DeepEqual(c, other) })
	})
}

// countBystanders follows every shard's takeCensus. It settles the censuses that the loaded rows alone fall short of.
func (r *repair) countBystanders(ctx context.Context) error {
	p, buffer := r.preview, new(loadBuffer)
	for _, family := range p.families {
		r.judgeTogether(family...)
	}
	for _, short := range p.short {
		names := map[uint64]bool{} // a row that is repeated counts once
		var spans codec.Period
		for _, c := range short.censuses {
			bystanders, err := r.bystanders.load(c.shard, &r.rows, buffer)
			if err != nil {
				return fmt.Errorf("reading back the temporary file in %s: %w", os.TempDir(), err)
			}
			for i := range bystanders {
				if u := &bystanders[i]; codec.EntityOf(u.key()) == c.entity.ID && c.stretch().Contains(u.time) {
					names[u.name()] = true
				}
			}
			spans = spans.Hull(c.spans)
		}
		switch found, c := uint64(len(names)), short.censuses[0]; {
		case found >= short.lacking:
		case r.keys == nil && r.rows.extent.Covers(spans):
			p.fewerEvents[c.entity.ID] += short.lacking - found
		default:
			p.wider = p.wider.Hull(c.kept).Hull(spans)
		}
	}
	return ctx.Err()
}

// missedIn covers the parts of a period in which some shard has missed events, and doesn't know how many.
func (j *Job) missedIn(p codec.Period) (missed codec.Period) {
	for _, ledger := range j.ledgers {
		missed = missed.Hull(lostIn(ledger, p, uncountedGaps...))
	}
	return missed
}

// lostIn covers the parts of a period in which a shard has gaps of some kinds.
func lostIn(ledger *codec.Ledger, p codec.Period, gaps ...codec.Gap) (lost codec.Period) {
	for _, l := range ledger.Losses {
		if slices.Contains(gaps, l.Gap) && l.Overlaps(p) {
			lost = lost.Hull(l.Intersect(p))
		}
	}
	return lost
}

var uncountedGaps = []codec.Gap{codec.GapRestore, codec.GapLoss, codec.GapStream, codec.GapPending, codec.GapImporting}

// findMarked adds to the preview the marks of missed events that the repair would end on a shard. No count has those events.
func (r *repair) findMarked(ctx context.Context, s *shard) error {
	keys := [][]byte{nil}
	if r.keys != nil {
		keys = r.keys[s.number]
	}
	for _, key := range keys {
		marked, err := s.markedIn(ctx, r.period, key)
		if err != nil {
			return err
		}
		r.preview.mu.Lock()
		r.preview.marked = r.preview.marked.Hull(marked)
		r.preview.mu.Unlock()
	}
	return nil
}

// markedIn asks codec.InspectMarked.
func (s *shard) markedIn(ctx context.Context, p codec.Period, key []byte) (codec.Period, error) {
	answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectMarked, Period: p, Key: key})
	r := codec.NewReader(answer)
	marked := r.Period()
	if err == nil && !r.Done() {
		err = codec.ErrMalformed
	}
	return marked, err
}

// refuseUncounted refuses files that may lack events for all that the cluster can tell, unless the operator has counted them.
func (r *repair) refuseUncounted(book *notebook) error {
	p, what := r.preview, "the period's events"
	if r.keys != nil {
		what = "those entities' events before " + formatTime(r.period.To)
	}
	const cannot = "the cluster can't confirm that the files are whole, and a repair removes whatever they lack: "
	state := "count " + what + " in your own database, and give that number as --events."
	repeats := book.repeatsRepair(r.noteKind(), r.period)
	gap := p.marked
	if r.keys == nil { // a repair of entities ends no gap of a whole shard
		gap = gap.Hull(r.missedIn(r.period))
	}
	switch {
	case r.events > 0:
		return nil
	case p.interrupted && !repeats:
		return refuse("%sa repair with other rows, or more, was interrupted. Give its files and period, or %s", cannot, state)
	case !p.unknown.Empty() && (!repeats || r.keys == nil):
		return refuse("%sit has no count from %s to %s, because of an upgrade, a fill or an earlier repair. To go on, %s",
			cannot, formatTime(p.unknown.From), formatTime(p.unknown.To), state)
	case !gap.Empty():
		return refuse("the cluster has no count of the events that it has missed from %s to %s, so it can't confirm that the files have them all, "+
			"and the repair would make their answers complete. To go on, %s", formatTime(gap.From), formatTime(gap.To), state)
	case p.wider.Empty():
		return nil
	}
	wider := p.wider.Widen(codec.SplitUnit)
	return &Refusal{Export: wider, Message: fmt.Sprintf("%sit has counted those events together with others. Give the same command an export "+
		"of all events from %s to %s, whose other rows are only counted. Or %s", cannot, formatTime(wider.From), formatTime(wider.To), state)}
}

// checkStatedEvents refuses files that don't have as many events as the operator has counted. A database counts
// the rows without a key too, and no entity loses anything when they are skipped.
func (j *Job) checkStatedEvents(events int) error {
	var loaded, withoutKey, otherwiseBad int
	for _, f := range j.rows.fates {
		switch {
		case f&leftOut == 0:
			loaded++
		case f&keyless != 0:
			withoutKey++
		case f&bad != 0:
			otherwiseBad++
		}
	}
	if events == 0 || events == loaded+withoutKey {
		return nil
	}
	found, cure := fmt.Sprint(loaded, " to load"), "Export them again."
	if withoutKey > 0 {
		found += fmt.Sprintf(" and %d without a key, which count towards it", withoutKey)
	}
	if otherwiseBad > 0 {
		cure = "Other bad rows don't count: correct them, or export the files again."
	}
	if len(j.options.Topics) > 0 {
		return refuse("--events is %d, but the period's events in %s are %s. If the others are in further topics or in files, name those too. "+
			"Bad rows don't count, unless a correction has followed.", events, j.Name(), found)
	}
	return refuse("--events is %d, but the files have %s. %s", events, found, cure)
}

// periodChanged is the message of a repair whose comparison is outdated.
const periodChanged = "another command has saved events of the period since the repair began to read its files, and the repair would remove them. " +
	"Run it again once that command has ended, with files that have those events too"

// changedSince reports whether a ledger has other events of the repair's period than the one that the files were compared
// with. own has, by entity type, what the repair itself has added to it.
func (r *repair) changedSince(shard int, ledger *codec.Ledger, own map[schema.EntityID]codec.Tally) bool {
	compared := r.ledgers[shard]
	if ledger.Revisions == compared.Revisions && ledger.Revision == compared.Revision {
		return false
	}
	return slices.ContainsFunc(r.censuses(shard), func(c census) bool {
		before, after := compared.Spans[c.entity.ID], ledger.Spans[c.entity.ID]
		// Spans may have grown or merged, so both sides are summed over a stretch that no span of either crosses.
		stretch := r.period
		for narrower := (codec.Period{}); narrower != stretch; {
			narrower = stretch
			_, stretch = sumSpans(before, stretch)
			_, stretch = sumSpans(after, stretch)
		}
		expected, _ := sumSpans(before, stretch)
		expected.Merge(own[c.entity.ID])
		found, _ := sumSpans(after, stretch)
		return found != expected
	})
}

// sumSpans sums the spans that reach into a period, and widens the period to cover them.
func sumSpans(spans []codec.Span, p codec.Period) (sum codec.Tally, covering codec.Period) {
	covering = p
	for _, span := range spans {
		if span.Period().Overlaps(p) {
			sum.Merge(span.Tally)
			covering = covering.Hull(span.Period())
		}
	}
	return sum, covering
}

// refuseIfChanged refuses the repair if an import or another repair has reached its period since the comparison.
func (r *repair) refuseIfChanged(ctx context.Context) error {
	ledgers, err := r.readLedgers(ctx)
	if err != nil {
		return err
	}
	for shard, ledger := range ledgers {
		if r.changedSince(shard, ledger, nil) {
			return refuse(periodChanged + ".")
		}
	}
	return nil
}
