package eventloop

import (
	"errors"
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/wal"
	"github.com/latelydb/lately/internal/wire/retry"
)

const fullRetry = 100 * time.Millisecond

// runSyncer is the group commit: whatever is saved during one fsync shares the next.
func (n *Node) runSyncer(synced replica.Address) {
	for prepared := synced; ; {
		select {
		case <-n.ctx.Done():
			return
		case <-n.syncDue:
		}
		if n.store.End() == synced {
			continue
		}
		started, before := time.Now(), synced
		var err error
		synced, err = n.store.Sync()
		if err != nil && !errors.Is(err, disk.ErrFull) {
			// The kernel may have dropped the pages, so only a restart shows what is on the disk.
			n.stop(fmt.Errorf("syncing the log: %w", err))
			return
		}
		n.metrics.syncSeconds.Observe(time.Since(started).Seconds())
		n.metrics.logBytes.Add(float64(synced - before))
		n.inbox.addSynced(synced)
		n.wakeLoop()
		if synced-prepared > wal.DefaultSegmentBytes/4 || err != nil {
			prepared = synced
			n.maintenanceDue.raise()
		}
		if err != nil {
			retry.Sleep(n.ctx, fullRetry)
		}
	}
}
