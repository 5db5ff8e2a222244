package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/wal"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An update that a check has counted is in a tail, or is a debt in its node's owed.Ledger. This file takes debts to the log:
//
//   - A primary adds its debts to its batches, so a majority has them before their answers leave.
//   - A vote carries a copy's debts. Any other node sends its debts to each new primary, and again while they are overdue.
//   - A primary logs an entry that saves or marks those that are due. Once that is applied, it releases them and tells the others.

const (
	// maxSentDebts bounds a shard's debts in a vote or a message, maxOfferedDebts its older ones in a batch, and maxSettledDebts those
	// in an entry, which their marks may make twice as large.
	maxSentDebts, maxOfferedDebts, maxSettledDebts = 256 << 10, 16 << 10, 1 << 20
	// A node sends an overdue debt every resendDebtsEvery. The first time is so long after it is due, which leaves the primary time to settle it.
	resendDebtsEvery = time.Second
	// blindDebtsWait is how long a new primary waits for the reports that may spare its shard such a debt's mark.
	blindDebtsWait = 2 * time.Second
	// debtsHoldTailFor is how long a batch with debts waits for its holders, once the log has its updates. Later batches wait behind it.
	debtsHoldTailFor = 25 * time.Millisecond
)

// settlement is an entry that settles debts, and that its primary has yet to apply.
type settlement struct {
	at  replica.Index
	ids []uint64
}

// knowsDebts reports whether every node can read debts.
func (h *Host) knowsDebts() bool { return h.shards.Rules >= codec.RulesV8 }

// owe leaves a counted update for the host's next step.
func (rp *ReadPath) owe(c *Check, wallMs int64) {
	t := &rp.pending[c.Shard].tail
	t.mu.Lock()
	defer t.mu.Unlock()
	rp.oweLocked(c, wallMs)
}

func (rp *ReadPath) oweLocked(c *Check, wallMs int64) {
	t := &rp.pending[c.Shard].tail
	if len(t.counted) == 0 {
		t.countedAtMs = wallMs
	}
	var room [256]byte
	t.counted = codec.AppendCommand(t.counted, c.Query.AppendCommand(room[:0], c.Salt))
	rp.awaitOpenBatch(c.Shard)
	rp.stopGathering()
}

// takeCounted enters the updates that workers have left in the ledger. It returns their entry, or nil.
func (h *Host) takeCounted(id shardmap.ShardID, isShared bool) *owed.Entry {
	t := &h.readPath.pending[id].tail
	t.mu.Lock()
	counted, sinceMs := t.counted, t.countedAtMs
	t.counted = nil
	t.mu.Unlock()
	if counted == nil {
		return nil
	}
	e := h.addDebt(id, owed.New(counted, sinceMs, isShared))
	if e != nil {
		e.IsLent = true // each has a hint, or is admitted
	}
	return e
}

func (h *Host) addDebt(id shardmap.ShardID, d owed.Debt) *owed.Entry {
	e := h.debts.Add(id, d, h.now.Mono, h.now.WallMs)
	h.publishDebts(id)
	return e
}

func (h *Host) publishDebts(id shardmap.ShardID) {
	h.readPath.pending[id].owedSince.Store(int64(h.debts.Oldest(id)))
}

// Owe takes a command that marks missing events, which the node's own client couldn't send before it was closed.
func (h *Host) Owe(id shardmap.ShardID, mark []byte) {
	if uint(id) < uint(len(h.shards.Shards)) { // the client may have followed a promotion
		h.addDebt(id, owed.New(codec.AppendCommand(nil, mark), h.now.WallMs-owed.DueAfter.Milliseconds(), false))
	}
}

// lendDebt has the node's checks count a debt's updates, and flag their entities.
func (h *Host) lendDebt(id shardmap.ShardID, e *owed.Entry) {
	if e != nil && !e.IsLent {
		e.IsLent = true
		h.readPath.pending[id].tail.lend(e.AppendSavable(nil), true)
	}
}

// adoptDebts is for a primary or a candidate. Before RulesV8, a report has bare updates.
func (h *Host) adoptDebts(g *group, from shardmap.NodeID, run []byte) {
	for d := range owed.In(run) {
		if e := h.addDebt(g.id, d); e != nil {
			e.From = from
			h.lendDebt(g.id, e)
		}
	}
	h.lendDebt(g.id, h.addDebt(g.id, owed.New(run, h.now.WallMs, false)))
}

// oweEarlierBatches precedes the trimming of earlier epochs' batches. A new primary has saved only those that its voters held, and the
// others' answers may have left with a flag. An update that is too late by now may have been saved, and its ID forgotten.
func (h *Host) oweEarlierBatches(g *group, before replica.Epoch) {
	var commands []byte
	nowMs := h.now.WallMs
	if !h.readPath.clockAgrees(h.now) { // by which every update might seem out of time
		nowMs = g.copy.LastStamp()
	}
	h.tails.After(g.id, tail.Place{}, func(b tail.Batch) {
		for command := range codec.Commands(b.Commands) {
			if u, isUpdate := codec.FirstUpdate(command); isUpdate && b.Epoch < before && !engine.MayBeOutOfTime(u.Time, nowMs) {
				commands = codec.AppendCommand(commands, command)
			}
		}
	})
	h.addDebt(g.id, owed.New(commands, nowMs, true))
}

// reportedDebts returns the Hints of a tail.Report, and whether those are all.
func (h *Host) reportedDebts(id shardmap.ShardID) (run []byte, isAll bool) {
	h.takeCounted(id, false)
	for _, e := range h.debts.Entries(id) {
		switch {
		case len(run) >= maxSentDebts:
			return run, false
		case h.knowsDebts():
			run = e.AppendTo(run)
		default:
			run = e.AppendSavable(run)
		}
	}
	return run, true
}

// mayShareDebts reports whether a primary's next batch would reach a majority of holders.
func (h *Host) mayShareDebts(g *group) bool {
	return g != nil && h.knowsDebts() && g.ledTail() != nil && h.mayHold(g, g.tail.lead)
}

// offerDebts adds a new debt, which may be nil, to the commands of a batch. After a heartbeat it adds some older ones that the present
// holders lack.
func (h *Host) offerDebts(g *group, l *tailLead, commands []byte, newest *owed.Entry) (_ []byte, offered []*owed.Entry) {
	if newest != nil {
		offered = append(offered, newest)
	}
	if l.offersOlderDebts {
		l.offersOlderDebts = false
		offered = append(offered, h.takeDebts(g.id, maxOfferedDebts, func(e *owed.Entry) bool { return e != newest && l.isToOffer(e) })...)
	}
	for _, e := range offered {
		shared := e.Debt
		e.OfferedTo, shared.IsShared = l.roster.serial, true
		commands = shared.AppendTo(commands)
	}
	return commands, offered
}

// isToOffer passes over large marks, which would crowd the tails. They come of folding, and the holders fold their own.
func (l *tailLead) isToOffer(e *owed.Entry) bool {
	return e.IsReviewed && !e.IsBlind && e.OfferedTo != l.roster.serial && (len(e.Commands) <= maxOfferedDebts || !e.HasMark())
}

// takeDebts returns a shard's first debts that pass a test, until they have so many bytes.
func (h *Host) takeDebts(id shardmap.ShardID, bytes int, test func(*owed.Entry) bool) (taken []*owed.Entry) {
	for _, e := range h.debts.Entries(id) {
		if bytes > 0 && test(e) {
			taken, bytes = append(taken, e), bytes-len(e.Commands)
		}
	}
	return taken
}

// beatDebts runs at each heartbeat.
func (h *Host) beatDebts() {
	if h.debts.IsEmpty() {
		return
	}
	for id := range shardmap.ShardID(len(h.shards.Shards)) {
		if len(h.debts.Entries(id)) == 0 {
			continue
		}
		g, isReviewed := h.group(id), false
		if g != nil {
			var saved []*owed.Entry
			saved, isReviewed = h.debts.Review(id, g.machine.Shard, h.now.Mono)
			h.tellSettled(id, saved, nil)
		}
		h.debts.Fold(id, h.config.DebtBudget)
		if g == nil || g.view == nil || g.ledTail() == nil {
			h.sendDebts(id, g)
		} else {
			h.leadDebts(g, g.tail.lead, isReviewed)
		}
		h.publishDebts(id)
	}
}

func (h *Host) leadDebts(g *group, l *tailLead, isReviewed bool) {
	if _, applied, _, _ := g.copy.Indexes(); l.settling.at != 0 && applied >= l.settling.at {
		h.tellSettled(g.id, h.debts.Settled(g.id, l.settling.ids), g.copy.Voters())
		l.settling = settlement{}
	}
	h.dropNeedlessBlindDebts(g, l)
	isDue := func(e *owed.Entry) bool {
		// The node may have dated the debt while its clock was wrong. mayRescue has seen to it that the clock is right now.
		ageMs := h.now.WallMs - e.SinceMs
		isYoung := 0 <= ageMs && ageMs < owed.DueAfter.Milliseconds()
		return h.now.Mono-e.Since >= owed.DueAfter && !isYoung && (!e.IsBlind || h.now.Mono >= l.servedAt+blindDebtsWait)
	}
	if isReviewed && l.settling.at == 0 && h.mayRescue(g) && !h.shards.Restoring {
		if due := h.takeDebts(g.id, h.roomForDebts(g), isDue); len(due) > 0 {
			h.logSettlement(g, due, owed.Settlement(due, g.view.admitsUnsaved))
		}
	}
	for _, e := range h.debts.Entries(g.id) {
		if e.IsReviewed {
			h.lendDebt(g.id, e)
		}
	}
	if h.mayShareDebts(g) && slices.ContainsFunc(h.debts.Entries(g.id), l.isToOffer) {
		t := &h.readPath.pending[g.id].tail
		t.mu.Lock()
		defer t.mu.Unlock()
		l.offersOlderDebts = true
		h.readPath.awaitOpenBatch(g.id)
	}
}

// roomForDebts returns how many bytes of counted updates a primary may log now, though it didn't admit them. Those of a hot key
// would otherwise undo its refusal, and in one entry they could hold a costly shard for a minute.
func (h *Host) roomForDebts(g *group) int {
	weight, lag := h.readPath.Load(g.id)
	if lag >= RefusesHotChecks {
		return 0
	}
	return int(weight.Within(maxSettledDebts))
}

func isBlind(e *owed.Entry) bool { return e.IsBlind }

// dropNeedlessBlindDebts is for a primary whose voters have lost no debt, but for a minority. One of the others has each debt that a blind
// one stands for. The node that was killed then gets those again.
func (h *Host) dropNeedlessBlindDebts(g *group, l *tailLead) {
	hasLostNone := func(id shardmap.NodeID) bool {
		return slices.ContainsFunc(g.tail.reports.all, func(r tailReport) bool { return r.from == id && !r.hasLostDebts })
	}
	var ids []uint64
	for _, e := range h.takeDebts(g.id, maxSettledDebts, isBlind) {
		ids = append(ids, e.ID)
	}
	if len(ids) > 0 && g.copy.Membership().IsMajority(hasLostNone) {
		h.tellSettled(g.id, h.debts.Settled(g.id, ids), g.copy.Voters())
		h.rostersRead++
		l.roster.serial = h.rostersRead
	}
}

// logSettlement proposes an entry that has the Settlement of some debts. mayRescue must hold.
func (h *Host) logSettlement(g *group, debts []*owed.Entry, entry []byte) {
	at, _ := g.copy.Propose(entry, nil, false)
	s := &g.tail.lead.settling
	s.at = at.Index
	for _, e := range debts {
		s.ids = append(s.ids, e.ID)
	}
	h.touch(g)
}

// tellSettled tells some nodes of all the released debts, and any other of those that it has sent.
func (h *Host) tellSettled(id shardmap.ShardID, released []*owed.Entry, all []shardmap.NodeID) {
	if !h.knowsDebts() {
		return
	}
	nodes := slices.Clone(all)
	for _, e := range released {
		if e.From != 0 && !slices.Contains(nodes, e.From) {
			nodes = append(nodes, e.From)
		}
	}
	for _, to := range nodes {
		m := owed.Message{Group: id}
		for _, e := range released {
			if e.From == to || slices.Contains(all, to) {
				m.Settled = append(m.Settled, e.ID)
			}
		}
		if len(m.Settled) > 0 {
			h.sendOwed(to, m)
		}
	}
}

// sendDebts is for a node that doesn't lead the shard. If it has no copy, or its copy knows no primary, it tries all of the shard's nodes.
func (h *Host) sendDebts(id shardmap.ShardID, g *group) {
	if !h.knowsDebts() {
		return
	}
	place := h.shards.Group(id)
	nodes, epoch := place.Holders(), replica.Epoch(max(place.HaveEpoch, 1))
	if g != nil && g.view != nil && !g.copy.Unwanted() {
		if epoch = 0; g.view.Primary != 0 && !g.view.Standing {
			nodes, epoch = []shardmap.NodeID{g.view.Primary}, g.view.Epoch
		}
	}
	due := h.takeDebts(id, maxSentDebts, func(e *owed.Entry) bool {
		isNews := e.SentIn < epoch && (e.IsReviewed || g == nil || h.leaving)
		return isNews || h.now.Mono >= max(e.SentAt, e.Since+owed.DueAfter)+resendDebtsEvery
	})
	if len(due) == 0 {
		return
	}
	m := owed.Message{Group: id}
	for _, e := range due {
		m.Debts, e.SentAt, e.SentIn = e.AppendTo(m.Debts), h.now.Mono, max(e.SentIn, epoch)
	}
	for _, to := range nodes {
		h.sendOwed(to, m)
	}
}

func (h *Host) sendOwed(to shardmap.NodeID, m owed.Message) {
	if to != h.self {
		f := h.outboxTo(h.peer(to))
		f.Owed = append(f.Owed, m)
	}
}

func (h *Host) receiveOwed(from shardmap.NodeID, m *owed.Message) {
	if uint(m.Group) >= uint(len(h.shards.Shards)) {
		return
	}
	if g := h.group(m.Group); g != nil && g.copy.View().Leads {
		h.adoptDebts(g, from, m.Debts)
	}
	if len(m.Settled) > 0 {
		h.tellSettled(m.Group, h.debts.Settled(m.Group, m.Settled), nil)
		h.publishDebts(m.Group)
	}
}

// Unlogged returns the updates and marks that the node keeps for a shard's log, in its tail and its debts, as a run of commands.
func (h *Host) Unlogged(id shardmap.ShardID) (run []byte) {
	h.tails.After(id, tail.Place{}, func(b tail.Batch) { run = append(run, b.Commands...) })
	for _, e := range h.debts.Entries(id) {
		run = append(run, e.Commands...)
	}
	return run
}

// startDebts takes over the last process's.
func (h *Host) startDebts(record []byte) {
	shards := len(h.shards.Shards)
	h.debts = owed.NewLedger(owed.Config{Shards: shards, Hasher: codec.NewHasher(h.shards.Secret), Store: h.tails})
	h.debts.UsesStore = h.knowsDebts()
	for _, id := range h.debts.Start(record, h.now.Mono, h.now.WallMs) {
		h.noteWholeStop(id)
	}
	for id := range shardmap.ShardID(shards) {
		h.publishDebts(id)
	}
}

// KeepDebts ends the node's log with all that it owes. A stopping node calls it just before it closes its store. If the disk has no room
// for the updates, it keeps only their marks. It reports false if even those don't fit.
func (h *Host) KeepDebts() bool {
	for id := range shardmap.ShardID(len(h.shards.Shards)) {
		h.takeCounted(id, false)
		if g := h.group(id); g != nil {
			h.debts.Review(id, g.machine.Shard, h.now.Mono+owed.DueAfter) // at the next start, the shard may have forgotten their IDs
		}
	}
	for budget := h.config.DebtBudget; ; budget /= 4 {
		record := h.debts.Stop(h.wholeStops())
		if len(record) == 0 {
			return true
		}
		if len(record) < wal.MaxRecordBytes/2 && h.store.Fits(replica.Entry{Data: record}) {
			h.store.SaveStop(record)
			return true
		}
		if budget == 0 {
			return h.debts.IsEmpty()
		}
		for id := range shardmap.ShardID(len(h.shards.Shards)) {
			h.debts.Fold(id, budget/4)
		}
	}
}
