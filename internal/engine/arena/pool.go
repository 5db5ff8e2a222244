// Package arena allocates pointer-free blocks outside the Go heap, so that the collector never sees the store's state.
// It is the only package of the engine that uses unsafe.
//
// Memory comes from the system in 2 MiB chunks, one huge page each. A chunk is cut into 64 KiB slabs, and a slab into
// blocks of one size. All of a node's shards share one pool, so a small shard pays for no half-empty slabs of its own.
// Blocks are handed out from the lowest addresses, and owners move those that Stranded names, so free space gathers
// in the highest chunks, which go back to the system.
//
// Under the race detector, and off Linux, chunks are ordinary byte slices.
package arena

import (
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Ref locates a block in its pool. The zero Ref is no block.
type Ref uint64

// A Ref is a multiple of 1<<RefAlignBits, and below 1<<RefBits.
const (
	RefAlignBits = 3
	RefBits      = 40
)

const (
	slabBytes     = 64 << 10
	chunkBytes    = 2 << 20
	slabsPerChunk = chunkBytes / slabBytes
)

// Pool hands out blocks. It is safe for concurrent use, and its memory is unmapped once it is unreachable.
type Pool struct {
	regions [maxRegions]unsafe.Pointer             // each is set before any Ref into it exists
	slabs   atomic.Pointer[[]*[slabsPerChunk]slab] // by chunk; it only grows
	classes [classCount]sizeClass
	supply  supply
	caches  cacheList
}

// slab is guarded by the lock of its class. It lists its free blocks apart from them, so that neither allocating nor
// freeing a block touches it.
type slab struct {
	used, capacity int32    // in blocks
	taken          []uint64 // a bit for each block
}

func newSlab(class Class) slab {
	capacity := slabBytes / class.Size()
	return slab{capacity: int32(capacity), taken: make([]uint64, (capacity+63)/64)}
}

// take returns the index of the lowest free block. The slab must have one.
func (s *slab) take() int {
	word := 0
	for s.taken[word] == math.MaxUint64 {
		word++
	}
	bit := bits.TrailingZeros64(^s.taken[word])
	s.taken[word] |= 1 << bit
	s.used++
	return word*64 + bit
}

type sizeClass struct {
	mu      sync.Mutex
	partial bitset // slabs with a free block
	owned   bitset
	blocks  int
	// Were the class packed, with a little slack, its slabs from boundary up would be empty. It is worked out again
	// after many uses.
	boundary     int
	boundaryUses int
	_            [32]byte
}

// NewPool returns an empty pool, which holds no memory yet.
func NewPool() *Pool {
	p := &Pool{}
	p.slabs.Store(&[]*[slabsPerChunk]slab{nil})
	p.supply.init(p)
	return p
}

// Bytes returns the first n bytes of a block, which must have that many.
func (p *Pool) Bytes(ref Ref, n int) []byte { return (*[MaxBlock]byte)(p.address(ref))[:n:n] }

func (p *Pool) address(ref Ref) unsafe.Pointer {
	return unsafe.Add(p.regions[ref/regionBytes%maxRegions], ref%regionBytes)
}

func (p *Pool) slab(number int) *slab {
	return &(*p.slabs.Load())[number/slabsPerChunk][number%slabsPerChunk]
}

// Slice views n values at ref. T must hold no pointers, and the block must be large enough.
func Slice[T any](p *Pool, ref Ref, n int) []T { return unsafe.Slice((*T)(p.address(ref)), n) }

// At views the value at ref. T must hold no pointers, and the block must be large enough.
func At[T any](p *Pool, ref Ref) *T { return (*T)(p.address(ref)) }

// Alloc returns a block of the class, with arbitrary contents. A block whose size is a power of two is aligned to it.
func (p *Pool) Alloc(class Class) Ref {
	var refs [1]Ref
	p.allocAll(refs[:], class)
	return refs[0]
}

// allocAll fills refs with blocks of the class.
func (p *Pool) allocAll(refs []Ref, class Class) {
	c := &p.classes[class]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks += len(refs)
	for len(refs) > 0 {
		number := p.slabToFill(class)
		s := p.slab(number)
		for ; len(refs) > 0 && s.used < s.capacity; refs = refs[1:] {
			refs[0] = Ref(number*slabBytes + s.take()*class.Size())
		}
		if s.used == s.capacity {
			c.partial.remove(number)
		}
	}
}

// slabToFill returns the class's lowest slab that has a free block. If that stands in the way of freeing a chunk, it
// prefers a lower one from the supply.
func (p *Pool) slabToFill(class Class) (number int) {
	c := &p.classes[class]
	number = c.partial.lowest()
	if number == 0 || number >= p.supply.boundary() {
		if lower := p.supply.take(p, number); lower != 0 {
			number = lower
			*p.slab(number) = newSlab(class)
			c.partial.add(number)
			c.owned.add(number)
		}
	}
	return number
}

// Free takes back a block of the class.
func (p *Pool) Free(ref Ref, class Class) { p.freeAll([]Ref{ref}, class) }

func (p *Pool) freeAll(refs []Ref, class Class) {
	c := &p.classes[class]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks -= len(refs)
	for _, ref := range refs {
		number, block := int(ref/slabBytes), uint32(ref%slabBytes)/uint32(class.Size())
		s := p.slab(number)
		s.taken[block/64] &^= 1 << (block % 64)
		s.used--
		c.partial.add(number)
		if s.used == 0 {
			*s = slab{}
			c.partial.remove(number)
			c.owned.remove(number)
			p.supply.give(number)
		}
	}
}

// Stranded reports whether a block stands in the way of freeing a slab or a chunk, so that its owner should copy it
// to a new block.
func (p *Pool) Stranded(ref Ref, class Class) bool {
	c, number := &p.classes[class], int(ref/slabBytes)
	if number >= p.supply.boundary() {
		return true
	}
	c.mu.Lock()
	c.boundaryUses--
	if c.boundaryUses < 0 {
		perSlab := slabBytes / class.Size()
		needed := (c.blocks + perSlab - 1) / perSlab
		c.boundary, c.boundaryUses = c.owned.after(needed+needed/64), 256
	}
	lowest := c.partial.lowest()
	stranded := number >= c.boundary && lowest != 0 && lowest < number
	c.mu.Unlock()
	return stranded
}

// Used returns the size of the slabs that hold blocks.
func (p *Pool) Used() int64 { return p.supply.used.Load() * slabBytes }

// Resident returns the size of the chunks that the pool has touched and not given back.
func (p *Pool) Resident() int64 { return p.supply.resident.Load() * chunkBytes }
