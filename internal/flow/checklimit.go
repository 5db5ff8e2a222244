package flow

import (
	"math"
	"math/bits"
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

// CheckLimits has a CheckLimit for each class of timeouts. A node that is too slow for one check is too slow for those with less
// time, but may well answer those with more.
type CheckLimits [timeoutClasses]CheckLimit

// Each class of timeouts ends at four times the one before. The last has those from 2 s on, which a Shedder treats alike.
const timeoutClasses = 7

func classOf(timeout time.Duration) int {
	if timeout == 0 || timeout >= 2*MaxWait {
		return timeoutClasses - 1
	}
	return min(bits.Len(uint(max(timeout, 0)/time.Millisecond))/2, timeoutClasses-2)
}

// Share is that of the checks with a timeout. Zero means none.
func (l *CheckLimits) Share(now Instant, timeout time.Duration) float64 {
	return l[classOf(timeout)].Share(now)
}

// Refused notes the refusal of a check with a timeout.
func (l *CheckLimits) Refused(now Instant, timeout, took time.Duration) {
	for class := range classOf(timeout) + 1 {
		l[class].Refused(now, took)
	}
}
