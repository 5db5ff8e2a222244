package replicaset

import (
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/refcount"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Frame is what one step sends to one node: a heartbeat, a ping, tails, debts, a KeptAnswer, or messages of any groups.
type Frame struct {
	From, To    shardmap.NodeID
	Incarnation uint64
	Known       []Known
	Watermarks  Watermarks
	Heartbeat   *Heartbeat
	// SharesPacket asks the shell to send a heartbeat with the messages of its step, on their connection. It isn't encoded.
	SharesPacket bool
	Messages     []replica.Message
	// DeferSync lets the receiver put off the fsync for these entries until its own next round.
	DeferSync  bool
	Tails      tail.Messages
	KeptAnswer *KeptAnswer
	Owed       []owed.Message
	// Ping, unless it is zero, is the sender's time. The receiver sends that back at once, as Pong.
	Ping, Pong replica.Instant

	// entries backs the messages' lists of entries. input is what a received frame was decoded from.
	entries []replica.Entry
	input   *refcount.Buffer
	// tailBytes backs the batches of the Forwards.
	tailBytes []byte
}

var spareFrames = sync.Pool{New: func() any { return new(Frame) }}

// NewFrame returns an empty frame.
func NewFrame() *Frame { return spareFrames.Get().(*Frame) }

// ShowsLife reports whether the frame is a heartbeat, a ping, a tail.Forward or the reply to one. Those never wait for a round, or behind entries.
func (f *Frame) ShowsLife() bool {
	return f.Heartbeat != nil || f.Ping != 0 || f.Pong != 0 || len(f.Tails.Forwards)+len(f.Tails.Confirms) > 0
}

// add appends a message, with a copy of its list of entries.
func (f *Frame) add(m replica.Message) {
	first := len(f.entries)
	f.entries = append(f.entries, m.Entries...)
	m.Entries = f.entries[first:]
	f.Messages = append(f.Messages, m)
}

// AppendHead encodes all but the messages, which follow it to the end of the
// frame. From and To are known from the connection.
func (f *Frame) AppendHead(dst []byte) []byte {
	const retired = false
	hasPing := f.Ping != 0 || f.Pong != 0
	hasWatermarks := f.Watermarks != Watermarks{}
	flags := varint.Flags(f.Heartbeat != nil, f.DeferSync, retired, !f.Tails.IsEmpty(), hasPing, retired, retired, f.KeptAnswer != nil, hasWatermarks, len(f.Owed) > 0)
	dst = varint.Append(dst, f.Incarnation, flags, uint64(len(f.Known)))
	for _, k := range f.Known {
		dst = varint.Append(dst, uint64(k.Node), k.Incarnation)
	}
	if hasWatermarks {
		dst = f.Watermarks.append(dst)
	}
	if f.Heartbeat != nil {
		dst = f.Heartbeat.append(dst)
	}
	if !f.Tails.IsEmpty() {
		dst = f.Tails.Append(dst)
	}
	if hasPing {
		dst = varint.Append(dst, uint64(f.Ping), uint64(f.Pong))
	}
	if f.KeptAnswer != nil {
		dst = f.KeptAnswer.append(dst)
	}
	if len(f.Owed) > 0 {
		dst = varint.Append(dst, uint64(len(f.Owed)))
	}
	for i := range f.Owed {
		dst = f.Owed[i].Append(dst)
	}
	return dst
}

// Recycle ends the use of a frame that has been sent, or that Host.Receive has handled. A frame may also just be dropped.
func (f *Frame) Recycle() {
	if f.input != nil {
		f.input.Release()
	} else {
		for i := range f.Messages {
			replica.ReleaseEntries(f.Messages[i].Entries)
		}
	}
	if cap(f.tailBytes) > flow.FullBytes {
		f.tailBytes = nil
	}
	tails := tail.Messages{Forwards: emptied(f.Tails.Forwards), Confirms: f.Tails.Confirms[:0]}
	*f = Frame{Known: f.Known[:0], Messages: emptied(f.Messages), Tails: tails, entries: emptied(f.entries), tailBytes: f.tailBytes[:0]}
	spareFrames.Put(f)
}

// Decode fills in an empty frame, but for From and To. It copies the data.
func (f *Frame) Decode(data []byte) error {
	f.input = refcount.Clone(data)
	var hasHeartbeat, hasHandover, hasTails, hasPing, hasDeposits, hasKeptAnswer, hasWatermarks, hasOwed bool
	r := varint.NewReader(f.input.Bytes)
	f.Incarnation = r.Uvarint()
	r.Flags(&hasHeartbeat, &f.DeferSync, &hasHandover, &hasTails, &hasPing, &hasDeposits, new(bool), &hasKeptAnswer, &hasWatermarks, &hasOwed)
	if hasHandover || hasDeposits { // a node of RulesV7 may send those for a moment after its start, each in a frame of its own
		return nil
	}
	for range r.Count() {
		f.Known = append(f.Known, Known{replica.ReadNodeID(&r), r.Uvarint()})
	}
	if hasWatermarks {
		f.Watermarks.read(&r)
	}
	if hasHeartbeat {
		f.Heartbeat = readHeartbeat(&r)
	}
	if hasTails {
		f.Tails.Read(&r)
	}
	if hasPing {
		f.Ping, f.Pong = replica.Instant(r.Uvarint()), replica.Instant(r.Uvarint())
	}
	if hasKeptAnswer {
		f.KeptAnswer = readKeptAnswer(&r)
	}
	if hasOwed {
		for range r.Count() {
			f.Owed = append(f.Owed, owed.ReadMessage(&r))
		}
	}
	for r.More() {
		f.Messages = append(f.Messages, replica.Message{})
		f.entries = f.Messages[len(f.Messages)-1].Read(&r, f.entries)
	}
	for i := range f.Messages {
		for j := range f.Messages[i].Entries {
			f.Messages[i].Entries[j].Buffer = f.input
		}
	}
	return r.Err()
}

func (b *Heartbeat) append(dst []byte) []byte {
	memory := b.Room.Memory
	flags := varint.Flags(b.Needed, b.Urgent, b.Fit, b.CaughtUp, memory == pressure.Full, b.Room.DiskFull,
		memory == pressure.Moderate, memory == pressure.Severe, b.Slow, b.FindsYouSlow, b.Behind, false,
		b.CommitsLate, b.CannotDialYou, b.PortInDoubt, b.Room.AwaitsMerges, b.Boot != 0, b.Holder != 0, b.WantsProbes, true, b.OwnCaughtUp,
		len(b.Backlogs) > 0, b.Room.IsOutgrown, len(b.Sizes) > 0) // a node ignores the flags that it doesn't know
	dst = varint.Append(dst, flags, b.Nonce, uint64(b.SentAt), uint64(b.WallMs),
		b.EchoNonce, uint64(b.EchoAt), uint64(b.Held), b.MapVersion, b.Yours, uint64(len(b.Supports)))
	for _, s := range b.Supports {
		dst = varint.Append(dst, uint64(s.Group), uint64(s.Epoch))
	}
	dst = varint.Append(dst, uint64(len(b.Claims)))
	for _, c := range b.Claims {
		dst = varint.Append(dst, uint64(c.Group), uint64(c.Epoch), uint64(c.Applied), uint64(c.Commit), varint.Flags(c.Leased, c.RefusingWrites, c.Revocable, c.IsWhole))
	}
	if b.Boot != 0 {
		dst = varint.Append(dst, uint64(b.Boot))
	}
	if b.Holder != 0 {
		dst = varint.Append(dst, uint64(b.Holder))
	}
	dst = varint.Append(dst, b.Vacancies)
	if len(b.Backlogs) > 0 {
		dst = varint.Append(dst, uint64(len(b.Backlogs)))
	}
	for i := range b.Backlogs {
		dst = b.Backlogs[i].append(dst)
	}
	if len(b.Sizes) > 0 {
		dst = varint.Append(dst, uint64(len(b.Sizes)))
	}
	for _, s := range b.Sizes {
		dst = varint.Append(dst, uint64(s.Group), uint64(s.Bytes), uint64(s.DataBytes), uint64(s.At))
	}
	return dst
}

func readHeartbeat(r *varint.Reader) *Heartbeat {
	b := &Heartbeat{}
	var moderate, severe, full, hasBoot, hasHolder, hasVacancies, hasBacklogs, hasSizes bool
	r.Flags(&b.Needed, &b.Urgent, &b.Fit, &b.CaughtUp, &full, &b.Room.DiskFull, &moderate, &severe, &b.Slow, &b.FindsYouSlow, &b.Behind, new(bool),
		&b.CommitsLate, &b.CannotDialYou, &b.PortInDoubt, &b.Room.AwaitsMerges, &hasBoot, &hasHolder, &b.WantsProbes, &hasVacancies, &b.OwnCaughtUp,
		&hasBacklogs, &b.Room.IsOutgrown, &hasSizes)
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
		r.Flags(&c.Leased, &c.RefusingWrites, &c.Revocable, &c.IsWhole)
	}
	if hasBoot {
		b.Boot = wire.Boot(r.Uvarint())
	}
	if hasHolder {
		b.Holder = tail.Holder(r.Uvarint())
	}
	if hasVacancies {
		b.Vacancies = r.Uvarint()
	}
	if hasBacklogs {
		for range r.Count() {
			b.Backlogs = append(b.Backlogs, readBacklog(r))
		}
	}
	if hasSizes {
		for range r.Count() {
			b.Sizes = append(b.Sizes, CopySize{replica.ReadGroup(r), int64(r.Uvarint()), int64(r.Uvarint()), replica.Index(r.Uvarint())})
		}
	}
	return b
}
