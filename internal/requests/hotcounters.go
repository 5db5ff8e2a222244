package requests

// hotCounters counts the updates of the entities in a hotEntities' table, by a keyed hash of 64 bits. Each admitted update comes here,
// so one of a counted entity touches two cache lines, and most others one. The zero value is empty.
type hotCounters struct {
	// slots is an open-addressed table, at most half full, whose size is a power of two.
	slots []hotCounter
	used  int
	// mayHold is a Bloom filter of the hashes in slots.
	mayHold [256]uint64
}

type hotCounter struct {
	hash           uint64 // odd, or 0 in a free slot
	updates, bytes uint32
	// plainBytes leaves out the events of checks.
	plainBytes uint32
}

func (c *hotCounters) filterBits(hash uint64) (word *uint64, bits uint64) {
	return &c.mayHold[hash>>56], 1<<(hash>>1%64) | 1<<(hash>>7%64)
}

// slotOf returns the slot that has a hash, or else the free one where it belongs.
func (c *hotCounters) slotOf(hash uint64) *hotCounter {
	for i := hash >> 16; ; i++ {
		if slot := &c.slots[i&uint64(len(c.slots)-1)]; slot.hash == hash || slot.hash == 0 {
			return slot
		}
	}
}

// find returns nil for a hash that has no counter.
func (c *hotCounters) find(hash uint64) *hotCounter {
	if word, bits := c.filterBits(hash); *word&bits == bits {
		if slot := c.slotOf(hash); slot.hash != 0 {
			return slot
		}
	}
	return nil
}

// add takes a counter whose hash has none.
func (c *hotCounters) add(counter hotCounter) {
	if c.used++; 2*c.used > len(c.slots) {
		old := c.slots
		c.slots = make([]hotCounter, max(2*len(old), 16))
		for _, moved := range old {
			if moved.hash != 0 {
				*c.slotOf(moved.hash) = moved
			}
		}
	}
	*c.slotOf(counter.hash) = counter
	word, bits := c.filterBits(counter.hash)
	*word |= bits
}

// clear removes all counters. It halves a table that a flood has left far too large.
func (c *hotCounters) clear() {
	if 8*c.used < len(c.slots) {
		c.slots = c.slots[:len(c.slots)/2]
	}
	clear(c.slots)
	clear(c.mayHold[:])
	c.used = 0
}
