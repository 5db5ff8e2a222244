package wire

import (
	"math"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/varint"
)

// This file lets a node serve clients of version 2 during a rolling upgrade. Each of their messages is one operation:
//
//	kind u8 | option u8 | tag varint | shard varint | query or command
//
// Replies have the same format in both versions.

// The kinds of message in version 2.
const (
	v2Read = iota + 1
	v2Write
	v2Ping
)

// The options of a write in version 2. That of a read is its Mode, or v2PairRead.
const (
	v2Gathered = iota
	v2Urgent
	v2ThenAsk
	// v2AckWithin and all higher options are a number of milliseconds, up to v2MaxAckWithin.
	v2AckWithin
	// v2FromCheck may be added to any of them.
	v2FromCheck = 0x80

	v2MaxAckWithin = 100 * time.Millisecond
	v2PairRead     = 4
)

func parseV2(o *Op, message []byte) error {
	d := varint.NewReader(message)
	kind := d.Byte()
	option := d.Byte()
	o.AnswerTag = d.Uvarint()
	o.AckTag = o.AnswerTag
	o.Shard = shardmap.ShardID(d.AtMost(math.MaxUint32))
	switch {
	case kind == v2Ping && option == 0:
	case kind == v2Read && option == v2PairRead:
		// The client takes a whole answer in place of the half that it asked for.
		o.Asks, o.Mode, o.Hedge, o.Query = true, Quorum, true, d.Rest()
	case kind == v2Read && Mode(option) <= PrimaryOnly:
		o.Asks, o.Mode, o.Query = true, Mode(option), d.Rest()
	case kind == v2Write:
		parseV2Write(o, option, &d)
		if len(o.Command) == 0 {
			return ErrMalformed
		}
	default:
		return ErrMalformed
	}
	if d.Failed() {
		return ErrMalformed
	}
	return nil
}

func parseV2Write(o *Op, option byte, d *varint.Reader) {
	o.FromCheck = option&v2FromCheck != 0
	switch option &^= v2FromCheck; option {
	case v2Gathered:
	case v2Urgent:
		o.Urgent = true
	case v2ThenAsk:
		o.Urgent, o.Asks, o.Query = true, true, d.Bytes()
	default:
		o.AckWithin = min(time.Duration(option)*time.Millisecond, v2MaxAckWithin)
	}
	o.Command = d.Rest()
}
