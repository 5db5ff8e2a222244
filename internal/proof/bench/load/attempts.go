package load

import (
	"math"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
)

// This file records the checks of a workload with Tallies, for the report to judge.

// microseconds returns the time since the start, and never zero.
func (r *run) microseconds() int64 { return max(time.Since(r.start).Microseconds(), 1) }

// beginAttempt asks the store for the answers that count the attempts.
func (r *run) beginAttempt(c *Check) {
	for _, i := range r.Workload.Tallies {
		c.Event.Followed |= 1 << r.Workload.Objects[r.Workload.Questions[i].Object].Key
	}
	c.Answers = make([]oracle.Answer, len(r.Workload.Questions))
	c.attempt = &report.Attempt{Sent: r.microseconds()}
	r.part.Attempts = append(r.part.Attempts, c.attempt)
}

func (r *run) recordAnswers(c *Check) {
	a := c.attempt
	a.Answered = r.microseconds()
	a.Lowest = math.MaxInt64
	for _, i := range r.Workload.Tallies {
		answer := &c.Answers[i]
		a.Highest = max(a.Highest, answer.Value)
		a.Incomplete = a.Incomplete || answer.LowerBound
		// A window that starts after the bot did rightly leaves some attempts out.
		if answer.From <= r.Plan.Start.UnixMilli() {
			a.Lowest = min(a.Lowest, answer.Value)
		}
	}
}
