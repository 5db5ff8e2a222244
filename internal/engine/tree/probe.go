package tree

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
)

// Probe is a descent into a tree that stops at each miss, so that the misses of several can overlap.
type Probe struct {
	forest *Forest
	tree   *Tree
	key    uint64
	keys   keyRange
	at     arena.Ref // 0 before the root
	height uint8     // of at
	opened bool      // the lines of at that the search needs have been prefetched
}

// treeBytes of a Tree hold the fields that a probe reads. They may lie on two cache lines.
const treeBytes = 64

// nodeBytes of a node are prefetched before its size is known.
const nodeBytes = 3 * 64

// Newest is the key for a probe of the last leaf.
const Newest = 1<<64 - 1

// AddProbe appends a probe for the leaf of a key. It reads nothing yet.
func (f *Forest) AddProbe(probes []Probe, t *Tree, key uint64) []Probe {
	return append(probes, Probe{forest: f, tree: t, key: key})
}

// RunProbes advances all the probes in turns, until each has prefetched its leaf.
func RunProbes(probes []Probe, hints *arena.Hints) {
	for i := range probes {
		hints.AddEnds(arena.SpanOf(probes[i].tree, treeBytes))
	}
	for hints.Flush(); len(probes) > 0; hints.Flush() {
		going := 0
		for i := range probes {
			if !probes[i].step(hints) {
				continue
			}
			if going < i {
				probes[going] = probes[i]
			}
			going++
		}
		probes = probes[:going]
	}
}

// step reads what the last step prefetched, hints at what the next will read, and reports whether there is a next.
func (p *Probe) step(hints *arena.Hints) (more bool) {
	f, t := p.forest, p.tree
	switch {
	case p.at == 0 && t.Root == 0:
		return false
	case p.at == 0 && t.Height == 0:
		hints.AddSpan(f.pool.Span(t.Root, int(t.Bytes)+1))
		return false
	case p.at == 0 && p.key == Newest && t.Height == 1 && t.lastLeaf != 0:
		hints.Add(f.pool, t.Root)
		hints.AddEnds(f.pool.Span(t.lastBranch, branchBytes))
		hints.AddSpan(f.pool.Span(t.lastLeaf, block.HeaderBytes+t.Content.LeafBytes()))
		return false
	case p.at == 0:
		p.at = t.Root
		p.height = t.Height
		p.keys = allKeys
	default:
		branches := f.branches(p.at)
		if !p.opened && len(branches)*branchBytes > nodeBytes-64 {
			const reach = 3 // a guess is rarely off by more
			guess := p.keys.guess(t.Content, len(branches), p.key)
			first := max(guess-reach, 0)
			hints.AddSpan(f.pool.Span(p.at+arena.Ref(nodeHeaderBytes+first*branchBytes), (min(guess+reach+1, len(branches))-first)*branchBytes))
			p.opened = true
			return true
		}
		p.at = branches[p.keys.choose(t.Content, branches, Latest(p.key))].child
		p.height = p.height - 1
		p.opened = false
	}
	if p.height == 0 {
		hints.AddSpan(f.pool.Span(p.at, block.HeaderBytes+t.Content.LeafBytes()))
		return false
	}
	hints.AddSpan(f.pool.Span(p.at, nodeBytes))
	return true
}
