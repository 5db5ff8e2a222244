package eventloop

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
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

func TestALargeReadWithAShortTimeoutWaitsForNeitherABotNorABatch(t *testing.T) {
	const timeout = 8 * time.Millisecond
	now, ready := time.Now(), func(largeRead) bool { return true }
	var queue largeReadQueue
	add := func(entity uint64, timeLeft time.Duration, isHot bool) time.Duration {
		r := largeRead{entity: entity}
		r.setDeadline(now, timeLeft, isHot)
		queue.add(r)
		return r.until.Sub(now)
	}
	if bot, batch := add(1, timeout, true), add(2, flow.Never, false); bot >= timeout || batch != largeReadMaxWait {
		t.Errorf("a bot's read may wait for %v, and one without a timeout for %v", bot, batch)
	}
	if queue.choose(timeout, ready) >= 0 || queue.choose(0, ready) != 0 {
		t.Error("those reads don't wait for just the pause")
	}
	if wait := add(2, timeout, false); wait != timeout || queue.choose(timeout, ready) != 2 {
		t.Errorf("a check of the batch's entity may wait for %v, or doesn't go first", wait)
	}
	if queue.choose(largeReadCredit, ready) >= 0 {
		t.Error("urgent reads never pause")
	}
}
