// Package handoff passes items from many goroutines to one that polls for them.
package handoff

import (
	"sync"
	"sync/atomic"
)

// List gathers items until they are taken. Looking at an empty one takes no lock.
type List[T any] struct {
	count atomic.Int64
	mu    sync.Mutex
	items []T
}

// Add appends an item.
func (l *List[T]) Add(item T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(l.items, item)
	l.count.Store(int64(len(l.items)))
}

// HasAny reports whether Take would return anything.
func (l *List[T]) HasAny() bool { return l.Len() > 0 }

// Len returns how many items it would.
func (l *List[T]) Len() int { return int(l.count.Load()) }

// Take returns the items so far. It keeps the memory of spare, which may be nil, for the next ones.
func (l *List[T]) Take(spare []T) []T {
	if !l.HasAny() {
		return spare[:0]
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	items := l.items
	l.items = spare[:0]
	l.count.Store(0)
	return items
}
