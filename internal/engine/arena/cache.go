package arena

import (
	"slices"
	"sync"
)

// Cache keeps a few freed blocks of each class for one goroutine. Records that grow trade blocks with one another, so
// most find one here that is still in the processor's cache, and take no lock. Its blocks count as used.
type Cache struct {
	pool    *Pool
	classes [classCount]struct {
		count int
		refs  [15]Ref
	}
}

// maxCachedBytes bounds the blocks that a Cache keeps.
const maxCachedBytes = 2048

// idleCaches are those that nobody has borrowed.
type idleCaches struct {
	mu     sync.Mutex
	caches []*Cache
}

// BorrowCache lends a cache in front of the pool, until its Return. It prefers the one that the caller had last, which
// may be nil, since that one's blocks are in the caller's processor.
func (p *Pool) BorrowCache(last *Cache) *Cache {
	p.idle.mu.Lock()
	defer p.idle.mu.Unlock()
	caches := p.idle.caches
	if len(caches) == 0 {
		return &Cache{pool: p}
	}
	i := max(slices.Index(caches, last), 0)
	c := caches[i]
	p.idle.caches = slices.Delete(caches, i, i+1)
	return c
}

// Return ends a loan.
func (c *Cache) Return() {
	idle := &c.pool.idle
	idle.mu.Lock()
	defer idle.mu.Unlock()
	idle.caches = append(idle.caches, c)
}

// DrainCaches takes back the blocks of the caches that aren't on loan, so that they pin no slabs.
func (p *Pool) DrainCaches() {
	p.idle.mu.Lock()
	defer p.idle.mu.Unlock()
	for _, c := range p.idle.caches {
		c.drain()
	}
}

// Alloc is Pool.Alloc.
func (c *Cache) Alloc(class Class) Ref {
	kept := &c.classes[class]
	if kept.count == 0 {
		return c.pool.Alloc(class)
	}
	kept.count--
	return kept.refs[kept.count]
}

// Free is Pool.Free.
func (c *Cache) Free(ref Ref, class Class) {
	kept := &c.classes[class]
	if kept.count == len(kept.refs) || class.Size() > maxCachedBytes {
		c.pool.Free(ref, class)
		return
	}
	kept.refs[kept.count] = ref
	kept.count++
}

func (c *Cache) drain() {
	for class := range c.classes {
		kept := &c.classes[class]
		for _, ref := range kept.refs[:kept.count] {
			c.pool.Free(ref, Class(class))
		}
		kept.count = 0
	}
}
