package httpapi

import (
	"testing"
	"time"
)

// queueModel is a gateway with one core. Its callers hang up at their timeout.
type queueModel struct {
	queue           socketQueue
	timeout, stated time.Duration
	// arrival is that of the last check, and freeAt is when the gateway is done with it.
	arrival, freeAt time.Duration
}

const (
	modelAnswer, modelRefusal = 50 * time.Microsecond, 14 * time.Microsecond
	modelCapacity             = 12_000
)

func always() bool { return true }
func never() bool  { return false }

// run sends checks for a second.
func (m *queueModel) run(perSecond int) (answered, refused int) {
	for range perSecond {
		m.arrival += time.Second / time.Duration(perSecond)
		m.freeAt = max(m.freeAt, m.arrival)
		waited := m.freeAt - m.arrival
		hungUp := waited > m.timeout
		refuses := m.queue.refuses(time.Unix(1e9, 0).Add(m.freeAt), waited, m.stated, func() bool { return hungUp }, never)
		if refuses {
			m.freeAt += modelRefusal
			refused++
		} else if m.freeAt += modelAnswer; 2*waited < m.timeout {
			answered++
		}
	}
	return answered, refused
}

func TestAnOverloadedGatewayStillAnswersItsCapacity(t *testing.T) {
	const ms = time.Millisecond
	for _, m := range []*queueModel{{timeout: 10 * ms, stated: 9 * ms}, {timeout: 100 * ms, stated: 90 * ms}, {timeout: 20 * ms}} {
		for second := range 6 {
			if answered, _ := m.run(3 * modelCapacity); second > 0 && answered < modelCapacity*9/10 {
				t.Errorf("with a timeout of %v, stated as %v, second %d had %d answers", m.timeout, m.stated, second, answered)
			}
		}
		m.run(modelCapacity / 2)
		if answered, _ := m.run(modelCapacity / 2); answered != modelCapacity/2 {
			t.Errorf("with a timeout of %v, stated as %v, only %d were answered afterwards", m.timeout, m.stated, answered)
		}
	}
}

func TestPatientCallersDoNotLengthenTheQueueWithoutBound(t *testing.T) {
	for _, m := range []*queueModel{{timeout: time.Minute, stated: time.Minute}, {timeout: time.Minute}} {
		m.run(2 * modelCapacity)
		if queued := (m.freeAt - m.arrival).Seconds() * 2 * modelCapacity; queued > 2*maxQueued {
			t.Errorf("with a stated timeout of %v, %.0f checks wait", m.stated, queued)
		}
	}
}

func TestAPauseGetsNoCheckRefusedThatCanStillBeAnswered(t *testing.T) {
	for _, m := range []*queueModel{{timeout: 10 * time.Millisecond, stated: 10 * time.Millisecond}, {timeout: 2 * time.Second}} {
		m.freeAt = m.timeout * 45 / 100
		if answered, refused := m.run(modelCapacity / 2); refused > 0 || answered != modelCapacity/2 {
			t.Errorf("with a timeout of %v, %d were answered and %d refused", m.timeout, answered, refused)
		}
	}
}

func TestAShortOverloadServesEveryCallerThatHasHungUp(t *testing.T) {
	for _, stated := range []time.Duration{0, 10 * time.Millisecond} {
		var q socketQueue
		for at := time.Duration(0); at < 2*swampedAfter; at += time.Millisecond {
			if refuses := q.refuses(time.Unix(1e9, 0).Add(at), 50*time.Millisecond, stated, always, never); refuses != (at > swampedAfter) {
				t.Fatalf("after %v, with a stated timeout of %v: refused is %t", at, stated, refuses)
			}
		}
	}
}

func TestACallerThatHasHungUpIsRefusedSoonIfItsEventIsKept(t *testing.T) {
	const timeout = 10 * time.Millisecond
	var q socketQueue
	for at := time.Duration(0); at < swampedAfter; at += time.Millisecond {
		if refuses := q.refuses(time.Unix(1e9, 0).Add(at), 5*timeout, timeout, always, always); refuses != (at >= timeout/2) {
			t.Fatalf("after %v, refused is %t", at, refuses)
		}
	}
}

func TestALullEndsOnlyAShortOverload(t *testing.T) {
	for _, c := range []struct {
		overload, lull time.Duration
		goesOn         bool
	}{{swampedAfter / 2, 2 * overloadLasts, false}, {2 * swampedAfter, 2 * overloadLasts, true}, {2 * swampedAfter, 2 * swampedLasts, false}} {
		var q socketQueue
		refusesAt := func(at time.Duration) bool {
			return q.refuses(time.Unix(1e9, 0).Add(at), 5*time.Millisecond, 10*time.Millisecond, never, never)
		}
		for at := time.Duration(0); at < c.overload; at += time.Millisecond {
			refusesAt(at)
		}
		if refusesAt(c.overload+c.lull) != c.goesOn {
			t.Errorf("%+v is wrong", c)
		}
	}
}

func TestTheStatedTimeout(t *testing.T) {
	for body, want := range map[string]time.Duration{
		`{"event":{},"timeout_ms":9}`: 9 * time.Millisecond, `{"timeout_ms" : 120, "save":"no"}`: 120 * time.Millisecond,
		`{"event":{}}`: 0, `{"timeout_ms":-1}`: 0, `{"timeout_ms"`: 0,
	} {
		if got := statedTimeout([]byte(body)); got != want {
			t.Errorf("%s gave %v", body, got)
		}
	}
}
