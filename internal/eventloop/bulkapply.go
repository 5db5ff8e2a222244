package eventloop

import (
	"slices"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/store"
)

// runBulkApplier applies the tasks that would hold a loop for milliseconds. A node has one for each core, and each pauses as all
// bulk work does. It borrows a loop's means of applying, and polls nothing.
func (n *Node) runBulkApplier() {
	var (
		l                         *loop
		forImports, forCatchingUp pause.Func
	)
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.bulkTasksDue:
		}
		if l == nil {
			l = newLoop(n, -1)
			forImports, forCatchingUp = l.timed(n.NewPause()), l.timed(n.newCatchUpPacer().pause)
		}
		for !n.bulkTasks.empty() && n.ctx.Err() == nil {
			if l.batch = n.bulkTasks.take(now().Mono, l.batch, 0); !n.bulkTasks.empty() {
				n.bulkTasksDue.raise()
			}
			if l.applier.Pause = forCatchingUp; slices.ContainsFunc(l.batch, (*store.Task).HasImport) {
				l.applier.Pause = forImports
			}
			l.applyBatch()
			n.wakeLoop()
		}
	}
}

// timed returns a pause that adds its time to l.paused.
func (l *loop) timed(between pause.Func) pause.Func {
	return func() {
		began := loopTime()
		between()
		l.paused += loopTime() - began
	}
}

// unapplied describes the tasks that wait, for the admission of writes. It is Awaited only if a loop is to apply such a task.
//
// Bulk tasks add to its Lag only while chunks of an import are among them. Those that catch copies up wait because they give way, and
// no write waits for them. Their lag would have a node that has returned refuse writes while it has time to spare.
func (n *Node) unapplied(at flow.Instant) flow.ApplyBacklog {
	backlog, bulk := n.tasks.backlog(at), n.bulkTasks.backlog(at)
	if backlog.Bytes += bulk.Bytes; n.bulkTasks.imports.Load() > 0 {
		backlog.Lag = max(backlog.Lag, bulk.Lag)
	}
	return backlog
}
