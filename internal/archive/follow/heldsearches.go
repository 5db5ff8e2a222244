package follow

import (
	"math/big"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// heldSearches finds the erasures whose last command, codec.EndSearch, every shard has loaded. Those need no repeat, and
// the schema may have dropped their types since.
type heldSearches struct {
	// erasuresFrom is at least clockSkewMs before the stamp at which any shard stopped.
	erasuresFrom int64
	shards       int
	ended        map[search]*shardSet
}

type search struct {
	schemaVersion uint32
	entity        schema.EntityID
	keyHash       uint64
	cutoff        int64
}

type shardSet struct {
	members big.Int
	size    int
}

func newHeldSearches(erasuresFrom int64, shards int) heldSearches {
	return heldSearches{erasuresFrom, shards, map[search]*shardSet{}}
}

func (h heldSearches) note(shard int, stamp int64, entry []byte) {
	if stamp-clockSkewMs >= h.erasuresFrom {
		return
	}
	for command := range codec.Commands(entry) {
		if codec.KindOf(command) != codec.KindCutoff {
			continue
		}
		if c, err := codec.ParseControl(command); err == nil && c.Cutoff.Action == codec.EndSearch {
			for i, hash := range c.Cutoff.Hashes {
				h.noteEnd(search{c.Cutoff.Version, c.Cutoff.Entity, hash, c.Cutoff.Times[i]}, shard)
			}
		}
	}
}

func (h heldSearches) noteEnd(s search, shard int) {
	if h.ended[s] == nil {
		h.ended[s] = new(shardSet)
	}
	if set := h.ended[s]; set.members.Bit(shard) == 0 {
		set.members.SetBit(&set.members, shard, 1)
		set.size++
	}
}

// hasWhole takes the codec of the erasure's schema.
func (h heldSearches) hasWhole(e loggedErasure, then *codec.Codec) bool {
	name, _ := codec.DescribeKey(then.Schema(), []byte(e.key))
	entity := then.Schema().Entity(name)
	if entity == nil {
		return false
	}
	hash, err := then.BlockedHash(codec.Reference{Entity: entity.ID, Fields: entity.Key}, []byte(e.key))
	set := h.ended[search{e.schemaVersion, entity.ID, codec.AllEvents.Of(hash), e.cutoff}]
	return err == nil && set != nil && set.size == h.shards
}
