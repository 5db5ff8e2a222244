package replicaset

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/replica"
)

// Prefetch starts to load what a check of a shard reads first. The shard need not exist.
func (rp *ReadPath) Prefetch(id shardmap.ShardID) {
	if int(id) < len(rp.pending) {
		prefetch.ToWrite(&rp.pending[id])
		prefetch.Value(rp.View(id))
	}
}

// PrefetchForWrite is Prefetch for a write without questions.
func (rp *ReadPath) PrefetchForWrite(id shardmap.ShardID) {
	if int(id) < len(rp.pending) {
		prefetch.ToWrite(&rp.pending[id].inbox)
		prefetch.Value(rp.View(id))
	}
}

// PrefetchAdmitted follows either of those. It starts to load the room for a command of so many bytes in the shard's newest admitted
// entry, and for a check also the tags of all its entries.
func (rp *ReadPath) PrefetchAdmitted(id shardmap.ShardID, commandBytes int, forCheck bool) {
	if int(id) >= len(rp.pending) || !rp.pending[id].inbox.mu.TryLock() {
		return
	}
	in := &rp.pending[id].inbox
	for i := range in.entries {
		if forCheck {
			prefetch.Value(in.entries[i].entry)
		}
		if i == len(in.entries)-1 {
			prefetch.Room(in.entries[i].commands, commandBytes)
		}
	}
	in.mu.Unlock()
}

// PrefetchOpenBatch follows Prefetch. It starts to load the room for a usual check's update and its sealed answer.
func (rp *ReadPath) PrefetchOpenBatch(id shardmap.ShardID) {
	const commandBytes, passBytes = 128, 256
	if t := &rp.pending[id].tail; t.mu.TryLock() {
		prefetch.Room(t.commands, commandBytes)
		prefetch.Room(t.passes, passBytes)
		t.mu.Unlock()
	}
}

// prefetchOpenBatches is for a step that is about to take them. Another loop may have filled them.
func (h *Host) prefetchOpenBatches(shards []shardmap.ShardID) {
	h.prefetchTails(len(shards), func(i int) shardmap.ShardID { return shards[i] })
	h.tails.PrefetchRoom(len(shards))
	for _, id := range shards {
		if t := &h.readPath.pending[id].tail; t.mu.TryLock() {
			prefetch.Start(t.commands, len(t.commands))
			prefetch.Start(t.passes, len(t.passes))
			t.mu.Unlock()
		}
	}
}

// Prefetch loads into the CPU's cache the memory of the groups that a step is about to touch. It changes nothing.
//
// Applying pushes all of it out of the cache between rounds, and within a group each miss leads to the next.
// Going through the groups once for each pointer lets their misses overlap.
func (h *Host) Prefetch(count int, groupOf func(i int) shardmap.ShardID) {
	if count < 2 {
		return
	}
	groups := h.prefetching[:0]
	for i := range count {
		if g := h.group(groupOf(i)); g != nil {
			prefetch.ToWrite(g)
			groups = append(groups, g)
		}
	}
	for _, g := range groups {
		prefetch.Value(g.view)
		prefetch.ToWrite(g.task)
	}
	for depth := range replica.PrefetchDepth + 1 {
		for _, g := range groups {
			g.copy.Prefetch(depth)
		}
	}
	h.prefetching = emptied(groups)
}

// prefetchTails is Prefetch for groups that are about to forward or confirm a batch, which needs little of their logs.
func (h *Host) prefetchTails(count int, groupOf func(i int) shardmap.ShardID) {
	groups := h.prefetching[:0]
	for i := range count {
		if g := h.group(groupOf(i)); g != nil && g.id != shardmap.Catalog {
			prefetch.Value(&g.rules)
			prefetch.ToWrite(&g.tail)
			g.copy.PrefetchRole()
			h.tails.Prefetch(g.id)
			groups = append(groups, g)
		}
	}
	for _, g := range groups {
		if g.tail.lead != nil {
			prefetch.ToWrite(g.tail.lead)
			prefetch.ToWrite(&h.readPath.pending[g.id].tail)
			prefetch.Start(g.tail.reports.all, 3)
		}
	}
	for _, g := range groups {
		if l := g.tail.lead; l != nil {
			prefetch.Start(l.peers, len(l.peers))
			prefetch.Room(l.uncovered, 1)
			prefetch.Room(l.passing, 1)
		}
	}
	h.prefetching = emptied(groups)
}
