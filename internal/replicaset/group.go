package replicaset

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
)

const (
	// taskBytes bounds a task, so that one shard's backlog doesn't hold up the others.
	taskBytes = 128 << 10
	// A backlog of many megabytes, as after a restart, gets tasks in proportion to its size. With equal tasks, the busiest shard
	// would finish long after the others, on one core.
	tasksPerBacklog, maxTaskBytes = 256, 256 << 10
	// On a node that leads no shard, no client waits behind a task. Tasks are longer there, which makes better use of the CPU's
	// cache.
	tasksPerReplay, maxReplayBytes = 16, 2 << 20
	// A secondary has one small task in each applyPeriod, since turning to a shard costs as much as applying several updates.
	applyPeriod    = 48 * time.Millisecond
	smallTaskBytes = 4 << 10
)

// This fails to compile if delaying a secondary's tasks by flow.SecondaryLag could make it too stale to read.
const _ = uint64(replica.MaxStaleness - 2*flow.SecondaryLag - 3*beatInterval)

// group is a copy, with its state machine and the node's tasks, proposals and checkpoint for it.
type group struct {
	host *Host
	id   shardmap.ShardID
	copy *replica.Copy
	view *View
	// dirty says that Host.dirty has it. isSteady is as in steady.go, and hasApplied lasts from a task's end until the next Flush.
	dirty, isSteady, hasApplied bool

	machine  *store.Machine
	task     *store.Task
	applying bool
	// fellBehind is as in isBulk.
	fellBehind bool
	applyAt    replica.Instant
	// renewAfter is when the last read arrived that had to wait for a renewal.
	renewAfter replica.Instant
	// proposals are in log order.
	proposals []proposal
	schema    shardSchema
	rules     shardRules
	seal      shardSeal
	tail      copyTail

	checkpoint store.Checkpoint
	pin        pin
	// checkpointWanted asks for a checkpoint before it is due. unreadable has the log before that checkpoint discarded.
	checkpointWanted, unreadable bool
	// checkpointForPeer says that a follower is to load the next checkpoint.
	checkpointForPeer        bool
	fetching                 bool
	fetchAt, unpinAt, shedAt replica.Instant
	damage                   damage
	work                     copyWork

	// shrinksAt is an index at which the primary has had less data than this copy, which is set aside.
	shrinksAt replica.Index

	cost flow.ApplyCost
	// replay is that of the entries after the checkpoint.
	replay     replayTime
	successors successorLag
}

type proposal struct {
	at    replica.Position
	token any
}

func (h *Host) group(id shardmap.ShardID) *group {
	if slot, ok := h.readPath.slot(id); ok {
		return h.byID[slot]
	}
	return nil
}

func (h *Host) findGroup(id shardmap.ShardID) int {
	i, _ := slices.BinarySearchFunc(h.groups, id, func(g *group, id shardmap.ShardID) int { return cmp.Compare(g.id, id) })
	return i
}

func (h *Host) addGroup(c store.Copy) *group {
	g := &group{host: h, id: c.Checkpoint.Group, checkpoint: c.Checkpoint}
	g.setMachine(c.Machine)
	g.copy = replica.New((*env)(g), h.self, g.id, h.shards.Group(g.id), c.Saved)
	slot, _ := h.readPath.slot(g.id)
	h.byID[slot], h.groups = g, slices.Insert(h.groups, h.findGroup(g.id), g)
	h.touch(g)
	return g
}

// addEmptyGroup starts an empty copy. It starts in the map's epoch, since the ballot of any earlier copy on this node is gone.
func (h *Host) addEmptyGroup(id shardmap.ShardID) *group {
	ballot := replica.Ballot{Epoch: replica.Epoch(h.shards.Group(id).HaveEpoch)}
	return h.addGroup(store.Copy{
		Saved:      replica.Saved{Ballot: ballot, Log: replica.NewLog(replica.Base{})},
		Checkpoint: store.Checkpoint{Group: id}, Machine: h.store.NewMachine(id),
	})
}

func (g *group) setMachine(m *store.Machine) {
	if g.machine != nil {
		g.machine.Retire()
		g.host.out.Retired = append(g.host.out.Retired, g.machine)
	}
	g.machine, g.task, g.applying = m, &store.Task{Group: g.id, Machine: m}, false
	g.rules, g.damage, g.isSteady, g.replay = shardRules{}, damage{}, false, replayTime{}
	g.host.followAppliedRoster(g)
	g.host.noteErasure(g.host.now.WallMs) // the node may never apply the erasures of this copy's earlier entries
	if u := &g.host.checkpointer; u.next == g {
		u.next = nil
	}
}

// drop deletes a copy, and all that was waiting to be sent for it.
func (h *Host) drop(g *group) {
	g.copy.Resign()
	g.abandon(0)
	if g.id != shardmap.Catalog {
		h.endTail(g)
	}
	g.setMachine(nil)
	h.store.SaveDrop(g.id)
	h.removeOnceDurable(g.checkpoint)
	h.disk.held = slices.DeleteFunc(h.disk.held, func(m heldMessage) bool { return m.message.Group == g.id })
	slot, _ := h.readPath.slot(g.id)
	h.byID[slot], h.groups = nil, slices.Delete(h.groups, h.findGroup(g.id), h.findGroup(g.id)+1)
	h.readPath.views[slot].Store(nil)
	h.out.Changed = append(h.out.Changed, g.id)
}

func (h *Host) dropUnwanted() {
	for i := len(h.groups) - 1; i >= 0; i-- {
		if h.groups[i].copy.Unwanted() {
			h.voided = h.appendIfVoided(h.voided, h.groups[i], 0)
			h.drop(h.groups[i])
		}
	}
}

// inBranch returns the copy that should get a message of the epoch. If an operator's recovery has begun a later branch, the old
// log is void, even where it was committed, so the copy is replaced by an empty one.
func (h *Host) inBranch(g *group, epoch replica.Epoch) *group {
	_, _, _, end := g.copy.Indexes()
	if ballot := g.copy.Ballot(); epoch.Branch() <= ballot.Epoch.Branch() || end.Index == 0 && ballot.Trust == replica.WentBack {
		return g
	}
	h.voided = h.appendIfVoided(h.voided, g, epoch)
	h.drop(g)
	return h.addEmptyGroup(g.id)
}

func (h *Host) flushGroup(g *group) {
	isSteady := h.staysSteady(g)
	if !isSteady && g.id != shardmap.Catalog {
		h.leadTail(g)
		h.lendTail(g)
	} else if isSteady && g.hasApplied && g.view.Leads {
		h.leadTail(g) // the entries may cover some of its batches
	}
	g.hasApplied = false
	g.copy.Flush()
	if !g.applying && h.wantsTask(g) {
		h.startTask(g)
	}
	g.copy.Evict()
	if !isSteady {
		h.review(g)
	}
	h.askAgainForFreshness(g)
}

// review publishes a group's view, and gives up the proposals that it may never commit.
func (h *Host) review(g *group) {
	h.counters.Reviews++
	h.publish(g)
	if len(g.proposals) > 0 && (!g.view.Leads || g.view.Epoch != g.proposals[0].at.Epoch) {
		g.abandon(g.view.Epoch)
	}
	if g.copy.AwaitsRoom() {
		g.abandon(0) // or its proposals would use up the write budget that the node's other shards share
	}
	g.isSteady = !g.dirty && h.mayGoSteady(g)
}

// abandon reports the group's proposals as abandoned. It keeps those of the given epoch if the copy is still primary.
func (g *group) abandon(epoch replica.Epoch) {
	g.proposals = slices.DeleteFunc(g.proposals, func(p proposal) bool {
		if p.at.Epoch == epoch && g.view.Leads {
			return false
		}
		g.host.out.Abandoned = append(g.host.out.Abandoned, p.token)
		return true
	})
}

func (h *Host) wantsTask(g *group) bool {
	_, applied, commit, _ := g.copy.Indexes()
	isDue := h.checkpointer.next == g || applied < commit && (h.now.Mono >= g.applyAt || h.isAwaited(g) || !g.copy.Follows(smallTaskBytes)) && !h.skipsEntries(g)
	return isDue && (!g.isStopped() || h.now.Mono >= g.damage.rereadAt && !g.machine.AwaitsFiles())
}

// isAwaited reports whether clients wait for what a copy applies.
func (h *Host) isAwaited(g *group) bool { return g.copy.Awaited() || h.awaitsFreshness(g) }

func (h *Host) leadsAShard() bool {
	return slices.ContainsFunc(h.groups, func(g *group) bool { return g.id != shardmap.Catalog && g.view != nil && g.view.Leads })
}

// SetPaced says whether the shell is paced, as in flow.CoreShare.
func (h *Host) SetPaced(paced bool) { h.paced = paced }

func (h *Host) startTask(g *group) {
	t, limit := g.task, min(max(g.copy.Backlog()/tasksPerBacklog, taskBytes), maxTaskBytes)
	if long := min(g.copy.Backlog()/tasksPerReplay, maxReplayBytes); long > limit && !h.leadsAShard() {
		limit = long
	}
	if h.paced && h.leadsAShard() {
		limit = min(limit, flow.PacedTaskBytes(g.copy.Backlog()))
	}
	t.Weight = g.cost.Weight()
	if limit = t.Weight.Within(limit); h.skipsEntries(g) { // it may still be checkpointed
		limit = 0
	}
	t.Entries, t.Tokens, t.Snapshot = g.copy.Committed(emptied(t.Entries), limit), emptied(t.Tokens), nil
	if h.checkpointer.next == g {
		_, applied, _, _ := g.copy.Indexes()
		t.Snapshot = h.startSnapshot(g, applied+replica.Index(len(t.Entries)))
	}
	if len(t.Entries) == 0 && t.Snapshot == nil {
		return
	}
	matched := 0
	for i := range t.Entries {
		var token any
		// The epoch must match too: another entry may have committed at this index.
		if matched < len(g.proposals) && g.proposals[matched].at == t.Entries[i].Position {
			token = g.proposals[matched].token
			matched++
		}
		t.Tokens = append(t.Tokens, token)
	}
	g.proposals = slices.Delete(g.proposals, 0, matched)
	g.applying, g.applyAt, t.Awaited = true, g.nextApplyPeriod(), h.isAwaited(g) || h.fallsBehind(g, t)
	g.work.taskAt, t.Bulk = h.now.Mono, h.isBulk(g, t)
	h.out.Tasks = append(h.out.Tasks, t)
}

// nextApplyPeriod begins at another moment for each shard, so that each round brings a node about as much to apply.
func (g *group) nextApplyPeriod() replica.Instant {
	const spread = applyPeriod * 382 / 1000 // by the golden ratio, which suits every choice of evenly spaced shards
	now := g.host.now.Mono
	return now + applyPeriod - (now+time.Duration(g.id)*spread)%applyPeriod
}

// fallsBehind reports whether a secondary that was up to date now has more to apply than fits in one task. Its tasks then get the
// priority of those that clients wait for. Otherwise a saturated node would go on admitting writes while its secondaries fell
// behind without limit.
func (h *Host) fallsBehind(g *group, t *store.Task) bool {
	return g.copy.Backlog() > t.Weight.Within(taskBytes) && len(t.Entries) > 0 && h.now.WallMs-t.Entries[0].Stamp < replica.MaxStaleness.Milliseconds()
}

// Applied handles a finished task. The host reuses the task, so the caller must not keep it.
func (h *Host) Applied(t *store.Task) {
	replica.ReleaseEntries(t.Entries)
	if t.Err != nil {
		for _, token := range t.Tokens {
			if token != nil {
				h.out.Abandoned = append(h.out.Abandoned, token)
			}
		}
	}
	g := h.group(t.Group)
	switch {
	case g == nil || g.task != t || errors.Is(t.Err, store.ErrRetired):
	case errors.Is(t.Err, store.ErrDataDamaged):
		h.stopApplying(g)
	case t.Err != nil:
		g.damage.panicsAt = h.store.RefusedEntry(t)
		h.rereadLater(g, cmp.Or(g.damage.panicsAt, t.Entries[len(t.Entries)-1].Index))
	default:
		if g.damage.stopped { // the log can be read again
			g.damage = damage{}
		}
		if n := len(t.Entries); n > 0 {
			backlog := g.copy.Backlog()
			g.copy.Applied(t.Entries[n-1].Index)
			h.noteApplied(g, backlog-g.copy.Backlog(), t.Took)
		}
		if t.ErasedAt != 0 {
			h.noteErasure(t.ErasedAt)
		}
		g.applying, g.hasApplied = false, true
		h.followAppliedRoster(g)
		h.moveOn(g)
	}
}
