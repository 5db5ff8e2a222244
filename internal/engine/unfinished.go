package engine

import (
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// unfinishedImport is a run of lately import that has begun and not ended, from RulesV6 on. It makes answers about its entities, objects
// and period incomplete, until it ends, a repair covers that, or any imports have brought exactly its updates.
//
// Its progress lets it be resumed. The ledger alone can't do that where its updates share a span with other events.
type unfinishedImport struct {
	events   uint64 // as in codec.ImportStep
	period   codec.Period
	objects  []codec.ObjectRef
	entities codec.EntitySet
	progress codec.ImportProgress
	awaited  codec.Awaited
}

// unfinishedImports has two entries for an import of which a repair has covered the middle.
type unfinishedImports []unfinishedImport

// maxUnfinishedImports bounds the list. Past it, the oldest becomes a loss, which only a repair ends.
const maxUnfinishedImports = 64

func (all unfinishedImports) find(events uint64) *unfinishedImport {
	for i := range all {
		if all[i].events == events {
			return &all[i]
		}
	}
	return nil
}

func (st *onceState) applyImportStep(step *codec.ImportStep) codec.Outcome {
	held := st.imports.find(step.Events)
	switch step.Action {
	case codec.ImportBegin:
		if held == nil {
			st.imports = append(st.imports, unfinishedImport{events: step.Events, entities: step.Entities})
			held = st.imports.find(step.Events)
		}
		held.period, held.progress.Settled = held.period.Hull(step.Period), max(held.progress.Settled, st.settled(st.stamp))
		held.entities = held.entities.Union(step.Entities)
		held.awaited = codec.Awaited{ByType: slices.Clone(step.Awaited.ByType), Names: step.Awaited.Names}
		for _, o := range step.Objects {
			if st.entity(o.Entity).object(o.Object) != nil && !slices.Contains(held.objects, o) {
				held.objects = append(held.objects, o)
			}
		}
		st.noteGapUntil(held.period.To)
		st.boundImports()
	case codec.ImportPlan:
		if held != nil && step.Revisions == st.revisions.count && st.isAtRevision(step.Revision, true) {
			held.progress = codec.ImportProgress{SendingPlan: step.Plan, Settled: held.progress.Settled, Sent: sentOf(&held.progress, step.Plan.Order)}
		}
	case codec.ImportName:
		if st.rules < codec.RulesV7 {
			return codec.Invalid
		}
		if held != nil && len(held.awaited.Names) == step.Offset {
			held.awaited.Names = append(held.awaited.Names, step.Awaited.Names...)
			if held.progress.Order == 0 {
				held.progress.Job = step.Plan.Job
			}
		}
	case codec.ImportEnd:
		st.imports = slices.DeleteFunc(st.imports, func(u unfinishedImport) bool { return u.events == step.Events })
	}
	return codec.Saved
}

// sentOf returns how many of the updates of some order the shard is known to have.
func sentOf(p *codec.ImportProgress, order uint32) uint32 {
	if p.Order != order {
		return 0
	}
	return p.Sent
}

func (st *gapState) boundImports() {
	if !st.keepsFirstSightings() {
		st.imports = slices.DeleteFunc(st.imports, func(u unfinishedImport) bool { return u.period.To <= st.longestHorizon() })
	}
	for ; len(st.imports) > maxUnfinishedImports; st.imports = st.imports[1:] {
		if st.flagsAnswers(&st.imports[0]) {
			st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapPending, Period: st.imports[0].period}})
		}
	}
}

// followChunk advances the plan that a chunk belongs to. A chunk of the same job that follows no plan, or another, outdates it.
func (all unfinishedImports) followChunk(c *codec.ChunkHeader) {
	for i := range all {
		switch p := &all[i].progress; {
		case p.Order == 0 || p.Job != c.Job:
		case c.Mode == codec.Checked && uint32(c.Number>>32) == p.Order:
			p.Sent = max(p.Sent, uint32(c.Number))
		default:
			p.Outdated = true
		}
	}
}

// followUpdate outdates the plans that may list an update which another sender has just brought. writer is as in a ledger.
func (all unfinishedImports) followUpdate(time int64, writer uint32) {
	for i := range all {
		if p := &all[i].progress; time < p.Settled && all[i].period.Contains(time) && writer != uint32(p.Job)|1 {
			p.Outdated = true
		}
	}
}

// countImported counts an imported update towards the unfinished imports that may await it, whichever import has brought it.
// One that has all its updates of an entity type stops flagging that type's objects, except those that it may yet backdate by expired updates.
func (st *onceState) countImported(u *update, writer uint32) {
	entity := codec.EntityOf(u.key)
	for i := range st.imports {
		held := &st.imports[i]
		n := held.awaited.IndexOf(entity)
		isOwn := st.rules >= codec.RulesV7 && writer == uint32(held.progress.Job)|1 // which spares a healthy import the search
		if n < 0 || !held.period.Contains(u.time) || !isOwn && !held.awaits(u.event, st.hasher.Sum64(u.key)) {
			continue
		}
		a := &held.awaited.ByType[n]
		if a.Saved.Add(u.event, 0, u.time); a.Saved.Count == a.Due.Count && a.Saved == a.Due {
			held.objects = slices.DeleteFunc(held.objects, func(ref codec.ObjectRef) bool {
				o := st.entity(ref.Entity).object(ref.Object)
				return ref.Entity == entity && (o == nil || !o.FirstSeen || st.rules >= codec.RulesV7 && held.period.From >= st.stamp-o.Keep)
			})
		}
	}
}

// awaits is true of each of the import's own updates, and of few others.
func (u *unfinishedImport) awaits(event, entity uint64) bool {
	return u.entities.Has(entity) && u.awaited.Names.MayHave(codec.AwaitedName(event, entity))
}

// flagsAnswers reports whether an unfinished import still concerns some object.
func (st *gapState) flagsAnswers(u *unfinishedImport) bool {
	return slices.ContainsFunc(u.objects, func(ref codec.ObjectRef) bool { return st.entity(ref.Entity).object(ref.Object) != nil })
}

// dropPlans forgets the progress of the imports whose updates the shard may have lost, or removed.
func (all unfinishedImports) dropPlans() {
	for i := range all {
		all[i].progress, all[i].awaited = codec.ImportProgress{}, codec.Awaited{}
	}
}

// importAwaitedIn returns an unfinished import that may have more events of a period for an entity's object, or nil.
func (st *gapState) importAwaitedIn(key []byte, o *object, p codec.Period) *unfinishedImport {
	for i := range st.imports {
		u := &st.imports[i]
		if u.period.Overlaps(p) && slices.Contains(u.objects, codec.ObjectRef{Entity: o.entity, Object: o.ID}) && u.entities.Has(st.hasher.Sum64(key)) {
			return u
		}
	}
	return nil
}

func (u *unfinishedImport) cause() codec.Cause {
	return codec.Cause{Why: api.WhyImportUnfinished, Period: u.period}
}

// repairImports removes from the unfinished imports a period that has been repaired for all entities.
func (st *gapState) repairImports(repaired codec.Period) {
	var left unfinishedImports
	for _, u := range st.imports {
		u.awaited = codec.Awaited{} // it is of the whole period
		before, after := u, u
		before.period.To = min(u.period.To, repaired.From)
		after.period.From, after.objects = max(u.period.From, repaired.To), slices.Clone(u.objects)
		left = append(left, before, after)
	}
	st.imports = slices.DeleteFunc(left, func(u unfinishedImport) bool { return u.period.Empty() })
	st.boundImports()
}

// describeImport answers codec.InspectImport.
func (st *gapState) describeImport(dst, name []byte) []byte {
	events := codec.NewReader(name)
	if held := st.imports.find(events.Uvarint()); held != nil {
		return held.progress.AppendTo(dst)
	}
	return new(codec.ImportProgress).AppendTo(dst)
}

func (all *unfinishedImports) appendTo(dst []byte) []byte {
	for _, u := range *all {
		dst = codec.AppendObjects(u.period.AppendTo(binary.AppendUvarint(dst, u.events)), u.objects)
		dst = u.awaited.AppendTo(u.progress.AppendTo(u.entities.AppendTo(dst)))
	}
	return dst
}

func (all *unfinishedImports) read(r *codec.Reader) {
	for r.More() {
		*all = append(*all, unfinishedImport{r.Uvarint(), r.Period(), r.Objects(), r.EntitySet(), r.ImportProgress(), r.Awaited()})
	}
}
