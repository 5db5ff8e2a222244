package store

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/store/wal"
)

// setAside, in a mark's length, says that the node has since started on an empty
// directory and promised nothing there. That is often a volume that wasn't
// mounted, and the right one has lost nothing, so the mark waits for it until a
// copy votes or is trusted. A failed write of the log sets it too.
const setAside = 1 << 63

// assessTrust compares the log with the mark. Without one, a restored snapshot can't be told from a reboot.
func (s *Store) assessTrust(p *replay, found wal.Recovery) (replica.Trust, string) {
	last, marked := s.config.Mark.Get()
	switch {
	case found.Damaged:
		return replica.WentBack, "the log is damaged: " + found.Damage
	case !p.hasFloor:
		return replica.WentBack, "the data directory holds no log"
	case found.Start > p.floor:
		return replica.WentBack, "the log's first segment is missing"
	case !marked:
		return replica.Unproven, "there is no disk mark, as after a reboot"
	case last.Log != found.ID && predates(last, p.incarnations[s.config.Self], found):
		return replica.Unproven, "the disk mark is from an earlier run, as when a container returns to a machine"
	case last.Log != found.ID || uint64(found.End) < last.Synced&^setAside:
		return replica.WentBack, "the log is older than its disk mark"
	case last.Synced&setAside != 0:
		return replica.Unproven, "the node has run on an empty directory since, or has failed to write its log"
	}
	return replica.Trusted, ""
}

// resumesFounding reports whether the node stopped before it had written its first log. It may then write that now, but as a
// suspect, since the directory could be an old snapshot of that moment.
func (s *Store) resumesFounding(p *replay, found wal.Recovery) bool {
	_, marked := s.config.Mark.Get()
	return s.config.WasFounding && !p.hasFloor && !found.Damaged && !marked
}

// predates reports whether the node has run on this disk since it wrote a mark
// of another log. Such a mark says nothing of the disk, for it or against it.
//
// A log takes a new ID only along with a new incarnation, and peers hear a node
// only in its highest, so incarnations put a node's promises in order.
func predates(last mark.Value, incarnation uint64, found wal.Recovery) bool {
	if last.Incarnation == 0 {
		return last.Synced&^setAside <= uint64(found.End) // a log's length goes on rising under a new ID
	}
	return last.Incarnation < incarnation
}

// setMarkAside keeps the mark for the directory that it describes, if this one is empty or stands in for it.
func (s *Store) setMarkAside(p *replay, found wal.Recovery, trust replica.Trust) {
	last, marked := s.config.Mark.Get()
	standsIn := last.Synced&setAside != 0 && (last.Log != found.ID || trust == replica.WentBack)
	if marked && !s.config.Bootstrap && (!p.hasFloor || standsIn) {
		last.Synced |= setAside
		s.config.Mark.Set(last)
		s.keepsMark.Store(true)
	}
}

// HeardOf returns what NoteHeard was last given of a node, by any process of this boot that had this node's ID.
func (s *Store) HeardOf(id shardmap.NodeID) mark.Peer {
	if p := s.config.Mark.Peer(uint32(id)); p.HeardBy == uint32(s.config.Self) {
		return p
	}
	return mark.Peer{}
}

// NoteHeard puts a peer into the mark at once.
func (s *Store) NoteHeard(p mark.Peer) {
	p.HeardBy = uint32(s.config.Self)
	s.config.Mark.SetPeer(p)
}

// Tails is as in mark.Mark.
func (s *Store) Tails() []byte { return s.config.Mark.Tails() }

// TrustedSkew is as in mark.Value. It may be from an earlier process of this boot.
func (s *Store) TrustedSkew() int64 { return s.trustedSkew.Load() }

// NoteTrustedSkew has the next Sync put a skew into the mark.
func (s *Store) NoteTrustedSkew(skew int64) { s.trustedSkew.Store(skew) }
