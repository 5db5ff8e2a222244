package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

// TopUp names a period in which the cluster lacks events.
type TopUp struct {
	From, To time.Time
	// Events is the operator's count of the period's true events. The cluster has none of those that it lacks.
	Events int
}

// topUp is a top-up under way. It goes by IDs alone, so it needs no note in the catalog, and a rerun finds what a killed run has sent.
type topUp struct {
	*Job
	period codec.Period
	// lacking has, by shard, the part of period that it tops up. That is empty where a shard has no gap.
	lacking []codec.Period
	// givenUp has the events that shards are known to lack.
	givenUp map[uint64]*givenUpEvent
	found   *evidence
}

type givenUpEvent struct {
	from    int64 // some shard that lacks the event is offered no earlier row
	inFiles atomic.Bool
}

// evidence counts the shards' updates of the times that they top up.
type evidence struct {
	// known are in the files, and surplus aren't. Any of uncounted may be of other times, since their spans cross the period's edge.
	known, surplus, uncounted atomic.Uint64
}

const noGapToTopUp = "That period has no gap that a top-up ends, or no longer has one, so no row was compared with the cluster. " +
	"To add events that were never sent, use lately import."

// TopUp adds those events of a period that the cluster lacks, and ends the gaps that only lacked them. It changes nothing unless the
// shards with such gaps still have the period's IDs.
func (j *Job) TopUp(ctx context.Context, options TopUp) (report Report, err error) {
	t := &topUp{Job: j, period: codec.Period{From: millisOf(options.From), To: millisOf(options.To)}}
	defer func() {
		if report.Summary = j.end(); err == nil && !t.lacksSome() {
			report.Earlier, report.Advice = 0, append([]string{noGapToTopUp}, report.Advice...)
		}
	}()
	switch {
	case t.period.Empty() || options.Events <= 0:
		return report, errors.New("a top-up needs a period, and the number of its events")
	case j.cluster.Map().Rules < codec.RulesV7:
		return report, refuse("a top-up needs every node to be upgraded; until then, use lately repair.")
	}
	if j.ledgers, err = j.readLedgers(ctx); err != nil {
		return report, err
	}
	if err := t.findShortfalls(ctx); err != nil {
		return report, err
	}
	if err := t.check(ctx, options.Events); err != nil || j.options.DryRun {
		return report, err
	}
	if err := j.eachLoadedShard(ctx, Sending, t.send); err != nil {
		return report, err
	}
	losses, backup, err := j.finish(ctx)
	if report.Advice = append(losses, backup...); t.lacksSome() {
		ended := fmt.Sprintf("Ended the gaps that only lacked events from %s up to %s.", formatTime(t.period.From), formatTime(t.period.To))
		report.Advice = slices.Insert(report.Advice, 0, ended)
	}
	return report, err
}

func (t *topUp) lacksSome() bool {
	return slices.ContainsFunc(t.lacking, func(p codec.Period) bool { return !p.Empty() })
}

// findShortfalls sets lacking. It comes before the files are read, since that may take long.
func (t *topUp) findShortfalls(ctx context.Context) error {
	found := make([]codec.Shortfall, t.codec.Shards())
	err := t.eachShard(ctx, func(ctx context.Context, s *shard) error {
		answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectShortfall, Period: t.period})
		if err == nil {
			found[s.number], err = codec.ParseShortfall(answer)
		}
		return err
	})
	if err != nil {
		return err
	}
	t.lacking, t.givenUp = make([]codec.Period, len(found)), map[uint64]*givenUpEvent{}
	for shard, shortfall := range found {
		for _, event := range shortfall.Events {
			if known := t.givenUp[event]; known == nil || known.from < shortfall.From {
				t.givenUp[event] = &givenUpEvent{from: shortfall.From}
			}
		}
		switch {
		case shortfall.Empty():
		case !shortfall.KnowsIDs:
			return t.refuseForRepair(t.period, "the cluster no longer has all IDs of that period, so it can't tell which rows it lacks. Run a repair %s", withAllEvents)
		default:
			t.lacking[shard] = codec.Period{From: shortfall.From, To: t.period.To}
		}
	}
	if t.period.To > t.settled() {
		return refuse("late events from before %s can still arrive, so the files may lack some. Export them after %s, and run this then. "+
			"If you consume streams, those must have come so far too.", formatTime(t.period.To), formatTime(t.exportAfter(t.period.To)))
	}
	return t.refuseUnderRepair(t.period)
}

// check reads the files, marks the rows that some shard lacks, and refuses files that may not be whole.
func (t *topUp) check(ctx context.Context, events int) error {
	if t.options.Mapping.MakeIDs {
		return refuse("a top-up goes by the IDs with which the events were sent, so it can't use --make-ids.")
	}
	t.options.Mapping.BesideOtherImports = true // the shards have the rows' changes from before the period
	book, err := t.prepare(ctx, selection{period: t.period, inTopics: t.period})
	if err != nil {
		return err
	}
	if err := cmp.Or(t.refuseAbsentColumns(), t.lack); err != nil {
		return err
	}
	if t.derivedIDs.Overlaps(t.period) && !t.options.Force {
		return t.refuseForRepair(t.period, "an import of that period made its IDs from other columns, so the same events may have other IDs here. Run a repair %s", withAllEvents)
	}
	if err := t.survey(ctx, book, func() { t.found = new(evidence) }, t.compare); err != nil {
		return err
	}
	if err := t.checkStatedEvents(events); err != nil {
		return err
	}
	maps.DeleteFunc(t.givenUp, func(_ uint64, e *givenUpEvent) bool { return e.inFiles.Load() })
	if len(t.givenUp) > 0 && !t.options.Force {
		return refuse("the files lack %s of that period that the cluster was sent and couldn't save. Export them again, with those too, "+
			"and with the times that they were sent with. If those must not count, give --force.", words.Count(len(t.givenUp), "event"))
	}
	if f := t.found; (f.surplus.Load() > 0 || t.shared.hasSurplus() || f.known.Load() == 0 && f.uncounted.Load() > 0) && !t.options.Force {
		return t.refuseForRepair(t.period, "the cluster has events of that period whose IDs the files lack. So the files are "+
			"only a part of the export, or have other IDs than were sent. If the cluster's extra events are retries with later times, give --force. "+
			"If they are wrong, run a repair %s", withAllEvents)
	}
	return nil
}

func (t *topUp) refuseAbsentColumns() error {
	for _, entity := range t.codec.Layout().Entities {
		for i := range entity.Slots {
			if field, file := t.lackedColumn(&entity, &entity.Slots[i]); field != "" && !t.options.Force {
				return refuse("%s has no column for %s, which %s needs. %s", file, field, entity.Slots[i].FullName, adviseColumn(field))
			}
		}
	}
	return nil
}

// compare asks a shard about each update as if it were a retry, and counts those that it knows against its ledger.
func (t *topUp) compare(ctx context.Context, s *shard, sorted []update) error {
	for i := 0; i < len(sorted) && len(t.givenUp) > 0; i++ {
		if e := t.givenUp[sorted[i].id()]; e != nil && sorted[i].time >= e.from {
			e.inFiles.Store(true)
		}
	}
	lacking := t.lacking[s.number]
	if lacking.Empty() {
		return nil
	}
	known := map[schema.EntityID]uint64{}
	for asked := range slices.Chunk(t.within(sorted, lacking), codec.MaxInspectedUpdates) {
		outcomes, err := s.tryBy(ctx, codec.InspectIDs, asked)
		if err != nil {
			return err
		}
		for i, outcome := range outcomes {
			switch u := &asked[i]; outcome {
			case codec.Duplicate, codec.Erased:
				known[codec.EntityOf(u.key())]++
			case codec.IDConflict:
				t.rows.mark(u.row, differs)
			default:
				t.rows.mark(u.row, fresh)
			}
		}
	}
	relatives := t.lacking[s.number-s.number%t.shared.relatives:][:t.shared.relatives]
	allLackAlike := !slices.ContainsFunc(relatives, func(p codec.Period) bool { return p != lacking })
	for entity, spans := range t.ledgers[s.number].Spans {
		var held, shared uint64
		for _, span := range spans {
			switch isCounted := !span.Unverifiable && lacking.Covers(span.Period()); {
			case isCounted && span.SharedSince == 0:
				held += span.Count
			case isCounted && allLackAlike:
				shared += span.Count
			case lacking.Overlaps(span.Period()):
				t.found.uncounted.Add(span.Count)
			}
		}
		t.shared.addToFamily(s.number, entity, int(shared)-int(known[entity]-min(held, known[entity])))
		t.found.known.Add(known[entity])
		t.found.surplus.Add(held - min(held, known[entity]))
	}
	return nil
}

// within reuses the memory of updates.
func (t *topUp) within(updates []update, p codec.Period) []update {
	return slices.DeleteFunc(updates, func(u update) bool { return !p.Contains(u.time) })
}

// send offers a shard the rows that any shard lacks, and then ends its gaps.
func (t *topUp) send(ctx context.Context, s *shard, updates []update) error {
	lacking := t.lacking[s.number]
	if lacking.Empty() {
		return nil
	}
	updates = t.within(updates, lacking)
	sortByTime(updates)
	offered := slices.DeleteFunc(slices.Clone(updates), func(u update) bool { return !t.rows.has(u.row, fresh) })
	header := codec.ChunkHeader{Mode: codec.ToppingUp, Job: rand.Uint64(), Backdates: true}
	if err := s.send(ctx, offered, s.fenced(&header), func() {}); err != nil {
		return err
	}
	if err := s.backdate(ctx, updates); err != nil {
		return err
	}
	if slices.ContainsFunc(offered, func(u update) bool { return t.rows.has(u.row, differs) }) {
		return t.refuseRest("while the top-up ran, other events were saved under the IDs of some rows")
	}
	history := t.histories[s.number]
	return history.Explain(ctx, s.command(ctx, codec.TopUp{Period: lacking, RecoveredAt: history.RecoveredAt}.Command()))
}
