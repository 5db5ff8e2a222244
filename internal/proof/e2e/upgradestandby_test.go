package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAStandbyFollowsThroughARollingUpgradeOfBothRegions(t *testing.T) {
	upgradeBothRegions(t, func(east, west *cluster) []*cluster { return []*cluster{west, east} })
}

func TestAStandbyThatIsUpgradedLastCatchesUp(t *testing.T) {
	upgradeBothRegions(t, func(east, west *cluster) []*cluster { return []*cluster{east, west} })
}

func upgradeBothRegions(t *testing.T, inOrder func(east, west *cluster) []*cluster) {
	last, present := released(t, devtest.LastRelease), devtest.Binary(t)
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := startReleased(t, last, dev.Options{NodeArgs: archivingTo(dir, key)})
	r := &regions{
		judgedRun:   &judgedRun{cluster: east},
		west:        startEmpty(t, last, dev.Options{NodeArgs: archivingTo(dir, key)}),
		archiveArgs: []string{dir, "--archive-key", key},
	}
	r.follow()
	paid := int64(0)
	pay := func() {
		paid++
		east.record(payment(paymentID("c", paid), "c", 1, time.Now()))
	}
	east.record(payment("gone", "erased", 1, time.Now()))

	for _, region := range inOrder(east, r.west) {
		for node := range region.Processes() {
			pay()
			region.run(node, present)
			pay()
			east.awaitReady()
		}
		region.awaitRules(codec.NewestRules, region.Addrs()...)
		east.awaitArchive()
		if region.program = present; region == r.west {
			r.follower.Kill()
			r.follow()
		}
	}
	east.awaitNewestRules()
	east.lately("erase", "card", "erased")
	pay()
	east.awaitArchive()
	for node := range east.Processes() {
		must(t, east.Kill(node))
	}

	if out := r.west.lately(append([]string{"promote", "--old-region-is-off"}, r.archiveArgs...)...); strings.Contains(out, "has a gap") {
		t.Errorf("the promotion printed:\n%s", out)
	}
	r.west.awaitNewestRules()
	r.west.client = dial(t, r.west.Addrs())
	r.west.want("c", "spend", paid, false)
	r.west.want("erased", "spend", 0, false)
	r.west.wantEqualCopies()
}
