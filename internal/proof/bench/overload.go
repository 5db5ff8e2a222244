package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
)

// The capacity in writes is the most that the nodes keep up with: in a step of writeSearchStep they fall less than
// keepingUp behind. A limit on latency would give a lower one, and so flatter the share that is saved under overload.
const (
	writeSearchStep               = 10 * time.Second
	keepingUp       report.Millis = 500
)

func peakDefaults(o *options, given func(string) bool) {
	if !given("peak-factor") {
		o.PeakFactor = 4
	}
	if !given("event-timeout") {
		o.EventTimeout = 2 * time.Second
	}
}

// peak reports on the stretch in which the load is multiplied, and on what follows it.
func peak(ctx context.Context, c *runner) (*report.Summary, error) {
	run, summary, err := c.measure(ctx, nil)
	if err != nil {
		return nil, err
	}
	summary.Marks = append(summary.Marks,
		report.Mark{At: c.PeakAfter.Seconds(), What: "the peak starts"},
		report.Mark{At: (c.PeakAfter + c.PeakFor).Seconds(), What: "the peak ends"})
	c.describeOverload("peak", run.Main, c.PeakAfter, c.PeakAfter+c.PeakFor)
	return summary, nil
}

func overloadDefaults(o *options, given func(string) bool) {
	if !given("checks-per-s") {
		o.ChecksPerSec = 1000
	}
	if !given("bot-after") {
		o.BotAfter = 5 * time.Second
	}
	if !given("bot-for") {
		o.BotFor = 30 * time.Second
	}
	if !given("duration") {
		o.Duration = o.BotAfter + o.BotFor + 20*time.Second
	}
	if !given("event-timeout") {
		o.EventTimeout = 2 * time.Second
	}
}

// overload sends a multiple of the capacity in writes, from callers of their own.
// The ordinary traffic goes on beside it, and shows what the neighbours see.
func overload(ctx context.Context, c *runner) (*report.Summary, error) {
	capacity := c.WriteCapacity
	if capacity == 0 {
		var err error
		capacity, err = c.findWriteCapacity(ctx)
		if err != nil {
			return nil, err
		}
	}
	c.BotRate = capacity * c.OverloadFactor
	run, summary, err := c.measure(ctx, nil)
	if err != nil {
		return nil, err
	}
	flood, seconds := run.Attack, c.botLength().Seconds()
	acks := flood.Acks.Total()
	saved := flood.AcksByEnd.Slice(0, int(seconds))
	c.figures["write_capacity_events_per_s"] = capacity
	c.figures["sent_times_capacity"] = report.Ratio(float64(acks.Succeeded()+acks.Failed()), seconds*capacity)
	c.figures["saved_share_of_capacity"] = report.Ratio(float64(saved.Total().Succeeded()), seconds*capacity)
	for i := range saved {
		summary.Series.BotSaved = append(summary.Series.BotSaved, saved[i].Succeeded())
	}
	c.describeOverload("overload", run.Main, c.BotAfter, c.BotAfter+c.botLength())
	return summary, nil
}

// findWriteCapacity searches from --bot-rate for the most events a second that
// are all acknowledged without a growing backlog, beside the ordinary traffic.
func (c *runner) findWriteCapacity(ctx context.Context) (float64, error) {
	defer func(t traffic) { c.traffic = t }(c.traffic)
	c.BotAfter, c.BotFor, c.Duration = 0, 0, writeSearchStep
	capacity, err := search(c.BotRate, func(rate float64) (bool, error) {
		c.BotRate = math.Ceil(rate)
		run, summary, err := c.measure(ctx, nil)
		if err != nil {
			return false, err
		}
		acks := run.Attack.Acks.Slice(1, len(run.Attack.Acks)).Total() // connections open in the first second
		held := acks.Quantile(0.99) <= keepingUp && acks.Failed() == 0 && run.Attack.Skipped == 0
		fmt.Fprintf(c.out, "%7.0f events/s, %s: acknowledgement p99 %v, %d failed, %d not sent; %.2f cores; held: %t\n",
			c.BotRate, c.Callers, acks.Quantile(0.99), acks.Failed(), run.Attack.Skipped, summary.ServerCoresUsed, held)
		if !held {
			probe.SleepUntil(ctx, time.Now().Add(drainBacklog))
		}
		return held, nil
	})
	if err == nil && capacity == 0 {
		err = fmt.Errorf("no rate of writes was held within %v: give --write-capacity", keepingUp)
	}
	return math.Ceil(capacity), err
}

// describeOverload gives the ordinary traffic's figures for a stretch of too much load, and after it.
func (c *runner) describeOverload(name string, part *report.Part, from, to time.Duration) {
	first, end := int(from/time.Second), int(to/time.Second)
	checks, acks := part.Measured(part.Checks), part.Measured(part.Acks)
	for kind, series := range map[string]report.Series{"check": checks, "ack": acks} {
		for when, waits := range map[string]*report.Histogram{
			name:    series.Slice(first, end).Total(),
			"after": series.Slice(end, len(series)).Total(),
		} {
			c.figures[when+"_"+kind+"_p99_ms"] = float64(waits.Quantile(0.99))
			c.figures[when+"_"+kind+"_failed_share"] = report.Ratio(float64(waits.Failed()), float64(waits.Failed()+waits.Succeeded()))
		}
	}
	c.figures["recovered_s"] = report.SecondsToRecover(checks.Slice(end, len(checks)), acks.Slice(end, len(acks)))
}
