package backfill

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnErasureFailsIfAShardIsRecoveredWhileItWaitsForItsCutoff(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	c.live(payment{id: "ahead", time: noon + 50*second, card: "gone"})
	before, eraser := c.backUp(), c.eraser()
	eraser.Sleep = func(ctx context.Context, wait time.Duration) bool {
		c.recoverFrom(c.shardOf("gone"), before.pages[c.shardOf("gone")])
		return c.sleep(ctx, wait)
	}
	report, err := eraser.Erase(t.Context(), requestNow("card", "gone"))
	if err == nil || !strings.Contains(err.Error(), "was recovered") {
		t.Fatalf("the erasure gave %v", err)
	}
	c.eraseBy(requestFor("card", report.Results[0].Time, "gone"))
	c.wantNowhere("gone")
}
