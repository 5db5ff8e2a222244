package eventloop

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
)

// probeEvery is the time between tests of whether the disk takes a new file. On ext4 without a journal, making a file scans the inodes
// that were deleted in the last minutes, which holds a core for milliseconds once many nodes probe one disk.
const probeEvery = 5 * time.Second

// runMaintenance does the file system's slow work, and what is due each second.
func (n *Node) runMaintenance() {
	second := time.NewTicker(time.Second)
	defer second.Stop()
	// Half of EraseWithin goes to waiting for checkpoints. Ending the segment,
	// trimming it and scrubbing its file must fit into the other half. The random part keeps the nodes of a machine from all deleting files at once.
	scrubEvery := n.config.EraseWithin/8 - rand.N(n.config.EraseWithin/64+1)
	scrub := time.NewTicker(scrubEvery)
	defer scrub.Stop()
	var probedAt time.Time
	var sizer sizer
	defer sizer.threads.close()
	for replaying := true; ; {
		manage := n.store.KeepSpace
		if time.Since(probedAt) >= probeEvery {
			manage, probedAt = n.store.ManageSpace, time.Now()
		}
		err := errors.Join(n.cleanup.run(n.store, n.newPacer(flow.UpkeepShare).pause), n.manageDiskSpace(manage))
		select {
		case <-n.ctx.Done():
			return
		case <-n.maintenanceDue:
		case <-scrub.C:
			scrub.Reset(scrubEvery)
			if scrubErr := n.store.Scrub(); scrubErr != nil {
				err = errors.Join(err, scrubErr)
				scrub.Reset(scrubEvery / 8)
			}
		case <-second.C:
			n.metrics.sample(&n.loops)
			n.datagrams.Load().each((*datagramSocket).giveTurn)
			if err := sizer.resize(n); err != nil {
				n.log.Error("watching a UDP socket failed; the node goes on polling it", "error", err)
			}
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

func (n *Node) manageDiskSpace(manage func([]*store.Machine) error) error {
	before := n.store.Space()
	err := manage(n.machines())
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
