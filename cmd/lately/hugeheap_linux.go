package main

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// hotHeapBytes is the start of Go's heap, which has the state of a node's shards and connections, since Go allocates from the lowest address.
	hotHeapBytes = 32 << 20
)

// heapStart is the address of an early allocation.
var heapStart = reflect.ValueOf(new([8 << 10]byte)).Pointer()

// keepHeapInHugePages moves up to limit bytes of the hot heap into huge pages, until ctx ends. A check touches a hundred small objects
// there, and applying pushes their pages out of the TLB, so this saves up to a twentieth of a node's CPU (journal/the-hot-path.md).
//
// A move stops the threads that use its memory for up to 4 ms, so none begins while the node has checks. Go splits the pages again when it
// hands memory back, which it does only while the node has none.
func keepHeapInHugePages(ctx context.Context, limit int64, hasChecks func() bool) {
	if mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil || bytes.Contains(mode, []byte("[never]")) {
		return
	}
	second := time.NewTicker(time.Second)
	defer second.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-second.C:
			moveBlocks(min(limit, hotHeapBytes), hasChecks, collapse)
		}
	}
}

// moveBlocks calls move for the blocks of the heap's first size bytes, until checks come.
func moveBlocks(size int64, hasChecks func() bool, move func(block uintptr)) {
	first := heapStart &^ (hugePageBytes - 1)
	for block := first; block+hugePageBytes <= first+uintptr(size) && !hasChecks(); block += hugePageBytes {
		move(block)
	}
}

// collapse does nothing if the block is a huge page already, if Go has never used it, or before Linux 6.1.
func collapse(block uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, block, hugePageBytes, unix.MADV_COLLAPSE)
}
