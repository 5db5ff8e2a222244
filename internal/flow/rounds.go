package flow

import (
	"cmp"
	"time"
)

// Waiting describes the writes that have gathered on a node.
type Waiting struct {
	// Bytes is zero if there are none.
	Bytes int
	// Urgent says that a caller is blocked on one of them, and UrgentInFlight that an earlier such write is unanswered.
	Urgent, UrgentInFlight bool
	// Quiet says that writes have lately come too seldom, or too strictly one after another, to share rounds.
	Quiet bool
	// Imports says that some are no live events. Their senders wait for each reply, so a wait would cut their throughput.
	Imports bool
	// SlowestCommit is the longest that an entry took from its round to its reply, of those that have ended since the last full round.
	SlowestCommit time.Duration
}

// RoundKind says what a round takes.
type RoundKind uint8

// The kinds of round.
const (
	// NoRound is none yet.
	NoRound RoundKind = iota
	// UrgentRound takes only the shards that have an urgent write. The others' entries stay few and large.
	UrgentRound
	// FullRound takes everything.
	FullRound
	// SmallRound is a full round that costs less than its fsyncs. Its frames wait for this node's fsync, to share
	// packets with the acknowledgements that it releases, and peers leave their fsync to their own next round.
	SmallRound
)

// Rounds is a node's group commit. It spaces rounds by the node's own load, whatever the number of its clients.
type Rounds struct {
	// Nodes is the size of the cluster.
	Nodes int
	// Period, if set, is the time between rounds. A simulation with few clients needs longer rounds for them to overlap.
	Period time.Duration

	nextFull, nextUrgent Instant
}

// Due returns when the next round is. unsynced says that the log holds records that wait for a round's fsync.
func (r *Rounds) Due(w Waiting, unsynced bool) Instant {
	return min(r.fullDue(w, unsynced), r.urgentDue(w))
}

// Begin starts the round that is due, if any.
func (r *Rounds) Begin(now Instant, w Waiting, unsynced bool) RoundKind {
	if now < r.Due(w, unsynced) {
		return NoRound
	}
	if w.Urgent {
		r.nextUrgent = now + ShortWait
	}
	due := r.fullDue(w, unsynced)
	if now < due {
		return UrgentRound
	}
	period := r.Interval()
	wasIdle := now-r.nextFull >= period
	if w.Bytes > smallRoundBytes && !w.Imports && r.Period == 0 {
		period = max(period, largeRoundInterval)
	}
	if r.nextFull = now + period; IsFleet(r.Nodes) && now-due < 2*PollInterval {
		r.nextFull = due + period // or each of a paced node's rounds would be longer by its wait for a poll
	}
	if w.Urgent || r.mayHurry(w) && (w.Quiet || wasIdle || w.Bytes > smallRoundBytes) {
		return FullRound
	}
	return SmallRound
}

// mayHurry reports whether writes that aren't urgent may get a round early, or fsyncs of their own on the secondaries. In a fleet,
// live events never do: each of a node's peers would fsync for them, and their bounds leave time for the peers' own rounds.
func (r *Rounds) mayHurry(w Waiting) bool { return !IsFleet(r.Nodes) || w.Imports }

// FrameWait is how long a small round's frames may wait for its fsync. Each that leaves sooner costs a second packet, for the
// acknowledgements, and an fsync on a shared core often takes more than a ShortWait.
func (r *Rounds) FrameWait() time.Duration {
	if IsFleet(r.Nodes) {
		return fleetFrameWait
	}
	return ShortWait
}

// Interval is the time between a busy node's rounds.
func (r *Rounds) Interval() time.Duration {
	if IsFleet(r.Nodes) {
		return cmp.Or(r.Period, fleetRoundInterval)
	}
	return cmp.Or(r.Period, RoundInterval)
}

func (r *Rounds) fullDue(w Waiting, unsynced bool) Instant {
	switch {
	case w.Bytes > 0 && w.Quiet && r.mayHurry(w):
		return 0
	case w.Bytes > 0 || unsynced:
		return r.nextFull + r.shift(w)
	}
	return Never
}

// shift spreads the rounds of a shard's three nodes over the interval. An entry commits in the next round of either secondary. If that
// comes late, both have their rounds just before this node's, so it moves its own a little later, and thus nearer to their next ones.
func (r *Rounds) shift(w Waiting) time.Duration {
	if !IsFleet(r.Nodes) {
		return 0
	}
	return min(max(w.SlowestCommit-r.Interval()/2, 0)/4, ShortWait)
}

func (r *Rounds) urgentDue(w Waiting) Instant {
	switch {
	case !w.Urgent:
		return Never
	case w.UrgentInFlight:
		return r.nextUrgent
	}
	return 0
}
