package replicaset

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// maxSenders bounds a roster's memory. Further senders count as codec.Anyone.
	maxSenders = 1 << 14
	// senderLingers keeps a sender listed while it replaces a connection.
	senderLingers = time.Second
	// A sender that makes no deposits leaves the rosters once it has made no check for one to two times restsAfter. It is of an earlier
	// release, and would miss a roll call while it is idle.
	restsAfter = 5 * time.Second
	// pushesPerBeat bounds the packets that carry only a roll call. Busy senders get it with their next reply.
	pushesPerBeat = 64
)

// Senders holds the clients that are connected to a node and send it the events of checks. It is safe for concurrent use.
type Senders struct {
	// joined says that a sender has come since the host last looked.
	joined atomic.Bool
	// rollCall is the one that is under way, or nil.
	rollCall atomic.Pointer[wire.Reply]
	// answers counts the answers to all roll calls.
	answers atomic.Uint64
	// savesAfter says that the node has had a check whose event may be called pending.
	savesAfter atomic.Bool

	mu sync.Mutex
	// listed is all without the node's own HTTP client.
	all, listed codec.Roster
	byID        map[uint64]*sender
	// unreached are the connections that may not have had the roll call, and closed those that ended within senderLingers.
	unreached []*SenderConn
	closed    []closedConn
	// finished are the senders that have answered wire.EveryRollCall: up to maxSenders of the latest, and as many before them.
	finished [2]codec.Roster
	// restedAt is when idle senders were last looked for.
	restedAt replica.Instant
}

type sender struct {
	id    uint64
	conns []*SenderConn
	// answered is the number of the last roll call that it has answered.
	answered atomic.Uint64
	// isActive says that it has connected or made a check since restedAt, and rests that it has left the list for want of that.
	isActive atomic.Bool
	rests    bool
}

// SenderConn is one connection of a sender.
type SenderConn struct {
	sender *sender
	push   func(wire.Reply)
	told   atomic.Pointer[wire.Reply]
}

type closedConn struct {
	*SenderConn
	at replica.Instant
}

// Connect registers a connection. The host calls push, which must not block, to send it a roll call.
func (s *Senders) Connect(who wire.Presence, push func(wire.Reply)) *SenderConn {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := who.Sender
	if s.byID[id] == nil && len(s.all) >= maxSenders {
		id = codec.Anyone
	}
	if s.byID[id] == nil {
		s.byID[id], s.all = &sender{id: id}, s.all.With(codec.Roster{id})
	}
	if !who.InNode && !s.listed.Has(id) {
		s.list(s.byID[id])
	}
	c := &SenderConn{sender: s.byID[id], push: push}
	c.sender.conns = append(c.sender.conns, c)
	return c
}

func (s *Senders) list(one *sender) {
	s.listed, one.rests = s.listed.With(codec.Roster{one.id}), false
	one.isActive.Store(true)
	s.joined.Store(true)
}

// NoteCheck keeps a sender on the rosters, or brings it back.
func (s *Senders) NoteCheck(c *SenderConn) {
	if c.sender.isActive.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.sender.isActive.Store(true); c.sender.rests {
		s.list(c.sender)
	}
}

// unlistIdle is described at restsAfter.
func (s *Senders) unlistIdle() {
	var idle codec.Roster
	for _, id := range s.listed {
		if one := s.byID[id]; !(codec.Roster{id}).AllDeposit() && !one.isActive.Swap(false) {
			idle, one.rests = append(idle, id), true
		}
	}
	if len(idle) > 0 {
		s.listed = s.listed.Without(idle)
	}
}

// Disconnect ends a connection.
func (s *Senders) Disconnect(c *SenderConn, now replica.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = append(s.closed, closedConn{c, now})
}

// ID returns the sender's ID in rosters.
func (c *SenderConn) ID() uint64 { return c.sender.id }

// Answered records the sender's answer to a roll call. It ignores a number that the connection has not been sent.
func (s *Senders) Answered(c *SenderConn, number uint64) {
	if number == wire.EveryRollCall && c.ID() != codec.Anyone {
		s.finish(c.ID())
	} else if told := c.told.Load(); told != nil && number <= told.Position && number > c.sender.answered.Load() {
		c.sender.answered.Store(number)
		s.answers.Add(1)
	}
}

func (s *Senders) finish(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.finished[0]) == maxSenders {
		s.finished = [2]codec.Roster{nil, s.finished[0]}
	}
	s.finished[0] = s.finished[0].With(codec.Roster{id})
	s.answers.Add(1)
}

// hasFinished is called under mu.
func (s *Senders) hasFinished(id uint64) bool { return s.finished[0].Has(id) || s.finished[1].Has(id) }

// hasVanished reports whether a sender is not connected, and has not said that it has settled all its events.
func (s *Senders) hasVanished(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byID[id] == nil && !s.hasFinished(id)
}

// RollCallFor returns the roll call that is under way, unless the connection has had it.
func (s *Senders) RollCallFor(c *SenderConn) *wire.Reply {
	if call := s.rollCall.Load(); call != nil && c.told.Swap(call) != call {
		return call
	}
	return nil
}

// Joined reports whether the host should be stepped, to log a new sender.
func (s *Senders) Joined() bool { return s.joined.Load() }

// noteSaveAfter has the host log the first PendingNote of each shard that lacks one.
func (s *Senders) noteSaveAfter() {
	if !s.savesAfter.Load() {
		s.savesAfter.Store(true)
		s.joined.Store(true)
	}
}

// current forgets the senders that are gone, and returns those that rosters should list.
func (s *Senders) current(now replica.Instant) codec.Roster {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.joined.Store(false)
	var gone codec.Roster
	for ; len(s.closed) > 0 && now-s.closed[0].at >= senderLingers; s.closed = s.closed[1:] {
		c := s.closed[0].SenderConn
		s.closed[0] = closedConn{}
		if c.sender.conns = slices.DeleteFunc(c.sender.conns, func(other *SenderConn) bool { return other == c }); len(c.sender.conns) == 0 {
			delete(s.byID, c.ID())
			gone = append(gone, c.ID())
		}
	}
	if slices.Sort(gone); len(gone) > 0 {
		s.all, s.listed = s.all.Without(gone), s.listed.Without(gone)
	}
	if now-s.restedAt >= restsAfter {
		s.restedAt = now
		s.unlistIdle()
	}
	return s.listed
}

// call starts a roll call, which replaces any other.
func (s *Senders) call(call wire.RollCall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rollCall.Store(new(call.Reply()))
	s.unreached = nil
	for _, id := range s.all {
		s.unreached = append(s.unreached, s.byID[id].conns...)
	}
}

// recall has the roll call sent again to those of some senders' connections that have had it.
func (s *Senders) recall(absent codec.Roster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	call := s.rollCall.Load()
	earlier := new(*call) // RollCallFor compares pointers, and Answered numbers
	for _, id := range absent {
		if s.byID[id] == nil {
			continue
		}
		for _, c := range s.byID[id].conns {
			if c.told.CompareAndSwap(call, earlier) {
				s.unreached = append(s.unreached, c)
			}
		}
	}
}

// pushRollCall sends the roll call to some of the connections that no reply has taken it to.
func (s *Senders) pushRollCall() {
	for pushed := 0; pushed < pushesPerBeat; {
		c := s.nextUnreached()
		if c == nil {
			return
		}
		if call := s.RollCallFor(c); call != nil {
			c.push(*call)
			pushed++
		}
	}
}

func (s *Senders) nextUnreached() (c *SenderConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unreached) > 0 {
		c, s.unreached[0], s.unreached = s.unreached[0], nil, s.unreached[1:]
	}
	return c
}

// unanswered returns those of some senders that have answered neither a roll call nor a later one.
func (s *Senders) unanswered(asked codec.Roster, number uint64) (absent codec.Roster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range asked {
		if s.hasFinished(id) {
			continue
		}
		if one := s.byID[id]; one == nil || one.answered.Load() < number {
			absent = append(absent, id)
		}
	}
	return absent
}
