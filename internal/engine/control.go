package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// restore is a backup being loaded through the log. A snapshot can be taken in the midst of it.
type restore struct {
	loader
	pages         uint64 // loaded so far
	schemaVersion uint32 // from before it began
}

// isBookkeeping reports whether a kind of command is frequent, removes no data and holds no key.
func isBookkeeping(kind codec.Kind) bool {
	return kind.FromConsumer() || kind.IsConsumersNote() && kind != codec.KindMarkRejected || kind == codec.KindChangeRoster || kind == codec.KindNotePending ||
		kind == codec.KindBackedUp || kind == codec.KindImportStep || kind == codec.KindLoad || kind == codec.KindSeal
}

// control applies a command that is no batch.
func (s *Shard) control(command []byte, stamp int64) codec.Outcome {
	c, err := codec.ParseControl(command)
	st := s.store
	switch {
	case err != nil, c.NamesHistory && st.rules < codec.RulesV8:
		return codec.Invalid
	case s.closed || s.loader != nil, st.isSealed && !passesSeal(c.Kind):
		return codec.Unavailable
	case (c.Resumes || c.AllStreams) && st.rules < codec.RulesV4, c.Kind == codec.KindFollow, st.follows && c.Kind.Restores():
		return codec.Invalid
	case c.Resumes && (s.restore != nil && !s.restore.failed || s.isRestored()):
		return codec.Duplicate
	case c.Kind == codec.KindRestoreBegin:
		s.restore = &restore{loader: loader{thorough: true}, schemaVersion: s.schemaVersion()}
		s.replaceStore().release(nil)
		return codec.Saved
	case c.Kind == codec.KindRestorePage:
		return s.restorePage(c.Number, c.Data)
	case c.Kind == codec.KindRestoreEnd:
		return s.endRestore()
	case s.restore != nil:
		return codec.Unavailable
	case c.Kind == codec.KindSetRules:
		return st.setRules(c.Rules)
	case c.Kind == codec.KindSetSchema:
		return st.setSchema(c.Data)
	case c.Kind == codec.KindAcceptLoss:
		st.acceptLoss()
		st.settledAt = 0 // the loss covers all pending events
		return codec.Saved
	case c.Kind == codec.KindRewind:
		return st.rewind(stamp)
	case c.Kind == codec.KindChangeRoster && st.rules >= c.Kind.Rules():
		return st.roster.change(c.Joining, c.Leaving)
	case c.Kind == codec.KindNotePending && st.rules >= c.Kind.Rules():
		return st.notePending(c.Pending)
	case !s.serving():
		return codec.Unavailable
	case c.NamesHistory && c.RecoveredAt != st.cutoffs.recoveredAt:
		return codec.Overtaken
	case c.Kind.IsLegacyErasure() && st.rules >= codec.RulesV5:
		return codec.Invalid
	case c.Kind == codec.KindErase:
		return st.erase(c.Data)
	case c.Kind.Rules() > st.rules, c.Lacks.ListsEntities() && st.rules < codec.RulesV6, c.Declares && st.rules < codec.RulesV7:
		return codec.Invalid
	case c.Kind == codec.KindOpenStream, c.Kind == codec.KindMoveStream:
		return st.registerStream(&c)
	case c.Kind == codec.KindRetireStream:
		return st.retireStream(c.Stream.Name)
	case c.Kind == codec.KindSchemaInForce:
		return st.setSchemaInForce(c.Version)
	case c.Kind == codec.KindEndOverlap:
		return st.applyEndOverlap(c.Version)
	case c.Kind == codec.KindEndTopUp:
		return st.endTopUp(&c.TopUp)
	case c.Kind == codec.KindShedIDs:
		st.shedIDs()
		return codec.Saved
	case c.Kind == codec.KindAdvanceStream:
		return new(streamCommand).open(st, c.Data, 0)
	case c.Kind == codec.KindMarkRejected:
		return st.markRejected(&c.Rejected)
	case c.Kind == codec.KindNoteLacks, c.Kind == codec.KindNoteCarriedLacks:
		return st.noteLacks(&c.Lacks)
	case c.Kind == codec.KindSaveTally:
		return st.saveTally(c.Partition, c.Number, c.Data)
	case c.Kind == codec.KindMarkMissing:
		return st.markMissing(&c.Missing)
	case c.Kind == codec.KindSeal:
		return st.applySeal(c.Seal)
	case c.Kind == codec.KindExtendUnsealedLoss && c.Seal.For == st.seal.openedFrom:
		return codec.Saved
	case c.Kind == codec.KindExtendLoss, c.Kind == codec.KindExtendUnsealedLoss:
		st.extendLoss(c.Lost)
		return codec.Saved
	case c.Kind == codec.KindSourceStopped:
		st.openLoss &^= openForSource
		return codec.Saved
	case c.Kind == codec.KindVouch:
		st.vouch(c.UpTo, c.AllStreams)
		return codec.Saved
	case c.Kind == codec.KindBackedUp:
		st.noteBackup(c.Number)
		return codec.Saved
	case c.Kind == codec.KindRedact:
		return st.redact(&c.Redaction)
	case c.Kind == codec.KindLegacyErasure:
		return st.applyLegacyErasure(&c.OldErasure)
	case c.Kind == codec.KindCutoff:
		return st.applyCutoff(&c.Cutoff)
	case c.Kind == codec.KindErasure:
		return st.applyErasure(&c.Erasure)
	case c.Kind == codec.KindBlock:
		return st.block(&c.Blocking)
	case c.Kind == codec.KindImportStep:
		return st.applyImportStep(&c.ImportStep)
	case c.Kind == codec.KindLoad:
		return st.applyLoadStep(&c.LoadStep)
	case c.Kind == codec.KindRepair:
		return st.applyRepair(&c.Step)
	default:
		return st.markFilled(&c)
	}
}

func (s *Shard) restorePage(number uint64, page []byte) codec.Outcome {
	r := s.restore
	switch {
	case s.store.rules >= codec.RulesV4 && s.isRestored():
		return codec.Duplicate
	case r == nil || number > r.pages || r.failed:
		return codec.Invalid
	case number < r.pages:
		return codec.Duplicate
	}
	r.pages++
	if r.load(s.store, page) != nil || r.restore != nil {
		r.failed, r.restore = true, nil
		return codec.Invalid
	}
	return codec.Saved
}

// isRestored reports whether the shard has loaded a backup, and no repair has closed the gap after it.
func (s *Shard) isRestored() bool {
	return s.restore == nil && slices.ContainsFunc(s.store.losses, func(l loss) bool { return l.Gap == codec.GapRestore })
}

func (s *Shard) endRestore() codec.Outcome {
	st := s.store
	switch {
	case s.isRestored():
		if st.rules >= codec.RulesV4 { // the cluster is still closed, and misses what happens meanwhile
			st.extendRestoreGap()
		}
		return codec.Duplicate
	case s.restore == nil || !s.restore.whole() || st.finishLoad(nil) != nil:
		return codec.Invalid
	}
	now := st.stamp
	st.leaveParent()
	st.resumeAfterGap(s.restore.stamp, now)
	st.noteBackup(st.revisions.count)
	s.restore = nil
	st.advance(now)
	st.endOverlap()
	return codec.Saved
}

// resumeAfterGap sets the stamp of restored contents to the present, and notes the time since their own stamp as lost.
func (st *store) resumeAfterGap(restored, now int64) {
	st.stamp = max(now, restored)
	st.rewind(now)
	st.setSeal(sealState{})
	st.loseWithPending(codec.GapRestore, restored)
}
