package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
)

// drainBacklog is the pause after a step that wasn't held.
const drainBacklog = 2 * time.Second

// errWrongAnswer ends a search early. The run's report has the details.
var errWrongAnswer = errors.New("an answer was wrong")

// capacity tries loads on one cluster, each for --duration, and reports the
// highest that was held.
func capacity(ctx context.Context, c *runner) (*report.Summary, error) {
	var best, last *report.Summary
	var steps []report.Step
	var beforeSearch report.Cost
	try := func(rate float64) (held bool, err error) {
		if len(c.Rates) == 0 && c.verdict.Wrong > 0 {
			return false, errWrongAnswer
		}
		c.ChecksPerSec = math.Ceil(rate)
		_, last, err = c.measure(ctx, nil)
		if err != nil {
			return false, err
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
			probe.SleepUntil(ctx, time.Now().Add(drainBacklog))
		} else if best == nil || last.OfferedPerSec > best.OfferedPerSec {
			best = last
		}
		return last.Held, nil
	}

	for _, rate := range c.Rates {
		if _, err := try(rate); err != nil {
			return nil, err
		}
	}
	if len(c.Rates) == 0 {
		if err := search(c.ChecksPerSec, try); err != nil && !errors.Is(err, errWrongAnswer) {
			return nil, err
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
