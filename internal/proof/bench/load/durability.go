package load

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// The run gets one tracer for each checksPerTracer of its checks.
	checksPerTracer = 3000
	// Its reads are due tracerLead before each multiple of tracerGap, so that one leaves just within each promised bound.
	tracerGap, tracerLead = 5 * time.Millisecond, 1500 * time.Microsecond
	// A tracer that no read has shown within tracerLife has failed.
	tracerLife = time.Second
)

// A tracer measures from outside how soon an event is durable, where its sender is told much later. It is an extra event whose
// entities are all new. Plain checks count only durable events, so its time is that until the first one left which counted it everywhere.
type tracer struct {
	event       workload.Event
	due, readAt time.Duration
	times       *report.Histogram
	// state is a tracerState. Only a read's callback changes it from reading.
	state atomic.Int32
}

type tracerState = int32

const (
	waiting tracerState = iota
	reading
	counted
)

// tracers belongs to the generator's goroutine.
type tracers struct {
	random *rand.Rand
	sent   int
	open   []*tracer
}

// trace sends the tracers and the reads that are due.
func (r *run) trace(now time.Duration, toRecord chan<- *Batch) {
	if !r.Traces {
		return
	}
	t := &r.tracers
	due := r.Warmup + time.Duration(float64(t.sent*checksPerTracer)/r.Plan.ChecksPerSec*float64(time.Second))
	if due <= now && due+tracerLife < r.Plan.Length {
		r.sendTracer(now, t.sent%2 == 0, toRecord)
		t.sent++
	}
	t.open = slices.DeleteFunc(t.open, func(one *tracer) bool {
		switch state := one.state.Load(); {
		case state != waiting || now < one.readAt:
			return state == counted
		case now-one.due > tracerLife:
			one.times.Fail()
			return true
		}
		r.readTracer(one, now)
		return false
	})
}

func (r *run) sendTracer(now time.Duration, withCheck bool, toRecord chan<- *Batch) {
	t := &tracer{event: drawTracer(r.Workload, r.tracers.random), due: now, readAt: now + 2*tracerGap - tracerLead}
	r.tracers.open = append(r.tracers.open, t)
	if withCheck {
		t.times = &r.part.CheckEventsCounted
		r.pending.Add(2)
		r.store.Check(&Check{
			Event: t.event, SaveAfter: true, ended: func(*Check) { r.pending.Done() }, saved: func(*Check, string, bool) { r.pending.Done() },
		})
		return
	}
	t.times = &r.part.OtherEventsCounted
	r.pending.Add(1)
	toRecord <- &Batch{Events: []workload.Event{t.event}, Failures: []string{""}, ended: func(*Batch) { r.pending.Done() }}
}

func drawTracer(w *workload.Workload, random *rand.Rand) workload.Event {
	e := DrawChecked(w, random)
	for i := range w.Objects {
		if key := w.Objects[i].Key; e.Carries.Has(key) {
			e.Set(key, random.Uint64())
		}
	}
	e.Followed = workload.AllFields // so the store fills in every answer
	return e
}

func (r *run) readTracer(t *tracer, now time.Duration) {
	t.readAt = t.due + (now - t.due + tracerLead).Truncate(tracerGap) + tracerGap - tracerLead
	t.state.Store(reading)
	r.pending.Add(1)
	r.store.Check(&Check{Event: t.event, Answers: make([]oracle.Answer, len(r.Workload.Questions)), ended: func(c *Check) {
		defer r.pending.Done()
		if c.Failure != "" || !countsEvent(r.Workload, c) {
			t.state.Store(waiting)
			return
		}
		t.times.Record(now - t.due)
		t.state.Store(counted)
	}})
}

// countsEvent reports whether a check of new entities shows its event in each object that takes it. A sum may be zero either way.
func countsEvent(w *workload.Workload, c *Check) bool {
	for i, q := range w.Questions {
		if o, a := &w.Objects[q.Object], &c.Answers[i]; o.Takes(&c.Event) && o.Kind != workload.Sum && a.Value == 0 && len(a.Items) == 0 {
			return false
		}
	}
	return true
}

// DrawChecked returns a new event of the kind that comes with a check.
func DrawChecked(w *workload.Workload, random *rand.Rand) (e workload.Event) {
	for !e.Checked {
		e = workload.Event{}
		w.Draw(random, &e)
	}
	e.ID, e.Time, e.Followed = [2]uint64{random.Uint64(), random.Uint64()}, time.Now().UnixMilli(), 0
	return e
}
