package ledger

import "github.com/latelydb/lately/internal/wire/codec"

// A tally can't be divided, so the children of a shard share its spans. One child keeps the tally, each adds the updates that it saves
// there, and only the sum of all describes the span. For that they must agree on its bounds, so a shared span neither grows nor merges.

// sharedWriter is the writer of shared spans. It is no update's, so none extends them.
const sharedWriter = 4

// Share makes the ledger a child's. shards is the number of them in the parent's cluster, and keepsTallies must be true for just one child.
func (l *Ledger) Share(shards int, keepsTallies bool) {
	spans := l.spans()
	for i := range spans {
		s := &spans[i]
		if s.writer = sharedWriter; s.SharedSince == 0 {
			s.SharedSince = uint32(shards)
		}
		if !keepsTallies {
			s.Tally = codec.Tally{}
		}
	}
	l.setSpans(spans)
}

// AllWithShared yields the spans in order of time, and leaves the shared ones as they are.
func (l *Ledger) AllWithShared(yield func(codec.Span) bool) {
	for i := range l.count {
		if !yield(l.at(i).Span) {
			return
		}
	}
}

// AppendTallies appends what AllWithShared yields.
func (l *Ledger) AppendTallies(dst []byte) []byte {
	for s := range l.AllWithShared {
		dst = s.AppendTo(dst)
	}
	return dst
}

// isFull doesn't count the shared spans, which can't make room.
func (l *Ledger) isFull() bool { return l.count-l.shared >= maxSpans }
