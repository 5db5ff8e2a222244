package wire

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/wire/codec"
)

// AppendAsV2 appends to dst the messages that mean to a node of version 2 what the requests in frames do. A client
// calls it during a rolling upgrade. Deadlines are lost, and the event of a check travels twice.
func AppendAsV2(dst, frames []byte) []byte {
	for len(frames) > 0 {
		end := PrefixBytes + int(binary.LittleEndian.Uint32(frames))
		var request Request
		var o Op
		for err := request.Open(frames[PrefixBytes:end]); err == nil && request.More(); {
			if err = request.Next(&o); err == nil {
				dst = appendOpAsV2(dst, &o)
			}
		}
		frames = frames[end:]
	}
	return dst
}

func appendOpAsV2(dst []byte, o *Op) []byte {
	switch {
	case o.SavesEvent:
		dst = appendV2(dst, o, v2Write, v2WriteOption(o), o.AckTag, codec.AppendCommandOfQuery(nil, o.Query, o.Salt))
		return appendV2(dst, o, v2Read, byte(o.Mode), o.AnswerTag, o.Query)
	case o.Writes() && o.Asks:
		return appendV2(dst, o, v2Write, v2ThenAsk, o.AckTag, append(codec.AppendBytes(nil, o.Query), o.Command...))
	case o.Writes():
		return appendV2(dst, o, v2Write, v2WriteOption(o), o.AckTag, o.Command)
	case o.Asks:
		return appendV2(dst, o, v2Read, byte(o.Mode), o.AnswerTag, o.Query)
	}
	return appendV2(dst, o, v2Ping, 0, o.AnswerTag, nil)
}

func v2WriteOption(o *Op) byte {
	option := byte(v2Gathered)
	if o.Urgent {
		option = v2Urgent
	} else if ms := min(o.AckWithin, v2MaxAckWithin).Milliseconds(); ms >= v2AckWithin {
		option = byte(ms)
	}
	return option | flagIf(o.FromCheck, v2FromCheck)
}

func appendV2(dst []byte, o *Op, kind, option byte, tag uint64, body []byte) []byte {
	dst, start := BeginFrame(dst)
	dst = binary.AppendUvarint(append(dst, kind, option), tag)
	dst = binary.AppendUvarint(dst, uint64(o.Shard))
	return EndFrame(append(dst, body...), start)
}
