package requests

import (
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// answerDelays tells bulk work how the node's checks fare.
type answerDelays struct {
	// answersUntil is shortly after the last answer.
	answersUntil flow.Deadline
	late         atomic.Int64
}

// lateAt returns when the answer to a read would count among flow.CheckDelays.Late, or flow.Never.
func (op *operation) lateAt(distance time.Duration) flow.Instant {
	if !op.isOrdinary() {
		return flow.Never
	}
	return op.arrival + distance + flow.LateAnswer
}

// note takes an answer that is ready to leave. A refusal is none, so a node that leads nothing catches up at full speed.
func (d *answerDelays) note(now, lateAt flow.Instant) {
	if int64(now+flow.MaxHold) > d.answersUntil.Load() { // seldom, since all loops read it
		d.answersUntil.Extend(now + 2*flow.MaxHold)
	}
	if now > lateAt {
		d.late.Add(1)
	}
}

// CheckDelays may be called from any goroutine.
func (s *Server) CheckDelays(now flow.Instant) flow.CheckDelays {
	return flow.CheckDelays{HasChecks: s.HasChecks(now) && int64(now) < s.delays.answersUntil.Load(), Late: s.delays.late.Load()}
}
