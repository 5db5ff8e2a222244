package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// The search is simulated annealing. It starts warm enough to pass through a
// few wasted moves on the way to a better layout, and ends cold.
const (
	stepsPerCopy     = 400
	maxSteps         = 1_000_000
	startTemperature = 0.5
	stepsPerPause    = 50
	stepsPerSort     = 500
	// worthwhileGain is the least gain, as a share of a node's mean load, for which anything moves by choice.
	// Without it every new planner would find some small move to make.
	worthwhileGain = 0.5
	endTemperature = 0.05
)

// transfer is one copy changing nodes.
type transfer struct{ shard, from, to int }

type search struct {
	*layout
	rng    *rand.Rand
	pause  func()
	byLoad []int      // the active nodes, emptiest first as of the last pause
	trial  []transfer // the step under judgement, for undoing it
}

// fill gives every shard its copies on active nodes, as far as there are any.
// A copy with nowhere to go stays, so that a node that returns finds its place.
func (s *search) fill() {
	for _, shard := range s.rng.Perm(len(s.sets)) {
		for _, node := range slices.Clone(s.sets[shard]) {
			if !slices.Contains(s.active, node) && !s.nodes[node].kept {
				s.remove(shard, node)
				if !s.addCheapest(shard) {
					s.add(shard, node)
				}
			}
		}
		for len(s.sets[shard]) < Copies {
			if !s.addCheapest(shard) {
				break
			}
		}
	}
}

func (s *search) addCheapest(shard int) bool {
	best, bestCost := -1, math.Inf(1)
	offset := s.rng.IntN(len(s.active))
	for i := range s.active {
		node := s.active[(i+offset)%len(s.active)]
		if s.canTake(shard, node) {
			s.add(shard, node)
			if s.cost < bestCost {
				best, bestCost = node, s.cost
			}
			s.remove(shard, node)
		}
	}
	if best >= 0 {
		s.add(shard, best)
	}
	return best >= 0
}

func (s *search) anneal(initialTemperature float64) {
	if len(s.active) <= Copies {
		return
	}
	steps := min(maxSteps, stepsPerCopy*Copies*len(s.sets))
	start, gain := make([][]int, len(s.sets)), 0.0
	for shard, set := range s.sets {
		start[shard] = slices.Clone(set)
	}
	s.byLoad = slices.Clone(s.active)
	cooling := math.Pow(endTemperature/initialTemperature, 1/float64(steps))
	for step, temperature := 0, initialTemperature; step < steps; step, temperature = step+1, temperature*cooling {
		if step%stepsPerPause == 0 {
			s.pause()
		}
		if step%stepsPerSort == 0 {
			slices.SortFunc(s.byLoad, func(a, b int) int {
				return cmp.Compare(s.nodes[a].load/s.nodes[a].capacity, s.nodes[b].load/s.nodes[b].capacity)
			})
		}
		// The cost restarts at 0, as conflicts that can't be avoided would swamp its precision.
		s.cost, s.trial = 0, s.trial[:0]
		s.propose()
		if s.cost > temperature*s.rng.ExpFloat64() {
			for _, t := range slices.Backward(s.trial) {
				s.move(t.shard, t.to, t.from)
			}
		}
		gain -= s.cost
	}
	notWorthCopying := s.origin != nil && gain < worthwhileGain*s.meanLoad
	if notWorthCopying || gain < 0 {
		s.restore(start)
	}
}

func (l *layout) restore(sets [][]int) {
	for shard, set := range sets {
		for len(l.sets[shard]) > 0 {
			l.remove(shard, l.sets[shard][0])
		}
		for _, node := range set {
			l.add(shard, node)
		}
	}
}

// propose makes one random step: a copy moves, and perhaps takes with it the
// other copies that keep a link alive, or makes room by pushing another on.
func (s *search) propose() {
	shard := s.rng.IntN(len(s.sets))
	from := pick(s.rng, s.sets[shard])
	to := s.destination(shard)
	if !s.try(shard, from, to) {
		return
	}
	switch s.rng.IntN(4) {
	case 0:
		peer := pick(s.rng, s.sets[shard])
		for i := len(s.nodes[from].shards) - 1; i >= 0; i-- {
			if other := s.nodes[from].shards[i]; slices.Contains(s.sets[other], peer) {
				s.try(other, from, to)
			}
		}
	case 1:
		s.try(pick(s.rng, s.nodes[to].shards), to, from)
	case 2:
		other := pick(s.rng, s.nodes[to].shards)
		s.try(other, to, s.destination(other))
	}
}

// destination draws a node that might suit a copy of the shard.
func (s *search) destination(shard int) int {
	switch s.rng.IntN(4) {
	case 0:
		if s.origin != nil {
			return pick(s.rng, s.origin[shard])
		}
	case 1, 2:
		if links := s.nodes[pick(s.rng, s.sets[shard])].links; len(links) > 0 {
			return pick(s.rng, links).peer
		}
	}
	// Among a thousand nodes, a blind draw would seldom find the one that is short.
	return pick(s.rng, s.byLoad[:1+s.rng.IntN(1+s.rng.IntN(len(s.byLoad)))])
}

// try moves a copy, unless that is impossible or adds a conflict.
func (s *search) try(shard, from, to int) bool {
	set := s.sets[shard]
	if !s.canTake(shard, to) || s.nodes[from].kept {
		return false
	}
	conflictsAfter := s.conflicts(to, set) - conflict(&s.nodes[to].Node, &s.nodes[from].Node)
	if conflictsAfter > s.conflicts(from, set) {
		return false
	}
	s.move(shard, from, to)
	s.trial = append(s.trial, transfer{shard, from, to})
	return true
}

// connect joins islands of the peer graph by swapping two copies, since maps
// and the comparison of clocks travel from peer to peer.
func (s *search) connect() {
	for range 100 * len(s.active) {
		reached := s.reach(s.sets[0][0])
		outside := slices.IndexFunc(s.sets, func(set []int) bool { return !reached[set[0]] })
		if outside < 0 {
			return
		}
		inside := s.rng.IntN(len(s.sets))
		a, b := pick(s.rng, s.sets[inside]), pick(s.rng, s.sets[outside])
		if reached[a] && s.try(inside, a, b) && !s.try(outside, b, a) {
			s.move(inside, b, a)
		}
	}
}

// reach marks the nodes that a path of peers leads to.
func (l *layout) reach(start int) []bool {
	reached := make([]bool, len(l.nodes))
	reached[start] = true
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		for _, k := range l.nodes[queue[0]].links {
			if !reached[k.peer] {
				reached[k.peer] = true
				queue = append(queue, k.peer)
			}
		}
	}
	return reached
}

func pick[T any](rng *rand.Rand, values []T) T { return values[rng.IntN(len(values))] }
