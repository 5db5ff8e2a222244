package eventloop

import (
	"errors"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
)

// This file reads data files for checks and for entries, so that no loop waits for the disk.

// readHangsAfter is over ten thousand times what a read of an SSD takes.
const readHangsAfter = 3 * time.Second

func (n *Node) readPages(reads []*disk.Read) {
	n.metrics.pageReads.Add(float64(len(reads)))
	n.pageReads.Submit(reads)
}

// resumeChecks answers the checks whose pages have come.
func (l *loop) resumeChecks(at flow.Instant) {
	if l.pagesRead = l.node.pageReads.Collect(l.pagesRead); len(l.pagesRead) == 0 {
		return
	}
	datagrams := l.node.datagrams.Load()
	datagrams.each((*datagramSocket).cork)
	l.worker.Resume(at, l.pagesRead)
	datagrams.each((*datagramSocket).uncork)
	l.pagesRead = slices.Delete(l.pagesRead, 0, len(l.pagesRead))
}

// adoptFor starts the reads that a task has asked for. It reports whether the task waits for them, and will then be queued again.
func (n *Node) adoptFor(t *store.Task) (waits bool) {
	if t.Err == nil && t.Adopts {
		n.goroutines.Go(t.Machine.AdoptBusy)
	}
	if waits = errors.Is(t.Err, store.ErrAdoptFirst); waits {
		n.goroutines.Go(func() {
			t.Adopt()
			n.queueTasks(now().Mono, []*store.Task{t})
			n.wakeLoop()
		})
	}
	return waits
}

func (n *Node) logDamage(shard shardmap.ShardID, err error) {
	n.log.Error("a copy can't read a data file, and must be replaced from a peer", "group", shard.String(), "error", err)
}
