package engine

import (
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// This file applies codec.Seal, and opens a follower that has replayed one. The seal is a part of the shard's state, so it binds every copy
// that has applied it, whatever its role and its map.

type sealState struct {
	codec.Seal
	// openedFrom is the For of the seal from which a promotion has opened the shard with no gap, or 0.
	openedFrom uint64
}

func (s *sealState) appendTo(dst []byte) []byte {
	if *s == (sealState{}) {
		return dst
	}
	return varint.Append(s.AppendTo(dst), s.openedFrom)
}

func (s *sealState) read(r *codec.Reader) { *s = sealState{r.Seal(), r.Uvarint()} }

func (st *gapState) setSeal(s sealState) { st.seal, st.isSealed = s, s.For != 0 }

func (st *store) applySeal(c codec.Seal) codec.Outcome {
	if c.MapVersion <= st.seal.MapVersion {
		return codec.Duplicate
	}
	st.setSeal(sealState{c, st.seal.openedFrom})
	return codec.Saved
}

// passesSeal reports whether a sealed shard applies a kind of command. None of these is acknowledged to a caller as a change of its data, and a
// standby that misses one makes up for it from its own catalog. An operator's recovery must work too.
func passesSeal(kind codec.Kind) bool {
	switch kind {
	case codec.KindSeal, codec.KindSetRules, codec.KindSetSchema, codec.KindSchemaInForce, codec.KindEndOverlap, codec.KindChangeRoster, codec.KindNotePending:
	case codec.KindAcceptLoss, codec.KindRewind:
	default:
		return kind.Restores()
	}
	return true
}

// openFromSeal opens a follower that has all of the archived shard's history. Like a shard that was only idle, it loses nothing.
func (st *store) openFromSeal() {
	st.setSeal(sealState{codec.Seal{MayMissUntil: st.seal.MayMissUntil}, st.seal.For})
}

// Seal returns the shard's seal. Its For is 0 if the shard isn't sealed.
func (s *Shard) Seal() codec.Seal {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.seal.Seal
}
