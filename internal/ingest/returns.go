package ingest

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/schema"
)

// If an ID is made of a row's key and outcome, an update can give the row an ID that it had before, as in failed, pending, failed.
// That update is a new event, but it looks like a resend. This file finds the ID that an update leaves, which tells the two apart.

// AdviceOnReturns names the mapping that gives such updates their own IDs.
const AdviceOnReturns = "Add its place in the log to the ID, as --id-from after.id,after.outcome,source.lsn --uncompared source.lsn"

// earlierID follows the build of a valid event. It returns the ID that an update has taken from its row, or "" if that is
// unknown or can't return.
func (b *builder) earlierID() string {
	if b.idChange != idDiffers || len(b.changedParts) == 0 || slices.ContainsFunc(b.Uncompared, namesPlace) {
		return ""
	}
	swap := func() {
		for _, n := range b.changedParts {
			later, earlier := &b.inputs[b.idSlots[n]], &b.inputs[b.earlierSlots[n]]
			*later, *earlier = *earlier, *later
		}
	}
	swap()
	defer swap()
	id, _ := b.id() // no event had an ID that can't be read
	return id
}

// namesPlace reports whether a column is a change's place in the log. A bare id may as well be a tenant's.
func namesPlace(column string) bool { return namesChange(column) && connectorsName(column) != "id" }

// mayReturnUnseen reports whether an update may bring back an older ID of its row, and doesn't show which ID it leaves.
func (b *builder) mayReturnUnseen() bool {
	return b.hidesEarlierID && !slices.ContainsFunc(b.Uncompared, namesPlace)
}

// noteKeptValues sets b.keptSlots. Its arguments are as in compareIDs.
func (b *builder) noteKeptValues(listsChanges bool, columnOf func(slot int) string) {
	b.keptSlots = b.keptSlots[:0]
	for n := len(b.idSlots); n < len(b.laterSlots); n++ {
		column := columnOf(b.laterSlots[n])
		if isListed, isChanged := b.compareWithEarlier(n, columnOf); !isChanged && (isListed || listsChanges || column == "" || !b.envelope.isInRow(column)) {
			b.keptSlots = append(b.keptSlots, b.laterSlots[n])
		}
	}
}

// MayReturn follows a Decode that gave a valid event. It reports whether that is an update which may bring back an older ID of its row.
func (d *Decoder) MayReturn() bool { return d.json.mayReturnUnseen() || d.EarlierID() != "" }

// KeepsKey reports whether an update that has an EarlierID concerns the same entity of a type as its row did before.
func (d *Decoder) KeepsKey(entity schema.EntityID) bool {
	mayChange := func(slot int) bool { return !slices.Contains(d.json.keptSlots, slot) }
	return slices.ContainsFunc(d.json.objects, func(o fedObject) bool { return o.entity == entity && !slices.ContainsFunc(o.key, mayChange) })
}

// EarlierID follows a Decode that gave a valid event. If that is an update which may bring back an older ID of its row, it returns
// the ID that the row had just before. Otherwise it returns "".
func (d *Decoder) EarlierID() string { return d.json.earlierID() }

// idStep is an insert or an update in a file, by the hashes of its row's IDs.
type idStep struct {
	from, to   uint64
	line, file uint32
	isUnknown  bool // from says nothing
	// needsEarlier says that the ID may be one which the row had before these files, unless they have the change that it comes from.
	needsEarlier bool
}

// noteStep follows the build of a valid event.
func (w *worker) noteStep(id string, line int) {
	if w.idChange == idMayStay { // that ambiguity refuses the file, and names its own cures
		return
	}
	earlier := w.earlierID()
	if earlier == "" && !w.mayReturnUnseen() && (w.change != Insert || !w.counts(Update) || w.MakeIDs) {
		return
	}
	step := idStep{from: xxh3.HashString(earlier), to: xxh3.HashString(id), line: uint32(line)}
	if w.mayReturnUnseen() { // only its place in the log can show that it is a resend
		place, isNamed := w.place()
		step.from, step.isUnknown = place, !isNamed
	}
	step.needsEarlier = w.BesideOtherImports && w.change == Update && !w.changesForGood()
	w.survey.steps = append(w.survey.steps, step)
}

// changesForGood reports whether the current update changes a part of its ID that never has the same value again: a version, or a time.
// A time in the row may be that of its insert, so it counts only if the update shows its change.
func (b *builder) changesForGood() bool {
	for n, slot := range b.idSlots {
		s, isChanged := &b.slots[slot], slices.Contains(b.changedParts, n)
		if !isChanged && !b.hidesEarlierID || b.inputs[slot].IsAbsent() {
			continue
		}
		hasWord := func(some ...string) bool {
			return slices.ContainsFunc(words(s.part), func(word string) bool { return slices.Contains(some, word) })
		}
		if s.partConfirmed || hasWord("version", "revision", "sequence", "seq", "lsn", "scn", "updated", "modified") ||
			hasWord("timestamp", "time", "ts") && (isChanged || !b.envelope.isInRow(s.part)) {
			return true
		}
	}
	return false
}

// addSteps takes steps of the last file.
func (l *changeLog) addSteps(steps []idStep) {
	for _, step := range steps {
		step.file = uint32(len(l.files) - 1)
		l.steps = append(l.steps, step)
	}
}

// checkReturns refuses the files if a row reaches one ID from two others, or comes back to one that it left. A resend does neither.
// An import would take a return to an ID of another import for a resend, so it must have each row's changes from its insert on.
func (l *changeLog) checkReturns() error {
	firsts := make(map[uint64]idStep, len(l.steps))
	for _, step := range l.steps {
		if first, found := firsts[step.to]; !found {
			firsts[step.to] = step
		} else if first.from != step.from || step.isUnknown {
			return fmt.Errorf("the change at %s:%d gives its row the same ID as another change, at %s:%d, so the two would count as one. %s",
				l.files[step.file], step.line, l.files[first.file], first.line, AdviceOnReturns)
		}
	}
	// Each ID now has one earlier ID, so a walk back ends, joins an earlier walk, or is a cycle.
	walkOf := make(map[uint64]int, len(firsts))
	for i, step := range l.steps {
		for isKnown := true; isKnown && walkOf[step.to] == 0; {
			later := step
			walkOf[later.to] = i + 1
			if step, isKnown = firsts[later.from]; isKnown && walkOf[step.to] == i+1 {
				return fmt.Errorf("the changes at %s:%d and %s:%d bring their row back to an ID that it had, so two events would count as one. %s",
					l.files[step.file], step.line, l.files[later.file], later.line, AdviceOnReturns)
			}
		}
	}
	for _, step := range l.steps {
		if _, hasEarlier := firsts[step.from]; step.needsEarlier && !hasEarlier {
			return fmt.Errorf("the files don't show which IDs the row of the update at %s:%d had before. If it returns to one that another import has saved, the two would count as one. "+
				"%s. Or import the row's changes together, from its insert on, or repair their period. If a column of the ID never returns to an earlier value, give --verbatim COLUMN", l.files[step.file], step.line, AdviceOnReturns)
		}
	}
	return nil
}
