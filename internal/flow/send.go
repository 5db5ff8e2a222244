package flow

import "time"

// Pace is how long a client's writes may wait to share packets. Each time counts from the call.
type Pace struct {
	// Gather is how long a busy client holds an update back.
	Gather time.Duration
	// Acknowledge is how long a node may hold the acknowledgement of a small batch.
	Acknowledge time.Duration
	// AcknowledgeCheck is the same for the event of a check that saves after, which no caller is blocked on.
	AcknowledgeCheck time.Duration
}

// IsFleet reports whether a cluster of so many nodes trades later acknowledgements for fewer packets.
func IsFleet(nodes int) bool { return nodes > maxSmallCluster }

// PaceFor returns the pace for a cluster of so many nodes. The more nodes there are, the fewer updates a client has for
// each, and the longer it takes to fill a packet. A gather other than zero is the user's choice: acknowledgements then
// wait in proportion, so that one setting trades packets for waits.
func PaceFor(nodes int, gather time.Duration) Pace {
	pace := Pace{Gather: Gather, Acknowledge: Gather + NodeDeadline, AcknowledgeCheck: Gather + NodeDeadline}
	if IsFleet(nodes) {
		pace = Pace{Gather: fleetGather, Acknowledge: fleetAcknowledge, AcknowledgeCheck: fleetAcknowledgeCheck}
	}
	if gather != 0 {
		const nodeDeadlinePerGather = int64(NodeDeadline / Gather)
		pace.Gather = max(gather, 0)
		pace.Acknowledge = pace.Gather * time.Duration(1+nodeDeadlinePerGather)
	}
	return pace
}

// Callers tells callers that are blocked on their writes from a stream that only passes through. A stream gains from
// gathering. Blocked callers only lose, since nobody else comes until they are answered. Their sign is that each
// answer brings the next call.
type Callers struct {
	unanswered int
	// away is how many were answered and haven't called again. They are expected until awayUntil, which later answers
	// don't put off: a busy stream always has a recent answer.
	away      int
	awayUntil Instant
	// streak counts the calls in a row that were expected.
	streak int
}

// Called notes a call.
func (c *Callers) Called(now Instant) {
	c.unanswered++
	if c.away > 0 && now < c.awayUntil {
		c.away, c.streak = c.away-1, c.streak+1
	} else {
		c.away, c.streak = 0, 0
	}
}

// Answered notes the end of a call.
func (c *Callers) Answered(now Instant) {
	if c.away > 0 && now >= c.awayUntil {
		c.away, c.streak = 0, 0
	}
	if c.away == 0 {
		c.awayUntil = now + ShortWait
	}
	c.unanswered, c.away = c.unanswered-1, c.away+1
}

// Blocked reports whether the callers' writes are urgent.
func (c *Callers) Blocked() bool { return c.streak >= max(blockedAfter, c.unanswered) }

// ExpectedBy returns when a client that has nothing in flight has waited enough for the callers that it has just answered.
func (c *Callers) ExpectedBy() Instant {
	if c.away == 0 {
		return 0
	}
	return c.awayUntil
}
