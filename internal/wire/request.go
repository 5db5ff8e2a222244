package wire

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/varint"
)

// kindRequest is the first byte of a request. Lower values began the messages of the first two releases.
const kindRequest = 4

// kindRequestWithBoot takes its place if the client's Boot follows.
const kindRequestWithBoot = 7

// MaxAckWithin is the longest that a client can let a node delay an acknowledgement.
const MaxAckWithin = time.Second

// Op is one operation of a request. It addresses one shard, and has a read, a write, both or neither:
//
//   - A read has Asks set. The node sends its answer under AnswerTag.
//   - A write has a Command. The node sends its outcomes under AckTag, once it has applied the command.
//   - A check that saves after has Asks and SavesEvent set. The node logs the event that is inside the query, and sends
//     both replies.
//   - A check that saves first has Asks and a Command. The node sends one reply, under AckTag. If it could answer
//     the query right after applying the command, the answer follows the outcomes.
//   - A ping has neither. The node replies under AnswerTag, with nothing but the changes of the map since MapSince.
//   - An inquiry is a ping with a Suspect. The node sends no reply, but only news.
type Op struct {
	AnswerTag, AckTag uint64
	Shard             shardmap.ShardID
	// Suspect is a node that owes the client a reply. It travels in the place of Shard.
	Suspect shardmap.NodeID
	// MapSince, in a ping, is a version of the map, or zero. It travels there too.
	MapSince uint32

	Asks bool
	Mode Mode
	// TimeLeft is how long after the request was sent the caller still wants the answer. Zero means no limit.
	TimeLeft time.Duration
	// Query may be empty, which only asks whether the copy is the serving primary.
	Query []byte
	// TakesStandIn, with PrimaryOnly, lets a copy that has every acknowledged write answer once waiting for a primary is of no use.
	TakesStandIn bool

	// TakesCuts says that the client reads Reply.Cuts and Reply.HotKey.
	TakesCuts bool
	// HotKeys counts the hot keys of the read's check, on any node. Cut is the share of such checks that the client is holding back.
	HotKeys uint8
	Cut     Cut
	// Rerouted says that the read has waited in its client, or has asked another copy first.
	Rerouted bool

	Command    []byte
	SavesEvent bool
	// Salt is that of the command which the node builds for SavesEvent.
	Salt uint64
	// Urgent says that a caller is blocked on the write, so the node starts a round for it at once.
	// In a ping, it asks the node not to put off the acknowledgements of the connection's earlier writes.
	Urgent bool
	// Lone says that the client had no other write in flight. If that is true of most writes, the node gathers none.
	// In a fleet, only a write that blocks its caller says so, and the node takes it for urgent unless many do.
	Lone bool
	// AckWithin is how long after the write's arrival the node may delay the acknowledgement, to share a packet.
	AckWithin time.Duration
	// Retry marks a write that a node has refused before, so that it doesn't count as new demand for memory.
	Retry bool
	// FromCheck marks the event of a check that saves after. A node refuses those last.
	FromCheck bool
	// Yields, with FromCheck and a Command, lets a node that is short of time push the write back. It travels in the place of TakesStandIn.
	Yields bool
}

// Writes reports whether the operation changes its shard.
func (o *Op) Writes() bool { return o.SavesEvent || len(o.Command) > 0 }

// SetSlot gives the operation the two tags of a client's slot.
func (o *Op) SetSlot(slot uint32) { o.AnswerTag, o.AckTag = uint64(slot)<<1, uint64(slot)<<1|1 }

// SlotOf undoes SetSlot for the tag of a reply.
func SlotOf(tag uint64) (slot uint64, isAck bool) { return tag >> 1, tag&1 != 0 }

// The bits of an operation's first byte.
const (
	opAsks = 1 << iota
	opCommand
	opSavesEvent
	opUrgent
	opRetry
	opAway // TakesStandIn of a read, Yields of a write, and otherwise the mark of an inquiry
	opFromCheck
	opLone
)

// The byte of a read's mode also holds these. Its highest bit is retired.
const (
	modeBits     = 0x03
	hotKeysShift = 2
	takesCutsBit = 0x10
	hasCutBit    = 0x20
	reroutedBit  = 0x40
)

// wideSaltMark is no salt, but says that the upper 32 bits of one follow, and then its lower 16.
const wideSaltMark = 0x8000

func read16(d *varint.Reader) uint64 { return uint64(d.Byte()) | uint64(d.Byte())<<8 }

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// BeginRequest starts a frame. The caller appends operations, and then passes start to EndFrame.
// sentAt is a reading of the client's monotonic clock.
func BeginRequest(dst []byte, sentAt time.Duration) (out []byte, start int) {
	return beginRequestFrom(dst, 0, sentAt)
}

func beginRequestFrom(dst []byte, boot Boot, sentAt time.Duration) (out []byte, start int) {
	dst, start = BeginFrame(dst)
	if boot != 0 {
		return varint.Append(append(dst, kindRequestWithBoot), uint64(boot), uint64(sentAt.Microseconds())), start
	}
	return binary.AppendUvarint(append(dst, kindRequest), uint64(sentAt.Microseconds())), start
}

// AppendOp appends an operation whose tags came from SetSlot.
func AppendOp(dst []byte, o *Op) []byte { return append(appendOpBeforeCommand(dst, o), o.Command...) }

func appendOpBeforeCommand(dst []byte, o *Op) []byte {
	flags := flagIf(o.Asks, opAsks) | flagIf(len(o.Command) > 0, opCommand) | flagIf(o.SavesEvent, opSavesEvent) |
		flagIf(o.Urgent, opUrgent) | flagIf(o.Retry, opRetry) | flagIf(o.FromCheck, opFromCheck) | flagIf(o.Lone, opLone) |
		flagIf(o.TakesStandIn || o.Yields || o.Suspect != 0, opAway)
	dst = binary.AppendUvarint(append(dst, flags), o.AnswerTag>>1)
	dst = binary.AppendUvarint(dst, cmp.Or(uint64(o.Suspect), uint64(o.MapSince), uint64(o.Shard)))
	if o.Asks {
		microseconds := (min(o.TimeLeft, MaxTimeLeft) + time.Microsecond - 1) / time.Microsecond // rounded up, since zero means no limit
		mode := byte(o.Mode) | o.HotKeys<<hotKeysShift | flagIf(o.TakesCuts, takesCutsBit) | flagIf(o.Cut != 0, hasCutBit) | flagIf(o.Rerouted, reroutedBit)
		dst = binary.AppendUvarint(append(dst, mode), uint64(microseconds))
		if o.Cut != 0 {
			dst = binary.AppendUvarint(dst, uint64(o.Cut))
		}
		dst = append(binary.AppendUvarint(dst, uint64(len(o.Query))), o.Query...)
	}
	if o.Writes() {
		dst = binary.AppendUvarint(dst, uint64(min(o.AckWithin, MaxAckWithin).Milliseconds()))
	}
	if o.SavesEvent {
		if upper := uint32(o.Salt >> 16); upper != 0 {
			dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(dst, wideSaltMark), upper)
		}
		dst = binary.LittleEndian.AppendUint16(dst, uint16(o.Salt))
	}
	if len(o.Command) > 0 {
		dst = binary.AppendUvarint(dst, uint64(len(o.Command)))
	}
	return dst
}

// Request reads the operations of one message from a client. Their queries and commands are views of the message.
type Request struct {
	// SentAt is when the client sent the request, by its own monotonic clock.
	SentAt time.Duration
	Boot   Boot

	ops varint.Reader
}

// Open starts on a message from Reader.Next.
func (r *Request) Open(message []byte) error {
	if len(message) == 0 || message[0] != kindRequest && message[0] != kindRequestWithBoot {
		return ErrMalformed
	}
	*r = Request{ops: varint.NewReader(message[1:])}
	if message[0] == kindRequestWithBoot {
		r.Boot = Boot(r.ops.AtMost(math.MaxUint32))
	}
	r.SentAt = time.Duration(r.ops.AtMost(math.MaxInt64/1000)) * time.Microsecond
	if r.ops.Failed() {
		return ErrMalformed
	}
	return nil
}

// More reports whether an operation is left.
func (r *Request) More() bool { return r.ops.More() }

// Next decodes the next operation into o.
func (r *Request) Next(o *Op) error {
	*o = Op{}
	d := &r.ops
	flags := d.Byte()
	o.SetSlot(uint32(d.AtMost(math.MaxUint32)))
	o.Shard = shardmap.ShardID(d.AtMost(math.MaxUint32))
	o.Asks = flags&opAsks != 0
	o.SavesEvent = flags&opSavesEvent != 0
	o.Urgent = flags&opUrgent != 0
	o.Retry = flags&opRetry != 0
	o.FromCheck = flags&opFromCheck != 0
	o.Lone = flags&opLone != 0 && !o.FromCheck
	o.TakesStandIn = o.Asks && flags&opAway != 0
	o.Yields = !o.Asks && o.FromCheck && flags&opAway != 0
	switch flags {
	case opAway:
		o.Suspect, o.Shard = shardmap.NodeID(o.Shard), 0
	case 0:
		o.MapSince, o.Shard = uint32(o.Shard), 0
	}
	if o.Asks {
		mode := d.Byte()
		o.Mode, o.HotKeys, o.TakesCuts = Mode(mode&modeBits), mode>>hotKeysShift&MaxHotKeys, mode&takesCutsBit != 0
		o.Rerouted = mode&reroutedBit != 0
		o.TimeLeft = time.Duration(d.AtMost(math.MaxInt64/2000)) * time.Microsecond
		if mode&hasCutBit != 0 {
			o.Cut = Cut(d.AtMost(maxCut))
		}
		o.Query = d.Bytes()
	}
	hasCommand := flags&opCommand != 0
	if hasCommand || o.SavesEvent {
		o.AckWithin = time.Duration(d.AtMost(uint64(MaxAckWithin.Milliseconds()))) * time.Millisecond
	}
	if o.SavesEvent {
		if o.Salt = read16(d); o.Salt == wideSaltMark {
			o.Salt = read16(d)<<16 | read16(d)<<32 | read16(d)
		}
	}
	if hasCommand {
		o.Command = d.Bytes()
	}
	contradictory := o.SavesEvent && (hasCommand || !o.Asks) || hasCommand && len(o.Command) == 0
	if d.Failed() || contradictory {
		return ErrMalformed
	}
	return nil
}

// MaxTimeLeft is the longest timeout that is sent. A node accepts it, and adding it to a clock can't overflow.
const MaxTimeLeft = 100 * 365 * 24 * time.Hour
