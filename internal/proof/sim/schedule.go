package sim

import "time"

// schedule is true time, and what is due to happen in it.
type schedule struct {
	now time.Duration
	// queue is a binary heap. It is written out because container/heap would allocate for every event.
	queue []due
	count uint64
}

type due struct {
	at     time.Duration
	number uint64 // orders equal times
	// process, if set, must be running: the event waits while it is paused, and is dropped if it has died.
	process *process
	run     func()
}

func (d *due) before(e *due) bool { return d.at < e.at || d.at == e.at && d.number < e.number }

func (s *schedule) after(wait time.Duration, run func()) { s.push(wait, nil, run) }

func (s *schedule) push(wait time.Duration, p *process, run func()) {
	s.count++
	s.queue = append(s.queue, due{s.now + max(wait, 0), s.count, p, run})
	for i := len(s.queue) - 1; i > 0 && s.queue[i].before(&s.queue[(i-1)/2]); i = (i - 1) / 2 {
		s.queue[i], s.queue[(i-1)/2] = s.queue[(i-1)/2], s.queue[i]
	}
}

func (s *schedule) pop() due {
	first, last := s.queue[0], len(s.queue)-1
	s.queue[0], s.queue[last] = s.queue[last], due{}
	s.queue = s.queue[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && s.queue[child+1].before(&s.queue[child]) {
			child++
		}
		if !s.queue[child].before(&s.queue[i]) {
			break
		}
		s.queue[i], s.queue[child] = s.queue[child], s.queue[i]
	}
	return first
}

// runUntil lets time pass until done, which is asked after every event, or for
// the limit. It reports whether done came true.
func (s *schedule) runUntil(limit time.Duration, done func() bool) bool {
	deadline := s.now + limit
	for !done() {
		if len(s.queue) == 0 || s.queue[0].at > deadline {
			s.now = max(s.now, deadline)
			return false
		}
		next := s.pop()
		s.now = next.at
		if next.process == nil {
			next.run()
		} else {
			next.process.perform(next.run)
		}
	}
	return true
}

func (s *schedule) run(span time.Duration) { s.runUntil(span, func() bool { return false }) }

// await is runUntil for a condition that is too costly to ask after every event.
func (s *schedule) await(limit time.Duration, done func() bool) bool {
	for deadline := s.now + limit; !done(); s.run(20 * time.Millisecond) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}
