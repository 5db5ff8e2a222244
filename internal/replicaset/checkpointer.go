package replicaset

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
)

const (
	// DefaultCheckpointAge bounds how long erased data stays in checkpoints and the log.
	DefaultCheckpointAge = 30 * time.Minute

	// The default tail is half the size of the state, so checkpoints write at most
	// twice the log's bytes, until replay would take too long.
	minLogTail = 128 << 20
	maxLogTail = 2 << 30
	// The default tail also holds minTailTime of a fast-growing log. A checkpoint costs a file and two fsyncs however small it is.
	minTailTime = 20 * time.Second

	checkpointRetry = time.Second
)

// checkpointer writes checkpoints one copy at a time, oldest first, and trims the log behind them.
type checkpointer struct {
	// next is the copy whose next task starts a snapshot. running is the snapshot that is being written.
	next    *group
	running *store.Snapshot
	// dueWithin is that of next.
	dueWithin replica.Address
	// lags is scratch space.
	lags []replica.Address
	// snapshotAt is where the log ended at the last snapshot, and cutAt is when.
	snapshotAt       replica.Address
	cutAt            replica.Instant
	retryAt, floorAt replica.Instant
	floor            replica.Address
	purge            purge
	// covered is the part of its copy's replay that running will spare.
	covered replayTime
}

// logTail is how many bytes of log may follow a copy's checkpoint. It is lowered if the disk has no room for that much.
func (h *Host) logTail() replica.Address {
	return min(h.wantedLogTail(), h.store.Space().LogTail)
}

func (h *Host) wantedLogTail() replica.Address {
	if h.config.LogTail != 0 {
		return replica.Address(h.config.LogTail)
	}
	var state int64
	for _, g := range h.groups {
		state += g.checkpoint.Bytes
	}
	return replica.Address(min(max(state/2, minLogTail), maxLogTail))
}

// RequestCheckpoint has the copy checkpointed before those that are merely due.
func (h *Host) RequestCheckpoint(id shardmap.ShardID) {
	if g := h.group(id); g != nil {
		g.checkpointWanted = true
		h.scheduleCheckpoint()
	}
}

// Unreadable reports that an entry or the checkpoint of a copy turned out damaged
// when a peer needed it. A fresh checkpoint from memory replaces both. It can't replace a data file, and a copy
// with a damaged one keeps its log, to replay on a peer's checkpoint.
func (h *Host) Unreadable(id shardmap.ShardID) {
	if g := h.group(id); g != nil && g.machine.Damage() == nil {
		g.unreadable = true
		h.RequestCheckpoint(id)
	}
}

func (h *Host) scheduleCheckpoint() {
	u := &h.checkpointer
	if u.running != nil { // it speeds up if the log outgrows it, or another copy needs a checkpoint
		_, within := h.dueForCheckpoint()
		u.running.SetDueWithin(min(u.running.DueWithin(), within))
		return
	}
	if u.next != nil || h.now.Mono < u.retryAt {
		return
	}
	u.next, u.dueWithin = h.dueForCheckpoint()
	if u.next != nil {
		h.touch(u.next)
	}
}

// dueForCheckpoint returns the copy whose turn it is, if any, and how much the log may grow while a checkpoint is written.
func (h *Host) dueForCheckpoint() (due *group, within replica.Address) {
	u, end := &h.checkpointer, h.store.End()
	for _, g := range h.groups {
		if g.checkpointForPeer && g.checkpointWanted && g.standsIn() && !g.isStopped() { // the sooner it goes back, the better
			return g, 0
		}
	}
	if g := h.slowestToReplay(); g != nil {
		return g, 0
	}
	u.lags = u.lags[:0]
	var (
		oldest      *group
		oldestAt    replica.Address = math.MaxUint64
		oldestStamp int64
	)
	for _, g := range h.groups {
		if g.isStopped() {
			continue
		}
		checkpoint, applied, _, _ := g.copy.Indexes()
		// After an operator's recovery, the other copies refuse a checkpoint of the earlier branch, so a new one is needed.
		if g.checkpointWanted || g.machine.Shrunk() || g.copy.BaseAt(applied).Epoch.Branch() > g.checkpoint.Base.Epoch.Branch() {
			return g, 0
		}
		// A copy that is replaying would only be due again at once.
		at, stamp, ok := g.copy.Pin()
		if !ok || applied <= checkpoint || !g.copy.Replayed() {
			continue
		}
		u.lags = append(u.lags, end-at)
		if at < oldestAt {
			oldest, oldestAt, oldestStamp = g, at, stamp
		}
	}
	if oldest == nil {
		return nil, 0
	}
	lag := end - oldestAt
	tail := max(h.logTail(), h.recentLog(lag, oldestStamp))
	overdueAt := tail + tail/2
	if lag > overdueAt || h.overAge(oldest, oldestStamp) {
		return oldest, 0
	}
	// Spacing the snapshots evenly along the log keeps them from all falling due together. The log grows by rounds, so the last needs a margin.
	spacing := min(tail/replica.Address(len(h.groups)), spacingWithin(overdueAt, u.lags)*3/4)
	if lag > tail && end-u.snapshotAt >= spacing {
		due = oldest
	}
	return due, spacing * 3 / 4 // the rest is for the checkpoint's fsyncs
}

// spacingWithin returns the most log that may pass for each checkpoint, oldest first, if no copy's lag is to pass the limit. After a
// start or an import all copies have the same lag, and so must follow one another closely.
func spacingWithin(limit replica.Address, lags []replica.Address) replica.Address {
	slices.Sort(lags)
	spacing := limit
	for i, lag := range lags {
		spacing = min(spacing, (limit-lag)/replica.Address(len(lags)-i))
	}
	return spacing
}

// recentLog estimates the bytes logged in minTailTime from those logged since a stamp, within the bounds of a default tail.
func (h *Host) recentLog(logged replica.Address, since int64) replica.Address {
	if h.config.LogTail != 0 {
		return 0
	}
	elapsedMs := replica.Address(max(h.now.WallMs-since, 1))
	return min(logged*replica.Address(minTailTime.Milliseconds())/elapsedMs, maxLogTail, h.store.Space().LogTail)
}

func (h *Host) startSnapshot(g *group, at replica.Index) *store.Snapshot {
	u := &h.checkpointer
	u.next, u.snapshotAt, u.cutAt, g.checkpointWanted = nil, h.store.End(), h.now.Mono, false
	u.running = h.store.NewSnapshot(g.id, g.machine, g.copy.BaseAt(at))
	u.running.SetDueWithin(u.dueWithin)
	u.covered = g.replay
	u.running.ForPeer, g.checkpointForPeer = g.checkpointForPeer, false
	u.running.Urgent = g.view != nil && g.view.Leads && g.view.LeaseUntil == 0
	return u.running
}

// Checkpointed handles a snapshot that has been written completely, or has failed.
func (h *Host) Checkpointed(snapshot *store.Snapshot, err error) {
	h.checkpointer.running = nil
	switch g := h.group(snapshot.Group); {
	case err != nil:
		h.checkpointer.retryAt = h.now.Mono + checkpointRetry
		for _, g := range h.groups {
			g.copy.CheckpointFailed()
		}
	case g == nil || g.machine != snapshot.Machine:
		h.out.Obsolete = append(h.out.Obsolete, snapshot.Checkpoint)
	default:
		h.counters.Checkpoints++
		h.publishCheckpoint(g, snapshot.Checkpoint, false)
		g.copy.Checkpointed(snapshot.Base.Index)
		g.replay = replayTime{g.replay.all - h.checkpointer.covered.all, g.replay.costly - h.checkpointer.covered.costly}
		if _, _, pinned := g.copy.Pin(); pinned { // the checkpoint still holds what was erased while it was written
			g.pin = pin{snapshot.Base.Index, h.checkpointer.cutAt}
		}
		h.touch(g)
		if g.unreadable && !g.checkpointWanted {
			g.unreadable = false
			g.copy.Trim(math.MaxUint64)
		}
	}
	h.scheduleCheckpoint()
}

func (h *Host) publishCheckpoint(g *group, c store.Checkpoint, dropLog bool) {
	h.store.SaveCheckpoint(c, dropLog)
	h.removeOnceDurable(g.checkpoint)
	g.checkpoint = c
}

// Checkpoint returns a copy's newest checkpoint, for Store.Send.
func (h *Host) Checkpoint(id shardmap.ShardID) (store.Checkpoint, bool) {
	if g := h.group(id); g != nil && g.checkpoint.Serial != 0 {
		return g.checkpoint, true
	}
	return store.Checkpoint{}, false
}

// trim moves the log's floor up to the oldest entry that is still needed. It first saves the incarnations, ballots, checkpoint
// records and annexes' bases again, since their last records may lie below the new floor.
func (h *Host) trim() {
	if h.isPurging() && h.store.Space().Full {
		h.noteErasure(h.now.WallMs) // Scrub ends no segment meanwhile
	}
	u, end, tail := &h.checkpointer, h.store.End(), h.logTail()
	floor, overdue := end, h.now.Mono-u.floorAt > h.config.CheckpointAge/16
	for _, g := range h.groups {
		if at, stamp, ok := g.copy.Pin(); ok {
			floor = min(floor, at)
			h.notePin(g)
			if end-at > 2*tail || overdue && h.overAge(g, stamp) {
				h.unpin(g)
			}
		}
		if at, ok := g.copy.AnnexPin(); ok {
			floor = min(floor, at)
		}
		// Entries that a live follower still needs, or that a damaged copy has, are kept, up to three times the tail.
		if at, ok := g.copy.Owed(); ok && end-at < 3*tail {
			floor = min(floor, at)
		}
		if at, ok := h.logForGoodCopy(g); ok && end-at < 3*tail {
			floor = min(floor, at)
		}
	}
	worthRaising := floor > u.floor && (floor-u.floor >= tail/16 || overdue)
	if !worthRaising || h.diskStalled() {
		return
	}
	u.floor, u.floorAt = floor, h.now.Mono
	for _, id := range slices.Sorted(maps.Keys(h.incarnations)) {
		h.store.SaveIncarnation(id, h.incarnations[id])
	}
	for _, g := range h.groups {
		h.store.SaveBallot(g.id, g.copy.Ballot())
		h.store.SaveCheckpoint(g.checkpoint, false)
		if base, _ := g.copy.Annex(); base.Index != 0 {
			h.store.SaveAnnex(g.id, base, false)
		}
		g.copy.Trim(floor)
	}
	h.store.SaveFloor(floor)
	h.onceDurable(func() { h.out.Trim = floor })
}

// unpin moves uncommitted entries to the log's end. A group that has lost its majority would otherwise keep the node's shared log
// from being trimmed.
func (h *Host) unpin(g *group) {
	if h.now.Mono < g.unpinAt || h.diskBacklogged() {
		return
	}
	entries := g.copy.Stuck()
	if len(entries) == 0 {
		return
	}
	addresses, err := h.store.SaveAgain(g.id, entries)
	if err != nil {
		g.unpinAt = h.now.Mono + checkpointRetry // by then a trim may have made room; a damaged entry is handled when it is applied
		return
	}
	g.unpinAt = math.MaxInt64
	h.onceDurable(func() {
		for i, e := range entries {
			g.copy.Moved(e, addresses[i])
		}
		g.unpinAt = h.now.Mono + checkpointRetry
	})
}
