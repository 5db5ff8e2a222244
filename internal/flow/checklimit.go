package flow

import (
	"math"
	"time"
)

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

// Refused notes that the node has refused a read as overloaded, after so long. A node whose turns are long refuses seldom,
// and the share would rise between two turns by as much as it fell. So while there is a limit, a slow refusal counts for each
// limitCutInterval that it took.
func (l *CheckLimit) Refused(now Instant, took time.Duration) {
	if l.cut != 0 && now-l.cutAt < limitCutInterval {
		return
	}
	cuts := 1.0
	if !l.Recovered(now) {
		cuts = max(float64(min(took, now-l.cutAt)/limitCutInterval), 1)
	}
	l.cut, l.cutAt = 1+limitSlack-max(l.Share(now)*math.Pow(limitCut, cuts), minAdmitted), now
}

// Recovered reports whether no refusal counts any longer.
func (l *CheckLimit) Recovered(now Instant) bool { return l.Share(now) == 1+limitSlack }
