package node

import (
	"errors"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
)

// runMaintenance does the file system's slow work, and what is due each second.
func (n *Node) runMaintenance() {
	second := time.NewTicker(time.Second)
	defer second.Stop()
	// Half of EraseWithin goes to waiting for checkpoints. Ending the segment,
	// trimming it and scrubbing its file must fit into the other half.
	scrub := time.NewTicker(n.config.EraseWithin / 8)
	defer scrub.Stop()
	for replaying := true; ; {
		err := errors.Join(n.cleanup.run(n.store), n.manageDiskSpace())
		select {
		case <-n.ctx.Done():
			return
		case <-n.maintenanceDue:
		case <-scrub.C:
			err = errors.Join(err, n.store.Scrub())
		case <-second.C:
			n.metrics.sample()
			n.server.EndHotPeriod(time.Now())
			if replaying && n.Ready() {
				replaying, err = false, errors.Join(err, n.store.Log().Unmap())
			}
		}
		if err != nil && !errors.Is(err, disk.ErrFull) {
			n.log.Error("looking after the data directory failed", "error", err)
		}
	}
}

func (n *Node) manageDiskSpace() error {
	var machines []*store.Machine
	n.eachView(func(_ shardmap.ShardID, v *host.View) { machines = append(machines, v.Machine) })
	before := n.store.Space()
	err := n.store.ManageSpace(machines)
	if space := n.store.Space(); space.Full != before.Full {
		n.step(n.tick) // peers hear of it at once
		if space.Full {
			n.log.Warn("the disk is full; the node lives on its reserve", "free_bytes", space.Free)
		} else {
			n.log.Info("the disk has room again", "free_bytes", space.Free)
		}
	}
	return err
}

// MakeRoom draws on the disk's reserve, if a small file would not fit otherwise.
func (n *Node) MakeRoom() error { return n.store.MakeRoom(0) }
