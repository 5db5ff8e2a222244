package e2e

import (
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownARetryIsNotRejectedByANewField(t *testing.T) {
	bug := knownbug.Open(t, "a-retry-is-rejected-after-a-new-field")
	c, event := startSingle(t), payment("e1", "c1", 1, time.Now())
	event.Fields = append(event.Fields, lately.String("score", "n/a"))
	c.record(event)
	c.editSchema("fields: {", "fields: {score: int, ")
	if got := c.resultOf(event); got.Status == lately.Rejected && !got.MayCount {
		bug.Errorf("the retry of a saved event got %v", got.Err)
	}
}
