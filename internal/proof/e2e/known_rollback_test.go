package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownACallerMissesARollbackIfAllNodesRestartAgain(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "a-caller-misses-a-short-rollback")
	c := startRolledBack(t, 1, nil)
	c.awaitReady()
	other := dial(t, c.Addrs())
	for range 5 { // the log passes the position that the first caller saw
		c.logTwentyEntries(other)
	}
	must(t, c.Kill(0))
	must(t, c.Restart(0))
	eventually(t, "an answer or the refusal", stepTimeout, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		result, err := c.client.Check(ctx, lately.Check{Questions: []lately.Question{attemptsOfC1()}})
		if err != nil {
			return strings.Contains(err.Error(), "have gone back to snapshots")
		}
		answer := result.Answers[0]
		if answer.Complete && answer.Value != 2 {
			bug.Errorf("this caller saved 2 events of the card, and the answer is %+v", answer)
		}
		return answer.Complete
	})
}
