package replica

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/varint"
)

// ReadNodeID reads a node's ID.
func ReadNodeID(r *varint.Reader) NodeID { return NodeID(r.AtMost(math.MaxUint32)) }

// ReadGroup reads a group's ID.
func ReadGroup(r *varint.Reader) shardmap.ShardID {
	return shardmap.ShardID(r.AtMost(uint64(shardmap.Catalog)))
}

// Append encodes the position.
func (p Position) Append(dst []byte) []byte {
	return varint.Append(dst, uint64(p.Epoch), uint64(p.Index))
}

// ReadPosition decodes a position.
func ReadPosition(r *varint.Reader) Position { return Position{Epoch(r.Uvarint()), Index(r.Uvarint())} }

// AppendVoters encodes a list of nodes. A swap adds three to the list: a zero, which is no node's ID, and its two voters.
func AppendVoters(dst []byte, voters []NodeID, swap Swap) []byte {
	if swap != (Swap{}) {
		voters = append(slices.Clip(voters), 0, swap.Out, swap.In)
	}
	dst = varint.Append(dst, uint64(len(voters)))
	for _, id := range voters {
		dst = varint.Append(dst, uint64(id))
	}
	return dst
}

// ReadVoters decodes a list of nodes. An empty one is nil.
func ReadVoters(r *varint.Reader) (voters []NodeID, swap Swap) {
	for range r.Count() {
		voters = append(voters, ReadNodeID(r))
	}
	if n := len(voters) - 3; n > 0 && voters[n] == 0 {
		voters, swap = voters[:n:n], Swap{voters[n+1], voters[n+2]}
		if swap.Out == swap.In || !slices.Contains(voters, swap.Out) || !slices.Contains(voters, swap.In) {
			r.Fail()
		}
	}
	return voters, swap
}

func (r Membership) append(dst []byte) []byte {
	return AppendVoters(r.Since.Append(dst), r.Voters, r.Swap)
}

func readMembership(r *varint.Reader) Membership {
	membership := Membership{Since: ReadPosition(r)}
	membership.Voters, membership.Swap = ReadVoters(r)
	return membership
}

// Append encodes the base.
func (b Base) Append(dst []byte) []byte {
	return b.Membership.append(varint.Append(b.Position.Append(dst), uint64(b.Stamp)))
}

// ReadBase decodes a base.
func ReadBase(r *varint.Reader) Base {
	return Base{ReadPosition(r), int64(r.Uvarint()), readMembership(r)}
}

// Append encodes the message without its sender and receiver. No entry may be evicted.
func (m *Message) Append(dst []byte) []byte {
	flags := varint.Flags(m.Refused, m.Released, m.Leads, m.Membership != nil, m.Token != 0, m.HasEnd, m.IsWhole)
	dst = varint.Append(dst, uint64(m.Kind), uint64(m.Group), flags, uint64(m.Trust), uint64(m.Successor),
		uint64(m.Epoch), uint64(m.Commit), m.Nonce, uint64(len(m.Entries)))
	dst = m.End.Append(m.Prev.Append(dst))
	if m.Membership != nil {
		dst = m.Membership.append(dst)
	}
	if m.Token != 0 {
		dst = varint.Append(dst, m.Token)
	}
	for i := range m.Entries {
		e := &m.Entries[i]
		dst = varint.Append(dst, uint64(e.Epoch), uint64(e.Stamp), uint64(len(e.Data)))
		dst = AppendVoters(append(dst, e.Data...), e.Voters, e.Swap)
	}
	return dst
}

// Read decodes a message. Its entries are appended to pool, which it returns,
// and their data are views of the input.
func (m *Message) Read(r *varint.Reader, pool []Entry) []Entry {
	var hasMembership, hasToken bool
	m.Kind, m.Group = Kind(r.AtMost(uint64(Stored-1))), ReadGroup(r)
	r.Flags(&m.Refused, &m.Released, &m.Leads, &hasMembership, &hasToken, &m.HasEnd, &m.IsWhole)
	m.Trust, m.Successor = Trust(r.AtMost(uint64(Trusted))), ReadNodeID(r)
	m.Epoch, m.Commit, m.Nonce = Epoch(r.Uvarint()), Index(r.Uvarint()), r.Uvarint()
	count := r.Count()
	m.Prev, m.End = ReadPosition(r), ReadPosition(r)
	if hasMembership {
		membership := readMembership(r)
		m.Membership = &membership
	}
	if hasToken {
		m.Token = r.Uvarint()
	}
	first := len(pool)
	for i := 0; i < count && r.More(); i++ {
		position := Position{Epoch(r.AtMost(uint64(m.Epoch))), m.Prev.Index + 1 + Index(i)}
		e := Entry{Position: position, Stamp: int64(r.Uvarint()), Data: slices.Clip(r.Bytes())}
		e.Voters, e.Swap = ReadVoters(r)
		pool = append(pool, e)
	}
	m.Entries = pool[first:]
	if len(m.Entries) != count {
		r.Fail()
	}
	return pool
}
