package backfill

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Repair says what to replace with the files' events: a period, or the whole history of some entities.
type Repair struct {
	From time.Time
	// To is the end of the period. For entities it may be zero, and is then just after the files' newest event, or
	// earlier if a late event could still have come after they were written.
	To      time.Time
	Written time.Time // when the newest of the files was last written

	// Events is the operator's count of the events that the files must have for the period or the entities, or 0.
	Events int

	Entity string
	Keys   [][]string // each with a part for each field of the key
}

// repair is a repair under way.
type repair struct {
	*Job
	period  codec.Period
	entity  string     // as in Repair
	keys    [][][]byte // by shard; nil for a repair of all entities
	events  int        // as in Repair
	preview *preview
	// displaced covers the true events that sets or sequences may lack afterwards, because wrong ones had displaced them.
	displaced codec.Period

	mu        sync.Mutex
	inexact   codec.Inexact // what the shards report after their runs
	keptNewer atomic.Bool   // a named entity has events after the period
}

// Repair replaces what the cluster holds of a period, or of some entities, with the files' events. If some values may
// still be wrong afterwards, it returns an *Unfinished along with the report.
func (j *Job) Repair(ctx context.Context, options Repair) (report Report, err error) {
	defer func() { report.Summary = j.end() }()
	r := &repair{Job: j, entity: options.Entity, events: options.Events, period: codec.Period{From: millisOf(options.From), To: periodBefore(options.To).To}}
	selected := selection{period: r.period}
	selected.keys, err = r.encodeKeys(options)
	if err != nil {
		return report, err
	}
	j.ledgers, err = j.readLedgers(ctx)
	if err != nil {
		return report, err
	}
	if !options.To.IsZero() {
		if err := r.refuseUnsettled(); err != nil {
			return report, err
		}
	}
	selected.watched = r.watched()
	book, err := j.prepare(ctx, selected)
	if err != nil {
		return report, err
	}
	if err := r.refusePerhapsSaved(); err != nil {
		return report, err
	}
	if options.To.IsZero() {
		r.period.To = min(j.rows.extent.To, options.Written.Add(-api.MaxLateness).UnixMilli(), r.settled())
	}
	if r.period.Empty() {
		return report, errors.New("the period is empty: --to must be after --from, and is needed if the files have no events")
	}
	if err := r.check(ctx, book); err != nil {
		return report, err
	}
	r.displaced = r.preview.displaced
	if r.keys == nil {
		r.displaced = r.displaced.Hull(book.stillDisplaced(r.period))
	}
	if j.options.DryRun {
		j.rows.markAll(fresh)
		report.Advice = r.describe(r.preview.inexact)
		return report, r.unfinished(ctx, r.preview.inexact)
	}
	if err := r.run(ctx, book); err != nil {
		return report, err
	}
	losses, backup, err := j.finish(ctx)
	if err != nil {
		return report, err
	}
	report.Advice = slices.Concat(r.describe(r.inexact), losses, backup)
	return report, r.unfinished(ctx, r.inexact)
}

func (r *repair) encodeKeys(options Repair) (selected map[string]bool, _ error) {
	if options.Entity == "" {
		return nil, nil
	}
	selected, r.keys = map[string]bool{}, make([][][]byte, r.codec.Shards())
	for _, parts := range options.Keys {
		key, err := r.codec.Key(options.Entity, parts)
		if err != nil {
			return nil, err
		}
		if shard := r.codec.ShardOfKey(key); !selected[string(key)] {
			selected[string(key)], r.keys[shard] = true, append(r.keys[shard], key)
		}
	}
	return selected, nil
}

// check previews the repair, and changes nothing. It refuses files that lack a column, that correct events which are
// too recent to repair, or that contradict the cluster.
func (r *repair) check(ctx context.Context, book *notebook) error {
	var tooRecent atomic.Bool
	reset := func() { r.preview = newPreview() }
	err := r.survey(ctx, book, reset, func(ctx context.Context, s *shard, sorted []update) error {
		end := sort.Search(len(sorted), func(i int) bool { return sorted[i].time >= r.period.To })
		for i := range sorted[:end] {
			book.recognise(&sorted[i], r.period)
		}
		// Only a repair of entities without a given end has read updates after its period.
		for later := range slices.Chunk(sorted[end:], codec.MaxInspectedUpdates) {
			outcomes, err := s.try(ctx, later)
			if err != nil {
				return err
			}
			if slices.Contains(outcomes, codec.IDConflict) || slices.Contains(outcomes, codec.Saved) {
				tooRecent.Store(true)
			}
			for _, u := range later {
				r.rows.mark(u.row, outside)
			}
		}
		if err := r.findLaterRetries(ctx, s, book, sorted[:end]); err != nil {
			return err
		}
		if err := r.findCrossings(ctx, s, book, sorted[:end]); err != nil {
			return err
		}
		if err := r.findMarked(ctx, s); err != nil {
			return err
		}
		r.takeCensus(s, sorted)
		return r.previewShard(ctx, s, sorted[:end])
	})
	if err != nil {
		return err
	}
	if tooRecent.Load() {
		return r.refuseTooRecent()
	}
	if err := cmp.Or(r.checkColumns(ctx, book), r.lack); err != nil {
		return err
	}
	if err := r.countBystanders(ctx); err != nil {
		return err
	}
	if err := r.checkStatedEvents(r.events); err != nil || r.options.Force {
		return err
	}
	if err := r.refuseContradictions(book); err != nil {
		return err
	}
	return r.refuseUncounted(book)
}

func (r *repair) noteKind() noteKind {
	if r.keys != nil {
		return noteEntityRepair
	}
	return notePeriodRepair
}

func (r *repair) run(ctx context.Context, book *notebook) error {
	if err := r.refuseIfChanged(ctx); err != nil {
		return err
	}
	if err := r.saveDisplaced(ctx, book); err != nil {
		return err
	}
	book.draft.period = r.period
	n := book.finish(r.noteKind())
	if err := r.saveNote(ctx, n, false); err != nil {
		return err
	}
	// Begin on all shards first, so that those which are repaired last mark their answers incomplete meanwhile.
	runs := make([]*run, r.codec.Shards())
	if r.keys == nil {
		if err := r.eachShard(ctx, func(ctx context.Context, s *shard) (err error) {
			runs[s.number], err = r.begin(ctx, s, nil, nil)
			return err
		}); err != nil {
			return err
		}
	}
	if err := r.eachLoadedShard(ctx, Sending, func(ctx context.Context, s *shard, updates []update) error {
		sortByTime(updates)
		if r.keys == nil {
			return runs[s.number].complete(ctx, updates)
		}
		return r.repairEntities(ctx, s, updates)
	}); err != nil {
		return err
	}
	if err := r.eachShard(ctx, failIfRecovered); err != nil {
		return err
	}
	return r.saveNote(ctx, n, true)
}

func (r *repair) repairEntities(ctx context.Context, s *shard, sorted []update) error {
	byKey := map[string][]update{}
	for _, u := range sorted {
		byKey[string(u.key())] = append(byKey[string(u.key())], u)
	}
	own := map[schema.EntityID]codec.Tally{}
	for _, key := range r.keys[s.number] {
		run, err := r.begin(ctx, s, key, own)
		if err != nil {
			return err
		}
		if err := run.complete(ctx, byKey[string(key)]); err != nil {
			return err
		}
		added := own[codec.EntityOf(key)]
		for _, u := range byKey[string(key)] {
			u.addTo(&added)
		}
		own[codec.EntityOf(key)] = added
		if err := run.list(ctx, run.contents(codec.Period{From: r.period.To, To: api.MaxTimeMillis}), func(codec.Part) error {
			r.keptNewer.Store(true)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// run is the repair of one shard, or of one entity.
type run struct {
	*shard
	repair *repair
	key    []byte
	step   codec.RepairStep // the last that was sent
}

// begin starts a run, unless the shard has saved other events of the period than own since the comparison.
func (r *repair) begin(ctx context.Context, s *shard, key []byte, own map[schema.EntityID]codec.Tally) (*run, error) {
	for {
		ledger, err := s.ledger(ctx)
		if err != nil {
			return nil, err
		}
		if r.changedSince(s.number, ledger, own) {
			return nil, errors.New(periodChanged)
		}
		step := codec.RepairStep{
			Action: codec.RepairBegin, Version: ledger.Version, Run: rand.Uint64() | 1, Number: ledger.Revisions + 1,
			Period: r.period, Revision: ledger.Revision, Key: key,
		}
		if err := s.command(ctx, step.Command()); !errors.Is(err, errOvertaken) {
			step.Number, s.repairing = 0, true
			return &run{s, r, key, step}, err
		}
	}
}

func (r *run) next(ctx context.Context, action codec.RepairAction, parts []codec.Part) error {
	r.step.Number++
	r.step.Action, r.step.Parts = action, parts
	if action == codec.RepairEnd {
		return r.end(ctx, r.step.Command())
	}
	return r.command(ctx, r.step.Command())
}

// complete sends every step after RepairBegin: the removals, the true events and RepairEnd.
func (r *run) complete(ctx context.Context, sorted []update) error {
	if err := r.remove(ctx, sorted); err != nil {
		return err
	}
	header := codec.ChunkHeader{Mode: codec.Repairing, Job: r.step.Run, Number: r.step.Number + 1}
	if err := r.send(ctx, sorted, &header, func() { header.Number++ }); err != nil {
		return err
	}
	r.step.Number = header.Number - 1
	if err := r.backdate(ctx, sorted); err != nil {
		return err
	}
	if err := r.next(ctx, codec.RepairEnd, nil); err != nil {
		return err
	}
	ledger, err := r.ledger(ctx)
	if err != nil {
		return err
	}
	r.repair.mu.Lock()
	defer r.repair.mu.Unlock()
	r.repair.inexact.Add(ledger.LastRepair)
	return nil
}

// lastSightings returns codec.Part.Seen for each member that the updates give to a set.
func (r *repair) lastSightings(sorted []update) map[partID]int64 {
	reader, seen := engine.NewUpdateReader(r.codec.Schema()), map[partID]int64{}
	for _, u := range r.withhold(sorted) {
		key, body, _ := codec.SplitUpdate(u.data)
		reader.Inputs(key, body, func(object *codec.Slot, member uint64) {
			if object.Kind == schema.Distinct {
				seen[partID{entityObject{string(key), object.ID}, member}] = u.time + 1
			}
		})
	}
	return seen
}

// remove has the shard remove what it holds of the period. Each member of a set is sent with its last true sighting, so
// that the shard can tell whether the removal loses an earlier one.
func (r *run) remove(ctx context.Context, sorted []update) error {
	sightings, rows := r.repair.lastSightings(sorted), r.repair.findTrueRows(sorted)
	action, contents := codec.RepairRemove, r.contents(r.repair.period)
	var runs sightingRuns
	if keepsFirstSeen(r.job.codec) {
		action, runs = codec.RepairRemoveRuns, r.findRuns(sorted)
	}
	if len(runs.changed) > 0 {
		contents.Kind = codec.InspectRuns
	}
	removals := r.job.codec.NewPartBatch(func(parts []codec.Part) error {
		r.step.Evidence = runs.evidenceFor(parts)
		return r.next(ctx, action, parts)
	})
	err := r.list(ctx, contents, func(part codec.Part) error {
		part.Seen = sightings[idOf(part)]
		return removals.Add(rows.describe(part))
	})
	if err != nil {
		return err
	}
	return removals.Flush()
}

// contents returns the inspection that lists what the run's entities hold of a period.
func (r *run) contents(period codec.Period) codec.Inspection {
	return codec.Inspection{Kind: codec.InspectContents, Period: period, Key: r.key}
}
