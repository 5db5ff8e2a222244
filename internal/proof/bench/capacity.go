package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
)

const (
	searchFactor    = 1.3
	searchPrecision = 1.05
	maxSearchSteps  = 20
)

// capacity tries loads on one cluster, each for --duration, and reports the
// highest that was held. It rises by searchFactor until one isn't, and then
// halves the gap.
func capacity(ctx context.Context, c *conductor) (*report.Summary, error) {
	var best, last *report.Summary
	var steps []report.Step
	var beforeSearch report.Cost
	try := func(rate float64) (err error) {
		c.ChecksPerSec = math.Ceil(rate)
		if _, last, err = c.measure(ctx, nil); err != nil {
			return err
		}
		if len(steps) == 0 {
			beforeSearch = last.Cost
		}
		steps = append(steps, report.Step{
			ChecksPerSec: c.ChecksPerSec, CheckP50: last.CheckP50, CheckP99: last.CheckP99, AckP99: last.AckP99,
			ServerCPUPerCheck: last.ServerCPUPerCheck, Held: last.Held,
		})
		fmt.Fprintf(c.out, "%7.0f checks/s, %s: p50 %v, p99 %v, acknowledgement p99 %v, %d failed; %.2f cores; sent late p99 %v; held: %t\n",
			c.ChecksPerSec, c.Callers, last.CheckP50, last.CheckP99, last.AckP99, last.Failed, last.ServerCoresUsed, last.SendLagP99, last.Held)
		if !last.Held {
			probe.SleepUntil(ctx, time.Now().Add(2*time.Second)) // for the backlog
		} else if best == nil || last.OfferedPerSec > best.OfferedPerSec {
			best = last
		}
		return nil
	}

	for _, rate := range c.Rates {
		if err := try(rate); err != nil {
			return nil, err
		}
	}
	held, missed := 0.0, math.Inf(1)
	for rate := c.ChecksPerSec; len(c.Rates) == 0 && missed > held*searchPrecision && len(steps) < maxSearchSteps && c.verdict.Wrong == 0; {
		if err := try(rate); err != nil {
			return nil, err
		}
		if last.Held {
			held = rate
		} else {
			missed = rate
		}
		switch {
		case held == 0:
			rate /= searchFactor
		case math.IsInf(missed, 1):
			rate *= searchFactor
		default:
			rate = math.Sqrt(held * missed)
		}
	}

	c.figures["capacity_checks_per_s"] = 0
	if best == nil {
		best = last
	} else {
		c.figures["capacity_checks_per_s"] = best.OfferedPerSec
	}
	best.Steps = steps
	best.BytesPerAccount, best.StateBytesPerAccount = beforeSearch.BytesPerAccount, beforeSearch.StateBytesPerAccount
	return best, nil
}
