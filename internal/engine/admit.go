package engine

import (
	"github.com/latelydb/lately/internal/wire/codec"
)

// batchState decides what becomes of the updates of the batch that is being applied.
type batchState struct {
	live    bool
	chunk   codec.ChunkHeader // unless it is live
	refused bool              // all its updates get refusal
	refusal codec.Outcome
	again   bool // it is a chunk that the shard has taken before
}

func (b *batchState) open(shard *Shard, h *codec.BatchHeader) {
	b.live, b.chunk, b.refused, b.again = h.Kind == codec.KindLive, h.Chunk, true, false
	switch st := shard.store; {
	case !shard.serving():
		b.refusal = codec.Unavailable
	case h.Version != st.schema.Version:
		b.refusal = codec.WrongSchema
	case st.ids.len()+uint64(h.Count) > maxIDs:
		b.refusal = codec.Overloaded
	case !b.live:
		key, number := st.chunkNote(&b.chunk)
		digest, taken := st.recall(key, number)
		if !taken {
			st.note(key, number, int64(int32(b.chunk.Digest)))
		}
		b.again, b.refused, b.refusal = taken, taken && uint32(digest) != b.chunk.Digest, codec.IDConflict
	default:
		b.refused = false
	}
}

// apply takes a guess at the update's slot, and its line of the ID index. Either may be nil.
func (b *batchState) apply(st *store, u *update, s *slot, line *idLine) codec.Outcome {
	if b.refused {
		return b.refusal
	}
	if u.key == nil {
		return codec.Invalid
	}
	if s == nil || *s == 0 || !hasKey(st.pool.Mem(s.ref()), u.key) {
		if s = st.find(u.key, u.hash); s == nil && !st.owns(u.key) {
			return codec.Invalid
		}
	}
	if !b.live {
		return b.applyImported(st, u, s, line)
	}
	if u.time < st.stamp-maxLateness || u.time <= st.ids.forgotten {
		return st.recognise(u.id, codec.TooLate)
	}
	if u.time > st.stamp+maxEarliness {
		return st.recognise(u.id, codec.TooEarly)
	}
	if !st.remember(u, line) {
		return st.recognise(u.id, codec.Duplicate)
	}
	st.write(u, s, true)
	return codec.Saved
}

func (b *batchState) applyImported(st *store, u *update, s *slot, line *idLine) codec.Outcome {
	if b.again {
		if outcome, found := st.recall(st.rejectionNote(&b.chunk, u), 0); found {
			return codec.Outcome(outcome)
		}
		return codec.Duplicate
	}
	outcome := st.saveImported(&b.chunk, u, s, line)
	if !outcome.OK() {
		st.note(st.rejectionNote(&b.chunk, u), 0, int64(outcome))
	}
	return outcome
}

// recognise returns Duplicate or IDConflict for a remembered ID, and otherwise the given outcome.
func (st *store) recognise(id eventID, otherwise codec.Outcome) codec.Outcome {
	switch at, found := st.ids.find(id); {
	case !found:
		return otherwise
	case st.ids.at(at).fingerprint == id.fingerprint || at < st.ids.fieldsSince:
		return codec.Duplicate
	default:
		return codec.IDConflict
	}
}

func (st *store) saveImported(chunk *codec.ChunkHeader, u *update, s *slot, line *idLine) codec.Outcome {
	outcome, remember := codec.Saved, !chunk.Only && !chunk.Unique
	switch {
	case u.time < 0:
		outcome = codec.Invalid
	case u.time > st.stamp+maxEarliness:
		outcome = codec.TooEarly
	case st.erased(u):
		outcome = codec.Duplicate
	case chunk.Only:
		return st.fill(u, s, !chunk.Unique)
	case !remember || st.remember(u, line):
		st.write(u, s, true)
		return codec.Saved
	}
	if remember {
		return st.recognise(u.id, outcome)
	}
	return outcome
}

func (st *store) erased(u *update) bool {
	if !st.erasures {
		return false
	}
	upTo, found := st.recall(st.erasureNote(u.key), 0)
	return found && u.time <= upTo
}

// fill saves an event in chosen objects, where ordinary writes haven't put it.
func (st *store) fill(u *update, s *slot, remember bool) codec.Outcome {
	inputs, lacking := u.inputs, u.inputs[:0]
	for _, in := range inputs {
		switch o := in.object; {
		case o.idempotent() || u.time < o.horizon(st.stamp):
		case st.history(o).fedFrom > 0 && u.time >= st.history(o).fedFrom:
			continue
		case !st.filling(o):
			return codec.Filled
		}
		lacking = append(lacking, in)
	}
	u.inputs = lacking
	if held := st.write(u, s, remember); len(inputs) > 0 && held == len(lacking) {
		return codec.Duplicate
	}
	return codec.Saved
}
