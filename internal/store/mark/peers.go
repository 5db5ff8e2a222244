package mark

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/store/disk"
)

// Peer is how far another node is known to have got in one incarnation, as in replicaset.Watermark.
type Peer struct {
	// HeardBy is the ID of the mark's own node, which changes if that joins again.
	ID, HeardBy, Process                uint32
	Incarnation, Synced, Frames, Rounds uint64
}

// A peer has the record at its ID modulo peerRecords. One that is torn, or is another peer's, counts as none.
//
//	| ID 4 | process 4 | incarnation 8 | synced 8 | frames 8 | rounds 8 | heard by 4 | checksum 4 |
const peerRecords, peerBytes = 1024, 48

func (m *mapped) peerRecord(id uint32) []byte {
	return m.memory[peersAt+id%peerRecords*peerBytes:][:peerBytes]
}

func (m *mapped) Peer(id uint32) Peer {
	r, order := m.peerRecord(id), binary.LittleEndian
	if order.Uint32(r) != id || order.Uint32(r[44:]) != disk.Checksum(0, r[:44]) {
		return Peer{}
	}
	return Peer{
		ID: id, HeardBy: order.Uint32(r[40:]), Process: order.Uint32(r[4:]), Incarnation: order.Uint64(r[8:]),
		Synced: order.Uint64(r[16:]), Frames: order.Uint64(r[24:]), Rounds: order.Uint64(r[32:]),
	}
}

func (m *mapped) SetPeer(p Peer) {
	r, order := m.peerRecord(p.ID), binary.LittleEndian
	order.PutUint32(r, p.ID)
	order.PutUint32(r[4:], p.Process)
	order.PutUint64(r[8:], p.Incarnation)
	order.PutUint64(r[16:], p.Synced)
	order.PutUint64(r[24:], p.Frames)
	order.PutUint64(r[32:], p.Rounds)
	order.PutUint32(r[40:], p.HeardBy)
	order.PutUint32(r[44:], disk.Checksum(0, r[:44]))
}

// Peer implements [Mark].
func (m *Mem) Peer(id uint32) Peer {
	if p := m.peers[int(id)%len(m.peers)]; p.ID == id {
		return p
	}
	return Peer{}
}

// SetPeer implements [Mark].
func (m *Mem) SetPeer(p Peer) { m.peers[int(p.ID)%len(m.peers)] = p }
