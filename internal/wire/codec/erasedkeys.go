package codec

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/wire/api"
)

// ErasedKeys is what the sender of a chunk of history has learnt of the keys that its events name. A blocklist forgets old erasures,
// and a key's own shard never does, so the sender asks those shards. The zero value says that it has not asked.
type ErasedKeys struct {
	// LookedAt is no later than any stamp that the receiving shard gave after the sender began to ask. If an erasure since then may
	// have left the blocklist again, the shard answers ErasedMeanwhile.
	LookedAt int64
	// Blockings go on the blocklist together, in the chunk's own entry, so nothing can evict them before the chunk is applied.
	Blockings []Blocking
}

// NamesNoKey is the LookedAt of a chunk that can't bring any entity's key into another entity.
const NamesNoKey = api.MaxTimeMillis

func (e *ErasedKeys) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(AppendTime(dst, e.LookedAt), uint64(len(e.Blockings)))
	for i := range e.Blockings {
		dst = AppendBytes(dst, e.Blockings[i].appendTo(nil))
	}
	return dst
}

func (e *ErasedKeys) read(r *Reader) {
	if e.LookedAt = r.Time(); e.LookedAt == 0 {
		r.Fail()
	}
	for range r.Int(MaxPlaces) {
		var blocking Blocking
		body := NewReader(r.Bytes())
		if blocking.read(&body); !body.Done() {
			r.Fail()
			return
		}
		e.Blockings = append(e.Blockings, blocking)
	}
}

// SetErasedKeys must come before Builder.Reset. Any but the zero value needs RulesV6.
func (k *Chunk) SetErasedKeys(erased ErasedKeys) { k.header.Erased = erased }
