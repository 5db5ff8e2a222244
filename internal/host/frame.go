package host

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Frame is what one step sends to one node: a heartbeat, a shard's pending events, or messages of any groups.
type Frame struct {
	From, To    shardmap.NodeID
	Incarnation uint64
	Known       []Known
	Heartbeat   *Heartbeat
	Messages    []replica.Message
	// DeferSync lets the receiver put off the fsync for these entries until its own next round.
	DeferSync bool
	// Pending is sent only once every node has RulesV3.
	Pending *PendingTransfer

	entries []replica.Entry
}

// AppendHead encodes all but the messages, which follow it to the end of the
// frame. From and To are known from the connection.
func (f *Frame) AppendHead(dst []byte) []byte {
	dst = varint.Append(dst, f.Incarnation, varint.Flags(f.Heartbeat != nil, f.DeferSync, f.Pending != nil), uint64(len(f.Known)))
	for _, k := range f.Known {
		dst = varint.Append(dst, uint64(k.Node), k.Incarnation)
	}
	if f.Heartbeat != nil {
		dst = f.Heartbeat.append(dst)
	}
	if f.Pending != nil {
		dst = f.Pending.append(dst)
	}
	return dst
}

// Release empties the frame, and lets go of the input that it was decoded from. It keeps its slices for the next Decode.
func (f *Frame) Release() {
	f.Known, f.Messages, f.entries = f.Known[:0], emptied(f.Messages), emptied(f.entries)
	f.Heartbeat, f.Pending = nil, nil
}

// Decode fills in all but From and To, reusing the frame's slices. Entries' data are views of the input.
func (f *Frame) Decode(data []byte) error {
	var hasHeartbeat, hasPending bool
	r := varint.NewReader(data)
	f.Incarnation = r.Uvarint()
	r.Flags(&hasHeartbeat, &f.DeferSync, &hasPending)
	f.Release()
	for range r.Count() {
		f.Known = append(f.Known, Known{replica.ReadNodeID(&r), r.Uvarint()})
	}
	if hasHeartbeat {
		f.Heartbeat = readHeartbeat(&r)
	}
	if hasPending {
		f.Pending = readPendingTransfer(&r)
	}
	for r.More() {
		f.Messages = append(f.Messages, replica.Message{})
		f.entries = f.Messages[len(f.Messages)-1].Read(&r, f.entries)
	}
	return r.Err()
}

func (b *Heartbeat) append(dst []byte) []byte {
	memory := b.Room.Memory
	flags := varint.Flags(b.Needed, b.Urgent, b.Fit, b.CaughtUp, memory == pressure.Full, b.Room.DiskFull,
		memory == pressure.Moderate, memory == pressure.Severe, b.Slow, b.FindsYouSlow)
	dst = varint.Append(dst, flags, b.Nonce, uint64(b.SentAt), uint64(b.WallMs),
		b.EchoNonce, uint64(b.EchoAt), uint64(b.Held), b.MapVersion, b.Yours, uint64(len(b.Supports)))
	for _, s := range b.Supports {
		dst = varint.Append(dst, uint64(s.Group), uint64(s.Epoch))
	}
	dst = varint.Append(dst, uint64(len(b.Claims)))
	for _, c := range b.Claims {
		dst = varint.Append(dst, uint64(c.Group), uint64(c.Epoch), uint64(c.Applied), uint64(c.Commit), varint.Flags(c.Leased))
	}
	return dst
}

func readHeartbeat(r *varint.Reader) *Heartbeat {
	b := &Heartbeat{}
	var moderate, severe, full bool
	r.Flags(&b.Needed, &b.Urgent, &b.Fit, &b.CaughtUp, &full, &b.Room.DiskFull, &moderate, &severe, &b.Slow, &b.FindsYouSlow)
	switch {
	case full:
		b.Room.Memory = pressure.Full
	case severe:
		b.Room.Memory = pressure.Severe
	case moderate:
		b.Room.Memory = pressure.Moderate
	}
	b.Nonce, b.SentAt, b.WallMs = r.Uvarint(), replica.Instant(r.Uvarint()), int64(r.Uvarint())
	b.EchoNonce, b.EchoAt, b.Held = r.Uvarint(), replica.Instant(r.Uvarint()), replica.Instant(r.Uvarint())
	b.MapVersion, b.Yours = r.Uvarint(), r.Uvarint()
	b.Supports = make([]Support, r.Count())
	for i := range b.Supports {
		b.Supports[i] = Support{replica.ReadGroup(r), replica.Epoch(r.Uvarint())}
	}
	b.Claims = make([]replica.Claim, r.Count())
	for i := range b.Claims {
		c := &b.Claims[i]
		c.Group, c.Epoch = replica.ReadGroup(r), replica.Epoch(r.Uvarint())
		c.Applied, c.Commit = replica.Index(r.Uvarint()), replica.Index(r.Uvarint())
		r.Flags(&c.Leased)
	}
	return b
}
