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
	"encoding/binary"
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
	idle    idleCaches
}

// slab is guarded by the lock of its class.
type slab struct {
	used  uint16 // blocks handed out
	fresh uint16 // blocks ever handed out; those beyond are untouched
	freed uint16 // one more than the offset in grains of a freed block, which starts with the next such number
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
	c, size := &p.classes[class], class.Size()
	c.mu.Lock()
	number := c.partial.lowest()
	if number == 0 || number >= p.supply.boundary() {
		if lower := p.supply.take(p, number); lower != 0 {
			number = lower
			*p.slab(number) = slab{}
			c.partial.add(number)
			c.owned.add(number)
		}
	}
	s, ref := p.slab(number), Ref(number)*slabBytes
	if s.freed != 0 {
		ref += Ref(s.freed-1) * grain
		s.freed = binary.LittleEndian.Uint16(p.Bytes(ref, 2))
	} else {
		ref += Ref(int(s.fresh) * size)
		s.fresh++
	}
	s.used++
	if (int(s.used)+1)*size > slabBytes {
		c.partial.remove(number)
	} else {
		// The block that goes out next is cold, and will be read for its link and then written.
		next := Ref(int(s.fresh) * size)
		if s.freed != 0 {
			next = Ref(s.freed-1) * grain
		}
		p.Prefetch(Ref(number)*slabBytes+next, min(size, 768))
	}
	c.blocks++
	c.mu.Unlock()
	return ref
}

// Free takes back a block of the class.
func (p *Pool) Free(ref Ref, class Class) {
	c, number := &p.classes[class], int(ref/slabBytes)
	c.mu.Lock()
	s := p.slab(number)
	binary.LittleEndian.PutUint16(p.Bytes(ref, 2), s.freed)
	s.freed = uint16(ref%slabBytes/grain) + 1
	c.partial.add(number)
	c.blocks--
	s.used--
	if s.used == 0 {
		c.partial.remove(number)
		c.owned.remove(number)
		p.supply.give(number)
	}
	c.mu.Unlock()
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
