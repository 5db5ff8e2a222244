package arena

import (
	"sync"
	"sync/atomic"
)

// Cache keeps a few free blocks of each class for one goroutine. Records that grow trade blocks with one another, so
// most find one here that is still in the processor's cache, and take no lock. It trades with the pool in batches, whose
// cache misses overlap. Its blocks count as used.
type Cache struct {
	pool    *Pool
	onLoan  atomic.Bool
	counts  [classCount]uint8
	classes [classCount][cachedBlocks]Ref
}

const (
	cachedBlocks   = 32 // of each class
	maxCachedBytes = 4096
	refillBlocks   = 8
)

// cacheList holds all of a pool's caches.
type cacheList struct {
	mu  sync.Mutex
	all []*Cache
}

// BorrowCache lends a cache in front of the pool, until its Return. It prefers the one that the caller had last, which
// may be nil, since that one's blocks are in the caller's processor. Taking that one again touches nothing that is shared.
func (p *Pool) BorrowCache(last *Cache) *Cache {
	if last != nil && last.pool == p && last.borrow() {
		return last
	}
	p.caches.mu.Lock()
	defer p.caches.mu.Unlock()
	for _, c := range p.caches.all {
		if c.borrow() {
			return c
		}
	}
	c := &Cache{pool: p}
	c.borrow()
	p.caches.all = append(p.caches.all, c)
	return c
}

func (c *Cache) borrow() bool { return c.onLoan.CompareAndSwap(false, true) }

// Return ends a loan.
func (c *Cache) Return() { c.onLoan.Store(false) }

// DrainCaches takes back the blocks of the caches that aren't on loan, so that they pin no slabs.
func (p *Pool) DrainCaches() {
	p.caches.mu.Lock()
	defer p.caches.mu.Unlock()
	for _, c := range p.caches.all {
		if c.borrow() {
			c.drain()
			c.Return()
		}
	}
}

// Alloc is Pool.Alloc.
func (c *Cache) Alloc(class Class) Ref {
	if c.counts[class] == 0 {
		return c.refill(class)
	}
	c.counts[class]--
	return c.classes[class][c.counts[class]%cachedBlocks]
}

// refill is Alloc for a class of which the cache has no block.
func (c *Cache) refill(class Class) Ref {
	if class.Size() > maxCachedBytes {
		return c.pool.Alloc(class)
	}
	refs := c.classes[class][:refillBlocks]
	c.pool.allocAll(refs, class)
	var starts [refillBlocks]*byte
	for i, ref := range refs {
		starts[i] = At[byte](c.pool, ref)
	}
	PrefetchAll(starts[:], class.Size()-1)
	c.counts[class] = refillBlocks - 1
	return refs[refillBlocks-1]
}

// Free is Pool.Free.
func (c *Cache) Free(ref Ref, class Class) {
	if class.Size() > maxCachedBytes {
		c.pool.Free(ref, class)
		return
	}
	refs := &c.classes[class]
	if c.counts[class] == cachedBlocks {
		// The older half is the less likely to be in the processor's cache.
		c.pool.freeAll(refs[:cachedBlocks/2], class)
		c.counts[class] = uint8(copy(refs[:], refs[cachedBlocks/2:]))
	}
	refs[c.counts[class]%cachedBlocks] = ref
	c.counts[class]++
}

func (c *Cache) drain() {
	for class, count := range c.counts {
		if count > 0 {
			c.pool.freeAll(c.classes[class][:count], Class(class))
		}
	}
	clear(c.counts[:])
}
