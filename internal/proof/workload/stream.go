package workload

import (
	"math/rand/v2"
	"time"
)

// maxLateness is how far in the past a late event may be stamped.
const maxLateness = 290 * time.Second

// Plan fixes one run's live traffic.
type Plan struct {
	Seed         uint64
	Start        time.Time
	Length       time.Duration
	ChecksPerSec float64 // of all workers together
	Workers      int
	Peak         Peak
	// ConsumerWorkers, unless it is zero, is how many of the workers, the last ones, send the events that have no
	// check. Worker 0 then sends only what is followed, and those in between only checks.
	ConsumerWorkers int
	// Ramp is how long the traffic takes to rise evenly from nothing.
	Ramp time.Duration
}

// Sends reports whether a worker sends checks, and whether it sends events that have none.
func (p Plan) Sends(worker int) (checks, others bool) {
	if worker == 0 || p.ConsumerWorkers == 0 {
		return true, true
	}
	others = worker >= p.Workers-p.ConsumerWorkers
	return !others, others
}

// Peak is a stretch of a plan in which all traffic is multiplied. The zero value is none.
type Peak struct {
	From, To time.Duration
	Factor   float64
	// EventFactor, unless it is zero, is a lower factor for the events that have no check.
	EventFactor float64
	// Merchant, unless it is zero, gets all of Tallowmere's payments that the peak adds. The model must not follow it.
	Merchant uint64
}

// Stream is one worker's part of the traffic, as a Poisson process.
//
// Worker 0 sends every event that touches a followed entity, so it alone holds
// a model and needs no other machine's clock. Each worker draws from the whole
// workload and discards what isn't its own. That leaves the workers' sum exactly
// the workload, since a thinned Poisson process is a Poisson process.
type Stream struct {
	workload   *Workload
	rand       *rand.Rand
	startMs    int64
	at, end    float64 // nanoseconds from the start
	meanGap    float64
	peak       Peak
	ramp       float64
	judges     bool
	otherShare float64 // worker 0's share of the events that aren't followed

	sendsChecks, sendsOthers bool
}

// Arrival is an event and when it is due.
type Arrival struct {
	Event  Event
	Due    time.Duration // from the plan's start
	Resent bool          // it is to be sent a second time
}

// Stream returns the given worker's part of plan. The start is mixed into the
// seed, so that a second run with one seed doesn't repeat the first's event IDs.
func (w *Workload) Stream(plan Plan, worker int) *Stream {
	s := &Stream{
		workload:   w,
		rand:       rand.New(rand.NewPCG(Mix(plan.Seed), Mix(Mix(uint64(plan.Start.UnixMilli()))+uint64(worker)))),
		startMs:    plan.Start.UnixMilli(),
		end:        float64(plan.Length),
		peak:       plan.Peak,
		ramp:       float64(plan.Ramp),
		judges:     worker == 0,
		otherShare: 1,
	}
	rate := plan.ChecksPerSec * w.EventsPerCheck
	s.sendsChecks, s.sendsOthers = plan.Sends(worker)
	switch {
	case w.Flood: // nothing is followed
		rate /= float64(plan.Workers)
	case !s.sendsChecks:
		rate /= float64(plan.ConsumerWorkers)
	case !s.sendsOthers:
		rate /= float64(plan.Workers - plan.ConsumerWorkers - 1)
	case plan.ConsumerWorkers > 0:
		s.otherShare = 0
	case plan.Workers > 1:
		// Worker 0 also judges, so it is given a little less than an even share.
		followed := w.FollowedShare()
		s.otherShare = max(0, (0.8/float64(plan.Workers)-followed)/(1-followed))
		if !s.judges {
			rate *= (1 - s.otherShare) / float64(plan.Workers-1)
		}
	}
	s.meanGap = 1e9 / rate
	return s
}

// SkipTo makes a new stream begin at the given time. Its events are others than those of a stream that began earlier.
func (s *Stream) SkipTo(at time.Duration) {
	if at > 0 {
		s.at, s.rand = float64(at), rand.New(rand.NewPCG(s.rand.Uint64(), uint64(at)))
	}
}

// SetPeak replaces the plan's peak, and returns it without any part that the stream has passed. A new stream that is given
// the result yields the same arrivals as this one.
func (s *Stream) SetPeak(peak Peak) Peak {
	peak.From = max(peak.From, time.Duration(s.at)+1)
	s.peak = peak
	return peak
}

// FollowedShare estimates how much of the work touches followed entities,
// counting checks and events as half of it each. It is the same in every process.
// The first call takes tens of milliseconds, so make it before a plan's start is near.
func (w *Workload) FollowedShare() float64 {
	w.estimated.Do(func() { w.followedShare = w.estimateFollowedShare() })
	return w.followedShare
}

func (w *Workload) estimateFollowedShare() float64 {
	const draws = 200_000
	r := rand.New(rand.NewPCG(1, 1))
	var events, checks float64
	for range draws {
		var e Event
		w.Draw(r, &e)
		if e.Followed != 0 {
			events++
			if e.Checked {
				checks++
			}
		}
	}
	return min(0.99, (events+checks*w.EventsPerCheck)/2/draws)
}

// Next fills in the next arrival, and reports false at the end of the plan.
func (s *Stream) Next(a *Arrival) bool {
	for {
		gap := s.rand.ExpFloat64() * s.meanGap
		inPeak := s.at >= float64(s.peak.From) && s.at < float64(s.peak.To)
		if inPeak {
			gap /= s.peak.Factor
		}
		s.at += gap
		if !(s.at < s.end) {
			return false
		}
		if s.at < s.ramp && s.rand.Float64()*s.ramp >= s.at {
			continue
		}
		a.Event = Event{}
		s.workload.Draw(s.rand, &a.Event)
		if inPeak && s.peak.EventFactor != 0 && !a.Event.Checked && s.rand.Float64()*s.peak.Factor >= s.peak.EventFactor {
			continue
		}
		if inPeak && s.peak.Merchant != 0 && a.Event.Checked && s.rand.Float64()*s.peak.Factor >= 1 {
			a.Event.Set(FieldMerchant, s.peak.Merchant)
			a.Event.Followed &^= Fields(FieldMerchant)
		}
		if a.Event.Checked && !s.sendsChecks || !a.Event.Checked && !s.sendsOthers {
			continue
		}
		followed := a.Event.Followed != 0
		if s.judges && (followed || s.rand.Float64() < s.otherShare) || !s.judges && !followed {
			break
		}
	}
	a.Due = time.Duration(s.at)
	a.Event.ID = [2]uint64{s.rand.Uint64(), s.rand.Uint64()}
	a.Event.Time = s.startMs + a.Due.Milliseconds()
	if s.rand.Float64() < s.workload.LateShare {
		a.Event.Time -= 1 + s.rand.Int64N(maxLateness.Milliseconds())
	}
	a.Resent = s.rand.Float64() < s.workload.ResentShare
	return true
}
