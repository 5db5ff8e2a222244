package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Repair says what to bring into agreement with the files: a period, or the whole history of some entities.
type Repair struct {
	From time.Time
	// To is the end of the period. For entities it may be zero, and is then just after the files' newest event, or
	// earlier if a late event could still have come after they were written.
	To      time.Time
	Written time.Time // when the newest of the files was

	Entity string
	Keys   [][]string // each with a part for each field of the key
}

// repair is a repair under way.
type repair struct {
	*Job
	period codec.Period
	keys   [][][]byte // by shard; nil for a repair of all entities

	cutBuckets, displaced atomic.Uint64
	keptNewer             atomic.Bool
}

// Repair replaces what the cluster holds of a period, or of some entities, with the files' events.
func (j *Job) Repair(ctx context.Context, options Repair) (report Report, err error) {
	defer func() { report.Summary = j.end() }()
	r := &repair{Job: j, period: codec.Period{From: millisOf(options.From), To: periodBefore(options.To).To}}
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
	book, err := j.prepare(ctx, selected)
	if err != nil {
		return report, err
	}
	if options.To.IsZero() {
		r.period.To = min(j.rows.newest+1, options.Written.Add(-api.MaxLateness).UnixMilli(), r.settled())
	}
	if r.period.Empty() {
		return report, errors.New("the period is empty: --to must be after --from, and is needed if the files have no events")
	}
	if err := r.check(ctx, book); err != nil {
		return report, err
	}
	if j.options.DryRun {
		j.rows.markAll(fresh)
		report.Advice = r.compareSizes(book)
		return report, nil
	}
	if err := r.run(ctx, book); err != nil {
		return report, err
	}
	losses, backup, err := j.finish(ctx)
	report.Advice = slices.Concat(r.compareSizes(book), r.describe(), losses, backup)
	return report, err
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

// check changes nothing. It refuses files whose events the cluster also has outside the period, that lack a column,
// or that begin too late.
func (r *repair) check(ctx context.Context, book *notebook) error {
	err := r.survey(ctx, book, func() {}, func(_ context.Context, _ *shard, sorted []update) error {
		for i := range sorted {
			if u := &sorted[i]; r.period.Contains(u.time) {
				book.recognise(u, r.period)
			} else {
				r.rows.mark(u.row, outside)
			}
		}
		return nil
	})
	switch {
	case err != nil || r.options.Force:
		return err
	case !book.moved.Empty():
		return r.refuseMoved(book, r.period)
	}
	if err := r.refuseShortExport(); err != nil {
		return err
	}
	return r.checkColumns(ctx)
}

func (r *repair) run(ctx context.Context, book *notebook) error {
	book.draft.period = r.period
	kind := notePeriodRepair
	if r.keys != nil {
		kind = noteEntityRepair
	}
	n := book.finish(kind)
	if err := r.saveNote(ctx, n, false); err != nil {
		return err
	}
	// Every shard flags its answers from the start, since those that are last are the longest wrong.
	runs := make([]*run, r.codec.Shards())
	if r.keys == nil {
		if err := r.eachShard(ctx, func(ctx context.Context, s *shard) (err error) {
			runs[s.number], err = r.begin(ctx, s, nil)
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
	return r.saveNote(ctx, n, true)
}

func (r *repair) repairEntities(ctx context.Context, s *shard, sorted []update) error {
	byKey := map[string][]update{}
	for _, u := range sorted {
		byKey[string(u.key())] = append(byKey[string(u.key())], u)
	}
	for _, key := range r.keys[s.number] {
		run, err := r.begin(ctx, s, key)
		if err != nil {
			return err
		}
		if err := run.complete(ctx, byKey[string(key)]); err != nil {
			return err
		}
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

func (r *repair) begin(ctx context.Context, s *shard, key []byte) (*run, error) {
	for {
		ledger, err := s.ledger(ctx)
		if err != nil {
			return nil, err
		}
		step := codec.RepairStep{
			Action: codec.RepairBegin, Version: ledger.Version, Run: rand.Uint64() | 1,
			Period: r.period, Revision: ledger.Revision, Key: key,
		}
		if err := s.command(ctx, step.Command()); !errors.Is(err, errOvertaken) {
			return &run{s, r, key, step}, err
		}
	}
}

func (r *run) next(ctx context.Context, action codec.RepairAction, parts []codec.Part) error {
	r.step.Number++
	r.step.Action, r.step.Parts = action, parts
	return r.command(ctx, r.step.Command())
}

// complete takes the steps after the first.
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
	if err == nil {
		r.repair.cutBuckets.Add(ledger.LastRepair.CutBuckets)
		r.repair.displaced.Add(ledger.LastRepair.Displaced)
	}
	return err
}

// member names a member of one entity's set.
type member struct {
	key    string
	object schema.ObjectID
	hash   uint64
}

// remove has the shard remove what it holds of the period. A set's member goes with its last true sighting, if it has
// one, so that the shard can tell whether anything is lost.
func (r *run) remove(ctx context.Context, sorted []update) error {
	reader, seen := engine.NewUpdateReader(r.job.codec.Schema()), map[member]int64{}
	for _, u := range r.job.withhold(sorted) {
		key, body, _ := codec.SplitUpdate(u.data)
		reader.Inputs(key, body, func(object *codec.Slot, hash uint64) {
			if object.Kind == schema.Distinct {
				seen[member{string(key), object.ID, hash}] = u.time + 1
			}
		})
	}
	removals := r.newPartBatch(func(parts []codec.Part) error { return r.next(ctx, codec.RepairRemove, parts) })
	err := r.list(ctx, r.contents(r.repair.period), func(part codec.Part) error {
		part.Seen = seen[member{string(part.Key), part.Object, part.Row}]
		return removals.add(part)
	})
	if err != nil {
		return err
	}
	return removals.flush()
}

// contents asks what the run's entities hold of a period.
func (r *run) contents(period codec.Period) codec.Inspection {
	return codec.Inspection{Kind: codec.InspectContents, Period: period, Key: r.key}
}
