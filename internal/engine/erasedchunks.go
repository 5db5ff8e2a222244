package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// This file keeps a chunk of history from bringing back a key whose erasure has left the blocklist.
//
// An erasure imposes its cutoff on every shard after it has dropped the entity, and before it searches. A sender that looks its keys up
// after that entry finds the erasure, and puts it in the chunk. A sender that looked before relies on the blocklist. So the shard refuses
// a chunk if it may have evicted a cutoff that was imposed since the sender looked. See journal/erased-keys-in-chunks.md.

// freshCutoffAge divides the cutoffs whose own times say when they were imposed from the old ones. Any value would be safe.
const freshCutoffAge = maxEarliness

// impositions is a section of the state. It has the stamps at which cutoffs went on the blocklist.
type impositions struct {
	last        int64
	lastOld     int64 // of a cutoff that was no longer fresh, as in a repeat
	evictedUpTo int64 // what lastOld was at the blocklist's last eviction
}

func (m *impositions) note(cutoff, stamp int64) {
	if m.last = stamp; cutoff < stamp-freshCutoffAge {
		m.lastOld = stamp
	}
}

// latestEvicted returns a stamp after which none of the evicted cutoffs was imposed, given a time that follows them all.
func (m *impositions) latestEvicted(unblockedBefore int64) int64 {
	return min(max(unblockedBefore+freshCutoffAge, m.evictedUpTo), m.last)
}

// blockForChunk returns Saved once the blocklist has every erased key that a chunk names. oldest is the time of its oldest update.
func (st *erasureState) blockForChunk(erased *codec.ErasedKeys, command []byte) codec.Outcome {
	if st.rules < codec.RulesV6 {
		return codec.Saved
	}
	if len(erased.Blockings) > 0 {
		if _, outcome := st.addBlocked(erased.Blockings, st.stamp+maxCutoffLead, false); outcome != codec.Saved {
			return outcome
		}
	}
	if before := st.cutoffs.unblockedBefore; before > 0 && erased.LookedAt <= st.impositions.latestEvicted(before) && oldestTimeIn(command) < before {
		// A sender of version 5 gives no LookedAt, so it can't say NamesNoKey itself.
		if erased.LookedAt != 0 || slices.ContainsFunc(st.blocked.references, st.canHold) {
			return codec.ErasedMeanwhile
		}
	}
	return codec.Saved
}

// canHold reports whether any entity's key, items or sets can hold the reference's key.
func (p *parsedSchema) canHold(r codec.Reference) bool {
	return slices.ContainsFunc(p.objects, func(o *object) bool { return p.canHoldIn(o, r) })
}

func (p *parsedSchema) canHoldIn(o *object, r codec.Reference) bool {
	e := p.entity(o.entity)
	return r.InKeyOf(e.id, e.Key) || e.mayHoldIn(o, r.Fields) || e.mayHaveAsMember(o, r.Fields)
}

func oldestTimeIn(command []byte) int64 {
	var batch codec.Batch
	batch.Open(command)
	_, _, oldest := batch.Next()
	for range batch.Count - 1 {
		_, _, time := batch.Next()
		oldest = min(oldest, time)
	}
	return oldest
}

func (m *impositions) rewind(stamp int64) {
	*m = impositions{min(m.last, stamp), min(m.lastOld, stamp), min(m.evictedUpTo, stamp)}
}

func (m *impositions) appendTo(dst []byte) []byte {
	if *m == (impositions{}) {
		return dst
	}
	return codec.AppendTime(codec.AppendTime(codec.AppendTime(dst, m.last), m.lastOld), m.evictedUpTo)
}

func (m *impositions) read(r *codec.Reader) { *m = impositions{r.Time(), r.Time(), r.Time()} }
