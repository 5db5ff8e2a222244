package replicaset

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A copy reports to its primary while it has overdue deposits, and in each new epoch until that primary calls the shard settled. It drops
// deposits only once the primary has applied the entry that saves or marks them.

const (
	depositReportEvery = 5 * beatInterval
	fullDepositReport  = 32 << 10
	// A copy that is stopping or moving away reports an earlier epoch's deposits so early. Their checks have usually ended by then.
	departingReportsAfter = 2 * time.Second
	// A primary that has been in doubt for so long asks all copies to do the same, since another crash would get its shard marked.
	// Senders that are well have answered its roll call by then.
	askForDepositsAfter = 6 * time.Second
)

// DepositReport goes from a copy to its primary. The reply has the same Group and Number. Epoch is 0 if the copy has gone.
type DepositReport struct {
	Group   shardmap.ShardID
	Epoch   replica.Epoch
	IsReply bool
	// Number is 0 unless the report has Overdue, which is a run of codec.Deposits. One that names its sender is so old
	// that the shard may have saved it and forgotten its ID.
	Number  uint64
	Overdue []byte
	// IsEarly says that a copy reports deposits which their senders may still save. The primary marks none of those. A reply with it asks for them.
	IsEarly bool
	// Drained says that the copy holds no deposit, and no unfinished entry, from an earlier epoch.
	Drained bool
	// Intact says that the copy has lost no deposit since a primary last called the shard settled. LostEntries says that an entry which
	// it had admitted has failed since then, and that the shard may still lack one of its updates.
	Intact, LostEntries bool
	// Settled, in a reply, says that the log has every pending event of earlier epochs, or a mark for it.
	Settled bool
}

// depositHolder is a copy's state as the sender of reports.
type depositHolder struct {
	intact bool
	failed failedUpdates
	// stoppedBefore is the first index that the log lacked, while intact is the word of the node's last stop. It is otherwise 0.
	stoppedBefore replica.Index
	// undrained says that its last report had deposits of an earlier epoch.
	undrained bool
	// The copy has known of epoch since epochSeenAt. primary is that epoch's, which a dismissed copy's view no longer names.
	primary     shardmap.NodeID
	epoch       replica.Epoch
	epochSeenAt replica.Instant
	// settledIn is the last epoch whose primary has called the shard settled.
	settledIn replica.Epoch
	// askedIn is the last epoch whose primary has asked for the deposits of earlier ones.
	askedIn replica.Epoch
	// number is that of the report whose deposits the primary has yet to confirm, or 0.
	number   uint64
	reportAt replica.Instant
}

// heardReport is a primary's note of a copy's last report in its epoch.
type heardReport struct {
	from                         shardmap.NodeID
	number                       uint64
	at                           replica.Instant
	drained, intact, lostEntries bool
	// loggedAt is the entry that has its deposits, and isOwed says that it has had no reply.
	loggedAt replica.Index
	isOwed   bool
}

// reportDeposits runs at each heartbeat.
func (h *Host) reportDeposits() {
	for id := range shardmap.ShardID(len(h.readPath.pending)) {
		g := h.group(id)
		if failed := h.readPath.pending[id].inbox.takeFailed(); g != nil && failed != nil {
			g.holder.failed.add(failed)
		}
		if h.shards.Rules < codec.RulesV6 {
			continue
		}
		if report := h.nextDepositReport(g, &h.readPath.pending[id]); report != nil {
			h.sendDepositReport(g.holder.primary, report)
		}
		if g == nil {
			h.reportLeftDeposits(id)
		} else if g.view != nil && g.view.LeaseUntil != 0 {
			h.replyToDepositReports(g)
		}
	}
}

// nextDepositReport reviews a shard's deposits, and returns a report if one is due. g may be nil.
func (h *Host) nextDepositReport(g *group, p *pendingList) *DepositReport {
	d, now := &p.deposits, h.now.Mono
	d.mu.Lock()
	defer d.mu.Unlock()
	if g == nil || g.view == nil {
		d.review(now, 0, nil)
		return nil
	}
	holder, v := &g.holder, g.view
	h.reviewDeposits(g, p)
	holder.follow(v.Epoch, v.Primary, now)
	if now < holder.reportAt || holder.primary == 0 || v.Primary == 0 && !g.copy.Unwanted() {
		return nil
	}
	hurries := holder.askedIn == holder.epoch || h.leaving || !slices.Contains(h.shards.Group(g.id).Want, h.self)
	report := DepositReport{Group: g.id, Epoch: holder.epoch, Number: holder.number, Drained: true, Intact: g.isIntact(), LostEntries: holder.failed.mayBeLost(g.machine.Shard)}
	for i := range d.batches {
		b := &d.batches[i]
		isDue := b.isOverdue(now) || hurries && b.epoch < holder.epoch && now-b.since >= departingReportsAfter
		if holder.number == 0 && isDue && len(report.Overdue) < fullDepositReport {
			report.Number = (h.nonce + uint64(now)) | 1
			b.report = report.Number
		}
		if b.report != 0 {
			report.Overdue, report.IsEarly = b.appendReported(report.Overdue, now), report.IsEarly || !b.isOverdue(now)
		}
		report.Drained = report.Drained && b.epoch >= holder.epoch
	}
	report.Drained = report.Drained && !p.inbox.hasEntryFromBefore(holder.epochSeenAt)
	holder.undrained = !report.Drained
	if report.Number == 0 && report.Intact && !report.LostEntries && holder.settledIn == holder.epoch {
		return nil
	}
	holder.number, holder.reportAt = report.Number, now+depositReportEvery
	return new(report)
}

// follow takes the news of an epoch, whose primary may be unknown.
func (d *depositHolder) follow(epoch replica.Epoch, primary shardmap.NodeID, now replica.Instant) {
	if epoch > d.epoch {
		d.epoch, d.epochSeenAt, d.primary, d.reportAt = epoch, now, 0, 0
	}
	if epoch == d.epoch {
		d.primary = cmp.Or(primary, d.primary)
	}
}

// hasDepositsToReport reports whether a copy must stay, though it is no longer wanted.
func (h *Host) hasDepositsToReport(g *group) bool {
	d := &g.holder
	return (d.undrained || d.primary != 0 && d.settledIn != d.epoch) && h.now.Mono-d.epochSeenAt < 3*departingReportsAfter
}

// reviewDeposits drops the deposits that the shard has saved, and notes what the copy has lost.
func (h *Host) reviewDeposits(g *group, p *pendingList) {
	freshAsOf := max(g.view.FreshAsOf, min(g.view.LeaseUntil, h.now.Mono))
	if p.deposits.review(h.now.Mono, freshAsOf, g.machine.Shard) {
		g.holder.intact = false
	}
}

func (h *Host) sendDepositReport(to shardmap.NodeID, report *DepositReport) {
	if to == h.self {
		h.receiveDepositReport(to, report)
	} else {
		h.frameTo(h.peer(to)).Deposits = report
	}
}

func (h *Host) receiveDepositReport(from shardmap.NodeID, report *DepositReport) {
	g := h.group(report.Group)
	if g == nil && report.IsReply && uint(report.Group) < uint(len(h.readPath.pending)) {
		h.readPath.pending[report.Group].deposits.confirmLeftReport(report.Number)
	}
	if g == nil || g.id == shardmap.Catalog {
		return
	}
	h.publish(g)
	switch {
	case report.IsReply && g.copy.Unwanted():
		g.holder.follow(report.Epoch, from, h.now.Mono)
		h.takeDepositReply(g, report)
	case report.Epoch != g.view.Epoch && report.Epoch != 0:
	case report.IsReply:
		h.takeDepositReply(g, report)
	case g.view.LeaseUntil != 0:
		h.takeDepositReport(g, from, report)
	}
}

func (h *Host) takeDepositReply(g *group, reply *DepositReport) {
	holder, d := &g.holder, &h.readPath.pending[g.id].deposits
	if reply.IsEarly {
		holder.askedIn = reply.Epoch
	}
	if reply.Settled {
		holder.intact, holder.stoppedBefore, holder.failed, holder.settledIn = true, 0, failedUpdates{}, reply.Epoch
	}
	if reply.Number != 0 && reply.Number == holder.number {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.dropIf(func(b *depositBatch) bool { return b.report == reply.Number })
		holder.number, holder.reportAt = 0, 0
	}
}

func (h *Host) takeDepositReport(g *group, from shardmap.NodeID, report *DepositReport) {
	s := &g.succession
	i := slices.IndexFunc(s.reports, func(r heardReport) bool { return r.from == from })
	if i < 0 {
		i, s.reports = len(s.reports), append(s.reports, heardReport{from: from})
	}
	heard := &s.reports[i]
	if report.Number != heard.number && len(report.Overdue) > 0 {
		if !h.mayLogNotes(g.view) || h.shards.Rules < codec.RulesV6 || report.IsEarly && (report.Epoch != 0 && !g.owesMark() || !h.wouldSaveAll(g.view, report.Overdue)) {
			return
		}
		h.logRules(g)
		at, ok := g.copy.Propose(h.entryForDeposits(g.view, report.Overdue), nil, false)
		if !ok {
			return
		}
		heard.loggedAt = at.Index
	}
	heard.number, heard.at, heard.isOwed = report.Number, h.now.Mono, true
	heard.drained, heard.intact, heard.lostEntries = report.Drained, report.Intact, report.LostEntries
	if heard.drained && heard.intact && !heard.lostEntries && !slices.Contains(s.cleared, from) {
		s.cleared = append(s.cleared, from)
	}
	h.touch(g)
}

func (v *View) admitsDeposit(command []byte) bool {
	return v.Memory == pressure.None && v.RefusalOf(command) == Accepted
}

// wouldSaveAll judges an early report. A hint has no salt if its query came without the write, and its sender would then be told
// of a duplicate. So that waits until it is overdue.
func (h *Host) wouldSaveAll(v *View, commands []byte) bool {
	for _, command := range codec.Deposits(commands) {
		salt, _, _ := codec.Unsalt(command)
		if u, isUpdate := codec.FirstUpdate(command); isUpdate && (salt == 0 || !v.admitsDeposit(command) || engine.MayBeOutOfTime(u.Time, h.now.WallMs)) {
			return false
		}
	}
	return true
}

// entryForDeposits saves the updates that the primary would admit, and then marks them all. A shard marks none that it has saved.
//
// An old deposit is too late to be saved, and its mark may be false. So it is left to its sender, who saves or marks each of its events,
// unless that has vanished.
func (h *Host) entryForDeposits(v *View, commands []byte) (entry []byte) {
	var missing codec.Missing
	for sender, command := range codec.Deposits(commands) {
		u, isUpdate := codec.FirstUpdate(command)
		if isOld := sender != codec.Anyone; isOld {
			if isUpdate && h.readPath.Senders.hasVanished(sender) && !v.Machine.Shard.HasSaved(u.Key, u.ID) {
				entity := h.readPath.hasher.Load().Sum64(u.Key) // the key may have been erased since, and must not return to the log
				missing.AddSpan(codec.MissingSpan{Entity: entity, Period: codec.Period{From: u.Time, To: u.Time + 1}})
			}
			continue
		}
		if isUpdate && v.admitsDeposit(command) || codec.KindOf(command) == codec.KindMarkMissing {
			entry = codec.AppendCommand(entry, command)
		}
		if isUpdate {
			missing.List(u)
		}
		if missing.IsFull() {
			entry, missing = codec.AppendCommand(entry, missing.Command(v.Rules)), codec.Missing{}
		}
	}
	return codec.AppendCommand(entry, missing.Command(v.Rules))
}

func (h *Host) replyToDepositReports(g *group) {
	_, applied, _, _ := g.copy.Indexes()
	for i := range g.succession.reports {
		// A copy that has lost deposits isn't settled while their events may be in entries that only this node has.
		if r := &g.succession.reports[i]; r.isOwed && applied >= r.loggedAt && (r.intact || !h.readPath.pending[g.id].inbox.hasEntryFromBefore(r.at)) {
			r.isOwed = false
			asks := g.owesMark() && h.now.Mono-g.succession.servedAt >= askForDepositsAfter
			h.sendDepositReport(r.from, &DepositReport{
				Group: g.id, Epoch: g.view.Epoch, IsReply: true, Number: r.number, Settled: r.drained && !g.owesMark(), IsEarly: asks,
			})
		}
	}
	for _, id := range g.succession.voters {
		// A copy that has been dismissed since has no other way to learn of this primary.
		if g.owesMark() && !slices.Contains(g.succession.cleared, id) && !slices.Contains(g.copy.Voters(), id) {
			h.sendDepositReport(id, &DepositReport{Group: g.id, Epoch: g.view.Epoch, IsReply: true})
		}
	}
}

// reportsRuleOutLoss reports whether the log has every event that an earlier primary gave an unflagged answer for, or its mark.
//
// Two voters held each such event, if its sender deposits: the primary that admitted it, and the secondary with its deposit. So it can be lost
// only if one voter may have lost entries, and another deposits. A voter that is silent or has crashed may have lost both.
// Two voters of a shard that wants more don't count, since the holder may have been the third.
func (g *group) reportsRuleOutLoss(sendersDeposit bool) bool {
	s, lostAny, lostDeposits := &g.succession, 0, 0
	hasHolders := len(s.voters) > 2 || len(s.voters) == 2 && len(g.host.shards.Group(g.id).Want) == 2
	for _, id := range s.voters {
		if slices.Contains(s.cleared, id) {
			continue
		}
		i := slices.IndexFunc(s.reports, func(r heardReport) bool { return r.from == id && r.drained && r.intact })
		if i < 0 {
			lostDeposits++
		}
		if i < 0 || s.reports[i].lostEntries {
			lostAny++
		}
	}
	return lostAny == 0 || sendersDeposit && hasHolders && (lostAny == 1 || lostDeposits == 0)
}

func (t *DepositReport) append(dst []byte) []byte {
	dst = varint.Append(dst, uint64(t.Group), uint64(t.Epoch), varint.Flags(t.IsReply, t.Drained, t.Intact, t.Settled, t.LostEntries, t.IsEarly), t.Number)
	return codec.AppendBytes(dst, t.Overdue)
}

// readDepositReport returns a report whose Overdue is a view of the frame.
func readDepositReport(r *varint.Reader) *DepositReport {
	t := &DepositReport{Group: replica.ReadGroup(r), Epoch: replica.Epoch(r.Uvarint())}
	r.Flags(&t.IsReply, &t.Drained, &t.Intact, &t.Settled, &t.LostEntries, &t.IsEarly)
	t.Number, t.Overdue = r.Uvarint(), r.Bytes()
	return t
}
