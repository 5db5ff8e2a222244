package engine

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A shard can be built from the checkpoint and the log of its parent, which has the keys of its siblings too (codec/doubling.go).
//
// Until it opens, the child stands in for its parent. It takes every command as the parent did, so it has the same IDs, ledgers, offsets,
// notes and marks, and they decide each later entry alike. It only stores no record of a sibling's entity. So nothing that decides an
// outcome may depend on the contents of such a record.
//
// As it opens, the child drops what it can tell to be a sibling's, and keeps the rest. inheritance_test.go lists each part of the
// state and each kind of command. journal/doubling.md has the reasons.

// ancestry is what a shard keeps of the doublings that have made it.
type ancestry struct {
	// parentShards is the number of shards in the parent's cluster, while the shard stands in for its parent. Otherwise it is 0.
	parentShards int
	ancestors    codec.Ancestors
}

// ancestrySection is the section of a placement's ancestry.
type ancestrySection struct{ *placement }

func (s ancestrySection) appendTo(dst []byte) []byte {
	if s.ancestry == nil {
		return dst
	}
	return s.ancestry.ancestors.AppendTo(varint.Append(dst, uint64(s.ancestry.parentShards)))
}

func (s ancestrySection) read(r *codec.Reader) {
	s.ancestry = &ancestry{r.Int(s.shards), r.Ancestors(s.shards)}
	if parent := s.ancestry.parentShards; parent != 0 && !codec.IsDoubling(parent, s.shards) {
		r.Fail()
	}
}

// beginAsParent has an empty store stand in for a shard whose checkpoint it is about to load. It reports false unless that is its parent.
func (st *recordState) beginAsParent(shard, shards int) bool {
	if st.rules < codec.RulesV7 || !codec.IsDoubling(shards, st.shards) || shard != codec.AncestorOf(st.shard, st.shards, shards) {
		return false
	}
	st.ancestry = &ancestry{parentShards: shards}
	return true
}

// loadAncestry takes the section of a checkpoint, which may be the parent's.
func (p *placement) loadAncestry(loaded *ancestry) {
	switch {
	case !p.isParent():
		p.ancestry = loaded
	case loaded != nil:
		p.ancestry.ancestors = loaded.ancestors
	}
}

// isParent reports whether the shard stands in for its parent.
func (p *placement) isParent() bool { return p.ancestry != nil && p.ancestry.parentShards != 0 }

// isSiblings reports whether a shard that stands in for its parent must store nothing of an entity.
func (p *placement) isSiblings(key []byte) bool {
	return p.isParent() && !isNote(key) && !p.holdsAs(p.shards, p.hasher.Sum64(key))
}

// holdsAs reports whether a hash belongs to the shard, or to its ancestor in a cluster of fewer shards.
func (p *placement) holdsAs(shards int, hash uint64) bool {
	shard, _ := codec.Place(hash, shards)
	return shard == codec.AncestorOf(p.shard, p.shards, shards)
}

// fileShards is the number of shards under which the data files are ordered. A doubling keeps it, so that the files stay valid.
func (p *placement) fileShards() int {
	switch a := p.ancestry; {
	case a == nil:
		return p.shards
	case len(a.ancestors) > 0:
		return a.ancestors[0].Shards
	default:
		return cmp.Or(a.parentShards, p.shards)
	}
}

// compareFileHash says whether a fileHash lies before the shard's own, among them or after them.
func (p *placement) compareFileHash(hash uint64) int {
	if p.ancestry == nil {
		return 0
	}
	relatives := p.shards / p.fileShards()
	relative, _ := codec.Place(hash, relatives)
	return cmp.Compare(relative, p.shard%relatives)
}

// leaveSiblingsFiles follows the parent's manifest. It gives up the files that have only siblings' entities. One that has the shard's too
// is due for a merge, and scan hides the others until then.
func (st *recordState) leaveSiblingsFiles() {
	d := st.disk
	var kept []hashRange
	lastSide := 0
	for i, r := range d.ranges {
		side := st.compareFileHash(r.from)
		switch {
		case side != st.compareFileHash(d.lastOf(i)):
			r.trimmedAt, side = 0, 0
		case side != 0:
			r.file, r.unmerged = nil, 0
		}
		if side == 0 || side != lastSide {
			kept = append(kept, r)
		}
		lastSide = side
	}
	d.ranges = kept
	for key := range d.spilled {
		if st.isSiblings([]byte(key)) {
			d.setSpilled(key, nil)
			delete(d.crowded, key)
		}
	}
}

// leaveSiblingsTrees gives the sweep the trees that no record has claimed. A load remembers the trees of a sibling's record only until
// the copy restarts.
func (st *recordState) leaveSiblingsTrees() {
	for t := range st.trees.All {
		if !t.Referenced && t.State == tree.Live {
			t.Referenced = true
			st.markDead(t, st.entity(t.Entity).object(t.Object))
		}
	}
}

// leaveParent makes a shard that has stood in for its parent one of its own. Any other shard stays as it is.
func (st *store) leaveParent() {
	if !st.isParent() {
		return
	}
	parent := codec.Ancestor{Shards: st.ancestry.parentShards}
	eldest, _ := codec.DescendantsOf(codec.AncestorOf(st.shard, st.shards, parent.Shards), parent.Shards, st.shards)
	var ledgers []byte
	for i := range st.ledgers {
		ledgers = st.ledgers[i].AppendTallies(ledgers)
		st.ledgers[i].Share(parent.Shards, st.shard == eldest)
	}
	parent.Ledgers = st.hasher.Sum64(ledgers)
	st.ancestry = &ancestry{ancestors: append(st.ancestry.ancestors, parent)}

	st.lastChange.recent = nil // those sums are the parent's too
	st.imports.dropPlans()
	st.dropSiblingsGaps()
}

// dropSiblingsGaps drops the gaps of single entities that the shard doesn't have, since no event and no repair of those would end them here.
func (st *gapState) dropSiblingsGaps() {
	if st.ancestry == nil || len(st.ancestry.ancestors) == 0 {
		return
	}
	isOthers := func(entity uint64) bool { return entity != codec.AllEntities && !st.ownsHash(entity) }
	isOthersLoss := func(entity uint64) bool { return isOthers(entity) && isOthers(entity&^1) } // see lossKey
	isOthersSpan := func(span codec.MissingSpan) bool { return isOthers(span.Entity) }
	narrow := func(set *codec.EntitySet) (isEmptied bool) {
		wasListed := len(*set) > 0
		*set = slices.DeleteFunc(slices.Clone(*set), isOthers)
		return wasListed && len(*set) == 0
	}

	m := &st.missing
	m.marks = slices.DeleteFunc(m.marks, func(mark missingEvent) bool { return isOthers(mark.entity) })
	m.records = slices.DeleteFunc(m.records, func(mark *recordMark) bool { return isOthers(mark.entity) })
	m.spans.MissingSpans = slices.DeleteFunc(m.spans.MissingSpans, isOthersSpan)
	st.expiredMarks.MissingSpans = slices.DeleteFunc(st.expiredMarks.MissingSpans, isOthersSpan)
	st.hasMissing = !m.isEmpty()

	st.losses = slices.DeleteFunc(st.losses, func(l loss) bool { return isOthersLoss(l.entity) })
	st.repairing = st.repairing && !isOthersLoss(st.repair.entity)
	st.lacks = editOrDelete(st.lacks, func(l *lack) bool { return narrow(&l.Entities) })
	st.expiredLacks = editOrDelete(st.expiredLacks, func(l *lack) bool { return narrow(&l.Entities) })
	st.imports = editOrDelete(st.imports, func(u *unfinishedImport) bool { return narrow(&u.entities) })
}

// editOrDelete is slices.DeleteFunc for a function that may also change the elements that stay.
func editOrDelete[S ~[]E, E any](list S, edit func(*E) (deletes bool)) S {
	kept := list[:0]
	for _, element := range list {
		if !edit(&element) {
			kept = append(kept, element)
		}
	}
	return kept
}

// awaitsImport reports whether some answer is incomplete until an import has ended.
func (st *gapState) awaitsImport() bool {
	return slices.ContainsFunc(st.imports, func(u unfinishedImport) bool {
		return st.flagsAnswers(&u) && (u.period.To > st.longestHorizon() || st.keepsFirstSightings())
	})
}

// describeAncestors answers codec.InspectAncestors.
func (p *placement) describeAncestors(dst []byte) []byte {
	return cmp.Or(p.ancestry, new(ancestry)).ancestors.AppendTo(dst)
}
