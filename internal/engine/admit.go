package engine

import (
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/wire/codec"
)

// batchState decides what becomes of the updates of the batch that is being applied.
type batchState struct {
	kind     codec.Kind
	chunk    codec.ChunkHeader // of an import
	table    *object           // of a load
	stream   streamCommand
	refused  bool // all its updates get refusal
	refusal  codec.Outcome
	repeated bool // it is a chunk that the shard has taken before

	// newestUnstamped is the latest event time among the live IDs that were added since stampIDs, or 0.
	newestUnstamped int64
}

func (b *batchState) open(shard *Shard, h *batchHeader) {
	b.kind = h.kind
	b.refused = true
	b.repeated = false
	if b.kind == codec.KindImport {
		b.chunk = h.extras.chunk
	}
	switch st := shard.store; {
	case !shard.serving(), st.isSealed, b.kind == codec.KindImport && b.chunk.Rules() > st.rules:
		b.refusal = codec.Unavailable
	case h.version != st.schema.Version && (b.kind != codec.KindLive || st.schemaOf(h.version) == nil):
		b.refusal = codec.WrongSchema
	case st.ids.Len()+uint64(h.count) > dedup.MaxIDs:
		b.refusal = codec.Overloaded
	case b.kind == codec.KindLive:
		b.refused, st.wroteAt = false, st.stamp
	case b.kind == codec.KindImport && b.chunk.Mode == codec.Loading:
		b.refusal = b.openRows(st)
		b.refused = b.refusal != codec.Saved
	case b.kind == codec.KindStream:
		b.refusal = b.stream.open(st, h.extras.progress, h.count)
		b.refused, st.wroteAt = b.refusal != codec.Saved, st.stamp
	default:
		if b.refusal = st.blockForChunk(&b.chunk.Erased, h.extras.command); b.refusal == codec.Saved {
			b.refusal = b.openImport(st, h.extras.screened)
		}
		b.refused, st.wroteAt = b.refusal != codec.Saved, st.stamp
		if !b.refused && !b.repeated {
			st.noteRevision()
			st.imports.followChunk(&b.chunk)
			st.disk.importedAt = st.stamp
		}
	}
}

// apply decides an update's outcome, and writes it if that is Saved. s is a guess at its slot, and line is its home in
// the ID index. Either may be nil.
func (b *batchState) apply(st *store, u *update, s *keyindex.Slot, line *dedup.Line) codec.Outcome {
	if b.refused {
		return b.refusal
	}
	valid := u.key != nil
	if valid && (s == nil || *s == 0 || !block.HasKey(st.Pool.Mem(s.Ref()), u.key)) {
		s = st.index.Find(u.key, u.hash)
		valid = s != nil || st.owns(u.key)
	}
	if valid && st.dropIfCutOff(u.key) {
		s = st.findAgain(u)
	}
	switch {
	case b.kind == codec.KindStream:
		outcome := b.stream.apply(st, u, valid, s, line)
		if outcome == codec.Duplicate && valid {
			st.rememberRetryTime(u)
		}
		return outcome
	case !valid:
		return codec.Invalid
	case b.kind == codec.KindImport:
		return b.applyImported(st, u, s, line)
	}
	outcome := codec.Saved
	switch {
	case !st.onTime(u.time, st.stamp, 0):
		outcome = st.recognise(u, st.timeliness(u, st.stamp, 0))
	case !st.addID(u, line):
		outcome = st.recognise(u, codec.Duplicate)
	default:
		b.newestUnstamped = max(b.newestUnstamped, u.time)
		if st.rules >= codec.RulesV2 {
			st.addToLedger(u, 0, true)
		}
	}
	if u.time <= st.erasedUpTo && st.rules >= codec.RulesV2 {
		if st.erasedOrExempt(u, outcome == codec.Saved) {
			return codec.Erased
		}
		s = st.findAgain(u)
	}
	if outcome == codec.IDConflict {
		outcome = st.correct(u)
	}
	if outcome == codec.Duplicate {
		b.stampIDs(st)
		st.rememberRetryTime(u)
	}
	if outcome == codec.Saved {
		if st.markUnblocked(u); st.markExpiredSightings(u) {
			s = st.findAgain(u)
		}
		st.write(u, s, noteInFill)
	}
	return outcome
}

// isUnforeseen reports whether an update may have changed its entity in a way that no Overlay expects. History is never pending, and
// a correction is written under an ID that the shard has already.
func (b *batchState) isUnforeseen(st *store, outcome codec.Outcome) bool {
	return b.kind == codec.KindImport || b.kind == codec.KindStream && b.stream.Behind || outcome == codec.Duplicate && st.hasMissing
}

// stampIDs records when the live IDs that were just added may expire. They share one stamp, so one call for a whole
// slice gives what one for each ID would.
func (b *batchState) stampIDs(st *store) {
	if b.newestUnstamped != 0 {
		st.ids.stampNewest(st.stamp, b.newestUnstamped, st.rememberIDs, st.streaming)
		b.newestUnstamped = 0
	}
}

// onTime reports whether a live update's time is near enough to a stamp, give or take some slack. It is then above 0.
func (st *onceState) onTime(time, stamp, slack int64) bool {
	return time > st.ids.forgotten && stamp-maxLateness-slack <= time && time <= stamp+maxEarliness+slack
}

// timeliness returns Saved if a live update is on time at a stamp, give or take some slack.
func (st *onceState) timeliness(u *update, stamp, slack int64) codec.Outcome {
	switch {
	case st.onTime(u.time, stamp, slack):
		return codec.Saved
	case u.time > stamp && u.time > st.ids.forgotten:
		return codec.TooEarly
	case st.forgot(u.entity, u.time):
		return codec.TooLateForgotten
	case st.predatesType(u):
		return codec.PredatesType
	}
	return codec.TooLate
}

// recognise returns Duplicate or IDConflict for a remembered ID, and otherwise the given outcome.
func (st *onceState) recognise(u *update, otherwise codec.Outcome) codec.Outcome {
	ids := &st.ids
	at, found := ids.Find(u.id)
	if !found && st.backlogged {
		ids = &st.streams.backlog
		at, found = ids.Find(u.id)
	}
	if !found {
		return otherwise
	}
	if st.isRetry(u, ids, at) {
		if ids == &st.ids && st.wasRejectedAsErased(u, at) {
			return codec.Erased
		}
		return codec.Duplicate
	}
	return codec.IDConflict
}

// isRetry reports whether an update has the values that its ID, at a position of a log, was saved with. If the fields have
// changed and the update doesn't say what it was before, a retry can't be told from another event, and must not be rejected.
func (st *onceState) isRetry(u *update, ids *recentIDs, at uint64) bool {
	held, fingerprint := ids.At(at).Fingerprint, u.id.Fingerprint
	if at < ids.fieldsSince {
		var known bool
		if fingerprint, known = st.fingerprintUnder(ids.versionAt(at), fingerprint, u.earlier); !known {
			return true
		}
	}
	return held == fingerprint || st.rules >= codec.RulesV2 && held == dateFingerprint(fingerprint, u.time)
}

// datedFingerprint returns the fingerprint that is remembered for an imported update, which also covers its time. A live
// retry may carry another time and is still a duplicate, but a file's row with another time has been corrected, and must
// be a conflict.
func (u *update) datedFingerprint() uint32 { return dateFingerprint(u.id.Fingerprint, u.time) }

func dateFingerprint(fingerprint uint32, time int64) uint32 {
	return fingerprint ^ uint32(mix(uint64(time))>>40)
}

// wasRejectedAsErased reports whether the update that has a place in the ID log was never counted. Its retry may have a
// later time, and must not be acknowledged as a duplicate.
func (st *onceState) wasRejectedAsErased(u *update, at uint64) bool {
	if st.erasedUpTo == 0 {
		return false
	}
	rejected, found := st.readNote(exemptionNote(u), rejectedAt)
	return found && uint64(rejected) == at
}

// neverTaken reports whether an imported update is new by its ID and by the ledger.
func (st *onceState) neverTaken(u *update) bool {
	return st.recognise(u, codec.Saved) == codec.Saved && !st.forgot(u.entity, u.time)
}
