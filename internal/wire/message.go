package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"strconv"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/varint"
)

// ErrMalformed reports a message that can't be decoded.
var ErrMalformed = errors.New("malformed message")

// Mode says which copy may answer a read.
type Mode byte

// The read modes.
const (
	// Primary asks for every write acknowledged before the read began.
	Primary Mode = iota
	// Quorum asks for the same, and lets a secondary answer together with the
	// other one, since the primary seems to be down.
	Quorum
	// Secondary accepts an answer of bounded staleness.
	Secondary
	// PrimaryOnly is Primary, but lets no copy stand in during a handover.
	PrimaryOnly
)

// Role says what kind of copy answered.
type Role byte

// The roles of an answering copy.
const (
	RolePrimary Role = iota
	RoleQuorum
	RoleSecondary
)

// These share the role's byte.
const (
	refusingWritesBit = 0x80
	streamLagBit      = 0x40
	mayMissBit        = 0x20
	forgottenBit      = 0x10
	hotKeyBit         = 0x08
	cutsBit           = 0x04

	roleBits = cutsBit - 1
	// primaryWithOrigin stands for RolePrimary in a reply that has an Origin, or for RoleQuorum if the origin's ID has quorumOriginBit.
	primaryWithOrigin, quorumOriginBit = 3, 1 << 32
)

var roleNames = [...]string{"primary", "quorum", "secondary"}

func (r Role) String() string { return name(roleNames[:], "role", byte(r)) }

// Status is the fate of a request.
type Status byte

// The statuses of a reply. A write may have been logged only after OK or Unknown.
const (
	OK          Status = iota
	NotPrimary         // ask another copy; Reply.Primary may say which
	Unavailable        // this copy can't serve now
	Unknown            // the write may yet commit
	TooStale           // this secondary is too far behind
	Overloaded         // back off and try again
	WrongSchema        // refresh the map and encode again
	Invalid            // trying again won't help
	Forbidden          // the token lacks the right
)

var statusNames = [...]string{
	"ok", "not_primary", "unavailable", "unknown", "too_stale", "overloaded", "wrong_schema", "invalid", "forbidden",
}

func (s Status) String() string { return name(statusNames[:], "status", byte(s)) }

func name(names []string, what string, value byte) string {
	if int(value) < len(names) {
		return names[value]
	}
	return what + " " + strconv.Itoa(int(value))
}

// Rights is the set of things that a connection's token allows.
type Rights uint8

// The rights of a token.
const (
	RightRead Rights = 1 << iota
	RightWrite
	RightAdmin
	RightStream
	RightExtend

	AllRights = RightRead | RightWrite | RightAdmin | RightStream | RightExtend
)

// Has reports whether r includes all of want.
func (r Rights) Has(want Rights) bool { return r&want == want }

// Origin is as in replica.Origin. It is zero if the node doesn't say.
type Origin struct {
	Start uint64
	ID    uint32
}

// Reply answers the request with the same tag.
type Reply struct {
	Tag         uint64
	Status      Status
	Primary     shardmap.NodeID // who the node takes for the primary; 0 if it doesn't know
	Role        Role
	Epoch       uint64
	Position    uint64
	StalenessMs uint32
	// Origin, of a primary's or a quorum's reply, is that of the entries from its Start to Position.
	Origin Origin
	// Congested, with Overloaded, says that the node has too many writes in hand, so that sending fewer would help. With the
	// outcome of a check's event that came apart from its query, it says that the node has no time to spare.
	Congested bool
	// Cuts, of a read with Op.TakesCuts, says which share of the checks with such a timeout the client is to hold back. HotKey says
	// that the read's entity has more than its share of the node's reads.
	Cuts   Cuts
	HotKey bool
	// RefusingWrites, of an answer, says that the shard is turning events away. Of a write, it says
	// that what was refused will be for a while.
	RefusingWrites bool
	// StreamLagMs, of an answer, is how far behind the shard's slowest stream is. It is 0 only if there is none.
	StreamLagMs uint64
	// MayMissConcurrent, of an answer that counts pending events, says that another copy may have counted some that this
	// one doesn't know.
	MayMissConcurrent bool
	// ForgottenUpTo, of outcomes that include codec.Unattributed, is the position after which the shard remembers every
	// batch. It is 0 if the node doesn't say. With it, and no answer in
	// Body, StalenessMs is how long ago that position was.
	ForgottenUpTo uint64
	Body          []byte // if OK, the answer or one outcome an update; else a message for people
}

// AppendReply appends a whole frame.
func AppendReply(dst []byte, r Reply) []byte {
	dst, start := BeginFrame(dst)
	role, hasOrigin := byte(r.Role), r.Role != RoleSecondary && r.Origin.Start != 0
	if hasOrigin {
		role = primaryWithOrigin
	}
	if r.RefusingWrites {
		role |= refusingWritesBit
	}
	if r.StreamLagMs != 0 {
		role |= streamLagBit
	}
	if r.MayMissConcurrent {
		role |= mayMissBit
	}
	if r.ForgottenUpTo != 0 {
		role |= forgottenBit
	}
	role |= flagIf(r.HotKey, hotKeyBit) | flagIf(r.Cuts != Cuts{}, cutsBit)
	dst = append(dst, byte(r.Status), role)
	dst = binary.AppendUvarint(dst, r.Tag)
	dst = binary.AppendUvarint(dst, uint64(r.Primary))
	dst = binary.AppendUvarint(dst, r.Epoch)
	dst = binary.AppendUvarint(dst, r.Position)
	if r.Congested && r.ForgottenUpTo == 0 { // a write's reply then has no other use for this field
		r.StalenessMs = 1
	}
	dst = binary.AppendUvarint(dst, uint64(r.StalenessMs))
	if r.StreamLagMs != 0 {
		dst = binary.AppendUvarint(dst, r.StreamLagMs)
	}
	if r.ForgottenUpTo != 0 {
		dst = binary.AppendUvarint(dst, r.ForgottenUpTo)
	}
	if role&cutsBit != 0 {
		for _, cut := range r.Cuts {
			dst = binary.AppendUvarint(dst, uint64(cut))
		}
	}
	if hasOrigin {
		dst = varint.Append(dst, r.Origin.Start, uint64(r.Origin.ID)|uint64(r.Role)*quorumOriginBit)
	}
	return EndFrame(append(dst, r.Body...), start)
}

// ParseReply decodes a message from Reader.Next. Body is a view of it.
func ParseReply(message []byte) (Reply, error) {
	if len(message) < 2 || Status(message[0]) > Forbidden {
		return Reply{}, ErrMalformed
	}
	d := varint.NewReader(message[2:])
	r := Reply{
		Status:            Status(message[0]),
		Role:              Role(message[1] & roleBits),
		RefusingWrites:    message[1]&refusingWritesBit != 0,
		MayMissConcurrent: message[1]&mayMissBit != 0,
		HotKey:            message[1]&hotKeyBit != 0,
		Tag:               d.Uvarint(),
		Primary:           shardmap.NodeID(d.AtMost(math.MaxUint32)),
		Epoch:             d.Uvarint(),
		Position:          d.Uvarint(),
		StalenessMs:       uint32(d.AtMost(math.MaxUint32)),
	}
	if message[1]&streamLagBit != 0 {
		r.StreamLagMs = d.Uvarint()
	}
	if message[1]&forgottenBit != 0 {
		r.ForgottenUpTo = d.Uvarint()
	}
	if message[1]&cutsBit != 0 {
		for i := range r.Cuts {
			r.Cuts[i] = Cut(d.AtMost(maxCut))
		}
	}
	if r.Role == primaryWithOrigin {
		start, id := d.Uvarint(), d.AtMost(quorumOriginBit|math.MaxUint32)
		r.Role, r.Origin = Role(id/quorumOriginBit), Origin{Start: start, ID: uint32(id)}
		if r.Origin.Start == 0 {
			d.Fail()
		}
	}
	if d.Failed() {
		return Reply{}, ErrMalformed
	}
	if r.Status == Overloaded || r.Status == OK && r.Role == RolePrimary && r.ForgottenUpTo == 0 && r.StalenessMs == 1 {
		r.Congested, r.StalenessMs = r.StalenessMs == 1, 0
	}
	r.Body = d.Rest()
	return r, nil
}
