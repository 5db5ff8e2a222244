package model

import (
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Result is the outcome of a search.
type Result struct {
	States int
	// Violation is empty if every state within the bounds keeps the promises.
	// Otherwise Story is a shortest way to break them, a step to a line.
	Violation string
	Story     []string
}

// fingerprint stands for a state. With 64 bits, the odds that any two of 100
// million states share one, so that one goes unexplored, are 1 in 3,700.
type fingerprint = uint64

// search is a breadth-first search that all cores share, a level at a time.
type search struct {
	Bounds
	seed   maphash.Seed
	states atomic.Int64
	// parents maps each state that was reached to the one before it.
	parents [256]struct {
		sync.Mutex
		of map[fingerprint]fingerprint
	}
	beforeViolation atomic.Pointer[state] // one step from a violation
}

// Check explores every state within the bounds, or stops at the first violation.
func Check(b Bounds) Result {
	s := &search{Bounds: b, seed: maphash.MakeSeed()}
	for i := range s.parents {
		s.parents[i].of = map[fingerprint]fingerprint{}
	}
	first := initial(b)
	s.reach(&first, s.hash(&first))
	for level := [][]state{{first}}; len(level) > 0 && s.beforeViolation.Load() == nil; {
		level = s.expand(level)
	}
	result := Result{States: int(s.states.Load())}
	if beforeViolation := s.beforeViolation.Load(); beforeViolation != nil {
		result.Story, result.Violation = s.explain(beforeViolation)
	}
	return result
}

func (s *search) hash(st *state) fingerprint { return maphash.Comparable(s.seed, *st) }

// reach reports whether the state is new.
func (s *search) reach(st *state, parent fingerprint) bool {
	id := s.hash(st)
	part := &s.parents[byte(id)]
	part.Lock()
	defer part.Unlock()
	if _, seen := part.of[id]; seen {
		return false
	}
	part.of[id] = parent
	s.states.Add(1)
	return true
}

// expand returns the new states that follow a level, in batches.
func (s *search) expand(level [][]state) (next [][]state) {
	var taken atomic.Int64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			r := &run{Bounds: s.Bounds}
			for i := taken.Add(1) - 1; i < int64(len(level)) && s.beforeViolation.Load() == nil; i = taken.Add(1) - 1 {
				found := s.expandBatch(r, level[i])
				level[i] = nil
				mu.Lock()
				next = slices.AppendSeq(next, slices.Chunk(found, 1024))
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return next
}

func (s *search) expandBatch(r *run, batch []state) (found []state) {
	for i := range batch {
		parent := s.hash(&batch[i])
		r.successors(&batch[i], func() bool {
			if r.violation != "" {
				s.beforeViolation.Store(&batch[i])
			} else if s.reach(&r.state, parent) {
				found = append(found, r.state)
			}
			return r.violation == ""
		})
	}
	return found
}

// explain walks the path to a violation again, and describes each step.
func (s *search) explain(beforeViolation *state) (story []string, violation string) {
	at := initial(s.Bounds)
	var path []fingerprint
	for id := s.hash(beforeViolation); id != s.hash(&at); id = s.parents[byte(id)].of[id] {
		path = append(path, id)
	}
	r := &run{Bounds: s.Bounds, explaining: true}
	step := func(wanted func() bool) {
		r.successors(&at, func() bool { return !wanted() })
		at, story = r.state, append(story, r.line())
	}
	for _, id := range slices.Backward(path) {
		step(func() bool { return s.hash(&r.state) == id })
	}
	step(func() bool { return r.violation != "" })
	return story, r.violation
}

func (r *run) line() string { return strings.Join(r.story, "; ") }

// Replay follows a story, and returns the violation in which it ends, if any.
// A story that the rules don't allow ends in none.
func Replay(b Bounds, story []string) (violation string) {
	r := &run{Bounds: b, explaining: true}
	possible := []state{initial(b)}
	for _, line := range story {
		var next []state
		for i := range possible {
			r.successors(&possible[i], func() bool {
				if r.line() == line {
					next, violation = append(next, r.state), r.violation
				}
				return violation == ""
			})
			if violation != "" {
				return violation
			}
		}
		possible = next
	}
	return ""
}
