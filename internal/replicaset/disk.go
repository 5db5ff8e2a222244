package replicaset

import (
	"slices"
	"sort"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
)

const (
	// diskStall is how long one fsync may take before the node hands its shards over.
	diskStall = 1500 * time.Millisecond
	// maxUnsyncedBytes bounds what a slow or full disk keeps in memory.
	maxUnsyncedBytes = 64 << 20
	maxHeldMessages  = 1 << 18
)

// diskState holds the messages and actions that wait for the log to be fsynced.
type diskState struct {
	// asked is how far the shell has been asked to sync.
	synced, asked replica.Address
	// waitingSince is when the present wait for an fsync began, or zero if none is awaited.
	waitingSince replica.Instant
	held         []heldMessage
	actions      []heldAction
	// syncNow asks for an fsync in this step, without waiting for the next round. Saving an entry sets it, unless deferSync is
	// set, as it is in a small round and while an Append from a peer's small round is handled.
	syncNow, deferSync bool
}

type heldMessage struct {
	until   replica.Address
	message replica.Message
}

type heldAction struct {
	until replica.Address
	run   func()
}

// Synced handles the end of an fsync. at is what Store.Sync returned.
func (h *Host) Synced(at replica.Address) {
	if at > h.disk.synced {
		h.disk.synced, h.disk.asked, h.disk.waitingSince = at, max(h.disk.asked, at), 0
	}
	h.out.Sync = at < h.disk.asked // the fsync began before the last records were saved, or the disk is full
	held := h.disk.held
	durable := sort.Search(len(held), func(i int) bool { return held[i].until > at })
	h.Prefetch(durable, func(i int) shardmap.ShardID { return held[i].message.Group })
	h.releaseDurable()
	h.beatWithRound()
}

func (h *Host) releaseDurable() {
	d, n := &h.disk, 0
	for ; n < len(d.held) && d.held[n].until <= d.synced; n++ {
		m := d.held[n].message
		if m.To != h.self {
			h.send(m)
		} else if g := h.group(m.Group); g != nil {
			if g.copy.Step(&m); m.Kind != replica.Stored || !g.isSteady {
				h.touch(g)
			} else if g.view.Leads { // a secondary has only to acknowledge
				h.moveOn(g)
			}
		}
	}
	if n > 0 {
		d.held = slices.Delete(d.held, 0, n)
	}
	for len(d.actions) > 0 && d.actions[0].until <= d.synced {
		d.actions[0].run()
		d.actions = d.actions[1:]
	}
}

func (h *Host) requestSync() { h.disk.syncNow = h.disk.syncNow || !h.disk.deferSync }

func (h *Host) onceDurable(run func()) {
	h.requestSync()
	h.disk.actions = append(h.disk.actions, heldAction{h.store.End(), run})
}

func (h *Host) removeOnceDurable(c store.Checkpoint) {
	if c.Serial != 0 {
		h.onceDurable(func() { h.out.Obsolete = append(h.out.Obsolete, c) })
	}
}

func (h *Host) flushDisk() {
	d := &h.disk
	if h.awaitsRound() && (d.syncNow || h.round.kind != flow.NoRound) {
		h.out.Sync, d.asked = true, h.store.End()
	}
	if d.asked > d.synced && d.waitingSince == 0 {
		d.waitingSince = h.now.Mono
	}
}

func (h *Host) diskStalled() bool {
	return h.disk.waitingSince != 0 && h.now.Mono-h.disk.waitingSince > diskStall+h.grace()
}

func (h *Host) diskBacklogged() bool {
	return h.store.End()-h.disk.synced > maxUnsyncedBytes || len(h.disk.held) > maxHeldMessages
}
