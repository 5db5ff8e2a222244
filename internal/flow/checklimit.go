package flow

// CheckLimit is the share of its checks that a client sends to a node which has been refusing some for lack of time.
//
// A check needs answers from several nodes. If each refused a part of its reads by itself, few checks would get all of theirs, and
// the work on the others would be wasted. So the client refuses whole checks. The share falls by a factor at each refusal, and
// rises at a steady rate that restores it within a DecayTime. The zero value admits everything.
type CheckLimit struct {
	// cut is how far the share was below its highest value at cutAt.
	cut   float64
	cutAt Instant
}

// Share returns the share of checks to send. It is 1 or more while there is no limit.
func (l *CheckLimit) Share(now Instant) float64 {
	return 1 + limitSlack - max(l.cut-float64(now-l.cutAt)/float64(DecayTime), 0)
}

// Refused notes that the node has refused a read as overloaded.
func (l *CheckLimit) Refused(now Instant) {
	if l.cut == 0 || now-l.cutAt >= limitCutInterval {
		l.cut, l.cutAt = 1+limitSlack-max(l.Share(now)*limitCut, minAdmitted), now
	}
}
