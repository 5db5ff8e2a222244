package backfill

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Before an import sends anything, it tells each shard which entities, objects and period it will load there. Those answers are
// incomplete until it ends. It also gives the shard its plan: which updates the comparison has found new. The shard follows the chunks through
// that plan, so a rerun knows what is left even where the import's updates share spans with events whose IDs are forgotten.

// unsent is what an import may add to one shard.
type unsent struct {
	period   codec.Period
	objects  []codec.ObjectRef
	entities codec.EntitySet
	awaited  []codec.AwaitedUpdates
	names    codec.AwaitedNames
	askedIDs bool // as in shard
}

// findUnsent sums up the updates that a shard is not known to have.
func (s *shard) findUnsent(sorted []update, mayLack func(i int) bool) unsent {
	found, affected := unsent{askedIDs: s.askedIDs}, codec.NewAffectedObjects(s.job.codec.Layout())
	entities, names := map[uint64]bool{}, make([]uint64, 0, len(sorted))
	for i := range sorted {
		if !mayLack(i) {
			continue
		}
		key, body, time := codec.SplitUpdate(sorted[i].data)
		found.period = found.period.Hull(codec.Period{From: time, To: time + 1})
		entity, entityType := s.job.codec.EntityHash(key), codec.EntityOf(key)
		if len(entities) <= codec.MaxListedEntities {
			entities[entity] = true
		}
		byType := &found.awaited
		n := slices.IndexFunc(*byType, func(a codec.AwaitedUpdates) bool { return a.Entity == entityType })
		if n < 0 {
			n, *byType = len(*byType), append(*byType, codec.AwaitedUpdates{Entity: entityType})
		}
		event, fingerprint := codec.IdentityOf(body)
		(*byType)[n].Due.Add(event, fingerprint, time)
		names = append(names, codec.AwaitedName(event, entity))
		affected.Add(entityType, body)
	}
	found.objects, found.names = affected.List(), codec.NewAwaitedNames(names)
	found.entities = codec.NewEntitySet(slices.Collect(maps.Keys(entities)))
	return found
}

// beginImport marks incomplete the answers that an import will change.
func (j *Job) beginImport(ctx context.Context, n *note) error {
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		due := j.unsent[s.number]
		if due.period.Empty() {
			return nil
		}
		step := codec.ImportStep{Action: codec.ImportBegin, Events: n.content.Identity, Period: due.period, Objects: due.objects, Entities: due.entities, Awaited: codec.Awaited{ByType: due.awaited}}
		if err := s.command(ctx, step.Command()); err != nil || j.cluster.Map().Rules < codec.RulesV7 {
			return err
		}
		return s.sendNames(ctx, n, due.names)
	})
}

// sendNames tells the shard which updates an import has for it, so that it can end the flag once other imports have brought them all.
func (s *shard) sendNames(ctx context.Context, n *note, names codec.AwaitedNames) error {
	step := codec.ImportStep{Action: codec.ImportName, Events: n.content.Identity, Plan: codec.SendingPlan{Job: n.job()}}
	for step.Awaited.Names = range slices.Chunk(names, codec.AwaitedPieceBytes) {
		if err := s.command(ctx, step.Command()); err != nil {
			return err
		}
		step.Offset += len(step.Awaited.Names)
	}
	return nil
}

// planAhead saves the plans that depend on IDs before any shard is sent a chunk, since a rerun may come after those are forgotten.
func (j *Job) planAhead(ctx context.Context, n *note, loadedRows uint32) error {
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		if due := j.unsent[s.number]; !due.askedIDs || due.period.Empty() || n.sendsByNumber() {
			return nil
		}
		sorted, err := s.load(ctx)
		if err != nil {
			return err
		}
		sortByTime(sorted)
		_, err = s.planImport(ctx, sorted, n, loadedRows)
		return err
	})
}

// endImport undoes beginImport, also that of an earlier run.
func (j *Job) endImport(ctx context.Context, n *note) error {
	step := codec.ImportStep{Action: codec.ImportEnd, Events: n.content.Identity}
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		if j.unsent[s.number].period.Empty() && lossOf(j.ledgers[s.number], codec.GapImporting).Empty() {
			return nil
		}
		return s.end(ctx, step.Command())
	})
}

// progress returns what the shard knows of the import of some events.
func (s *shard) progress(ctx context.Context, events codec.Tally) (codec.ImportProgress, error) {
	answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectImport, Key: binary.AppendUvarint(nil, events.Identity)})
	r := codec.NewReader(answer)
	progress := r.ImportProgress()
	if err == nil && !r.Done() {
		err = codec.ErrMalformed
	}
	return progress, err
}

// orderOf returns codec.SendingPlan.Order, which covers the updates' times, keys, IDs and values.
func orderOf(sorted []update) uint32 {
	var digest uint64
	for _, u := range sorted {
		_, body, _ := codec.SplitUpdate(u.data)
		digest = xxh3.HashSeed(u.data[:len(u.data)-len(body)+codec.IDBytes], digest)
	}
	return uint32(digest) | 1
}

// followPlans decides, by the plans of the unfinished imports of just these updates or of the files' first rows, those that the ledger has left undecided.
func (s *shard) followPlans(ctx context.Context, notes []*note, sorted []update, verdicts []verdict) error {
	for _, n := range notes {
		if !slices.ContainsFunc(verdicts, verdict.isUndecided) {
			break
		}
		progress, err := s.progress(ctx, n.content)
		if err != nil {
			return err
		}
		if progress.Order == 0 {
			continue
		}
		own, isShorter := make([]int, 0, len(sorted)), slices.Contains(s.job.interrupted, n)
		for i := range sorted {
			if !isShorter || sorted[i].row < n.rows {
				own = append(own, i)
			}
		}
		if progress.Order == orderOf(updatesAt(sorted, own)) {
			followPlan(&progress, own, verdicts)
		}
	}
	return nil
}

func (v verdict) isUndecided() bool { return v != isNew && v != isHeld }

// followPlan takes the indexes of the plan's updates among the verdicts.
func followPlan(progress *codec.ImportProgress, planned []int, verdicts []verdict) {
	decide := func(indexes []int, as verdict) {
		for _, i := range indexes {
			if verdicts[i].isUndecided() {
				verdicts[i] = as
			}
		}
	}
	decide(planned[:min(int(progress.Sent), len(planned))], isHeld)
	runs := codec.NewReader(progress.Runs)
	for held := false; runs.More(); held = !held {
		length := runs.Int(len(planned))
		if held {
			decide(planned[:length], isHeld)
		} else if !progress.Outdated {
			decide(planned[:length], isNew)
		}
		planned = planned[length:]
	}
}

// savePlan gives the shard the verdicts that came of a ledger, and returns the plan's order. The plan ends before the first new
// update that could still come live, since the shard would then forget its ID.
func (s *shard) savePlan(ctx context.Context, n *note, ledger *codec.Ledger, settled int64, sorted []update, verdicts []verdict) (uint32, error) {
	plan := codec.SendingPlan{Job: n.job(), Order: orderOf(sorted)}
	for at, held := 0, false; at < len(sorted) && len(plan.Runs) <= codec.MaxPlanBytes-binary.MaxVarintLen32; held = !held {
		first := at
		for at < len(sorted) && (verdicts[at] != isNew) == held && (held || sorted[at].time < min(settled, ledger.Settled)) {
			at++
		}
		if at == first && held {
			break
		}
		plan.Runs = binary.AppendUvarint(plan.Runs, uint64(at-first))
	}
	step := codec.ImportStep{Action: codec.ImportPlan, Events: n.content.Identity, Plan: plan, Revision: ledger.Revision, Revisions: ledger.Revisions}
	return plan.Order, s.command(ctx, step.Command())
}
