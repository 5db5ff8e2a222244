package requests

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

func TestOnlyAnOrdinaryAnswerThatIsLateSlowsBulkWork(t *testing.T) {
	const now, late = time.Second, flow.LateAnswer + time.Millisecond
	for name, c := range map[string]struct {
		took, distance time.Duration
		hotKey         bool
		want           int64
	}{"late": {took: late, want: 1}, "prompt": {took: flow.LateAnswer}, "hot": {took: late, hotKey: true}, "far": {took: late, distance: time.Millisecond}} {
		s, op := newAdmitting(t).server, operation{hotKey: c.hotKey, arrival: now - c.took}
		op.TimeLeft = time.Minute
		s.checksUntil.Extend(flow.Never)
		s.delays.note(now, op.lateAt(c.distance))
		if got := s.CheckDelays(now); got != (flow.CheckDelays{HasChecks: true, Late: c.want}) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestANodeThatRefusesAllChecksDoesNotSlowBulkWork(t *testing.T) {
	a := newAdmitting(t)
	w, op := a.server.NewWorker(), opInSlot(1, true)
	op.Query = []byte{1}
	w.Begin(time.Second)
	receiveOps(t, w, a.session, op)
	w.End()
	if !a.server.HasChecks(time.Second) || a.server.CheckDelays(time.Second).HasChecks {
		t.Errorf("after the replies %+v, bulk work is told %+v", a.conn.replies, a.server.CheckDelays(time.Second))
	}
}
