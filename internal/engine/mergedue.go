package engine

// This file decides which range to merge next.

const (
	// A range is merged once memory holds 1/mergeRatio of its file's size for it. That bounds the memory, and the bytes that are
	// written for each one that was deferred.
	mergeRatio = 20
	// A small file counts as 1/smallFileRatio of the largest, so that a trickle of updates doesn't merge it all the time.
	smallFileRatio = 16
	// When memory is short, 1/pressedRatio as many bytes are worth a merge.
	pressedRatio = 8
	// An import goes through one shard at a time. Merges wait until it has paused for importPause, so that they write its data once.
	importPause = 10_000
	// After maxFileAge a range is merged in any case, which drops what has expired.
	maxFileAge = 24 * 60 * 60 * 1000
)

// MergeDue reports whether Merge has anything to do.
func (s *Shard) MergeDue(now int64, pressed bool) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.dueRange(now, pressed) >= 0
}

// dueRange returns the number of the range to merge next, or -1. A purge comes first, and then the range that frees most memory.
func (s *Shard) dueRange(now int64, pressed bool) int {
	st, best := s.store, -1
	if !st.usesDisk || !s.serving() || st.disk.Disk == nil {
		return best
	}
	if i := st.disk.oldestRange(); st.disk.awaitsPurge(&st.disk.ranges[i]) || st.disk.holdsManyEras() {
		return i // so that steady erasures can't starve any range
	}
	for i := range st.disk.ranges {
		switch r := &st.disk.ranges[i]; {
		case r.isRemainder(), r.mergesOwed > 0 && !s.pool.postponesReturn(r):
			return i
		case st.isDue(r, now, pressed) && (best < 0 || r.unmerged > st.disk.ranges[best].unmerged):
			best = i
		}
	}
	return best
}

// holdsManyEras reports whether the past schemas are worth a merge of every range, after which the shard forgets them.
// Until then each is in memory, and in every checkpoint.
func (d *diskState) holdsManyEras() bool {
	const maxSchemaBytes = 8 << 20
	total := 0
	for i := range d.eras {
		total += len(d.eras[i].text)
	}
	return total > maxSchemaBytes
}

func (st *recordState) isDue(r *hashRange, now int64, pressed bool) bool {
	worthwhile := st.worthMerging(r)
	switch {
	case pressed:
		worthwhile /= pressedRatio
	case magnitude(now-st.disk.importedAt) < importPause:
		return false
	}
	return r.unmerged > worthwhile || r.evicted < r.merged || magnitude(st.stamp-r.trimmedAt) > maxFileAge && r.unmerged+r.fileBytes() > 0
}

// worthMerging returns how many unmerged bytes a range ordinarily gathers.
func (st *recordState) worthMerging(r *hashRange) int64 {
	return max(r.fileBytes(), st.shared.fileBytes/smallFileRatio) / mergeRatio
}

// MergesAreBehind reports whether the shard holds more in memory than all of its ranges ordinarily gather. Merges will free that.
func (s *Shard) MergesAreBehind() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.serving() {
		return false
	}
	var excess int64
	for _, r := range s.store.disk.ranges {
		excess += r.unmerged - s.store.worthMerging(&r)
	}
	return excess > 0
}

// fileBytes returns the size of the range's part of its file.
func (r *hashRange) fileBytes() int64 {
	if r.file == nil {
		return 0
	}
	return r.file.footerAt - r.file.index.Offset(r.file.index.Seek(r.from))
}

// isRemainder reports whether a split has left the range with a file whose first part is outdated.
func (r *hashRange) isRemainder() bool {
	return r.file != nil && r.file.index.Pages() > 0 && r.file.index.First(0) < r.from
}
