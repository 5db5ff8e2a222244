package engine

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// A stream can move to a mirror: another topic with the same records and timestamps, but its own offsets. The consumer starts the
// mirror early enough for the slowest shard, so each shard sees again some records that it has taken. It knows most by their IDs.
// The others are older than any record that the first topic could still have brought in time.

// streamTimes has, by the ID of a stream, what a move needs to know of it. It is empty before RulesV5.
type streamTimes map[uint64]streamTime

type streamTime struct {
	// newest is the latest time of an event that the stream has brought. A mirror that lacks a record of then is behind.
	newest int64
	// movedAt, of a mirror, is the time up to which the shard had taken the first topic.
	movedAt int64
}

func (t *streamTimes) set(stream uint64, times streamTime) {
	if *t == nil {
		*t = streamTimes{}
	}
	(*t)[stream] = times
}

func (st *onceState) noteNewestOf(stream uint64, time int64) {
	if held := st.streamTimes[stream]; time > held.newest && st.rules >= codec.RulesV5 {
		st.streamTimes.set(stream, streamTime{time, held.movedAt})
	}
}

// moveStream applies a command of codec.KindMoveStream.
func (st *onceState) moveStream(mirror *codec.Stream, replaces uint64) codec.Outcome {
	s := &st.streams
	i := slices.IndexFunc(s.list, func(held codec.Stream) bool { return held.Name == mirror.Name })
	if i < 0 || s.list[i].ID != replaces || replaces == mirror.ID {
		return st.openStream(mirror, replaces, nil)
	}
	return st.openStream(mirror, replaces, func(first *codec.Stream) {
		held := st.streamTimes[first.ID]
		st.streamTimes.set(mirror.ID, streamTime{held.newest, max(first.Clock(), held.movedAt)})
		st.streamRepeats.move(first.ID, mirror.ID)
		mirror.Since = first.Since
		s.repeats[i].upTo = max(s.repeats[i].upTo, st.stamp+maxEarliness)
	})
}

// wasTakenBeforeMove reports whether an event is from the part of a mirror that the shard had taken, or rejected as late, from the
// first topic. clock is that of its partition, and isForgotten says that its ID may be.
func wasTakenBeforeMove(time, clock, movedAt int64, isForgotten bool) bool {
	return clock < movedAt && (time < movedAt-maxStreamLateness || isForgotten && time < movedAt-maxLateness)
}

func (st *onceState) dropRetiredTimes() {
	maps.DeleteFunc(st.streamTimes, func(stream uint64, _ streamTime) bool { return !st.hasPartition(codec.PartitionRef{Stream: stream}) })
	maps.DeleteFunc(st.streamRepeats, func(stream uint64, _ repeatTimes) bool { return !st.hasPartition(codec.PartitionRef{Stream: stream}) })
}

func (t *streamTimes) appendTo(dst []byte) []byte {
	for _, stream := range slices.Sorted(maps.Keys(*t)) {
		dst = codec.AppendTime(codec.AppendTime(binary.LittleEndian.AppendUint64(dst, stream), (*t)[stream].newest), (*t)[stream].movedAt)
	}
	return dst
}

func (t *streamTimes) read(r *codec.Reader) {
	for r.More() {
		t.set(r.Uint64(), streamTime{r.Time(), r.Time()})
	}
}
