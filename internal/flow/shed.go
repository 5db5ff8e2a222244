package flow

import (
	"cmp"
	"time"
)

// Shedder decides which reads an event loop refuses. A loop serves all the reads that have arrived in one turn, so its
// turns grow longer when more arrive than it can answer.
//
// A read whose deadline has passed is always refused. A backlog that a stall has left is otherwise worked off. But once
// turns have been too long for half of a read's timeout, the load is lasting, and that read is answered only within a
// turn's first AnswerBudget, and the first quarter of its timeout. So the node answers as many reads as it can, spends nothing on
// answers that would come too late, and refuses the others at once. A read with a long timeout gets a longer budget. Longer
// turns are no threat to it, and more answers then share each packet.
//
// The reads of a hot entity are refused sooner, and get less of each turn. So if a bot is the load, it alone pays for it.
type Shedder struct {
	turnBegan Instant
	// overloadedSince is when the first long turn of the present overload ended, and longTurnAt when the last did.
	overloadedSince, longTurnAt Instant
	// shedsHotUntil is shortly after a read was last refused as hot. Until then, a new overload is taken for the same bot's.
	shedsHotUntil Instant
	reads         readCounts
}

// BeginTurn notes the start of a turn.
func (s *Shedder) BeginTurn(now Instant) { s.turnBegan = now }

// EndTurn notes its end. Loops share the connections unevenly, so a few short turns don't end an overload.
func (s *Shedder) EndTurn(now Instant) {
	switch {
	case now-s.turnBegan > AnswerBudget/2:
		s.overloadedSince, s.longTurnAt = cmp.Or(s.overloadedSince, now), now
	case now-s.longTurnAt > 4*AnswerBudget:
		s.overloadedSince = 0
	}
}

// Sheds reports whether to refuse a read, whose caller waits for timeLeft after its arrival. Zero means no limit.
func (s *Shedder) Sheds(now, arrival Instant, timeLeft time.Duration) bool {
	if timeLeft > 0 && now-arrival >= timeLeft {
		return true
	}
	patience := patienceOf(timeLeft)
	overBudget := now-s.turnBegan > min(max(AnswerBudget, patience/16), maxAnswerBudget)
	return s.overloadedSince != 0 && now-s.overloadedSince > patience && (overBudget || now-arrival > patience/2)
}

// Overloaded reports whether turns have lately been long. Only then need reads be passed to ShedsAsHot.
func (s *Shedder) Overloaded() bool { return s.overloadedSince != 0 }

// ShedsAsHot counts a read by the hash of its entity, and reports whether to refuse it because that entity is hot.
func (s *Shedder) ShedsAsHot(now Instant, timeLeft time.Duration, entity uint64) bool {
	if !s.reads.add(entity) || now-s.turnBegan <= AnswerBudget/2 {
		return false
	}
	first := now >= s.shedsHotUntil
	if first && now-s.overloadedSince <= patienceOf(timeLeft)*7/8 {
		return false
	}
	// Other reads are refused only if the overload outlasts the bot's part in it.
	if s.reads.refused++; first || 3*s.reads.refused > s.reads.total {
		s.overloadedSince = now
	}
	s.shedsHotUntil = now + 2*DecayTime
	return true
}

func patienceOf(timeLeft time.Duration) time.Duration {
	if timeLeft > 0 {
		return min(MaxWait, timeLeft/2)
	}
	return MaxWait
}

// Slice returns how long a loop works on writes, peers and applying before it looks for reads again. lag is how long
// the oldest of that work has waited, and answering is how long the turn has just spent on reads. checkEvents is the
// share of the node's backlog limit that the events of checks fill.
//
// A node with CPU to spare answers within MinSlice. One that is behind takes longer slices, so that reads share their
// system calls, and gives that work at least a third of its time. It gives it more as the events of checks pile up, since
// each of those that waits makes its entity's checks slower.
func Slice(lag, answering time.Duration, checkEvents float64) time.Duration {
	slice := min(max(lag/8, MinSlice), maxSlice)
	if lag <= behindBy {
		return slice
	}
	return max(slice, min(time.Duration(min(0.5+2*checkEvents, 4)*float64(answering)), MaxBacklog/2))
}

// TurnShare is how much a turn reads from each of so many connections that are ready. After a stall every client has a
// backlog. A turn that read each one whole would keep the others waiting until they gave the node up as silent.
func TurnShare(connections int) int { return max(4*FullBytes/connections, 2*SmallQueueBytes) }
