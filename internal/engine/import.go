package engine

import (
	"encoding/binary"
	"math"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file decides what becomes of imported updates. They may be of any age, so remembered IDs alone can't keep them
// from counting twice: each codec.ImportMode has its own way.

// screening is what the ledgers say of a whole numbered chunk. The zero value has no objection.
type screening struct {
	overlaps    bool   // some update lies in a span
	firstID     uint64 // the least of those spans
	underRepair bool
}

// needsScreening reports whether a batch is one that is refused whole if any of its updates may count already. No
// update of it is then noted, so the chunk can come again with its sender's word.
func (st *store) needsScreening(h *codec.BatchHeader) bool {
	c := &h.Chunk
	return h.Kind == codec.KindImport && c.Mode == codec.Numbered && st.rules >= codec.RulesV2 && (!st.statedNew(c) || len(st.losses) > 0)
}

// statedNew reports whether the sender has stated that a chunk can't count twice, so that the ledger need not show it.
func (st *store) statedNew(c *codec.ChunkHeader) bool {
	return c.Disjoint || c.Only || c.Unique && st.rules < codec.RulesV4
}

func writerOf(c *codec.ChunkHeader) uint32 { return uint32(c.Job) | 1 }

func (st *store) screen(batch codec.Batch) screening {
	found := screening{firstID: math.MaxUint64}
	for range batch.Count {
		key, _, time := batch.Next()
		e := st.entityOf(key)
		if e == nil {
			continue
		}
		if s := st.ledgers[e.ordinal].Find(time); s != nil {
			found.overlaps, found.firstID = true, min(found.firstID, s.FirstID)
		}
		found.underRepair = found.underRepair || st.underRepair(key, time)
	}
	return found
}

// openImport returns Saved if the batch's updates are to be decided one by one, and otherwise the outcome of them all.
func (b *batchState) openImport(st *store, screened screening) codec.Outcome {
	c := &b.chunk
	if c.Fenced && st.repair.revision > c.Basis.Revision {
		return codec.Overtaken
	}
	if c.Mode == codec.Numbered && !st.statedNew(c) {
		c.Unique = false // its events may have come live too, which only their IDs show
	}
	switch c.Mode {
	case codec.Repairing:
		return st.takeStep(c.Job, c.Number)
	case codec.Checked:
		// A command that leaves no IDs can't be known again by them, if its reply is lost.
		name := c.Job ^ mix(c.Basis.Revision<<32|uint64(c.Digest))
		switch {
		case c.Unique && name == st.lastUnique && st.isAtRevision(c.Basis.Revision+1, c.Settled):
			return codec.Duplicate
		case !st.isAtRevision(c.Basis.Revision, c.Settled) || c.Basis.NextID < st.ids.Head:
			return codec.Overtaken
		case c.Unique:
			st.lastUnique = name
		}
	case codec.Numbered:
		key, number := chunkNote(c)
		digest, taken := st.readNote(key, number)
		switch {
		case taken && (uint32(digest) != c.Digest || st.hadOtherValues(c, number)):
			return codec.IDConflict
		case taken:
			b.repeated = true
			return codec.Saved
		case screened.underRepair:
			return codec.UnderRepair
		case screened.overlaps && screened.firstID <= st.ids.Head && !st.statedNew(c):
			return codec.Forgotten
		}
		st.writeNote(key, number, int64(int32(c.Digest)))
		if c.HasValues {
			st.writeNote(chunkValuesNote(c), number, int64(st.schema.Version)<<32|int64(c.Values))
		}
	}
	if c.Unique && st.rules >= codec.RulesV2 {
		st.revision++
	}
	return codec.Saved
}

// hadOtherValues reports whether a chunk was taken with other times, or other values for the fields of that time.
func (st *store) hadOtherValues(c *codec.ChunkHeader, number uint64) bool {
	noted, found := st.readNote(chunkValuesNote(c), number)
	return c.HasValues && found && uint32(noted) != c.ValuesUnder(uint32(noted>>32))
}

// describeChunk answers codec.InspectChunk.
func (st *store) describeChunk(dst, name []byte) []byte {
	r := codec.NewReader(name)
	c := &codec.ChunkHeader{Job: r.Uvarint(), Number: r.Uvarint()}
	key, number := chunkNote(c)
	if _, taken := st.readNote(key, number); !taken {
		return append(dst, 0)
	}
	return binary.AppendUvarint(dst, uint64(max(st.noteRow(chunkValuesNote(c), number)>>32, 1))) // before RulesV4, no version was noted
}

func (b *batchState) applyImported(st *store, u *update, s *keyindex.Slot, line *dedup.Line) codec.Outcome {
	c := &b.chunk
	if c.Mode == codec.Loading {
		return b.saveRow(st, u, s)
	}
	if b.repeated {
		return st.outcomeAgain(c, u)
	}
	var outcome codec.Outcome
	if st.rules >= codec.RulesV2 {
		outcome = st.saveImported(c, u, s, line)
	} else {
		outcome = st.saveImportedV1(c, u, s, line)
	}
	if c.Mode == codec.Numbered && !outcome.OK() && outcome != codec.Erased {
		st.writeNote(rejectionNote(c, u), 0, int64(outcome))
	}
	return outcome
}

// outcomeAgain answers for an update of a chunk that the shard has taken before.
func (st *store) outcomeAgain(c *codec.ChunkHeader, u *update) codec.Outcome {
	if outcome, found := st.readNote(rejectionNote(c, u), 0); found {
		return codec.Outcome(outcome)
	}
	if st.rules >= codec.RulesV2 && st.erased(u, false) {
		return codec.Erased
	}
	// The update's own fingerprint outlasts a change of fields, for as long as its ID is remembered.
	if st.rules >= codec.RulesV4 && st.recognise(u, codec.Duplicate) == codec.IDConflict {
		return codec.IDConflict
	}
	return codec.Duplicate
}

func (st *store) saveImported(c *codec.ChunkHeader, u *update, s *keyindex.Slot, line *dedup.Line) codec.Outcome {
	onlyTrials := st.fillsOnlyTrials(c, u)
	st.keepToLackingObjects(c, u)
	erased := false
	if u.time <= st.erasedUpTo {
		// A repair has cleared the ledger of its period, which then can't show that an update is new.
		erased = st.erasedOrExempt(u, c.Mode != codec.Repairing && st.neverTaken(u))
		if erased && st.mayFollowErasure(u) {
			st.doubtImported(u, onlyTrials)
		}
		s = st.findAgain(u)
	}
	if !erased && st.isWithheldAfterErasure(u) {
		st.doubtImported(u, onlyTrials)
		s = st.findAgain(u)
	}
	switch {
	case u.time < 0:
		return codec.Invalid
	case u.time > st.stamp+maxEarliness:
		return st.recognise(u, codec.TooEarly)
	case c.Mode == codec.Repairing:
		return st.saveRepaired(u, erased)
	case erased && (c.Only || c.Mode == codec.Backdating):
		return codec.Erased
	case c.Mode == codec.Backdating:
		st.backdate(u, true)
		return codec.Saved
	case len(st.losses) > 0 && st.underRepair(u.key, u.time):
		return codec.UnderRepair
	case c.Mode == codec.ToppingUp && (st.holdsID(u.id) || st.holdsID(u.asRetry().id) || u.time <= st.unknownUpTo()):
		return st.recogniseAnyTry(u, codec.Forgotten)
	case c.Only || c.Mode == codec.Filling:
		return st.fillAndClaim(c, u, s)
	}
	// An erased entity's update is entered all the same, so that the ledger agrees with the file that it came from.
	outcome := st.admitImported(c, u, line)
	if erased {
		return codec.Erased
	}
	if outcome == codec.Saved {
		if st.entities[u.entity].keepsFirstSeen {
			if st.noteLateFirsts(u, writerOf(c), false); st.backdate(u, !c.Backdates) {
				s = st.findAgain(u)
			}
		}
		st.write(u, s, noteInFill)
	}
	return outcome
}

// admitImported takes note of an imported update whose ID is new, and then returns Saved.
func (st *store) admitImported(c *codec.ChunkHeader, u *update, line *dedup.Line) codec.Outcome {
	// A live retry or a stream can still bring a recent event, whatever the sender has stated.
	remember := !c.Unique || u.time >= st.settled(st.stamp)
	if remember {
		dated := *u
		dated.id.Fingerprint = u.datedFingerprint()
		if !st.remember(&dated, line) {
			return st.recogniseImported(u)
		}
	} else if c.Mode == codec.Checked && st.ledgers[u.entity].Find(u.time) != nil {
		if _, found := st.ids.Find(u.id); found {
			return st.recogniseImported(u)
		}
	}
	st.addToLedger(u, writerOf(c), remember)
	return codec.Saved
}

// recogniseImported is for a remembered ID. If the shard has taken nothing at the update's time, the ID came with another.
// Nor is the update a duplicate if a repair may have removed it.
func (st *onceState) recogniseImported(u *update) codec.Outcome {
	l := &st.ledgers[u.entity]
	at, _ := st.ids.Find(u.id)
	mayBeRemoved := at < st.repairedIDs && st.repaired.Contains(u.time)
	if at >= l.StartID && (l.Find(u.time) == nil || mayBeRemoved) {
		return codec.IDConflict
	}
	return st.recognise(u, codec.Duplicate)
}

func (st *store) saveImportedV1(c *codec.ChunkHeader, u *update, s *keyindex.Slot, line *dedup.Line) codec.Outcome {
	outcome, remember := codec.Saved, !c.Only && !c.Unique
	switch {
	case u.time < 0:
		outcome = codec.Invalid
	case u.time > st.stamp+maxEarliness:
		outcome = codec.TooEarly
	case st.erased(u, false):
		outcome = codec.Duplicate
	case c.Only:
		return st.fill(c, u, s)
	case !remember || st.remember(u, line):
		st.write(u, s, noteInFill)
		return codec.Saved
	}
	if remember {
		return st.recognise(u, outcome)
	}
	return outcome
}

// fillAndClaim is fill under later rules. The event may be one that the entity's other objects never had, and an
// import for all objects must not give it to these again.
func (st *store) fillAndClaim(c *codec.ChunkHeader, u *update, s *keyindex.Slot) codec.Outcome {
	st.noteFilledSightings(u)
	if st.backdate(u, !c.Backdates) || st.entities[u.entity].keepsFirstSeen {
		s = st.findAgain(u)
	}
	hadInputs := len(u.inputs) > 0
	outcome := st.fill(c, u, s)
	if hadInputs && outcome == codec.Saved {
		st.claim(u, writerOf(c))
	}
	return outcome
}

// fill saves an event in chosen objects, where ordinary writes haven't put it.
func (st *store) fill(c *codec.ChunkHeader, u *update, s *keyindex.Slot) codec.Outcome {
	inputs, lacking := u.inputs, u.inputs[:0]
	for _, in := range inputs {
		switch o := in.object; {
		case o.idempotent() || u.time < o.horizon(st.stamp):
		case st.history(o).fedFrom > 0 && u.time >= st.history(o).fedFrom:
			continue
		case !st.filling(o) && c.Mode == codec.Filling:
			continue // an earlier run of the tool has finished it
		case !st.filling(o):
			return codec.Filled
		}
		lacking = append(lacking, in)
	}
	u.inputs = lacking
	mode := noteInFill
	switch {
	case c.Unique && !st.mayBeRetried(u.time) && (!st.streaming || u.time < st.settled(st.stamp)):
		mode = lookInFill
	case st.rules >= codec.RulesV4:
		mode = fillOnly
	}
	if held := st.write(u, s, mode); len(inputs) > 0 && held == len(lacking) {
		return codec.Duplicate
	}
	return codec.Saved
}
