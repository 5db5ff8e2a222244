package engine

// This file splits and joins the segments of the index, as entities come and go.

// newSegment returns an empty segment with room for so many records.
func (st *store) newSegment(records int, depth uint8) segment {
	s := segment{size: uint16(slotsToHold(records)), depth: depth}
	s.ref = st.alloc(s.class())
	clear(st.slots(&s))
	return s
}

// joinSegments frees one or two segments, and returns one that fits what they held.
func (st *store) joinSegments(depth uint8, parts ...segment) segment {
	records := 0
	for _, part := range parts {
		records += int(part.records)
	}
	joined := st.newSegment(records, depth)
	for _, part := range parts {
		for _, s := range st.slots(&part) {
			if s != 0 {
				st.place(&joined, s)
			}
		}
		st.free(part.ref, part.class())
	}
	return joined
}

func setEntries(run []segment, s segment) {
	for i := range run {
		run[i] = s
	}
}

func (st *store) splitSegment(hash keyHash) {
	x := &st.index
	if len(x.entriesOf(hash)) == 1 {
		doubled := make([]segment, 2*len(x.directory))
		for i := range doubled {
			doubled[i] = x.directory[i/2]
		}
		x.directory, x.depth = doubled, x.depth+1
	}
	run := x.entriesOf(hash)
	old := run[0]
	slots := st.slots(&old)
	st.hintRecords(slots[:maxSegmentSlots/2])
	st.hintRecords(slots[maxSegmentSlots/2:])
	var space [2][maxSegmentSlots]slot
	halves := [2][]slot{space[0][:0], space[1][:0]}
	for _, s := range slots {
		if s != 0 {
			half := st.hashOfRecord(s) >> (63 - old.depth) & 1
			halves[half] = append(halves[half], s)
		}
	}
	st.free(old.ref, old.class())
	for i, held := range halves {
		half := st.newSegment(len(held), old.depth+1)
		for _, s := range held {
			st.place(&half, s)
		}
		setEntries(run[i*len(run)/2:][:len(run)/2], half)
	}
}

// compactSegment merges the segment that holds hash with its twins while they are sparse, and shrinks or moves it if
// it is due.
func (st *store) compactSegment(hash keyHash) {
	x := &st.index
	for own := x.entriesOf(hash)[0]; own.depth > 0; own = x.entriesOf(hash)[0] {
		twinRun := x.entriesOf(hash ^ 1<<(64-own.depth))
		twin := twinRun[0]
		if twin.depth != own.depth || twin.records+own.records >= mergeBelow {
			break
		}
		merged := st.joinSegments(own.depth-1, own, twin)
		setEntries(x.entriesOf(hash), merged)
		setEntries(twinRun, merged)
	}
	run := x.entriesOf(hash)
	switch own := run[0]; {
	case x.records == 0 && own.depth == 0:
		st.free(own.ref, own.class())
		*x = index{rebuilds: x.rebuilds}
	case slotsToHold(int(own.records)) < int(own.size)*7/8 || st.pool.Stranded(own.ref, own.class()):
		setEntries(run, st.joinSegments(own.depth, own))
	}
}

// eachSegment and eachRecord are for whole-shard work that no reader waits for.
