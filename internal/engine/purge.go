package engine

// A purge merges each range that may hold erased data, in its file or in memory. An erased entity's key stays in memory until then,
// as a record that hides its entry in the file.

// PurgePoint is a point in one copy's life. Later points are greater, and 0 precedes every erasure.
type PurgePoint uint64

// purgePoint counts the shard's restores too, since each brings the generations of another copy.
func (s *Shard) purgePoint(generation uint32) PurgePoint {
	return PurgePoint(s.stores)<<32 | PurgePoint(generation)
}

// LastErasure returns the point of the last erasure that concerns objects on disk, or 0.
func (s *Shard) LastErasure() PurgePoint {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.serving() || s.store.disk.erasedIn == 0 {
		return 0
	}
	return s.purgePoint(s.store.disk.erasedIn)
}

// BeginPurge makes the ranges due that PurgedUpTo needs to reach LastErasure.
func (s *Shard) BeginPurge() {
	s.change(func() { s.store.disk.purgeUpTo = s.store.disk.erasedIn })
}

// PurgedUpTo returns the point up to which all erased data has left the shard's memory and present files.
func (s *Shard) PurgedUpTo() PurgePoint {
	s.mu.RLock()
	defer s.mu.RUnlock()
	d := s.store.disk
	if len(d.ranges) == 0 {
		return s.purgePoint(0)
	}
	return s.purgePoint(max(d.ranges[d.oldestRange()].evicted, 1) - 1)
}

// oldestRange returns the number of the range whose last whole merge is longest ago.
func (d *diskState) oldestRange() (oldest int) {
	for i := range d.ranges {
		if d.ranges[i].evicted < d.ranges[oldest].evicted {
			oldest = i
		}
	}
	return oldest
}

func (d *diskState) awaitsPurge(r *hashRange) bool {
	return d.purgeUpTo > 0 && r.evicted <= d.purgeUpTo
}
