package datagram

import (
	"github.com/latelydb/lately/internal/wire/varint"
)

// A node that passes on several sealed datagrams to one client sends them as one, as QUIC coalesces packets (RFC 9000, section 12.2).
//
//	| kindBundle | and for each datagram | its length, as a varint | its bytes |
const kindBundle = PeerKind + 1

// Bundle gathers the datagrams for one address.
type Bundle struct {
	bytes []byte
	// first is the only datagram so far, which isn't copied.
	first []byte
}

// Add emits the earlier datagrams if this one doesn't fit beside them. It may keep the datagram until Flush.
func (b *Bundle) Add(packet []byte, out Emitter) {
	const lengthBytes = 2
	if max(len(b.bytes), 1+lengthBytes+len(b.first))+lengthBytes+len(packet) > MaxBytes {
		b.Flush(out)
	}
	switch {
	case b.first == nil:
		b.first = packet
	case len(b.bytes) == 0:
		b.bytes = append(varint.Append(append(b.bytes, kindBundle), uint64(len(b.first))), b.first...)
		fallthrough
	default:
		b.bytes = append(varint.Append(b.bytes, uint64(len(packet))), packet...)
	}
}

// Flush emits what has gathered.
func (b *Bundle) Flush(out Emitter) {
	if len(b.bytes) > 0 {
		out.Emit(b.bytes)
	} else if b.first != nil {
		out.Emit(b.first)
	}
	b.bytes, b.first = b.bytes[:0], nil
}

// Unbundle passes each datagram of a bundle to take, and any other datagram as it is.
func Unbundle(packet []byte, take func([]byte)) {
	if len(packet) == 0 || packet[0] != kindBundle {
		take(packet)
		return
	}
	for r := varint.NewReader(packet[1:]); r.More(); {
		if one := r.Bytes(); !r.Failed() {
			take(one)
		}
	}
}
