package ship

import (
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	chunkBytes = 16 << 10
	// entryOverhead is at least what codec.AppendStamped adds.
	entryOverhead = 16
)

// chunk holds whole entries. Its bytes never change once they are appended.
type chunk struct {
	after, end uint64 // the indexes before its first entry, and of its last
	entries    []byte
}

var freeChunks = sync.Pool{New: func() any { return &chunk{entries: make([]byte, 0, chunkBytes)} }}

// tail keeps a copy's latest applied entries until the archive has them.
type tail struct {
	// leads says that the copy was the primary when the shipper last looked.
	leads  bool
	chunks []*chunk
	end    codec.LogPosition
	stamp  int64 // of the entry at end
	// oldReplay is nil until endOfOldReplay has found it.
	oldReplay *codec.LogPosition
}

// budget bounds all of a node's tails together.
type budget struct{ used, limit int64 }

// append drops the whole tail when the budget is spent. Secondaries' tails go first, since only a failover would need them.
func (t *tail) append(h head, entry []byte, b *budget) {
	at := archive.PositionOf(h.Position)
	hasRoom := b.used <= b.limit/2 || t.leads && b.used <= b.limit
	keeps, opens := hasRoom && h.size != dropped, kindOf(entry) == codec.KindFollow
	if opens {
		entry = archive.OpeningEntry
	}
	keeps = keeps && (opens || isReplayable(entry))
	if !keeps || opens || at != (codec.LogPosition{Branch: t.end.Branch, Index: t.end.Index + 1}) {
		t.drop(b)
	}
	if t.end, t.stamp = at, h.stamp; keeps {
		c := t.chunkFor(at.Index, len(entry))
		before := len(c.entries)
		c.entries, c.end = codec.AppendStamped(c.entries, h.stamp, entry), at.Index
		b.used += int64(len(c.entries) - before)
	}
}

// drop doesn't recycle the chunks, since a stretch may point into them.
func (t *tail) drop(b *budget) {
	for _, c := range t.chunks {
		b.used -= int64(len(c.entries))
	}
	t.chunks = nil
}

// isReplayable is false for the entries that restore a shard, change its rules or set its stamps back. An archived history starts
// after the last of those. No other kind of command shares an entry with them.
// An entry that is too large to replay needs a checkpoint too.
func isReplayable(entry []byte) bool {
	kind := kindOf(entry)
	return !kind.Restores() && kind != codec.KindSetRules && kind != codec.KindRewind && len(entry) <= archive.MaxEntryBytes
}

func kindOf(entry []byte) codec.Kind {
	r := codec.NewReader(entry)
	return codec.KindOf(r.Bytes())
}

func (t *tail) chunkFor(index uint64, size int) *chunk {
	if n := len(t.chunks); n > 0 && len(t.chunks[n-1].entries)+size+entryOverhead <= cap(t.chunks[n-1].entries) {
		return t.chunks[n-1]
	}
	c := freeChunks.Get().(*chunk)
	c.after, c.entries = index-1, c.entries[:0]
	t.chunks = append(t.chunks, c)
	return c
}

// stretch is a part of a tail. Its pieces are valid until the tail is trimmed.
type stretch struct {
	after, end codec.LogPosition
	pieces     [][]byte
	bytes      int
	// stamp is that of the tail's last entry, and isCut says that the stretch stops before that.
	stamp int64
	isCut bool
	// followsGap says that the tail has dropped entries which were asked for.
	followsGap bool
	// asOf is the time before which the tail has every acknowledged entry.
	asOf int64
}

// read returns about limit bytes of the entries after a position. If the tail has dropped some of those, it starts later.
// With a limit of 0 or less, the stretch is empty, and ends before the first of those entries.
func (t *tail) read(after codec.LogPosition, limit int) stretch {
	s, asked := stretch{after: t.end, end: t.end, stamp: t.stamp}, after
	if after.Branch != s.end.Branch {
		after.Index = 0
	}
	for _, c := range t.chunks {
		if c.end <= after.Index {
			continue
		}
		piece := c.entries
		if s.pieces == nil {
			s.after.Index = max(after.Index, c.after)
			piece = codec.SkipStamped(piece, s.after.Index-c.after)
			s.end = s.after
		}
		if s.isCut = s.bytes >= limit; s.isCut {
			break
		}
		s.pieces, s.end.Index, s.bytes = append(s.pieces, piece), c.end, s.bytes+len(piece)
	}
	s.followsGap = !asked.Reaches(s.after)
	return s
}

// trim recycles the chunks that end at or before a position. Only the goroutine that calls read may call it.
func (t *tail) trim(upTo codec.LogPosition, b *budget) {
	n := 0
	for ; n < len(t.chunks) && upTo.Reaches(codec.LogPosition{Branch: t.end.Branch, Index: t.chunks[n].end}); n++ {
		b.used -= int64(len(t.chunks[n].entries))
		if cap(t.chunks[n].entries) == chunkBytes {
			freeChunks.Put(t.chunks[n])
		}
	}
	t.chunks = slices.Delete(t.chunks, 0, n)
}

// endOfOldReplay returns the position before the last span of the entries from before the node's start. Times are in milliseconds.
func (t *tail) endOfOldReplay(started, span int64) codec.LogPosition {
	if t.oldReplay == nil {
		_, lastReplayed := t.lastBefore(started)
		at, _ := t.lastBefore(lastReplayed - span)
		t.oldReplay = &at
	}
	return *t.oldReplay
}

// lastBefore returns the position and the stamp of the last entry before a time, or zeros.
func (t *tail) lastBefore(limit int64) (at codec.LogPosition, last int64) {
	for _, c := range t.chunks {
		index := c.after
		for stamp := range codec.StampedEntries(c.entries) {
			if index++; stamp >= limit {
				return at, last
			}
			at, last = codec.LogPosition{Branch: t.end.Branch, Index: index}, stamp
		}
	}
	return at, last
}
