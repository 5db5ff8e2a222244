package flow

// readCounts finds the entities that take more than hotShare of a loop's recent reads. It counts by a part of each entity's
// hash, and halves the counts whenever they reach a total. An entity that shares a counter with a hot one is told apart by
// the counter's majority vote (Boyer and Moore, 1991).
type readCounts struct {
	counters [64]struct {
		entity uint64
		lead   int
	}
	// refused is the part of total that was refused as hot.
	total, refused int
}

// add counts a read, and reports whether its entity is hot.
func (r *readCounts) add(entity uint64) (hot bool) {
	if r.total++; r.total == readsCounted {
		r.total, r.refused = r.total/2, r.refused/2
		for i := range r.counters {
			r.counters[i].lead /= 2
		}
	}
	c := &r.counters[entity%uint64(len(r.counters))]
	if c.lead == 0 {
		c.entity = entity
	}
	if c.entity != entity {
		c.lead--
		return false
	}
	c.lead++
	return c.lead >= fewestHotReads && IsHot(float64(c.lead)/float64(r.total))
}
