package replicaset

import (
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Watermark says how far a node has got within one incarnation. Its counters only grow, unless a virtual machine is restored with its
// memory, which takes the disk mark back too. Every frame echoes the highest Watermark that its sender has had from its receiver. So
// a restored node learns of its rollback from the very frame that asks for its vote, or brings it one.
// journal/bugs/a-machine-goes-back-with-its-memory.md has the argument.
type Watermark struct {
	// Synced is the fsynced length of the log.
	Synced replica.Address
	// Frames counts those that one process has sent, and Process is that one's random number. They show a rollback even if the
	// restored log has grown again.
	Process uint32
	Frames  uint64
	// Rounds counts that process's round trips with the frame's other end. Unlike the other counters, it can't catch up while a
	// restored node hears nothing from the peer that knows better.
	Rounds uint64
}

// exceeds reports whether a node that is now at another watermark can't have been at this one before.
func (w Watermark) exceeds(now Watermark) bool {
	return w.Synced > now.Synced || w.Process == now.Process && (w.Frames > now.Frames || w.Rounds > now.Rounds)
}

// raise takes in the watermark of a frame, which may have been overtaken by others.
func (w *Watermark) raise(to Watermark) {
	if to.Process == w.Process {
		w.Synced, w.Frames, w.Rounds = max(w.Synced, to.Synced), max(w.Frames, to.Frames), max(w.Rounds, to.Rounds)
	} else if to.Synced >= w.Synced {
		*w = to
	}
}

// Watermarks is a frame's part in detecting a rollback.
type Watermarks struct {
	Sender, Receiver Watermark
	// ReceiverIncarnation is the one that Receiver belongs to.
	ReceiverIncarnation uint64
}

func (w *Watermarks) append(dst []byte) []byte {
	for _, one := range [...]Watermark{w.Sender, w.Receiver} {
		dst = varint.Append(dst, uint64(one.Synced), uint64(one.Process), one.Frames, one.Rounds)
	}
	return varint.Append(dst, w.ReceiverIncarnation)
}

func (w *Watermarks) read(r *varint.Reader) {
	for _, one := range [...]*Watermark{&w.Sender, &w.Receiver} {
		*one = Watermark{replica.Address(r.Uvarint()), uint32(r.Uvarint()), r.Uvarint(), r.Uvarint()}
	}
	w.ReceiverIncarnation = r.Uvarint()
}

func (h *Host) watermarkFor(p *peer) Watermark {
	return Watermark{Synced: h.disk.synced, Process: uint32(h.nonce), Frames: h.framesSent, Rounds: h.roundsEchoed[p.id] + 1}
}

func (h *Host) addWatermarks(p *peer, f *Frame) {
	h.framesSent++
	h.recallWatermark(p)
	f.Watermarks = Watermarks{Sender: h.watermarkFor(p), Receiver: p.watermark, ReceiverIncarnation: p.watermarkIncarnation}
}

// recallWatermark takes what an earlier process has heard from a peer. The disk mark lasts just as long as this node's vote can
// make a majority with that peer's: after a reboot, its copies are suspects.
func (h *Host) recallWatermark(p *peer) {
	if p.watermarkIncarnation == 0 {
		heard := h.store.HeardOf(p.id)
		p.watermark, p.watermarkIncarnation = Watermark{replica.Address(heard.Synced), heard.Process, heard.Frames, heard.Rounds}, heard.Incarnation
	}
}

// checkWatermarks makes every copy a suspect if the peer has heard more from this node than the node remembers. It must run before
// anything else in the frame is used.
func (h *Host) checkWatermarks(p *peer, f *Frame) {
	if h.recallWatermark(p); p.watermarkIncarnation != f.Incarnation {
		p.watermark, p.watermarkIncarnation = Watermark{}, f.Incarnation
	}
	w := &f.Watermarks
	p.watermark.raise(w.Sender)
	h.store.NoteHeard(mark.Peer{
		ID: uint32(p.id), Incarnation: f.Incarnation, Synced: uint64(p.watermark.Synced),
		Process: p.watermark.Process, Frames: p.watermark.Frames, Rounds: p.watermark.Rounds,
	})
	if w.Receiver.exceeds(h.watermarkFor(p)) && w.ReceiverIncarnation == h.incarnations[h.self] {
		h.counters.Rollbacks++
		h.supersede(h.store.IncarnationAbove(w.ReceiverIncarnation))
	}
	if w.Receiver.Process == uint32(h.nonce) && w.Receiver.Rounds > h.roundsEchoed[p.id] {
		h.roundsEchoed[p.id] = w.Receiver.Rounds
	}
}
