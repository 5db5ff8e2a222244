package main

import (
	"slices"
	"testing"
)

func TestTheHeapMovesIntoHugePagesWithinItsLimitAndOnlyUntilChecksCome(t *testing.T) {
	first := heapStart &^ (hugePageBytes - 1)
	for checksAfter, want := range map[int][]uintptr{0: nil, 1: {first}, 9: {first, first + hugePageBytes}} {
		var moved []uintptr
		moveBlocks(3*hugePageBytes-1, func() bool { return len(moved) >= checksAfter }, func(block uintptr) { moved = append(moved, block) })
		if !slices.Equal(moved, want) {
			t.Errorf("with checks after %d blocks, it moved %#x, and should have moved %#x", checksAfter, moved, want)
		}
	}
}
