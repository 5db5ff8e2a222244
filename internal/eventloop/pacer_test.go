package eventloop

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire/codec"
)

// shareOfPacedWork runs pieces of 100 µs on so many goroutines, for ten seconds of fake time, on a meter that keeps its verdict.
func shareOfPacedWork(t *testing.T, newPacer func(*Node) *pacer, goroutines int, isShort, areLate bool) float64 {
	const piece, length = 100 * time.Microsecond, 10 * time.Second
	var pieces, late atomic.Int64
	synctest.Test(t, func(*testing.T) {
		n := &Node{movePace: newSharedPace(flow.MoveShare), catchUpPace: newSharedPace(flow.CatchUpShare)}
		if n.spare.measuredAt = time.Now().Add(time.Hour); isShort {
			n.spare.spare.Measure(0, time.Hour, 1)
		}
		var all sync.WaitGroup
		for range goroutines {
			p := newPacer(n)
			p.checks = func(flow.Instant) flow.CheckDelays { return flow.CheckDelays{HasChecks: areLate, Late: late.Add(1)} }
			all.Go(func() {
				for began := time.Now(); time.Since(began) < length; pieces.Add(1) {
					time.Sleep(piece)
					p.pause()
				}
			})
		}
		all.Wait()
	})
	return float64(pieces.Load()) * float64(piece) / float64(length)
}

func TestBulkWorkSleepsDownToItsFloorOnAFullNodeOrBesideLateChecks(t *testing.T) {
	for _, c := range []struct {
		isShort, areLate bool
		owed, want       float64
	}{
		{false, false, flow.BulkShare, 1}, {true, false, flow.BulkShare, flow.BulkShare}, {true, false, flow.UpkeepShare, flow.UpkeepShare},
		{false, true, flow.BulkShare, flow.BulkShare}, {false, true, flow.UpkeepShare, flow.UpkeepShare}, {true, true, flow.BulkShare, flow.BulkShare},
	} {
		got := shareOfPacedWork(t, func(n *Node) *pacer { return n.newPacer(c.owed) }, 1, c.isShort, c.areLate)
		if got < c.want-0.01 || got > c.want+0.01 {
			t.Errorf("%+v: the work got %.3f of the time", c, got)
		}
	}
}

func TestAllTransfersOfANodeShareOneFloor(t *testing.T) {
	if got := shareOfPacedWork(t, (*Node).newMovePacer, 4, false, true); got < flow.MoveShare-0.005 || got > flow.MoveShare+0.005 {
		t.Errorf("four transfers got %.3f of a core", got)
	}
}

func TestOnlyTheFetchesOfANodesOwnShardsGetTheFloorOfCatchingUp(t *testing.T) {
	for _, c := range []struct {
		fetch replicaset.Fetch
		want  float64
	}{
		{replicaset.Fetch{Group: 0, Replaces: true}, flow.CatchUpShare},
		{replicaset.Fetch{Group: 1, Replaces: true}, flow.MoveShare},
		{replicaset.Fetch{Group: 0}, flow.MoveShare},
	} {
		newPacer := func(n *Node) *pacer {
			n.config.Self = 1
			n.shards.Store(&shardmap.Map{Shards: []shardmap.Shard{{Want: []shardmap.NodeID{1, 2}}, {Want: []shardmap.NodeID{2, 1}}}})
			return n.newFetchPacer(c.fetch)
		}
		if got := shareOfPacedWork(t, newPacer, 4, false, true); got < c.want-0.005 || got > c.want+0.005 {
			t.Errorf("%+v: four fetches got %.3f of a core", c.fetch, got)
		}
	}
}

func TestBulkTasksGoToTheBulkAppliersAndOnlyImportsCountInTheLag(t *testing.T) {
	n := &Node{bulkTasksDue: newSignal()}
	n.queueTasks(time.Second, []*store.Task{{}})
	if len(n.bulkTasksDue) != 0 {
		t.Error("a live task woke a bulk applier")
	}
	n.tasks.take(time.Second, nil, 0)
	chunk := replica.Entry{Data: codec.AppendCommand(nil, []byte{byte(codec.KindImport)})}
	n.queueTasks(time.Second, []*store.Task{{Bulk: true, Entries: []replica.Entry{chunk}}, {Bulk: true}})
	if lag := n.unapplied(2 * time.Second).Lag; !n.tasks.empty() || n.bulkTasks.empty() || len(n.bulkTasksDue) != 1 || lag != time.Second {
		t.Errorf("the loops have %d tasks and the bulk appliers %d, with %d wake-ups and a lag of %v", n.tasks.count.Load(), n.bulkTasks.count.Load(), len(n.bulkTasksDue), lag)
	}
	n.bulkTasks.take(time.Second, nil, 0)
	if lag := n.unapplied(2 * time.Second).Lag; n.bulkTasks.empty() || lag != 0 {
		t.Errorf("%d tasks that catch copies up make a lag of %v", n.bulkTasks.count.Load(), lag)
	}
}
