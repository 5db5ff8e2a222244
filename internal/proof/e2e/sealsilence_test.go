package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/transport"
)

// serveUnheard cuts a sealed region off from the archive and the standby, and has it serve again.
func (r *leasedRegions) serveUnheard() {
	r.setRoutes(0, routes{})
	r.lately("release", "--standby-is-off")
	r.record(payment("released", "c", 1, time.Now()))
}

func TestAFalseReleaseThatNobodyHearsOfFlagsThePromotedCluster(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"promote", "standby"} {
		t.Run("by "+command, func(t *testing.T) {
			r := startLeasedRegions(t, 1)
			west := r.addStandby()
			standby := r.sealFor(west)
			r.serveUnheard()
			must(t, standby.Open(t.Context()))
			process := kafkatest.Spawn(t, west.command(command, r.dir, "--archive-key", r.key))
			if <-process.Exited; !process.ProcessState.Success() || strings.Contains(process.Log(), nothingWasLost) {
				t.Errorf("the command ended with %v:\n%s", process.ProcessState, process.Log())
			}
			west.client = dial(t, west.Addrs())
			west.want("c", "spend", 5, false)
			r.want("c", "spend", 6, true)
		})
	}
}

// The standby's region has the archive, and returns from an outage that began in the switch. The first region needs time to archive its release.
func TestAStandbyThatReturnsToOldSealsWaitsOutTheLease(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	r.sealFor(west)
	r.serveUnheard()
	must(t, r.Kill(0)) // since the promotion needs the node's path to the archive
	r.setRoutes(0, routes{archive: true})
	time.Sleep(30 * time.Second) // the silence after which seals no longer count

	standby, began := west.loadArchive(transport.Config{}, r.dir, r.key, follow.Newest, true), time.Now()
	must(t, standby.OutlastLease(t.Context(), func(time.Duration) {}))
	if waited := time.Since(began); waited < lease.Min {
		t.Errorf("the promotion waited only %v", waited)
	}
	must(t, standby.Open(t.Context()))
	west.client = dial(t, west.Addrs())
	west.want("c", "spend", 5, false)
}
