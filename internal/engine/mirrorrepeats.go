package engine

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// An ID ages from its event's first try, and a duplicate may have a later time. When a mirror brings such a duplicate again, its
// ID can be gone although its time looks recent, so the shard takes it for new. The shard can't tell it from a record that the
// first topic never delivered. It saves the event, and marks its entity.

// streamRepeats has, by the ID of a stream, the times of the duplicates that it has brought. It is empty before RulesV6.
type streamRepeats map[uint64]repeatTimes

type repeatTimes struct {
	newest     int64
	beforeMove int64 // of a mirror: newest, as of the move
}

func (s *streamRepeats) set(stream uint64, times repeatTimes) {
	if *s == nil {
		*s = streamRepeats{}
	}
	(*s)[stream] = times
}

// noteRepeat follows an update whose ID the shard has recognised.
func (st *onceState) noteRepeat(stream uint64, time int64) {
	if held := st.streamRepeats[stream]; time > held.newest && st.rules >= codec.RulesV6 {
		st.streamRepeats.set(stream, repeatTimes{time, held.beforeMove})
	}
}

func (s *streamRepeats) move(first, mirror uint64) {
	if held, found := (*s)[first]; found {
		s.set(mirror, repeatTimes{held.newest, held.newest})
	}
}

// doubtRepeat follows the saving of an update from the part of a mirror that the shard may have taken from the first topic.
func (st *store) doubtRepeat(stream uint64, u *update) {
	if u.time <= st.streamRepeats[stream].beforeMove && st.rules >= codec.RulesV6 {
		st.markPossibleRepeat(u.key, codec.Period{From: u.time, To: u.time + 1})
	}
}

func (s *streamRepeats) appendTo(dst []byte) []byte {
	for _, stream := range slices.Sorted(maps.Keys(*s)) {
		dst = codec.AppendTime(codec.AppendTime(binary.LittleEndian.AppendUint64(dst, stream), (*s)[stream].newest), (*s)[stream].beforeMove)
	}
	return dst
}

func (s *streamRepeats) read(r *codec.Reader) {
	for r.More() {
		s.set(r.Uint64(), repeatTimes{r.Time(), r.Time()})
	}
}
