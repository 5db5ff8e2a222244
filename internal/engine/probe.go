package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// probe is a descent into a tree that stops at each miss, so that the misses of several can overlap.
type probe struct {
	store  *store
	tree   *tree
	key    uint64
	keys   keyRange
	at     arena.Ref // 0 before the root
	height uint8     // of at
	opened bool      // the lines of at that the search needs have been asked for
}

// nodeBytes of a node are asked for before its size is known.
const nodeBytes = 3 * 64

func (st *store) addProbe(probes []probe, t *tree, key uint64) []probe {
	arena.PrefetchValue(t, 1)
	return append(probes, probe{store: st, tree: t, key: key})
}

// probeUpdate adds a probe for each tree that an update will change.
func (st *store) probeUpdate(probes []probe, record block, u *update) []probe {
	inputs := u.inputs
	for i := range inputs {
		o := inputs[i].object
		if section := record.findTag(o.tag); section.form() == formTree {
			numbers := record[section.start:section.end]
			if len(numbers) > 4 {
				probes = st.addProbe(probes, st.treeAt(numbers, 0), uint64(inputs[i].value))
			}
			probes = st.addProbe(probes, st.treeAt(numbers, len(numbers)/4-1), uint64(u.time/max(o.bucket, 1)))
		}
	}
	return probes
}

// probeQuery fetches what a query's first few questions need of a record's trees.
func (st *store) probeQuery(e *entity, record block, r codec.Reader, now int64) {
	var space [8]probe
	probes := space[:0]
	for ask := (codec.Ask{}); r.More() && len(probes) < len(space); {
		r.Ask(&ask)
		o, section := e.object(ask.Object), record.find(ask.Object)
		if o == nil || section.form() != formTree {
			continue
		}
		switch numbers := record[section.start:section.end]; ask.Op {
		case codec.OpValue:
			probes = st.addProbe(probes, st.treeAt(numbers, len(numbers)/4-1), uint64(ask.Start(now)/max(o.bucket, 1)))
		case codec.OpItems:
		default:
			probes = st.addProbe(probes, st.treeAt(numbers, 0), ask.Member)
		}
	}
	runProbes(probes)
}

func runProbes(probes []probe) {
	for len(probes) > 0 {
		going := 0
		for i := range probes {
			if !probes[i].step() {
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

// step uses what the last step asked for, asks for more, and reports whether there is another to take.
func (p *probe) step() (more bool) {
	st, t := p.store, p.tree
	switch {
	case p.at == 0 && t.root == 0:
		return false
	case p.at == 0 && t.height == 0:
		st.pool.Prefetch(t.root, int(t.bytes)+1)
		return false
	case p.at == 0:
		p.at, p.height, p.keys = t.root, t.height, allKeys
	default:
		branches := st.branches(p.at)
		if !p.opened && len(branches)*branchBytes > nodeBytes-64 {
			const reach = 3 // a guess is rarely off by more
			guess := p.keys.guess(t.content, len(branches), p.key)
			first := max(guess-reach, 0)
			arena.PrefetchValue(&branches[first], (min(guess+reach+1, len(branches))-first)*branchBytes)
			p.opened = true
			return true
		}
		p.at, p.height, p.opened = branches[p.keys.choose(t.content, branches, latest(p.key))].child, p.height-1, false
	}
	if p.height == 0 {
		st.pool.Prefetch(p.at, t.content.leafBytes())
		return false
	}
	st.pool.Prefetch(p.at, nodeBytes)
	return true
}
