package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// tick is the shortest sleep between sends. Waits count from when a request
	// was due, so they include up to one tick.
	tick = 100 * time.Microsecond
	// In a fleet the generator wakes at multiples of fleetTick instead, as the clients' watcher does, and the two share a wake-up.
	fleetTick = 500 * time.Microsecond
	// Events go to a goroutine of their own, so that no check queues behind their
	// encoding. They are handed over this often, in calls of up to batchEvents.
	handOverEvery = time.Millisecond
	batchEvents   = 8
	resendAfter   = 200 * time.Millisecond
	// maxInFlight bounds memory when the store falls behind. What is due beyond it fails unsent.
	maxInFlight = 1 << 18
	Unsent      = "too many requests in flight"
	// floodLag is how far a flood may fall behind its schedule. Later events are skipped,
	// so that it ends on time even if this process can't send it all.
	floodLag = 100 * time.Millisecond
)

// Config describes one process's run.
type Config struct {
	Workload   *workload.Workload
	Plan       workload.Plan
	Worker     int
	Warmup     time.Duration // the start of the plan, which isn't timed
	Model      *oracle.Model // worker 0's; it is brought up to date
	ClockSlack time.Duration
	// CheckTimeout, unless it is zero, fails a check whose answer comes later than this after the check was due.
	CheckTimeout time.Duration
	Shape        Shape
	Fleet        bool // the cluster is a fleet
	Faults       bool // nodes fail during the run, so a check with may_miss_concurrent doesn't count as failed
	Traces       bool // measure how soon events are durable
	StartsLate   bool // the plan's start may be long past, and all that was due since is then sent at once
	Neighbours   bool // keep a series of the checks that the store marks as Neighbour

	// From is the time into the plan at which this process begins to send.
	From time.Duration
	// Steer brings changes to the traffic, which the generator makes between two arrivals.
	Steer <-chan func(*workload.Stream)
	// LastRepliesWait, unless it is zero, bounds the wait for replies at the end. The events of the calls that are still open have failed.
	LastRepliesWait time.Duration
	// Part, unless it is nil, is the new part to fill in. The caller can then read it during the run.
	Part *report.Part
}

type run struct {
	Config
	store Store
	part  *report.Part
	judge *oracle.Judge
	start time.Time // Plan.Start, on the monotonic clock

	checks, batches sync.Pool
	pending         sync.WaitGroup
	checksInFlight  atomic.Int64
	batchesInFlight atomic.Int64
	skipped         atomic.Uint64

	tracers  tracers
	gathered []*Batch
	resends  []workload.Arrival
}

// Run sends the worker's share of the plan, waits for every reply, and returns
// what it measured.
func Run(ctx context.Context, store Store, config Config) (*report.Part, error) {
	sleeper, err := newSleeper()
	if err != nil {
		return nil, err
	}
	defer sleeper.Close()
	stream := config.Workload.Stream(config.Plan, config.Worker)
	stream.SkipTo(config.From)
	r := &run{Config: config, store: store, part: config.Part}
	if r.part == nil {
		r.part = report.NewPart(config.Workload, config.Plan, config.Worker)
	}
	r.tracers.random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) // a second run with the same seed needs new entities too
	r.checks.New = func() any { return &Check{ended: r.endCheck, saved: r.endSave} }
	r.batches.New = func() any { return &Batch{ended: r.endBatch} }
	if config.Neighbours {
		r.part.Neighbours = report.NewSeries(config.Plan.Length)
	}
	if config.Workload.Flood {
		r.part.AcksByEnd = report.NewSeries(config.Plan.Length + time.Second) // the last takes all that end later
	}

	now := time.Now()
	r.start = now.Add(config.Plan.Start.Sub(now))
	if late := now.Sub(r.start); late > time.Second && !config.StartsLate {
		return nil, fmt.Errorf("ready only %v after the start: choose a later --start-at", late.Round(time.Millisecond))
	}
	if config.Model != nil {
		r.judge = oracle.NewJudge(config.Model, config.ClockSlack)
	}
	toRecord := make(chan *Batch, maxInFlight)
	go func() {
		for b := range toRecord {
			if config.Workload.Flood && time.Since(r.start)-b.due[0] > floodLag {
				r.skipped.Add(uint64(len(b.Events)))
				r.release(b)
			} else {
				store.Record(b)
			}
		}
	}()

	err = r.pace(ctx, stream, sleeper, toRecord)
	r.handOver(toRecord)
	close(toRecord)
	r.awaitReplies()
	r.part.Skipped = r.skipped.Load()
	if r.judge != nil {
		r.part.Verdict = r.judge.Finish()
	}
	return r.part, err
}

func (r *run) awaitReplies() {
	replied := make(chan struct{})
	go func() {
		r.pending.Wait()
		close(replied)
	}()
	var timeout <-chan time.Time
	if r.LastRepliesWait > 0 {
		timeout = time.After(r.LastRepliesWait)
	}
	select {
	case <-replied:
	case <-timeout:
		for range r.checksInFlight.Load() + r.batchesInFlight.Load() {
			r.count(r.part.Acks.At(time.Since(r.start)), 0, "event", "still open at the end")
		}
	}
}

// pace wakes for each check and each hand-over. The events in between need no
// wake-up of their own, as they would only wait for the hand-over. Pods don't
// hand over: each of their events leaves when it is due.
func (r *run) pace(ctx context.Context, stream *workload.Stream, sleeper *sleeper, toRecord chan<- *Batch) error {
	var ahead []workload.Arrival // drawn, and not yet sent
	var next workload.Arrival
	var handOverAt time.Duration
	more := stream.Next(&next)
	for (more || len(ahead)+len(r.tracers.open) > 0) && ctx.Err() == nil {
		select {
		case change := <-r.Steer:
			change(stream)
		default:
		}
		now := time.Since(r.start)
		due := 0
		for ; due < len(ahead) && ahead[due].Due <= now; due++ {
			r.send(&ahead[due], now)
		}
		ahead = slices.Delete(ahead, 0, due)
		for ; more && next.Due <= now; more = stream.Next(&next) {
			r.send(&next, now)
		}
		for ; len(r.resends) > 0 && r.resends[0].Due <= now; r.resends = r.resends[1:] {
			r.gather(&r.resends[0], true)
		}
		r.trace(now, toRecord)
		if now >= handOverAt {
			r.handOver(toRecord)
			handOverAt = max(now, 0) + handOverEvery
		}

		for ; more && !r.Shape.sendsSingly() && !next.Event.Checked && next.Due < handOverAt; more = stream.Next(&next) {
			ahead = append(ahead, next)
		}
		wake := handOverAt
		if more {
			wake = min(wake, next.Due)
		}
		if wait := max(wake, now+tick) - time.Since(r.start); wait > 0 {
			if r.Fleet {
				wait += fleetTick - (time.Duration(time.Now().UnixNano())+wait)%fleetTick
			}
			if err := sleeper.Sleep(min(wait, 100*time.Millisecond)); err != nil {
				return err
			}
		}
	}
	// A generator that is stopped while it is behind must not hide the checks that it owes.
	for now := time.Since(r.start); more && next.Due <= now; more = stream.Next(&next) {
		if next.Event.Checked {
			r.part.Score(next.Due, report.Unanswered)
		}
	}
	return ctx.Err()
}

func (r *run) send(a *workload.Arrival, now time.Duration) {
	if r.Workload.Flood && now-a.Due > floodLag {
		r.skipped.Add(1)
		return
	}
	if a.Event.Checked || r.Workload.Flood {
		r.part.SendLag.At(a.Due).Record(now - a.Due)
	}
	if r.Workload.OnlyAsks {
		r.ask(a)
		return
	}
	if r.follows(&a.Event) {
		r.judge.Sent(&a.Event)
	}
	if a.Event.Checked {
		r.ask(a)
	}
	if !a.Event.Checked || !r.Shape.checksBringEvents() {
		r.gather(a, false)
	}
	if a.Resent && a.Due+resendAfter < r.Plan.Length {
		r.resends = append(r.resends, workload.Arrival{Event: a.Event, Due: a.Due + resendAfter})
	}
}

func (r *run) follows(e *workload.Event) bool { return e.Followed != 0 && r.judge != nil }

func (r *run) ask(a *workload.Arrival) {
	c := r.checks.Get().(*Check)
	*c = Check{Event: a.Event, SaveFirst: r.Shape.SaveFirst, Scratch: c.Scratch, due: a.Due, ended: c.ended, saved: c.saved, ends: 1}
	c.SaveAfter = r.Shape.SaveAfter
	if c.SaveAfter {
		c.ends++
	}
	if r.follows(&c.Event) {
		c.Answers = make([]oracle.Answer, len(r.Workload.Questions))
		c.judged = r.judge.Asked(&c.Event, r.Shape.save())
	} else if r.Workload.Tallies != nil {
		r.beginAttempt(c)
	}
	r.pending.Add(1)
	if r.checksInFlight.Add(1) > maxInFlight {
		c.Failure = Unsent
		if c.SaveAfter {
			c.Saved(Unsent)
		}
		c.Done()
		return
	}
	r.store.Check(c)
}

func (r *run) endCheck(c *Check) {
	wait := time.Since(r.start) - c.due
	if c.judged != nil {
		if c.Failure != "" {
			c.Answers = nil
		}
		r.judge.Answered(c.judged, c.Answers)
		if c.SaveFirst && c.Failure == "" {
			r.judge.Acked(&c.Event)
		}
	}
	if c.attempt != nil && c.Failure == "" {
		r.recordAnswers(c)
	}
	if c.SaveFirst {
		r.count(r.part.Acks.At(c.due), wait, "event", c.Failure)
	}
	r.part.Score(c.due, grade(c, wait))
	if c.Incomplete && c.Failure == "" && !r.Workload.Attack {
		c.Failure = "incomplete"
	}
	if c.MayMissConcurrent && c.Failure == "" && !r.Workload.Attack && !r.Faults {
		c.Failure = "may_miss_concurrent"
	}
	if r.CheckTimeout > 0 && wait > r.CheckTimeout && c.Failure == "" {
		c.Failure = "answered too late"
	}
	if c.Failure != "" {
		r.part.Refusals.At(c.due).Record(wait)
	}
	r.count(r.part.Checks.At(c.due), wait, "check", c.Failure)
	if r.Neighbours && c.Failure != "" {
		r.part.Neighbours.At(c.due).Fail()
	} else if r.Neighbours && c.Neighbour {
		r.part.Neighbours.At(c.due).Record(wait)
	}
	r.releaseCheck(c)
}

// grade takes a check as its store has left it.
func grade(c *Check, wait time.Duration) report.Grade {
	switch {
	case c.Failure != "":
		return report.Unanswered
	case c.Incomplete || c.MayMissConcurrent || c.RefusingWrites:
		return report.Flagged
	case report.MillisOf(wait) > report.CheckLimit:
		return report.Late
	}
	return report.Good
}

func (r *run) endSave(c *Check, failure string, told bool) {
	if told && failure == "" && r.follows(&c.Event) {
		r.judge.Acked(&c.Event)
	}
	if told && failure == "" && c.attempt != nil {
		c.attempt.Acked = r.microseconds()
	}
	if told {
		wait := time.Since(r.start) - c.due
		r.count(r.part.Acks.At(c.due), wait, "event", failure)
		if failure == "" {
			r.part.LaterAcks.At(c.due).Record(wait)
		}
	}
	r.releaseCheck(c)
}

func (r *run) releaseCheck(c *Check) {
	if atomic.AddInt32(&c.ends, -1) > 0 {
		return
	}
	r.checks.Put(c)
	r.checksInFlight.Add(-1)
	r.pending.Done()
}

func (r *run) gather(a *workload.Arrival, resent bool) {
	var b *Batch
	if n := len(r.gathered); n > 0 {
		b = r.gathered[n-1]
	}
	if b == nil || len(b.Events) == batchEvents || b.resent != resent {
		b = r.batches.Get().(*Batch)
		*b = Batch{Events: b.Events[:0], Failures: b.Failures[:0], Scratch: b.Scratch, due: b.due[:0], resent: resent, ended: b.ended}
		r.gathered = append(r.gathered, b)
	}
	b.Events, b.Failures, b.due = append(b.Events, a.Event), append(b.Failures, ""), append(b.due, a.Due)
	if r.Shape.sendsSingly() {
		r.gathered = r.gathered[:0]
		if r.admit(b) {
			r.store.Record(b)
		}
	}
}

// admit counts a batch as in flight, or fails it if too many are.
func (r *run) admit(b *Batch) bool {
	r.pending.Add(1)
	if r.batchesInFlight.Add(1) > maxInFlight {
		b.Fail(Unsent)
		return false
	}
	return true
}

func (r *run) handOver(toRecord chan<- *Batch) {
	for _, b := range r.gathered {
		if r.admit(b) {
			toRecord <- b
		}
	}
	r.gathered = r.gathered[:0]
}

func (r *run) endBatch(b *Batch) {
	prefetch.Start(b.Events, len(b.Events))
	prefetch.Start(b.Failures, len(b.Events))
	prefetch.Start(b.due, len(b.Events))
	now := time.Since(r.start)
	for i := range b.Events {
		if b.Failures[i] == "" && !b.resent && r.follows(&b.Events[i]) {
			r.judge.Acked(&b.Events[i])
		}
		r.count(r.part.Acks.At(b.due[i]), now-b.due[i], "event", b.Failures[i])
		if r.Workload.Flood && b.Failures[i] == "" {
			r.part.AcksByEnd.At(now).Record(now - b.due[i])
		}
	}
	r.release(b)
}

func (r *run) release(b *Batch) {
	r.batches.Put(b)
	r.batchesInFlight.Add(-1)
	r.pending.Done()
}

func (r *run) count(h *report.Histogram, wait time.Duration, request, failure string) {
	if failure == "" {
		h.Record(wait)
		return
	}
	h.Fail()
	r.part.CountFailure(request + ": " + failure)
}
