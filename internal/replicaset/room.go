package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// diskOf reports whether a node is known to be alive with a full disk, or alive with room. A silent one is neither.
func (h *Host) diskOf(id shardmap.NodeID) (full, hasRoom bool) {
	if id == h.self {
		return h.room.DiskFull, !h.room.DiskFull
	}
	i, known := h.findPeer(id)
	if !known || !h.alive(h.peers[i]) {
		return false, false
	}
	return h.peers[i].last.Room.DiskFull, !h.peers[i].last.Room.DiskFull
}

// othersAreMajority says whether the group's voters, except one, are a majority by themselves: those alive, and those with room.
func (h *Host) othersAreMajority(g *group, except shardmap.NodeID) (aliveSuffice, withRoomSuffice bool) {
	voters, alive, withRoom := g.copy.Voters(), 0, 0
	for _, id := range voters {
		switch full, hasRoom := h.diskOf(id); {
		case id == except:
		case hasRoom:
			alive, withRoom = alive+1, withRoom+1
		case full:
			alive++
		}
	}
	return 2*alive > len(voters), 2*withRoom > len(voters)
}

// shouldYieldForRoom reports whether the node should not be this group's primary because its disk is full, while the other voters
// with room are a majority and so can accept events. It affects only handovers, and keeps no node from being elected.
func (h *Host) shouldYieldForRoom(g *group, id shardmap.NodeID) bool {
	if full, _ := h.diskOf(id); !full || g.view == nil || !g.view.Leads {
		return false
	}
	_, withRoomSuffice := h.othersAreMajority(g, id)
	return withRoomSuffice
}

// hasRoomFor reports whether the disk has room to log a message's commands. If not, the message is dropped, and the primary sends
// it again.
//
// A copy never uses the last of the log's space, since a trim must be logged before it frees any. A copy on an exhausted disk
// also drops commands while the other voters with room are a majority. If they are not, the group refuses events, so few commands
// remain. The copy logs those, because a new primary answers nothing until they have committed. But it doesn't use its last
// segment for commands that have committed without it.
func (h *Host) hasRoomFor(m *replica.Message) bool {
	if m.Group == shardmap.Catalog || !slices.ContainsFunc(m.Entries, func(e replica.Entry) bool { return len(e.Data) > 0 }) {
		return true
	}
	if !h.store.Fits(m.Entries...) {
		return false
	}
	g, space := h.group(m.Group), h.store.Space()
	if g == nil || !space.Exhausted {
		return true
	}
	aliveSuffice, withRoomSuffice := h.othersAreMajority(g, h.self)
	committed := m.Entries[len(m.Entries)-1].Index <= m.Commit
	return !withRoomSuffice && (!aliveSuffice || !committed || !space.OnLastSegment)
}
