package engine

import (
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/wire/codec"
)

// placement tells which keys belong to a shard.
type placement struct {
	hasher        codec.Hasher
	shard, shards int
	ancestry      *ancestry // nil unless a doubling has made the shard
}

// owns reports whether a key belongs to this shard, or to the parent that it stands in for. It costs a SipHash, so callers skip it for a key that has a record.
func (p *placement) owns(key []byte) bool { return p.ownsHash(p.hasher.Sum64(key)) }

func (p *placement) ownsHash(hash uint64) bool {
	if p.isParent() {
		return p.holdsAs(p.ancestry.parentShards, hash)
	}
	shard, _ := codec.Place(hash, p.shards)
	return shard == p.shard
}

// boundHash is the hash that binds event IDs to a key. All copies agree on it, and clients can make it collide, so it
// must place nothing.
func (st *recordState) boundHash(key []byte) uint64 { return uint64(st.binder.Hash(key)) }

func newBinder(h codec.Hasher) hashing.KeyHasher {
	// No key starts like these, since no entity type is 0.
	return hashing.KeyHasher{Start: h.Sum64([]byte("\x00start")), Each: h.Sum64([]byte("\x00each")), End: h.Sum64([]byte("\x00end"))}
}
