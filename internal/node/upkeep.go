package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/wal"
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
		if synced, err = n.store.Sync(); err != nil && !errors.Is(err, disk.ErrFull) {
			// The kernel may have dropped the pages, so only a restart shows what is on the disk.
			n.stop(fmt.Errorf("syncing the log: %w", err))
			return
		}
		n.meters.syncSeconds.Observe(time.Since(started).Seconds())
		n.meters.logBytes.Add(float64(synced - before))
		n.step(func(h *host.Host) { h.Synced(synced) })
		if synced-prepared > wal.DefaultSegmentBytes/4 || err != nil {
			prepared = synced
			n.upkeepDue.raise()
		}
		if err != nil {
			n.sleep(fullRetry)
		}
	}
}

// litter is what the host has finished with, waiting to be cleared off the hot paths.
type litter struct {
	mu          sync.Mutex
	machines    []*store.Machine
	checkpoints []store.Checkpoint
	trim        replica.Address
	// readers counts, by serial number, the transfers that are reading a checkpoint.
	readers map[uint64]int
}

func (l *litter) add(out *host.Output) bool {
	if len(out.Retired) == 0 && len(out.Obsolete) == 0 && out.Trim == 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.machines, l.checkpoints = append(l.machines, out.Retired...), append(l.checkpoints, out.Obsolete...)
	l.trim = max(l.trim, out.Trim)
	return true
}

func (l *litter) pin(c store.Checkpoint, readers int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers == nil {
		l.readers = map[uint64]int{}
	}
	if l.readers[c.Serial] += readers; l.readers[c.Serial] == 0 {
		delete(l.readers, c.Serial)
	}
}

func (l *litter) clear(s *store.Store) (err error) {
	var unread []store.Checkpoint
	l.mu.Lock()
	machines, trim := l.machines, l.trim
	l.machines, l.trim = nil, 0
	l.checkpoints = slices.DeleteFunc(l.checkpoints, func(c store.Checkpoint) bool {
		if l.readers[c.Serial] == 0 {
			unread = append(unread, c)
		}
		return l.readers[c.Serial] == 0
	})
	l.mu.Unlock()

	for _, m := range machines {
		m.Close()
	}
	for _, c := range unread {
		err = errors.Join(err, s.Remove(c))
	}
	if trim != 0 {
		err = errors.Join(err, s.Log().Trim(wal.LSN(trim)))
	}
	return err
}

// runUpkeep does the file system's slow work, and what is due each second.
func (n *Node) runUpkeep() {
	second := time.NewTicker(time.Second)
	defer second.Stop()
	// Half of EraseWithin goes to waiting for checkpoints. Ending the segment,
	// trimming it and scrubbing its file must fit into the other half.
	scrub := time.NewTicker(n.config.EraseWithin / 8)
	defer scrub.Stop()
	for replaying := true; ; {
		err := errors.Join(n.litter.clear(n.store), n.tendDisk())
		select {
		case <-n.ctx.Done():
			return
		case <-n.upkeepDue:
		case <-scrub.C:
			err = errors.Join(err, n.store.Scrub())
		case <-second.C:
			n.meters.sample()
			n.hot.rotate()
			if replaying && n.Ready() {
				replaying, err = false, errors.Join(err, n.store.Log().Unmap())
			}
		}
		if err != nil && !errors.Is(err, disk.ErrFull) {
			n.log.Error("looking after the data directory failed", "error", err)
		}
	}
}

func (n *Node) tendDisk() error {
	var machines []*store.Machine
	n.eachView(func(_ shardmap.ShardID, v *host.View) { machines = append(machines, v.Machine) })
	before := n.store.Space()
	err := n.store.ManageSpace(machines)
	if space := n.store.Space(); space.Full != before.Full {
		n.tick() // peers hear of it at once
		if space.Full {
			n.log.Warn("the disk is full; the node lives on its reserve", "free_bytes", space.Free)
		} else {
			n.log.Info("the disk has room again", "free_bytes", space.Free)
		}
	}
	return err
}
