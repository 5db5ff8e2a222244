package eventloop

import (
	"slices"
	"sync/atomic"
)

// noCore stands for a loop that sleeps or is parked, or a system that doesn't say where a thread runs.
const noCore = -1

// placement keeps a node's working loops on different cores. In a virtual machine the kernel often wakes a thread on
// its waker's core although another is idle. Two loops would then take turns of several milliseconds there.
type placement struct {
	// cores holds the core on which each loop has begun its turn.
	cores []atomic.Int32
}

func newPlacement(loops int) placement {
	p := placement{make([]atomic.Int32, loops)}
	for loop := range loops {
		p.leave(loop)
	}
	return p
}

// leave notes that a loop is about to sleep or park. It may wake on any core, so a loop that moved off its last one would often land
// behind it, and wait there for the kernel's slice (journal/long-turns.md).
func (p placement) leave(loop int) { p.cores[loop].Store(noCore) }

// settle moves the calling loop to a free core if another works on its own.
func (p placement) settle(loop int) {
	var space [8]int
	taken := space[:0]
	for other := range p.cores {
		if core := int(p.cores[other].Load()); other != loop && core != noCore {
			taken = append(taken, core)
		}
	}
	core := currentCore()
	if slices.Contains(taken, core) {
		moveOffCores(taken)
		core = currentCore()
	}
	p.cores[loop].Store(int32(core))
}
