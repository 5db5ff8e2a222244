package datagram

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// Two nodes send each other datagrams beside a connection, for the frames that checks wait for. A lost one isn't repeated and delays
// no other, where TCP would hold them all until it has repaired the loss.

// PeerKind is the first byte of those datagrams.
const PeerKind = kindReset + 1

// The flags of their records.
const (
	flagBegins byte = 1 << iota
	flagEnds
	// flagProbe marks a record of full size without a frame, and flagHearsProbes says that the other end's probes arrive.
	flagProbe
	flagHearsProbes
)

const (
	// MaxPeerFrameBytes is the largest frame to send this way. It is lost with any of its pieces.
	MaxPeerFrameBytes = 16 * room
	// probeCounts is how long a probe shows that its path works. It spans four heartbeats.
	probeCounts = 450 * time.Millisecond
	// doubtAfter is how long a frame may go unconfirmed before the path is in doubt. It is less than a node waits for a silent primary.
	doubtAfter = 5 * time.Millisecond
)

// Peer is one node's end of those datagrams. It is not safe for concurrent use.
type Peer struct {
	id   ID
	keys keys
	// sent counts the bytes of all frames. partial has the start of a frame, whose next piece begins at the offset next.
	sent, next uint64
	partial    []byte
	// received is where the other end's furthest piece ended. Each record says that.
	received uint64
	// No record has told of the bytes from awaited on, which left at awaitedSince. That is zero if nothing is awaited.
	awaited      uint64
	awaitedSince time.Duration
	// The other end's last probe counts until heardUntil. One that told of hearing this end counts until worksUntil.
	heardUntil, worksUntil time.Duration
}

// NewPeer takes a secret that only the two ends of one connection have.
func NewPeer(secret []byte, hasDialed bool) *Peer {
	p := &Peer{id: ID(binary.LittleEndian.Uint64(must(hkdf.Key(sha256.New, secret, nil, "lately datagram 1 peers", 8))))}
	if p.keys = (keys{sealing: newAEAD(secret, "dialer"), opening: newAEAD(secret, "dialed")}); !hasDialed {
		p.keys.sealing, p.keys.opening = p.keys.opening, p.keys.sealing
	}
	return p
}

// ID is what IDOf gives for the datagrams of both ends.
func (p *Peer) ID() ID { return p.id }

// IsSpent reports whether its key may seal no more, so that the connection must be replaced.
func (p *Peer) IsSpent() bool { return p.keys.spent() }

// Works reports whether datagrams of full size have lately got through both ways.
func (p *Peer) Works(now time.Duration) bool { return now < p.worksUntil && !p.IsSpent() }

// AwaitReply precedes the Send of a frame that the other end will reply to.
func (p *Peer) AwaitReply(now time.Duration) {
	if p.awaitedSince == 0 {
		p.awaited, p.awaitedSince = p.sent, now
	}
}

// IsInDoubt reports whether neither such a frame nor a later one seems to arrive. The connection should then carry the frames too.
func (p *Peer) IsInDoubt(now time.Duration) bool {
	return p.awaitedSince != 0 && now-p.awaitedSince > doubtAfter
}

// Probe is to be called with each heartbeat.
func (p *Peer) Probe(now time.Duration, out Emitter) {
	r := record{flags: flagProbe, data: padding[:]}
	if now < p.heardUntil {
		r.flags |= flagHearsProbes
	}
	p.send(r, out)
}

// Send sends a frame in as many pieces as it needs.
func (p *Peer) Send(frame []byte, out Emitter) {
	for flags := flagBegins; len(frame) > 0; flags = 0 {
		piece := frame[:min(len(frame), room)]
		if frame = frame[len(piece):]; len(frame) == 0 {
			flags |= flagEnds
		}
		p.send(record{flags: flags, offset: p.sent, data: piece}, out)
		p.sent += uint64(len(piece))
	}
}

func (p *Peer) send(r record, out Emitter) {
	if p.keys.spent() {
		return
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	r.received = p.received
	out.Emit(p.keys.seal(appendPrefix(w.packet[:0], PeerKind, p.id), w.plain[:], r))
}

// Receive takes any datagram with the peer's ID, and reports whether it is authentic and new. It passes a frame that this completes
// to take, which must not keep it.
func (p *Peer) Receive(now time.Duration, packet []byte, take func(frame []byte)) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	r, ok := p.keys.open(packet, prefixBytes, w.plain[:])
	if !ok {
		return false
	}
	if r.received > p.awaited {
		p.awaitedSince = 0
	}
	if r.flags&flagProbe != 0 {
		if p.heardUntil = now + probeCounts; r.flags&flagHearsProbes != 0 {
			p.worksUntil = p.heardUntil
		}
		return true
	}
	end := r.offset + uint64(len(r.data))
	switch p.received = max(p.received, end); {
	case r.flags == flagBegins|flagEnds:
		take(r.data)
	case r.flags == flagBegins:
		p.partial, p.next = append(p.partial[:0], r.data...), end
	case r.offset == p.next && len(p.partial) > 0 && len(p.partial) < MaxPeerFrameBytes:
		if p.partial, p.next = append(p.partial, r.data...), end; r.flags == flagEnds {
			take(p.partial)
			p.partial = p.partial[:0]
		}
	}
	return true
}
