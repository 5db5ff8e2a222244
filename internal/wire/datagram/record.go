// Package datagram carries the binary protocol's frames in sealed UDP datagrams, so that a client needs one socket and one
// TLS handshake for a whole cluster. It is pure: its callers own the sockets and the clocks.
//
// The keys follow DTLS 1.3's resumption (RFC 9147). A ticket holds a secret (ticket.go), a stateless cookie proves the
// client's address (listener.go), and both, with a key exchange, give a channel one key for each direction (record.go). A channel delivers each
// byte once and in order (stream.go), so packages client and serve treat it as they treat a connection.
// docs/internals/datagrams.md describes every byte.
package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// MaxBytes bounds a datagram. It fits IPv6's smallest MTU, so none is fragmented.
const MaxBytes = 1200

const (
	prefixBytes = 1 + 8             // the kind and the channel
	sealBytes   = 12 + 16           // AES-GCM's nonce and tag
	headBytes   = 4 + 1 + 8 + 8 + 8 // a record without its data
	// room is how many of a stream's bytes a datagram holds.
	room = MaxBytes - prefixBytes - sealBytes - headBytes
)

// The kinds of datagram.
const (
	kindHello byte = 1 + iota
	kindCookie
	kindWelcome
	kindData
	kindReset
)

// The flags of a record.
const (
	flagConfirm byte = 1 << iota // asks for a datagram in return, at once
	flagResend                   // asks for the unconfirmed bytes again
	flagClose
	// A client's flagRepair asks for a datagram in return if the node has unconfirmed bytes, or has got new ones. That
	// datagram has the flag too, and in the second case also flagMended.
	flagRepair
	flagMended
)

// ID names a channel. The client draws it at random, so only someone who sees the channel's datagrams knows it.
type ID uint64

// IDOf returns the channel that a datagram claims to belong to. The start of a datagram is enough.
func IDOf(packet []byte) (id ID, ok bool) {
	if len(packet) < prefixBytes || len(packet) > MaxBytes {
		return 0, false
	}
	return ID(binary.LittleEndian.Uint64(packet[1:])), true
}

func appendPrefix(dst []byte, kind byte, id ID) []byte {
	return binary.LittleEndian.AppendUint64(append(dst, kind), uint64(id))
}

// record is the sealed part of a datagram.
type record struct {
	flags  byte
	wallMs int64
	// offset is where data begins in the sender's stream, and received is how much of the other stream the sender has.
	offset, received uint64
	data             []byte
}

// newAEAD derives a key for one use of a secret. Nonces are random, since a counter would repeat in a cloned or restored machine.
func newAEAD(secret []byte, use string) cipher.AEAD {
	block := must(aes.NewCipher(must(hkdf.Key(sha256.New, secret, nil, "lately datagram 1 "+use, 32))))
	return must(cipher.NewGCMWithRandomNonce(block))
}

// must is for calls that fail only on a key of the wrong size.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// keys seals and opens the records of one end of a channel.
type keys struct {
	sealing, opening cipher.AEAD
	sealed           uint32
	opened           replayWindow
	// tables are those of the two AEADs.
	tables [2]extent
}

// share is one end's X25519 public key. The private one is only ever in memory: a node's until it stops, and a client's
// until it has no more use for its ticket. So a recording stays secret even if the nodes' key leaks later, and with it the tickets.
type share [32]byte

func newPrivateKey() *ecdh.PrivateKey { return must(ecdh.X25519().GenerateKey(rand.Reader)) }

func shareOf(key *ecdh.PrivateKey) share { return share(key.PublicKey().Bytes()) }

// agree appends the result of the key exchange to a ticket's secret. It fails for a share that would make that result predictable.
func agree(ticketSecret []byte, own *ecdh.PrivateKey, other share) (secret []byte, ok bool) {
	shared, err := own.ECDH(must(ecdh.X25519().NewPublicKey(other[:])))
	return slices.Concat(ticketSecret, shared), err == nil
}

// transcript is all that two ends have said while they opened a channel.
type transcript struct {
	node                   shardmap.NodeID
	id                     ID
	cookie                 cookie
	nodeShare, clientShare share
}

// clientKeys returns the client's keys. The cookie makes them differ in each process, and at each address of the client.
func clientKeys(secret []byte, t transcript) keys {
	channel := binary.LittleEndian.AppendUint64(nil, uint64(t.node))
	channel = slices.Concat(binary.LittleEndian.AppendUint64(channel, uint64(t.id)), t.cookie[:], t.nodeShare[:], t.clientShare[:])
	sealing, opening := newAEAD(secret, "client "+string(channel)), newAEAD(secret, "node "+string(channel))
	return keys{sealing: sealing, opening: opening, tables: [2]extent{tablesOf(sealing), tablesOf(opening)}}
}

func nodeKeys(secret []byte, t transcript) keys {
	k := clientKeys(secret, t)
	return keys{sealing: k.opening, opening: k.sealing, tables: k.tables}
}

// spent reports whether the key has sealed as many records as random nonces allow.
func (k *keys) spent() bool { return k.sealed == math.MaxUint32 }

// seal appends a record to a datagram's clear part, which it also authenticates. It builds the record in scratch.
func (k *keys) seal(clearPart, scratch []byte, r record) []byte {
	k.sealed++
	plain := append(binary.LittleEndian.AppendUint32(scratch[:0], k.sealed), r.flags)
	for _, field := range [...]uint64{uint64(r.wallMs), r.offset, r.received} {
		plain = binary.LittleEndian.AppendUint64(plain, field)
	}
	return k.sealing.Seal(clearPart, nil, append(plain, r.data...), clearPart)
}

// open decrypts the record at packet[start:] into scratch. It refuses one that is forged, or that it has opened before.
func (k *keys) open(packet []byte, start int, scratch []byte) (r record, ok bool) {
	plain, err := k.opening.Open(scratch[:0], nil, packet[start:], packet[:start])
	le := binary.LittleEndian
	if err != nil || len(plain) < headBytes || !k.opened.admit(le.Uint32(plain)) {
		return r, false
	}
	return record{plain[4], int64(le.Uint64(plain[5:])), le.Uint64(plain[13:]), le.Uint64(plain[21:]), plain[headBytes:]}, true
}

const windowSize = 64

// replayWindow remembers which of the last windowSize records have come, as in RFC 9147, section 4.5.1.
type replayWindow struct {
	newest uint32
	seen   uint64 // bit i stands for newest-i
}

// admit notes an authentic record's number, and reports whether it is new.
func (w *replayWindow) admit(number uint32) bool {
	if number > w.newest {
		w.seen <<= number - w.newest
		w.newest = number
	}
	bit := uint64(1) << (w.newest - number) // zero beyond the window
	isNew := bit&^w.seen != 0
	w.seen |= bit
	return isNew
}
