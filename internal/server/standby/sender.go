package standby

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Post delivers a message to the n-th of the other nodes, counting round and round.
type Post func(ctx context.Context, n int, m Message) error

// Sender hands this node's checks to its standby, in one message at a time. It is safe for concurrent use.
type Sender struct {
	post Post
	due  chan struct{}

	mu          sync.Mutex
	queue       []*Ticket
	queuedBytes int
	numbered    uint64
	session     uint64
	// held are the unsettled checks that the standby has of this session, and settled are those that it has yet to hear of.
	held    map[uint64]*Ticket
	settled []uint64
}

// NewSender returns a sender, which needs Run.
func NewSender(post Post) *Sender {
	return &Sender{post: post, due: make(chan struct{}, 1), session: newSession(), held: map[uint64]*Ticket{}}
}

func newSession() uint64 { return rand.Uint64() | 1 }

// Ticket follows the event of one check.
type Ticket struct {
	sender *Sender
	// decided is closed once a second process has the event, or its result is known.
	decided chan struct{}

	// The rest belongs to the sender's lock.
	check     Check
	heldIn    uint64 // the last session that had it, or 0
	isSettled bool
	lost      *api.Error // why the event was given up before the standby had it
}

// NewTicket must be called before the check starts, since its event may be settled before it ends.
func (s *Sender) NewTicket() *Ticket { return &Ticket{sender: s, decided: make(chan struct{})} }

// Settle takes the event's final result. It doesn't block.
func (t *Ticket) Settle(result api.Result) {
	s := t.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	t.isSettled = true
	switch t.heldIn {
	case 0:
		if result.Status == api.Unknown {
			t.lost = result.Err
		}
		close(t.decided)
	case s.session:
		delete(s.held, t.check.Number)
		s.settled = append(s.settled, t.check.Number)
	}
}

var errAlone = api.Errorf(api.CodeUnavailable, "the event is neither saved yet nor known to a second node, so this node's failure would lose it")

// Secure returns nil once the event would outlive this process, because the standby holds its check or it has a result.
// A check that the standby can't take, as in a cluster of one node, thus waits for its event to be saved.
func (t *Ticket) Secure(ctx context.Context, name string, body []byte) *api.Error {
	t.sender.enqueue(t, Check{Name: name, Body: body})
	select {
	case <-t.decided:
		return t.lost
	case <-ctx.Done():
		return errAlone
	}
}

func (s *Sender) enqueue(t *Ticket, check Check) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.isSettled || s.queuedBytes+check.bytes() > maxMessageBytes {
		return
	}
	s.numbered++
	t.check = Check{Number: s.numbered, Name: check.Name, Body: bytes.Clone(check.Body)}
	s.queue = append(s.queue, t)
	s.queuedBytes += check.bytes()
	s.wake()
}

func (s *Sender) wake() {
	select {
	case s.due <- struct{}{}:
	default:
	}
}

// Run posts messages until the context ends.
func (s *Sender) Run(ctx context.Context) {
	var renewal <-chan time.Time // nil while the standby holds nothing, so that an idle node doesn't wake
	for standby, failures := 0, 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.due:
		case <-renewal:
		}
		renewal = nil
		message, tickets, needed := s.nextMessage()
		if !needed {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, postTimeout)
		err := s.post(attempt, standby, message)
		cancel()
		if err == nil {
			s.noteHeld(tickets)
			failures, renewal = 0, time.After(renewInterval)
			continue
		}
		s.startOver(tickets)
		standby++
		failures++
		// One node may be down. If more fail, there is likely no standby to be had for now.
		if failures > 1 {
			time.Sleep(renewInterval)
		}
		renewal = time.After(0)
	}
}

// nextMessage takes what is waiting, up to the size of a message. A message is needed for as long as the standby holds anything.
func (s *Sender) nextMessage() (m Message, tickets []*Ticket, needed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m = Message{Session: s.session, Settled: s.settled}
	for size := 0; len(s.queue) > 0; s.queue = s.queue[1:] {
		t := s.queue[0]
		if !t.isSettled {
			if size += t.check.bytes(); size > maxMessageBytes {
				s.wake()
				break
			}
			m.Hold, tickets = append(m.Hold, t.check), append(tickets, t)
		}
		s.queue[0], s.queuedBytes = nil, s.queuedBytes-t.check.bytes()
	}
	s.settled = nil
	return m, tickets, len(m.Hold)+len(m.Settled)+len(s.held) > 0
}

func (s *Sender) noteHeld(tickets []*Ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range tickets {
		if t.isSettled {
			s.settled = append(s.settled, t.check.Number)
			continue
		}
		if t.heldIn == 0 {
			close(t.decided)
		}
		t.heldIn, s.held[t.check.Number] = s.session, t
	}
}

// startOver begins a new session after a failed message. The last standby may be gone, so the next gets what that held too.
func (s *Sender) startOver(tickets []*Ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	tickets = slices.AppendSeq(tickets, maps.Values(s.held))
	clear(s.held)
	s.session, s.settled = newSession(), nil
	for _, t := range tickets {
		s.queue = append(s.queue, t)
		s.queuedBytes += t.check.bytes()
	}
}
