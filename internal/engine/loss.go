package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// loss is a period of which the shard may have the wrong events. It makes every window that starts before its end
// incomplete, for all objects that its source may feed, until repairs have covered it.
type loss struct {
	codec.Loss
	entity uint64 // a hash of the one key that it concerns, or 0 for all
	streamSource
}

func (l *loss) cause() codec.Cause {
	if l.Gap == codec.GapStream {
		return codec.Cause{Why: api.WhyStreamLoss, Stream: l.stream, Period: l.Period}
	}
	return codec.Cause{Why: l.Gap.Why(), Period: l.Period}
}

// maxLosses bounds the list. Past it, the two oldest become one that covers both.
const maxLosses = 64

// lose notes that events which were saved from a stamp on, until now, may be missing, and so may any revision of the past.
func (st *gapState) lose(gap codec.Gap, since int64) {
	st.imports.dropPlans()
	st.missing.healing.areAllThere = false // the shard may have forgotten a stream
	// They may have been late, or stamped ahead.
	lost := loss{Loss: codec.Loss{Gap: gap, Period: codec.Period{To: st.stamp + maxEarliness + 1}}}
	if st.rules < codec.RulesV2 {
		st.losses = slices.DeleteFunc(st.losses, func(l loss) bool { return l.Gap == gap })
		st.addLoss(lost)
		return
	}
	undone := loss{Loss: codec.Loss{Gap: codec.GapUndone, Period: lost.Period}}
	lost.From = max(min(since, st.stamp)-maxLateness, 0)
	st.addLoss(lost)
	st.addLoss(undone)
}

// openLoss says whose nodes may be acknowledging the shard's events behind a cut. While it is not 0, the loss grows with the stamp.
type openLoss byte

const (
	// openUntilVouch is for nodes that only an operator can know to be off, such as those that a recovery gave up.
	openUntilVouch openLoss = 1 << iota
	// openForSource is for the cluster whose archive the shard last followed. codec.SourceStopped ends it too.
	openForSource
)

func (o *openLoss) appendTo(dst []byte) []byte {
	if *o != 0 {
		return append(dst, byte(*o))
	}
	return dst
}

func (o *openLoss) read(r *codec.Reader) { *o = openLoss(r.Int(int(openUntilVouch | openForSource))) }

// LossIsOpen reports whether the gap of a recovery or a promotion is still growing.
func (s *Shard) LossIsOpen() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.openLoss != 0
}

// AwaitsVouch reports whether a restore, a promotion or a recovery may have undone imports, repairs or erasures.
func (s *Shard) AwaitsVouch() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.store.losses, isUndone)
}

func (st *store) acceptLoss() {
	st.loseWithPending(codec.GapLoss, st.wroteAt)
	if st.rules >= codec.RulesV5 {
		st.openLoss, st.cutoffs.recoveredAt = openUntilVouch, st.stamp
	}
	st.noteLegacyRecovery()
}

// growOpenLoss adds the times of all events that another primary may have accepted since an earlier stamp.
func (st *gapState) growOpenLoss(since int64) {
	gap := codec.GapLoss
	if slices.ContainsFunc(st.losses, func(l loss) bool { return l.Gap == codec.GapRestore && l.To > since+maxEarliness }) {
		gap = codec.GapRestore // the shard has followed an archive, and that gap is the one that is growing
	}
	st.addLoss(loss{Loss: codec.Loss{Gap: gap, Period: codec.Period{From: max(since-maxLateness, 0), To: st.stamp + maxEarliness + 1}}})
}

// extendLoss is lose for a period in which another primary saved events, and perhaps revised the past.
func (st *gapState) extendLoss(p codec.Period) {
	if p = p.Intersect(codec.Period{To: st.stamp + maxEarliness + 1}); !p.Empty() {
		st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapLoss, Period: p}})
		st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapUndone, Period: codec.Period{To: p.To}}})
	}
}

// extendRestoreGap makes the gap that the last restore has left reach the present.
func (st *gapState) extendRestoreGap() {
	var gapEnd int64
	for _, l := range st.losses {
		if l.Gap == codec.GapRestore {
			gapEnd = max(gapEnd, l.To)
		}
	}
	st.lose(codec.GapRestore, gapEnd-1)
}

func isUndone(l loss) bool { return l.Gap == codec.GapUndone }

func (st *gapState) addLoss(added loss) {
	st.noteGapUntil(added.To)
	for i := range st.losses {
		if l := &st.losses[i]; l.Gap == added.Gap && l.entity == added.entity && l.equal(&added.streamSource) && l.Overlaps(added.Period) {
			l.Period = l.Hull(added.Period)
			return
		}
	}
	st.losses = append(st.losses, added)
	st.boundLosses()
}

func (st *gapState) boundLosses() {
	for len(st.losses) > maxLosses {
		// A repair ends a merged loss, and only vouch may end this one. There is at most one, since all begin at 0.
		if i := slices.IndexFunc(st.losses[:2], isUndone); i >= 0 && st.rules >= codec.RulesV4 {
			undone := st.losses[i]
			st.losses = append(slices.Delete(st.losses, i, i+1), undone)
		}
		st.losses[1] = loss{Loss: codec.Loss{Gap: codec.GapInexact, Period: st.losses[0].Hull(st.losses[1].Period)}}
		st.losses = st.losses[1:]
	}
}

// recoverLosses removes a repaired period from the losses. entity is as in a loss.
func (st *gapState) recoverLosses(repaired codec.Period, entity uint64) {
	st.removeLosses(repaired, func(l *loss) bool {
		// Files can't show an erasure, so only the operator can say that none is still undone.
		needsVouch := l.Gap == codec.GapUndone && st.rules >= codec.RulesV3
		return !needsVouch && (entity == 0 || l.entity == entity)
	})
}

// removeLosses removes a period from the losses that it ends.
func (st *gapState) removeLosses(repaired codec.Period, ends func(*loss) bool) {
	if st.rules >= codec.RulesV7 && slices.ContainsFunc(st.losses, isUndone) {
		st.repairedUndone.Period = st.repairedUndone.Hull(st.undonePeriod())
	}
	var left []loss
	for _, l := range st.losses {
		if !ends(&l) || !l.Overlaps(repaired) {
			left = append(left, l)
			continue
		}
		for _, rest := range []codec.Period{{From: l.From, To: repaired.From}, {From: repaired.To, To: l.To}} {
			if !rest.Empty() {
				left = append(left, loss{codec.Loss{Period: rest, Gap: l.Gap}, l.entity, l.streamSource})
			}
		}
	}
	st.losses = left
	st.boundLosses()
}

// lossIn returns a loss by which an entity's object may have the wrong events of a period, or nil.
func (st *gapState) lossIn(key []byte, o *object, p codec.Period, firstSeen bool) *loss {
	for i := range st.losses {
		if l := &st.losses[i]; l.Overlaps(p) && (firstSeen || l.Gap != codec.GapFirstSeen) && st.lossCovers(*l, key) && st.mayFeed(l.carries, o) {
			return l
		}
	}
	return nil
}

// lossKey returns a loss's name for an entity, or for all if key is empty.
func (st *gapState) lossKey(key []byte) uint64 {
	if len(key) == 0 {
		return 0
	}
	return st.hasher.Sum64(key) | 1
}

// lossCovers reports whether a loss is of the whole shard, or of this entity.
func (st *gapState) lossCovers(l loss, key []byte) bool {
	return l.entity == 0 || l.entity == st.lossKey(key)
}

// underRepair reports whether a repair of a time has begun and not ended, so that old events of that time must be rejected.
func (st *gapState) underRepair(key []byte, time int64) bool {
	return slices.ContainsFunc(st.losses, func(l loss) bool {
		return l.Gap == codec.GapRepairing && l.Contains(time) && st.lossCovers(l, key)
	})
}

// mayHaveUndone reports whether a restore or a recovery may have undone what the shard did at a time.
func (st *gapState) mayHaveUndone(time int64) bool {
	return slices.ContainsFunc(st.losses, func(l loss) bool { return undoesCommands(l) && l.Contains(time) })
}

// undonePeriod covers all the times for which mayHaveUndone holds.
func (st *gapState) undonePeriod() (undone codec.Period) {
	for _, l := range st.losses {
		if undoesCommands(l) {
			undone = undone.Hull(l.Period)
		}
	}
	return undone
}

func undoesCommands(l loss) bool {
	return (l.Gap == codec.GapRestore || l.Gap == codec.GapLoss) && l.entity == 0
}
