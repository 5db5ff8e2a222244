package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Room describes the shortage of memory or disk space on a node, or on a shard's nodes.
type Room struct {
	Memory   pressure.Level
	DiskFull bool
	// AwaitsMerges says that memory is nearly short, and that merges will free some. Commands that fill it in bulk wait meanwhile.
	AwaitsMerges bool
	// IsOutgrown, of a node, is as in outgrown.go. The host sets it.
	IsOutgrown bool
}

// isFull reports whether a node has only its reserves left.
func (r Room) isFull() bool { return r.DiskFull || r.Memory == pressure.Full || r.IsOutgrown }

const (
	// roomLasts is how long a silent peer's last Room still counts. A peer that has only paused will need memory to apply all
	// that it missed.
	roomLasts = 3 * time.Second
	// refusalShows is how long answers have RefusingWrites after an event was refused.
	refusalShows = 2 * time.Second
	// claimedRefusalShows is the same for another copy, after a heartbeat in which the primary has said so.
	claimedRefusalShows = time.Second
	// shedEvery leaves the sweeps time to free what was shed, before a shard sheds more.
	shedEvery = 2 * time.Second
)

// SetRoom sets this node's Room, and sends it to the peers at once in a heartbeat.
func (h *Host) SetRoom(room Room) {
	if room.IsOutgrown = h.room.IsOutgrown; room != h.room {
		h.room, h.tickAt, h.beatAt = room, h.now.Mono, h.now.Mono
	}
}

// roomOf combines the rooms of a shard's voters. A secondary must apply whatever commits, so the
// fullest memory decides, unless its copy is set aside. A full disk only stalls its own copy, which matters once those with room are no majority.
func (h *Host) roomOf(g *group) (shard Room) {
	if g.id == shardmap.Catalog {
		return shard
	}
	voters, fullDisks, heard := g.copy.Voters(), 0, 0
	for _, id := range voters {
		room := h.room
		if id != h.self {
			i, known := h.findPeer(id)
			if !known || h.now.Mono-h.peers[i].heardAt > roomLasts {
				continue
			}
			room = h.peers[i].last.Room
		}
		if room.IsOutgrown {
			if room.Memory, room.AwaitsMerges = pressure.Full, false; h.othersHaveMemory(g) {
				room.Memory = pressure.None
			}
		}
		shard.Memory = max(shard.Memory, room.Memory)
		shard.AwaitsMerges = shard.AwaitsMerges || room.AwaitsMerges
		heard++
		if room.DiskFull {
			fullDisks++
		}
	}
	shard.DiskFull = fullDisks > 0 && 2*(heard-fullDisks) <= len(voters)
	return shard
}

// logShedding has a shard that is short of memory forget IDs that it holds for a stream.
func (h *Host) logShedding(g *group) {
	if g.view.Memory < pressure.Severe || h.now.Mono < g.shedAt || h.appliedRules(g) < codec.KindShedIDs.Rules() {
		return
	}
	g.shedAt = h.now.Mono + shedEvery
	if g.machine.Shard.ShouldShedIDs() {
		h.propose(g, replica.Entry{Data: codec.AppendCommand(nil, codec.ShedIDs())}, nil, false)
	}
}

// NoteRefusal sets RefusingWrites in the shard's answers for the time refusalShows. It is for refusals that the View doesn't
// show.
func (rp *ReadPath) NoteRefusal(id shardmap.ShardID, now replica.Instant) {
	rp.showRefusalUntil(id, now+refusalShows)
}

func (rp *ReadPath) showRefusalUntil(id shardmap.ShardID, until replica.Instant) {
	if slot, ok := rp.slot(id); ok {
		rp.refusingUntil[slot].Store(int64(until))
	}
}

func (rp *ReadPath) refusedLately(id shardmap.ShardID, now replica.Instant) bool {
	slot, _ := rp.slot(id)
	return int64(now) < rp.refusingUntil[slot].Load()
}

// refusesWrites reports whether a shard is turning events away. Only its primary knows whether
// a shortage of memory has led to that, so another copy assumes that it has. So does a primary that is handing over.
func (rp *ReadPath) refusesWrites(id shardmap.ShardID, v *View, now replica.Instant) bool {
	assumesRefusals := v.Writes == NotPrimary && (v.Memory > pressure.None || v.DiskFull)
	return v.Writes.Lasting() || rp.refusedLately(id, now) || assumesRefusals
}
