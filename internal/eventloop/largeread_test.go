package eventloop

import (
	"slices"
	"testing"
)

func TestAHotEntityNeitherDelaysNorDisplacesAnothersLargeRead(t *testing.T) {
	const hot, other = 1, 2
	var queue largeReadQueue
	for n := range maxLargeReads {
		if _, isFull := queue.add(largeRead{entity: hot, needs: n}); isFull {
			t.Fatalf("the queue is full with %d reads", n)
		}
	}
	for _, entity := range []uint64{other, hot} {
		if displaced, isFull := queue.add(largeRead{entity: entity, needs: maxLargeReads}); !isFull || displaced.entity != hot {
			t.Errorf("a read of entity %d displaced %+v, %v", entity, displaced, isFull)
		}
	}
	place := slices.IndexFunc(queue, func(r largeRead) bool { return r.entity == other })
	if place != 2 || len(queue) != maxLargeReads {
		t.Fatalf("the other entity's read has place %d of %d", place, len(queue))
	}
	if !slices.IsSortedFunc(slices.Delete(queue, place, place+1), func(a, b largeRead) int { return a.needs - b.needs }) {
		t.Error("the hot entity's reads have changed their order")
	}
}
