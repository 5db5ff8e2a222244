package replica

import (
	"math"
	"slices"
	"sort"
)

// slot is what stays in memory of an entry.
type slot struct {
	epoch Epoch
	stamp int64
	at    Address
	// through is the total size of all entries up to and including this one.
	through uint64
}

// slotTable holds the slots of a log in 16 bytes each, and with no pointer, as a long tail has millions of them.
type slotTable struct {
	base Index
	// slots[0] describes the base, and slots[i] the entry base+i.
	slots []packedSlot
	// origins[0] holds for the base; the others follow in log order. Most tables have one.
	origins []origin
}

// packedSlot gives a slot's stamp and size as distances from its origin's.
type packedSlot struct {
	at      Address
	stamp   int32
	through uint32
}

// origin holds for the slots from first on. A new one begins with each epoch, and where a distance would not fit.
type origin struct {
	first   Index
	epoch   Epoch
	stamp   int64
	through uint64
}

func newSlotTable(base Index, s slot) slotTable {
	return slotTable{base, []packedSlot{{at: s.at}}, []origin{{base, s.epoch, s.stamp, s.through}}}
}

func (t *slotTable) last() Index { return t.base + Index(len(t.slots)-1) }

// originsThrough returns how many origins begin at or before i.
func (t *slotTable) originsThrough(i Index) int {
	if n := len(t.origins); t.origins[n-1].first <= i {
		return n
	}
	return sort.Search(len(t.origins), func(k int) bool { return t.origins[k].first > i })
}

func (t *slotTable) originOf(i Index) *origin { return &t.origins[t.originsThrough(i)-1] }

func (t *slotTable) slot(i Index) slot {
	o, p := t.originOf(i), &t.slots[i-t.base]
	return slot{o.epoch, o.stamp + int64(p.stamp), p.at, o.through + uint64(p.through)}
}

func (t *slotTable) sizeThrough(i Index) uint64 {
	return t.originOf(i).through + uint64(t.slots[i-t.base].through)
}

// A table of up to maxDoubledSlots doubles when it is full. Growing by a quarter, as append does, makes five bytes of garbage for each that is added.
const maxDoubledSlots = 1 << 16

func (t *slotTable) push(s slot) {
	o := &t.origins[len(t.origins)-1]
	stamp, through := s.stamp-o.stamp, s.through-o.through
	if s.epoch != o.epoch || stamp != int64(int32(stamp)) || through > math.MaxUint32 {
		t.origins = append(t.origins, origin{t.last() + 1, s.epoch, s.stamp, s.through})
		stamp, through = 0, 0
	}
	if count := len(t.slots); count == cap(t.slots) && count < maxDoubledSlots {
		t.slots = slices.Grow(t.slots, count)
	}
	t.slots = append(t.slots, packedSlot{s.at, int32(stamp), uint32(through)})
}

func (t *slotTable) move(i Index, to Address) { t.slots[i-t.base].at = to }

// truncate drops the slots from i on, which is after the base.
func (t *slotTable) truncate(i Index) {
	t.slots, t.origins = t.slots[:i-t.base], t.origins[:t.originsThrough(i-1)]
}

// dropBefore makes i the base.
func (t *slotTable) dropBefore(i Index) {
	t.origins = slices.Delete(t.origins, 0, t.originsThrough(i)-1)
	t.slots, t.base = t.slots[i-t.base:], i
}

// describeBase sets the base's epoch and stamp, and leaves those of the entries as they are.
func (t *slotTable) describeBase(epoch Epoch, stamp int64) {
	own := origin{t.base, epoch, stamp, t.sizeThrough(t.base)}
	t.slots[0].stamp, t.slots[0].through = 0, 0
	if t.last() > t.base && t.originsThrough(t.base+1) == 1 {
		t.origins[0].first = t.base + 1
		t.origins = slices.Insert(t.origins, 0, own)
	} else {
		t.origins[0] = own
	}
}
