package replicaset

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// UsesAnnexes leaves the catalog out, which is small.
func (e *env) UsesAnnexes() bool {
	return e.id != shardmap.Catalog && e.host.shards.Rules >= codec.RulesV8
}

// MayExtendAnnex lets annexes keep the log from being trimmed until it has half of the room that the checkpoints to come will leave. The copies'
// own logs may need the other half for the same entries.
func (e *env) MayExtendAnnex(from replica.Address) bool {
	h := e.host
	kept, space := h.store.End()-from, h.store.Space()
	return kept < 2*space.LogTail && int64(kept) < space.Free-h.bytesToLoad()
}

// bytesToLoad adds up how much larger the primaries' copies are than this node's, and the room to replace the largest.
func (h *Host) bytesToLoad() int64 {
	c := &h.catchUp
	if h.now.Mono-c.measuredAt < beatInterval {
		return c.bytesToLoad
	}
	c.bytesToLoad, c.measuredAt = 0, h.now.Mono
	var largest int64
	for _, g := range h.groups {
		size, _ := h.primarySize(g)
		c.bytesToLoad += max(size.Bytes+size.DataBytes-g.machine.Bytes()-g.machine.DataBytes(), 0)
		largest = max(largest, size.Bytes+size.DataBytes)
	}
	c.bytesToLoad += largest
	return c.bytesToLoad
}

func (e *env) SaveAnnex(base replica.Position) {
	e.host.requestSync()
	e.host.store.SaveAnnex(e.id, base, true)
	e.host.noteErasure(e.host.now.WallMs) // the entries of an earlier annex may hold erased keys
}

func (e *env) SaveAnnexEntry(entry replica.Entry) replica.Address {
	e.host.requestSync()
	return e.host.store.SaveAnnexEntry(e.id, &entry)
}
