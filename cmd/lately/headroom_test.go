package main

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/retry"
)

var garbage []byte

func heapGoal() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

func TestHeadroomFollowsTheLoadWithinItsLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const limit = 64 << 20
	ctx, cancel := context.WithCancel(t.Context())
	var keeper sync.WaitGroup
	keeper.Go(func() { keepHeadroom(ctx, 2*time.Second, limit, func() bool { return false }) })
	defer keeper.Wait()
	defer cancel()

	await := func(what string, holds func() bool, meanwhile func()) {
		for until := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
			meanwhile()
			if time.Now().After(until) {
				t.Fatalf("%s: the goal is %d, with %+v", what, heapGoal(), readHeap())
			}
		}
	}
	await("under load, garbage gathers", func() bool { return readHeap().held > limit/2 }, func() {
		garbage = make([]byte, 256<<10)
		if heapGoal() > 2*limit {
			t.Fatalf("the goal is %d, far past the limit", heapGoal())
		}
	})
	await("when idle, it is returned", func() bool { return readHeap().held < limit/4 && heapGoal() < limit/4 }, func() { time.Sleep(50 * time.Millisecond) })
}

func TestANodeWithChecksStartsItsOwnCollections(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const limit = 64 << 20
	runtime.GC()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var keeper sync.WaitGroup
	keeper.Go(func() { keepHeadroom(ctx, time.Millisecond, limit, func() bool { return true }) })
	defer keeper.Wait()
	defer cancel()

	for heapGoal() < readHeap().live*2+limit && retry.Sleep(ctx, 10*time.Millisecond) {
	}
	before := readHeap().objects
	for range 96 {
		garbage = make([]byte, limit/64)
	}
	for readHeap().objects > before+limit && retry.Sleep(ctx, 10*time.Millisecond) {
	}
	if ctx.Err() != nil {
		t.Errorf("the goal is %d, with %+v", heapGoal(), readHeap())
	}
}

func TestANodeWithChecksCollectsOnlyNearItsLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const limit = 64 << 20
	cycles := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	ctx, cancel := context.WithCancel(t.Context())
	var keeper sync.WaitGroup
	looks := make(chan struct{})
	keeper.Go(func() {
		keepHeadroom(ctx, time.Millisecond, limit, func() bool {
			select {
			case looks <- struct{}{}:
			case <-ctx.Done():
			}
			return true
		})
	})
	defer keeper.Wait()
	defer cancel()
	awaitLooks := func() {
		for range 5 { // it asks twice in each second
			<-looks
		}
	}

	awaitLooks()
	before := cycles()
	for range 32 {
		garbage = make([]byte, limit/64)
	}
	if awaitLooks(); cycles() != before {
		t.Errorf("it collected with %+v", readHeap())
	}
}
