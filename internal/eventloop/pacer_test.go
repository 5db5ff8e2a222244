package eventloop

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
)

// shareOfPacedWork runs pieces of 100 µs for ten seconds of fake time, on a meter that keeps its verdict.
func shareOfPacedWork(t *testing.T, owed float64, isShort bool) (share float64) {
	const piece, length = 100 * time.Microsecond, 10 * time.Second
	synctest.Test(t, func(*testing.T) {
		n := new(Node)
		if n.spare.measuredAt = time.Now().Add(time.Hour); isShort {
			n.spare.spare.Measure(0, time.Hour, 1, true)
		}
		p := n.newPacer(owed)
		for began := time.Now(); time.Since(began) < length; share += float64(piece) / float64(length) {
			time.Sleep(piece)
			p.pause()
		}
	})
	return share
}

func TestBulkWorkSleepsDownToItsFloorOnAFullNode(t *testing.T) {
	for _, c := range []struct {
		isShort    bool
		owed, want float64
	}{{false, flow.MoveShare, 1}, {true, flow.MoveShare, flow.MoveShare}, {true, flow.UpkeepShare, flow.UpkeepShare}} {
		if got := shareOfPacedWork(t, c.owed, c.isShort); got < c.want-0.01 || got > c.want+0.01 {
			t.Errorf("%+v: the work got %.3f of the time", c, got)
		}
	}
}

func TestANodeSlowsCatchingUpOnlyWhileItsCPUClockRunsFast(t *testing.T) {
	t.Parallel()
	n, resume := openWithCards(t)
	resume()
	isBusy := func(h *replicaset.Host) bool {
		return reflect.ValueOf(h).Elem().FieldByName("catchUp").FieldByName("isBusy").Bool()
	}
	waitFor(t, n, "the slowdown", func(h *replicaset.Host) bool {
		n.spare.mu.Lock()
		defer n.spare.mu.Unlock()
		// The process then seems to have used all of its CPU time so far since this moment.
		n.spare.spare, n.spare.measuredAt = flow.SpareTime{}, time.Time{}
		n.spare.spare.Measure(now().Mono, 0, 0, false)
		return isBusy(h)
	})
	waitFor(t, n, "its end", func(h *replicaset.Host) bool { return !isBusy(h) })
}

func TestBulkTasksGoToTheBulkAppliersAndCountInTheBacklog(t *testing.T) {
	n := &Node{bulkTasksDue: newSignal()}
	n.queueTasks(time.Second, []*store.Task{{}})
	if len(n.bulkTasksDue) != 0 {
		t.Error("a live task woke a bulk applier")
	}
	n.tasks.take(time.Second, nil, 0)
	n.queueTasks(time.Second, []*store.Task{{Bulk: true}})
	if lag := n.unapplied(2 * time.Second).Lag; !n.tasks.empty() || n.bulkTasks.empty() || len(n.bulkTasksDue) != 1 || lag != time.Second {
		t.Errorf("the loops have %d tasks and the bulk appliers %d, with %d wake-ups and a lag of %v", n.tasks.count.Load(), n.bulkTasks.count.Load(), len(n.bulkTasksDue), lag)
	}
}
