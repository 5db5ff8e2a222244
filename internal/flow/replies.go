package flow

// Replies decides when one connection's acknowledgements leave. They wait only while another packet
// is likely to go the same way, and never past the deadline of any of them.
type Replies struct {
	unanswered int
	// readsUntil is how long another read is expected.
	readsUntil Instant
	// due is zero if nothing is held.
	due Instant
}

// Requested notes writes that were admitted, and whether reads came with them.
func (r *Replies) Requested(now Instant, writes int, read bool) {
	r.unanswered += writes
	if read {
		r.readsUntil = now + NodeDeadline
	}
}

// Acknowledged notes the reply to an admitted write, and reports whether it may be held. If so, see Due.
func (r *Replies) Acknowledged(now, deadline Instant) (held bool) {
	r.unanswered--
	if deadline-now <= ShortWait || r.unanswered <= 0 && now >= r.readsUntil {
		return false
	}
	if r.due == 0 || deadline < r.due {
		r.due = deadline
	}
	return true
}

// Holding reports whether any reply is held.
func (r *Replies) Holding() bool { return r.due != 0 }

// Due reports whether the held replies must leave now, given that it is asked once in each ShortWait.
func (r *Replies) Due(now Instant) bool { return r.Holding() && r.due-now <= ShortWait }

// Sent notes that all replies have left.
func (r *Replies) Sent() { r.due = 0 }
