package target

import (
	"bytes"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/wire/api"
)

// A workload sends some events late on purpose, and Lately flags the answers whose windows begin after such an event. That is no
// failure, and the benchmark still judges those values as exact.

// mayPrecedeAWindow reports whether a check's event is older than one of its windows.
func mayPrecedeAWindow(w *workload.Workload, c *load.Check) bool {
	age := time.Since(time.UnixMilli(c.Event.Time))
	return slices.ContainsFunc(w.Questions, func(q workload.Question) bool { return q.Window > 0 && age > q.Window })
}

// isLowerBound reports whether an incomplete answer's reason is any other, or the event doesn't lie before that question's window.
func isLowerBound(q workload.Question, c *load.Check, reason string) bool {
	return reason != api.ReasonEventBeforeWindow || q.Window == 0 || time.Since(time.UnixMilli(c.Event.Time)) <= q.Window
}

// noteFlags is for a JSON reply that has so many incomplete answers.
func noteFlags(w *workload.Workload, c *load.Check, text []byte, incomplete int) {
	c.Incomplete = incomplete > 0 && (!mayPrecedeAWindow(w, c) || incomplete > bytes.Count(text, []byte(api.ReasonEventBeforeWindow)))
	c.MayMissConcurrent = bytes.Contains(text, []byte(`"may_miss_concurrent":true`))
	c.RefusingWrites = bytes.Contains(text, []byte(`"refusing_writes":true`))
	for i := range c.Answers {
		a := &c.Answers[i]
		a.LowerBound = a.LowerBound && isLowerBound(w.Questions[i], c, a.Reason)
	}
}
