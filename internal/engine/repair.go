package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A repair makes a period of a shard agree with a list of its true events. It removes what the entities hold of the
// period, and then adds the true events. The repair tool names every bucket and member to remove, in small steps, because
// each replica orders its records differently. From the first step to the last, a loss marks the period's answers
// incomplete, and makes the shard reject imports and streamed events of that period.
//
// A repair can't bring back what a removed event had displaced, such as a member's earlier sighting or a sequence's oldest
// item, and it can't divide a bucket. Where either may matter, the entity's object gets a doubt.

// repairState is the last run that began.
type repairState struct {
	run, nextStep uint64
	revision      uint64 // when it began
	period        codec.Period
	entity        uint64 // as in a loss
	left          codec.Inexact
}

func (st *store) applyRepair(step *codec.RepairStep) codec.Outcome {
	switch {
	case st.rules < codec.RulesV2:
		return codec.Invalid
	case step.Version != st.schema.Version:
		return codec.WrongSchema
	case step.Action == codec.RepairSplit && st.rules < codec.RulesV3, step.Action == codec.RepairRemoveRuns && st.rules < codec.RulesV4:
		return codec.Invalid
	case step.Action == codec.RepairSplit:
		st.startSplit()
		return codec.Saved
	case step.Action == codec.RepairBegin:
		return st.beginRepair(step)
	case st.itemsIn(step.Parts) > codec.MaxRemovedItems:
		return codec.Invalid
	}
	outcome := st.takeStep(step.Run, step.Number)
	if outcome != codec.Saved {
		return outcome
	}
	st.noteRevision()
	if step.Action == codec.RepairEnd {
		st.endRepair()
	}
	removal := st.removal()
	for i := range step.Parts {
		if step.Evidence != nil {
			removal.evidence = step.Evidence[i]
		}
		if part := &step.Parts[i]; st.inRepair(part.Key) {
			removal.remove(part, st.stamp)
		}
	}
	return codec.Saved
}

func (st *recordState) itemsIn(parts []codec.Part) (items int) {
	for _, part := range parts {
		if o := st.entityOf(part.Key).object(part.Object); o != nil {
			items += o.Limit
		}
	}
	return items
}

// takeStep returns Saved, and counts the step, if it is the next one of the run that began last.
func (st *store) takeStep(run, number uint64) codec.Outcome {
	r := &st.repair
	switch {
	case run == r.run && number < r.nextStep:
		return codec.Duplicate
	case run != r.run || number > r.nextStep || !st.repairing:
		return codec.Overtaken
	}
	r.nextStep++
	return codec.Saved
}

func (st *store) beginRepair(step *codec.RepairStep) codec.Outcome {
	p, e := step.Period, st.entityOf(step.Key)
	foreignKey := len(step.Key) > 0 && (e == nil || !st.owns(step.Key))
	switch {
	case step.Run == st.repair.run:
		return codec.Duplicate
	case step.Revision != st.revision, st.rules >= codec.RulesV4 && step.Number != 0 && step.Number != st.revisions.count+1:
		return codec.Overtaken
	case p.Empty() || foreignKey:
		return codec.Invalid
	case p.To > st.settled(st.stamp):
		return codec.TooEarly
	}
	st.revision++
	if slices.ContainsFunc(st.lastChange.recent, func(s codec.Span) bool { return s.First < p.To && p.From <= s.Last }) {
		st.lastChange.recent = nil
	}
	if st.splitting() { // the notes of the period's minutes are about to be outdated
		st.split.from = st.splitPoint(p.To)
	}
	if st.repairedIDs <= st.ids.Head {
		st.repaired = codec.Period{}
	}
	st.repaired, st.repairedIDs = st.repaired.Hull(p), st.ids.Tail
	st.repair = repairState{run: step.Run, nextStep: 1, revision: st.revision, period: p, entity: st.lossKey(step.Key)}
	st.repairing = true
	st.imports.dropPlans()
	if st.rules >= codec.RulesV4 {
		st.noteRemoval()
	}
	st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapRepairing, Period: p}, entity: st.repair.entity})
	st.clearObjectSpans(p, st.repair.entity)
	st.sparseEvents.forget(p)
	if e != nil {
		st.ledgers[e.ordinal].BeginRepair(p, false)
		st.dropDoubts(e, step.Key, p)
		return codec.Saved
	}
	st.settleDoubtedRuns(p)
	for i := range st.ledgers {
		st.ledgers[i].BeginRepair(p, true)
		if st.rules >= codec.RulesV4 {
			st.ledgers[i].TrimAround(p, st.stamp, ledger.Edges{SchemaChange: st.changedAt, Repair: p, KeepsClaims: st.rules >= codec.RulesV8})
		}
	}
	st.settleLateFirsts(p)
	for i := range st.histories {
		if h := &st.histories[i]; p.Covers(h.orphans) {
			h.orphans = codec.Period{}
		}
	}
	return codec.Saved
}

func (st *store) endRepair() {
	r := &st.repair
	st.closeRepairedGaps()
	if r.entity == 0 {
		for _, o := range st.objects {
			st.settleFilledSightings(o, r.period)
			if st.history(o).noteRepaired(r.period); st.history(o).completeFrom <= r.period.To {
				st.completeSince(o, r.period.From)
			}
		}
	}
	st.repairing = false
	st.revision++
}

// inRepair reports whether the repair under way is for an entity.
func (st *gapState) inRepair(key []byte) bool {
	return st.repair.entity == 0 || st.repair.entity == st.lossKey(key)
}

// saveRepaired adds one of the true events, except to the buckets that the repair has had to leave as they were.
func (st *store) saveRepaired(u *update, erased bool) codec.Outcome {
	if !st.repair.period.Contains(u.time) || !st.inRepair(u.key) {
		return codec.Invalid
	}
	st.addToLedger(u, uint32(st.repair.run)|1, false)
	if st.repair.entity != 0 {
		st.ledgers[u.entity].Find(u.time).Unverifiable = true // other entities may hold other events of this time
	}
	if st.mayBeRetried(u.time) {
		st.remember(u, nil)
	}
	if erased {
		return codec.Erased
	}
	u.inputs = slices.DeleteFunc(u.inputs, func(in input) bool {
		o := in.object
		return o.hasBuckets() && u.time >= o.horizon(st.stamp) && !st.removal().replacesBucket(u.key, o, u.time)
	})
	st.noteLateFirsts(u, ledger.NoWriter, true)
	st.backdate(u, false)
	st.write(u, st.findAgain(u), rewriteInFill)
	return codec.Saved
}
