package rules6

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A copy reports to its primary while it has overdue deposits, and in each new epoch until that primary calls the shard settled. It drops
// deposits only once the primary has applied the entry that saves or marks them.
const (
	reportEvery = 500 * time.Millisecond
	fullReport  = 32 << 10
	// A copy that is stopping or moving away reports an earlier epoch's deposits so early. Their checks have usually ended by then.
	departingReportsAfter = 2 * time.Second
	// A primary that has been in doubt for so long asks all copies to do the same, since another crash would get its shard marked.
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
	// Drained says that the copy holds no deposit from an earlier epoch.
	Drained bool
	// Intact says that the copy has lost no deposit since a primary last called the shard settled. LostEntries says that an entry which
	// it had admitted has failed since then, and that the shard may still lack one of its updates.
	Intact, LostEntries bool
	// Settled, in a reply, says that the log has every pending event of earlier epochs, or a mark for it.
	Settled bool
}

// holder is a copy's state as the sender of reports.
type holder struct {
	intact bool
	// stoppedBefore is the first index that the log lacked, while intact is the word of the node's last stop. It is otherwise 0.
	stoppedBefore replica.Index
	// undrained says that its last report had deposits of an earlier epoch.
	undrained bool
	// The copy has known of epoch since epochSeenAt. primary is that epoch's, which a dismissed copy's view no longer names.
	primary     shardmap.NodeID
	epoch       replica.Epoch
	epochSeenAt replica.Instant
	// settledIn is the last epoch whose primary has called the shard settled, and askedIn the last whose primary has asked for deposits.
	settledIn, askedIn replica.Epoch
	// number is that of the report whose deposits the primary has yet to confirm, or 0.
	number   uint64
	reportAt replica.Instant
}

// heardReport is a primary's note of a copy's last report in its epoch.
type heardReport struct {
	from                         shardmap.NodeID
	number                       uint64
	drained, intact, lostEntries bool
	// lastBatch is the primary's own when it came. loggedAt is the entry that has its deposits, and isOwed says that it has had no reply.
	lastBatch tail.Number
	loggedAt  replica.Index
	isOwed    bool
}

// isIntact believes what a stop has kept only if the node can't have run again, and then gone back to a snapshot of that stop.
func (h *holder) isIntact(c *Copy) bool {
	return h.intact && (h.stoppedBefore == 0 || !c.MayHaveMissed(h.stoppedBefore))
}

// follow takes the news of an epoch, whose primary may be unknown.
func (h *holder) follow(epoch replica.Epoch, primary shardmap.NodeID, now replica.Instant) {
	if epoch > h.epoch {
		h.epoch, h.epochSeenAt, h.primary, h.reportAt = epoch, now, 0, 0
	}
	if epoch == h.epoch {
		h.primary = cmp.Or(primary, h.primary)
	}
}

// review is called under the deposits' lock.
func (s *shard) review(c *Copy, v replica.View, now replica.Instant) {
	if s.deposits.review(now, max(v.FreshAsOf, min(v.LeaseUntil, now)), c.Shard) {
		s.holder.intact = false
	}
}

// nextReport reviews a shard's deposits, and returns a report if one is due.
func (n *Node) nextReport(id shardmap.ShardID, c *Copy) *DepositReport {
	s, v, now := &n.shards[id], c.View(), n.now()
	d, h := &s.deposits, &s.holder
	d.mu.Lock()
	defer d.mu.Unlock()
	s.review(c, v, now)
	if h.follow(v.Epoch, v.Primary, now); now < h.reportAt || h.primary == 0 || v.Primary == 0 && !c.Unwanted() {
		return nil
	}
	hurries := h.askedIn == h.epoch || n.host.IsLeaving() || !slices.Contains(n.host.Map().Group(id).Want, n.self)
	report := DepositReport{Group: id, Epoch: h.epoch, Number: h.number, Drained: true, Intact: h.isIntact(c)}
	for i := range d.batches {
		b := &d.batches[i]
		isDue := b.isOverdue(now) || hurries && b.epoch < h.epoch && now-b.since >= departingReportsAfter
		if h.number == 0 && isDue && len(report.Overdue) < fullReport {
			report.Number = (n.nonce + uint64(now)) | 1
			b.report = report.Number
		}
		if b.report != 0 {
			report.Overdue, report.IsEarly = b.appendReported(report.Overdue), report.IsEarly || !b.isOverdue(now)
		}
		report.Drained = report.Drained && b.epoch >= h.epoch
	}
	if h.undrained = !report.Drained; report.Number == 0 && (s.isOver.Load() || report.Intact && h.settledIn == h.epoch) {
		return nil
	}
	h.number, h.reportAt = report.Number, now+reportEvery
	return new(report)
}

// HasDepositsToReport reports whether a copy must stay, though it is no longer wanted.
func (n *Node) HasDepositsToReport(id shardmap.ShardID) bool {
	if id == shardmap.Catalog || n.IsOver(id) {
		return false
	}
	h := &n.shards[id].holder
	return (h.undrained || h.primary != 0 && h.settledIn != h.epoch) && n.now()-h.epochSeenAt < 3*departingReportsAfter
}

// ReceiveReport takes a report or a reply.
func (n *Node) ReceiveReport(from shardmap.NodeID, report *DepositReport) {
	if uint(report.Group) >= uint(len(n.shards)) {
		return
	}
	switch s, c := &n.shards[report.Group], n.host.Copy(report.Group); {
	case c == nil && report.IsReply:
		s.deposits.confirmLeftReport(report.Number)
	case c == nil:
	case report.IsReply && c.Unwanted():
		s.holder.follow(report.Epoch, from, n.now())
		s.takeReply(report)
	case report.Epoch != c.Ballot().Epoch && report.Epoch != 0:
	case report.IsReply:
		s.takeReply(report)
	case c.View().LeaseUntil != 0 && s.succession.epoch == c.Ballot().Epoch:
		n.takeReport(c, from, report)
	}
}

func (s *shard) takeReply(reply *DepositReport) {
	h, d := &s.holder, &s.deposits
	if reply.IsEarly {
		h.askedIn = reply.Epoch
	}
	if reply.Settled {
		h.intact, h.stoppedBefore, h.settledIn = true, 0, reply.Epoch
	}
	if reply.Number != 0 && reply.Number == h.number {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.dropIf(func(b *depositBatch) bool { return b.report == reply.Number })
		h.number, h.reportAt = 0, 0
	}
}

func (n *Node) takeReport(c *Copy, from shardmap.NodeID, report *DepositReport) {
	s := &n.shards[report.Group].succession
	i := slices.IndexFunc(s.reports, func(r heardReport) bool { return r.from == from })
	if i < 0 {
		i, s.reports = len(s.reports), append(s.reports, heardReport{from: from})
	}
	heard := &s.reports[i]
	if report.Number != heard.number && len(report.Overdue) > 0 {
		if !c.MayLog || report.IsEarly && (report.Epoch != 0 && !n.IsInDoubt(report.Group) || !n.wouldSaveAll(c, report.Overdue)) {
			return
		}
		at, ok := n.host.Propose(report.Group, entryFor(c, report.Overdue))
		if !ok {
			return
		}
		heard.loggedAt = at
	}
	heard.number, heard.lastBatch, heard.isOwed = report.Number, c.LastBatch, true
	heard.drained, heard.intact, heard.lostEntries = report.Drained, report.Intact, report.LostEntries
	if heard.drained && heard.intact && !heard.lostEntries && !slices.Contains(s.cleared, from) {
		s.cleared = append(s.cleared, from)
	}
}

// wouldSaveAll judges an early report. An update without a salt waits until it is overdue, since its sender would be told of a duplicate.
func (n *Node) wouldSaveAll(c *Copy, deposits []byte) bool {
	_, wallMs := n.host.Now()
	for _, command := range codec.Deposits(deposits) {
		salt, _, _ := codec.Unsalt(command)
		if u, isUpdate := codec.FirstUpdate(command); isUpdate && (salt == 0 || !c.Admits(command) || engine.MayBeOutOfTime(u.Time, wallMs)) {
			return false
		}
	}
	return true
}

// entryFor saves or marks deposits. It leaves out the old ones, which were never pending and whose marks may be false.
func entryFor(c *Copy, deposits []byte) []byte {
	var updates, marks []byte
	for sender, command := range codec.Deposits(deposits) {
		if codec.KindOf(command) == codec.KindMarkMissing {
			marks = codec.AppendCommand(marks, command)
		} else if sender == codec.Anyone {
			updates = codec.AppendCommand(updates, command)
		}
	}
	return append(tail.Rescue(updates, c.Admits), marks...)
}

func (n *Node) replyToReports(id shardmap.ShardID, c *Copy) {
	s, inDoubt := &n.shards[id].succession, n.IsInDoubt(id)
	_, applied, _, _ := c.Indexes()
	for i := range s.reports {
		// A copy that has lost deposits isn't settled while their events may be in entries that only this node has.
		if r := &s.reports[i]; r.isOwed && applied >= r.loggedAt && (r.intact || c.CoveredBatch >= r.lastBatch) {
			r.isOwed = false
			asks := inDoubt && n.now()-s.servedAt >= askForDepositsAfter
			n.send(r.from, &DepositReport{Group: id, Epoch: s.epoch, IsReply: true, Number: r.number, Settled: r.drained && !inDoubt, IsEarly: asks})
		}
	}
	for _, voter := range s.voters {
		// A copy that has been dismissed since has no other way to learn of this primary.
		if inDoubt && !slices.Contains(s.cleared, voter) && !slices.Contains(c.Voters(), voter) {
			n.send(voter, &DepositReport{Group: id, Epoch: s.epoch, IsReply: true})
		}
	}
	if n.IsOver(id) {
		s.reports = slices.DeleteFunc(s.reports, func(r heardReport) bool { return !r.isOwed })
	}
}

// Append encodes the report.
func (t *DepositReport) Append(dst []byte) []byte {
	dst = varint.Append(dst, uint64(t.Group), uint64(t.Epoch), varint.Flags(t.IsReply, t.Drained, t.Intact, t.Settled, t.LostEntries, t.IsEarly), t.Number)
	return codec.AppendBytes(dst, t.Overdue)
}

// ReadDepositReport returns a report whose Overdue is a view of the frame.
func ReadDepositReport(r *varint.Reader) *DepositReport {
	t := &DepositReport{Group: replica.ReadGroup(r), Epoch: replica.Epoch(r.Uvarint())}
	r.Flags(&t.IsReply, &t.Drained, &t.Intact, &t.Settled, &t.LostEntries, &t.IsEarly)
	t.Number, t.Overdue = r.Uvarint(), r.Bytes()
	return t
}
