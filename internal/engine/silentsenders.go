package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// A ShardMark stands for pending events that may have been lost with every copy that knew them. Nobody knows their entities, so the
// period is incomplete for all entities. A repair of all entities ends that, and so do streams that carry all events. Under RulesV6 a
// mark names the senders that were Silent, and an answer from each ends it too.
type ShardMark struct {
	Silent codec.Roster
	codec.Period
}

// shardMarks has one mark for each failure, oldest first.
type shardMarks []ShardMark

// Past maxShardMarks the oldest two become one, which only a repair ends.
const maxShardMarks = 16

func (s *shardMarks) appendTo(dst []byte) []byte {
	for _, mark := range *s {
		dst = mark.AppendTo(mark.Silent.AppendTo(dst))
	}
	return dst
}

func (s *shardMarks) read(r *codec.Reader) {
	for len(r.Rest()) > 0 && len(*s) < maxShardMarks {
		*s = append(*s, ShardMark{r.Roster(), r.Period()})
	}
}

// within returns the shortest period that covers what the marks have of p.
func (s *shardMarks) within(p codec.Period) (hull codec.Period) {
	for _, mark := range *s {
		if mark.Overlaps(p) {
			hull = hull.Hull(mark.Intersect(p))
		}
	}
	return hull
}

func (s *shardMarks) dropEnded() {
	*s = slices.DeleteFunc(*s, func(mark ShardMark) bool { return len(mark.Silent) == 0 || mark.Empty() })
}

// notePending applies a command of KindNotePending.
func (st *store) notePending(note codec.PendingNote) codec.Outcome {
	if note.Settled {
		st.settledAt = settledAt(st.stamp)
	} else if len(note.Silent)+len(note.Answered) == 0 && st.rules >= codec.RulesV7 {
		st.awaitMark()
	}
	if note.Settled || len(note.Silent) > 0 {
		st.idHold.stopAwaitingMark()
	}
	marks := &st.missing.silent
	*marks = append(*marks, ShardMark{note.Silent, note.LostIn})
	for i, mark := range *marks {
		(*marks)[i].Silent = mark.Silent.Without(note.Answered)
	}
	if marks.dropEnded(); len(*marks) > maxShardMarks {
		*marks = slices.Replace(*marks, 0, 2, ShardMark{codec.Roster{codec.Anyone}, (*marks)[0].Hull((*marks)[1].Period)})
	}
	st.reviewMissing()
	return codec.Saved
}

// loseWithPending is lose for a shard that has lost the end of its log. That end may have had a mark for any pending event since the
// shard was last settled, and the marks that silent senders logged before they answered. So no answer ends a mark any more.
func (st *gapState) loseWithPending(gap codec.Gap, since int64) {
	if st.settledAt != 0 {
		since = min(since, int64(st.settledAt))
	}
	st.lose(gap, since)
	for i := range st.missing.silent {
		st.missing.silent[i].Silent = codec.Roster{codec.Anyone}
	}
}

// settledAt is the stamp of the last PendingNote with Settled. It is zero for as long as the shard has taken no pending event.
type settledAt int64

func (s *settledAt) appendTo(dst []byte) []byte {
	if *s == 0 {
		return dst
	}
	return codec.AppendTime(dst, int64(*s))
}

func (s *settledAt) read(r *codec.Reader) { *s = settledAt(r.Time()) }

// SettledAt returns when the shard was last noted as settled, or zero.
func (s *Shard) SettledAt() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return int64(s.store.settledAt)
}

// Marks returns the periods in which the shard may have lost pending events of any entity.
func (s *Shard) Marks() []ShardMark {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.store.missing.silent)
}
