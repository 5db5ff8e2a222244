package httpapi

import (
	"container/list"
	"sync"
)

// arrivingBodies bounds the memory of the bodies that aren't yet whole, which callers can hold for a long time. When it runs
// out, the token that holds the most loses its oldest bodies, so no token can shut the others out.
type arrivingBodies struct {
	mu sync.Mutex
	budget
	byToken map[string]*tokenBodies
}

type tokenBodies struct {
	bytes, expected int64
	bodies          list.List // of *arrivingBody, oldest first
}

type arrivingBody struct {
	token string
	// interrupt makes a read of the body fail. It must not block.
	interrupt func()

	bytes, expected int64
	element         *list.Element
	evicted         bool
}

// mayFit reports whether take could give a token so many bytes.
func (a *arrivingBodies) mayFit(token string, bytes int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used.Load()+bytes <= a.limit || a.greedierThan(token, bytes) != nil
}

// take charges for more of a body. Call leave once the body is whole or has failed.
func (a *arrivingBodies) take(b *arrivingBody, bytes int64, urgent bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.evicted {
		return false
	}
	for !a.budget.take(bytes, urgent) {
		greediest := a.greedierThan(b.token, bytes)
		if greediest == nil {
			return false
		}
		oldest := greediest.bodies.Front().Value.(*arrivingBody)
		a.remove(oldest)
		oldest.evicted = true
		oldest.interrupt()
	}
	held := a.byToken[b.token]
	if held == nil {
		held = new(tokenBodies)
		a.byToken[b.token] = held
	}
	if b.element == nil {
		b.element = held.bodies.PushBack(b)
	}
	b.bytes, held.bytes = b.bytes+bytes, held.bytes+bytes
	return true
}

// expect notes the announced size of a large body that has begun to arrive, unless it can't fit beside its token's other large ones.
// They would otherwise be refused late, and their garbage would gather faster than it is collected.
func (a *arrivingBodies) expect(b *arrivingBody, bytes int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	held := a.byToken[b.token]
	if b.evicted || held.expected > 0 && held.expected+bytes > a.limit {
		return false
	}
	b.expected, held.expected = bytes, held.expected+bytes
	return true
}

// greedierThan returns the bodies of the token that holds the most, if that is more than this one would with so many more bytes.
func (a *arrivingBodies) greedierThan(token string, bytes int64) (greediest *tokenBodies) {
	if own := a.byToken[token]; own != nil {
		bytes += own.bytes
	}
	for _, held := range a.byToken {
		if held.bytes > bytes {
			greediest, bytes = held, held.bytes
		}
	}
	return greediest
}

// leave gives a body's memory back, and reports whether it was evicted. It may be called again.
func (a *arrivingBodies) leave(b *arrivingBody) (evicted bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.element != nil {
		a.remove(b)
	}
	return b.evicted
}

func (a *arrivingBodies) remove(b *arrivingBody) {
	held := a.byToken[b.token]
	held.bodies.Remove(b.element)
	held.bytes, held.expected = held.bytes-b.bytes, held.expected-b.expected
	if held.bodies.Len() == 0 {
		delete(a.byToken, b.token)
	}
	a.release(b.bytes)
	b.element = nil
}
