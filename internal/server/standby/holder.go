package standby

import (
	"maps"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Holder keeps the checks that other nodes have handed to this one. It is safe for concurrent use.
type Holder struct {
	takeOver func([]Check)

	mu       sync.Mutex
	sessions map[uint64]*session
	bytes    int
	stopped  bool
	// takingOver counts the calls of takeOver that are under way.
	takingOver sync.WaitGroup
}

type session struct {
	checks  map[uint64]Check
	silence *time.Timer
}

// NewHolder returns a holder that calls takeOver with the checks of a Sender that has fallen silent.
func NewHolder(takeOver func([]Check)) *Holder {
	return &Holder{takeOver: takeOver, sessions: map[uint64]*session{}}
}

// Receive takes a message. After an error, it holds none of the message's checks.
func (h *Holder) Receive(m Message) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stopped {
		return api.Errorf(api.CodeUnavailable, "this node is stopping")
	}
	s := h.sessions[m.Session]
	if s == nil {
		s = &session{checks: map[uint64]Check{}}
		s.silence = time.AfterFunc(takeOverAfter, func() { h.end(m.Session, s) })
		h.sessions[m.Session] = s
	}
	s.silence.Reset(takeOverAfter)
	for _, number := range m.Settled {
		h.release(s, number)
	}
	if len(m.Hold) > 0 && h.bytes > maxHeldBytes {
		return api.Errorf(api.CodeOverloaded, "this node holds too many pending events for others")
	}
	for _, check := range m.Hold {
		h.release(s, check.Number)
		s.checks[check.Number] = check
		h.bytes += check.bytes()
	}
	return nil
}

func (h *Holder) release(s *session, number uint64) {
	if check, held := s.checks[number]; held {
		h.bytes -= check.bytes()
		delete(s.checks, number)
	}
}

func (h *Holder) end(id uint64, s *session) {
	var orphans []Check
	h.mu.Lock()
	if h.sessions[id] == s {
		delete(h.sessions, id)
	}
	for number, check := range s.checks {
		orphans = append(orphans, check)
		h.release(s, number)
	}
	if len(orphans) == 0 {
		h.mu.Unlock()
		return
	}
	h.takingOver.Add(1)
	h.mu.Unlock()
	defer h.takingOver.Done()
	h.takeOver(orphans)
}

// Stop refuses all further messages, so that senders turn to another node. A sender may die before it has done so, and
// therefore Stop takes over all that is held, and returns once takeOver has.
func (h *Holder) Stop() {
	h.mu.Lock()
	h.stopped = true
	sessions := maps.Clone(h.sessions)
	h.mu.Unlock()
	var ending sync.WaitGroup
	for id, s := range sessions {
		s.silence.Stop()
		ending.Go(func() { h.end(id, s) })
	}
	ending.Wait()
	h.takingOver.Wait()
}
