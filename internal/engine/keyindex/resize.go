package keyindex

import "github.com/latelydb/lately/internal/engine/hashing"

// This file splits and joins the segments of the index, as entities come and go.

// newSegment returns an empty segment with room for so many records.
func (x *Index) newSegment(records int, depth uint8) Segment {
	s := Segment{size: uint16(slotsToHold(records)), depth: depth}
	s.ref = x.heap.Alloc(s.class())
	clear(x.Slots(&s))
	return s
}

// joinSegments frees one or two segments, and returns one that fits what they held.
func (x *Index) joinSegments(depth uint8, parts ...Segment) Segment {
	records := 0
	for _, part := range parts {
		records += int(part.records)
	}
	joined := x.newSegment(records, depth)
	for _, part := range parts {
		for _, s := range x.Slots(&part) {
			if s != 0 {
				x.place(&joined, s)
			}
		}
		x.heap.Free(part.ref, part.class())
	}
	return joined
}

func setEntries(run []Segment, s Segment) {
	for i := range run {
		run[i] = s
	}
}

func (x *Index) splitSegment(hash hashing.KeyHash) {
	if len(x.entriesOf(hash)) == 1 {
		doubled := make([]Segment, 2*len(x.Directory))
		for i := range doubled {
			doubled[i] = x.Directory[i/2]
		}
		x.Directory, x.depth = doubled, x.depth+1
	}
	run := x.entriesOf(hash)
	old := run[0]
	slots := x.Slots(&old)
	x.hintRecords(slots[:maxSegmentSlots/2])
	x.hintRecords(slots[maxSegmentSlots/2:])
	var space [2][maxSegmentSlots]Slot
	halves := [2][]Slot{space[0][:0], space[1][:0]}
	for _, s := range slots {
		if s != 0 {
			half := x.hashOfRecord(s) >> (63 - old.depth) & 1
			halves[half] = append(halves[half], s)
		}
	}
	x.heap.Free(old.ref, old.class())
	for i, held := range halves {
		half := x.newSegment(len(held), old.depth+1)
		for _, s := range held {
			x.place(&half, s)
		}
		setEntries(run[i*len(run)/2:][:len(run)/2], half)
	}
}

// CompactSegment merges the segment that holds hash with its twins while they are sparse, and shrinks or moves it if
// it is due.
func (x *Index) CompactSegment(hash hashing.KeyHash) {
	for own := x.entriesOf(hash)[0]; own.depth > 0; own = x.entriesOf(hash)[0] {
		twinRun := x.entriesOf(hash ^ 1<<(64-own.depth))
		twin := twinRun[0]
		if twin.depth != own.depth || twin.records+own.records >= mergeBelow {
			break
		}
		merged := x.joinSegments(own.depth-1, own, twin)
		setEntries(x.entriesOf(hash), merged)
		setEntries(twinRun, merged)
	}
	run := x.entriesOf(hash)
	switch own := run[0]; {
	case x.Records == 0 && own.depth == 0:
		x.heap.Free(own.ref, own.class())
		x.Directory, x.depth = nil, 0
	case slotsToHold(int(own.records)) < int(own.size)*7/8 || x.pool.Stranded(own.ref, own.class()):
		setEntries(run, x.joinSegments(own.depth, own))
	}
}
