package replicaset

import (
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// fullTailFrame is the size at which a step begins another frame for a peer. A frame is lost with any of its datagrams. One that is too
// large for those takes the connection, where later frames overtake it, and the peer then passes none of its answers on.
const fullTailFrame = 3 * datagram.PeerPieceBytes

// These are about the most that a frame's head and its messages take, beside their batches and passes.
const frameHeadBytes, forwardHeadBytes, confirmBytes = 72, 28, 16

// tailFrameTo returns the next frame of tails to a peer.
func (h *Host) tailFrameTo(p *peer) *Frame {
	if p.tails == nil {
		p.tails, p.tailsSince = NewFrame(), h.now.Mono
		p.tails.Tails.Holder = h.tails.Holder()
	}
	return p.tails
}

// sendForward sends the passes that no frame would have room for in further Forwards, which have no batches. The primary goes by the
// reply to the first. If another is lost, its answers' clients ask for them.
func (h *Host) sendForward(p *peer, m tail.Forward, isFirst bool) {
	for rest := m.Passes; ; m.After, m.Batches, isFirst = m.Through, nil, false {
		m.Passes, rest = tail.CutPasses(rest, fullTailFrame-frameHeadBytes-forwardHeadBytes-len(m.Batches))
		h.addForward(p, m)
		if p.forwards.add(sentForward{m.Group, m.Through, h.now.Mono, isFirst}); len(rest) == 0 {
			return
		}
	}
}

// addForward adds one to a peer's frame, with a copy of its bytes.
func (h *Host) addForward(p *peer, m tail.Forward) {
	f := h.tailFrameTo(p)
	size := frameHeadBytes + len(f.tailBytes) + len(f.Tails.Forwards)*forwardHeadBytes + len(f.Tails.Confirms)*confirmBytes
	if len(f.Tails.Forwards) > 0 && size+forwardHeadBytes+len(m.Batches)+len(m.Passes) > fullTailFrame {
		p.tails = nil
		p.noteTailsSent(h.now.Mono, f)
		h.output(p, f)
		f = h.tailFrameTo(p)
	}
	m.Batches, m.Passes = f.keepTailBytes(m.Batches), f.keepTailBytes(m.Passes)
	f.Tails.Forwards = append(f.Tails.Forwards, m)
}

func (f *Frame) keepTailBytes(data []byte) []byte {
	f.tailBytes = append(f.tailBytes, data...)
	return f.tailBytes[len(f.tailBytes)-len(data):]
}
