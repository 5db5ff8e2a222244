package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A shard takes no more than its fullest voter has room for, but a node that is away doesn't count. So a returning node may find that its
// shards have outgrown its memory. It then sets its copies aside:
//
//   - It applies nothing, hands its primaries over, and fetches only what a majority needs. It still votes, and logs what it is sent.
//   - A primary whose other voters suffice sends it no entries, and ignores its memory if those have room.
//   - Its data doesn't expire meanwhile. So primaries tell it their sizes, and it replaces each copy that is larger.
//
// It rejoins once those sizes fit. A copy is not set aside if no other could lead, nor before RulesV8, when no primary would tell its size.
// journal/outgrown-nodes.md has the reasons.

const (
	// outgrownLasts is the least time for which copies are set aside, and between two tries to shrink one.
	outgrownLasts = 5 * time.Second
	// A copy is replaced if its primary's is smaller by 1/shrinkPart.
	shrinkPart = 16
)

// MemoryUse is a node's memory for its copies.
type MemoryUse struct {
	Used, Budget int64
	// Margin is how far the writes under way can take a node past its budget, before its shards refuse them all.
	Margin int64
}

// Overflows reports whether the node has taken more than shards would have let it.
func (m MemoryUse) Overflows() bool { return m.Used > m.Budget+m.Margin }

// CopySize is what a primary tells a node that is outgrown or behind, from RulesV8 on.
type CopySize struct {
	Group shardmap.ShardID
	// Bytes are in memory, and DataBytes in data files.
	Bytes, DataBytes int64
	// At is the index that the primary has applied.
	At replica.Index
}

// ShouldSetAside reports whether SetMemoryUse would newly set the node's copies aside.
func (h *Host) ShouldSetAside(use MemoryUse) bool {
	return use.Overflows() && !h.room.IsOutgrown && h.shards.Rules >= codec.RulesV8
}

// SetMemoryUse precedes each SetRoom.
func (h *Host) SetMemoryUse(use MemoryUse) {
	switch {
	case use.Overflows():
		h.NoteNoRoom()
	case h.room.IsOutgrown && h.now.Mono >= h.outgrownUntil && max(h.growthToCatchUp(), 0)+use.Used < use.Budget-use.Margin:
		h.setOutgrown(false)
	}
}

// NoteNoRoom sets the node's copies aside. The shell also calls it for a checkpoint that it has had no memory to load.
func (h *Host) NoteNoRoom() {
	if h.shards.Rules < codec.RulesV8 {
		return
	}
	h.outgrownUntil = h.now.Mono + outgrownLasts
	h.setOutgrown(true)
}

// IsOutgrown reports whether the node's copies are set aside.
func (h *Host) IsOutgrown() bool { return h.room.IsOutgrown }

func (h *Host) setOutgrown(isOutgrown bool) {
	if h.room.IsOutgrown != isOutgrown {
		h.room.IsOutgrown, h.tickAt, h.beatAt = isOutgrown, h.now.Mono, h.now.Mono
	}
}

// growthToCatchUp adds up how much larger the primaries' copies are than this node's.
func (h *Host) growthToCatchUp() (bytes int64) {
	for _, g := range h.groups {
		if size, isKnown := h.primarySize(g); isKnown {
			bytes += size.Bytes - g.machine.Bytes()
		}
	}
	return bytes
}

func (h *Host) primarySize(g *group) (size CopySize, isKnown bool) {
	i, isPeer := h.findPeer(g.copy.View().Primary)
	if !isPeer {
		return size, false
	}
	sizes := h.peers[i].last.Sizes
	if at := slices.IndexFunc(sizes, func(s CopySize) bool { return s.Group == g.id }); at >= 0 {
		return sizes[at], true
	}
	return size, false
}

func (h *Host) sizesFor(p *peer, claims []replica.Claim) (sizes []CopySize) {
	if p.last.CaughtUp && !p.last.Room.IsOutgrown || h.shards.Rules < codec.RulesV8 {
		return nil
	}
	for _, claim := range claims {
		m := h.group(claim.Group).machine
		sizes = append(sizes, CopySize{claim.Group, m.Bytes(), m.DataBytes(), claim.Applied})
	}
	return sizes
}

// liveRoom reports false for a node that is silent.
func (h *Host) liveRoom(id shardmap.NodeID) (room Room, isAlive bool) {
	if id == h.self {
		return h.room, true
	}
	if i, known := h.findPeer(id); known && h.alive(h.peers[i]) {
		return h.peers[i].last.Room, true
	}
	return room, false
}

// isSetAside reports whether a node's copy of a shard applies nothing, since the node is outgrown and another voter could lead.
// The others may be silent, since one copy alone could serve nothing in any case.
func (h *Host) isSetAside(g *group, id shardmap.NodeID) bool {
	if room, _ := h.liveRoom(id); !room.IsOutgrown || g.id == shardmap.Catalog {
		return false
	}
	voters, outgrown := g.copy.Voters(), 0
	for _, voter := range voters {
		if room, isAlive := h.liveRoom(voter); room.IsOutgrown {
			outgrown++
		} else if isAlive {
			return true
		}
	}
	return 2*outgrown <= len(voters)
}

// othersHaveMemory reports whether the voters that aren't outgrown are a live majority. Those that are full count for themselves.
func (h *Host) othersHaveMemory(g *group) bool {
	return g.copy.Membership().IsMajority(func(id shardmap.NodeID) bool {
		room, isAlive := h.liveRoom(id)
		return isAlive && !room.IsOutgrown
	})
}

// skipsEntries is false for a primary that has yet to hand over.
func (h *Host) skipsEntries(g *group) bool {
	return h.room.IsOutgrown && !g.copy.View().Leads && h.isSetAside(g, h.self)
}

// sourceWhileAside is sourceFor for a copy that is set aside. If a majority needs that copy, it has committed far more than it has applied.
func (h *Host) sourceWhileAside(g *group) (shardmap.NodeID, replica.Index) {
	if from := g.copy.PagesFrom(); from != 0 && h.blocksCommits(g) {
		return from, 0
	}
	size, isKnown := h.primarySize(g)
	_, applied, _, _ := g.copy.Indexes()
	if own := g.machine.Bytes(); !isKnown || size.Bytes >= own-own/shrinkPart || size.At <= applied {
		g.shrinksAt = 0
		return 0, 0
	}
	if g.shrinksAt <= applied {
		g.shrinksAt = size.At
	}
	return g.copy.View().Primary, g.shrinksAt
}
