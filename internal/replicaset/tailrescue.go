package replicaset

import (
	"bytes"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A new primary's first entry saves the batches that its voters hold. Its shard is settled once it has applied those of enough holders
// to rule out a loss, which after any one failure is when it begins to serve. Until then its answers are flagged, and only a commit
// makes an event pending. If too many holders have lost their memory or stay silent, it marks the whole shard.

// MayMissFor is how long a new primary waits for silent holders before it marks its shard.
const MayMissFor = HintLasts

// tailReports are those that a candidate or a primary has for its epoch.
type tailReports struct {
	epoch replica.Epoch
	all   []tailReport
	// The batches up to covered are committed, and the primary has logged those in saved.
	covered tail.Place
	saved   map[tail.Place]bool
	// flags are what the last earlier primary has asked for, and flagsRank says how directly that is known.
	flags     flags
	flagsRank uint64
}

type tailReport struct {
	from                       shardmap.NodeID
	holder                     tail.Holder
	hasWholeStop, hasLostDebts bool
	// batches is nil once they are logged.
	batches []byte
}

func (r *tailReports) has(id shardmap.NodeID) bool {
	return slices.ContainsFunc(r.all, func(one tailReport) bool { return one.from == id })
}

func (r *tailReports) hasHolder(holder tail.Holder) bool {
	return slices.ContainsFunc(r.all, func(one tailReport) bool { return one.holder == holder })
}

// rescue is a serving primary's part in that.
type rescue struct {
	isSettled, hasMarked bool
	// hasInherited says that it has logged every pending event that its log lacked, and that checks count those.
	hasInherited bool
	// hasFailed says that an entry with updates of its own tail may have failed, so that the tail must be logged again.
	hasFailed bool
	// loggedAt, unless it is zero, is the entry that it waits for. That has its own batches up to through.
	loggedAt replica.Index
	through  tail.Number
}

// countsAll reports whether the primary's checks count every event that an earlier primary has called pending.
func (r *rescue) countsAll() bool { return r.isSettled || r.hasInherited }

// MarkedShard is one whose primary has found that it may have lost pending events, with times in a period.
type MarkedShard struct {
	Shard shardmap.ShardID
	codec.Period
}

func (h *Host) onReport(from shardmap.NodeID, m *tail.Report) {
	g := h.group(m.Group)
	if g == nil || g.id == shardmap.Catalog {
		return
	}
	open := &h.readPath.pending[g.id].tail
	if m.Epoch == 0 {
		for b := range tail.Batches(m.Batches) {
			open.lend(b.Commands, false)
		}
	} else if m.Epoch == g.copy.Ballot().Epoch && h.addReport(g, from, m) {
		h.adoptDebts(g, from, m.Hints)
		h.touch(g)
	}
}

// addReport reports whether the holder is new.
func (h *Host) addReport(g *group, from shardmap.NodeID, m *tail.Report) bool {
	r := &g.tail.reports
	if r.epoch != m.Epoch {
		*r = tailReports{epoch: m.Epoch}
	}
	if r.hasHolder(m.Holder) {
		return false
	}
	report := tailReport{from: from, holder: m.Holder, hasWholeStop: m.HasWholeStop, hasLostDebts: m.HasLostDebts}
	if l := g.ledTail(); l == nil || !l.rescue.countsAll() {
		report.batches = bytes.Clone(m.Batches)
	}
	if r.all = append(r.all, report); r.covered.Before(m.Covered) {
		r.covered = m.Covered
	}
	rank := 2*uint64(m.FlagEpoch) + varint.Flags(m.IsOwnFlag)
	if rank > r.flagsRank {
		r.flags, r.flagsRank = flags{}, rank
	}
	if rank == r.flagsRank {
		r.flags = r.flags.with(flags{h.now.Mono + m.FlagFor, m.FlagKeys}, h.now.Mono)
	}
	return true
}

// unsavedBatches returns the commands that the listed holders have reported, and that the copy has yet to log. It then takes them
// for logged.
//
// A holder that the roster has dropped may have batches that were committed long ago, and whose IDs are forgotten. But a copy that has
// just been elected may have applied an old roster. So of the unlisted holders' batches, it takes those with no update before onTimeFrom.
func (h *Host) unsavedBatches(g *group, roster codec.Roster, onTimeFrom int64) (commands []byte) {
	r := &g.tail.reports
	var batches []tail.Batch
	for i := range r.all {
		report := &r.all[i]
		isListed := report.holder.IsIn(roster)
		for b := range tail.Batches(report.batches) {
			if oldest, _ := timesOf(b.Commands, 0); isListed || oldest >= onTimeFrom {
				batches = append(batches, b)
			}
		}
		if isListed {
			report.batches = nil
		}
	}
	slices.SortStableFunc(batches, func(a, b tail.Batch) int { return a.Compare(b.Place) })
	for _, b := range batches {
		if r.covered.Before(b.Place) && !r.saved[b.Place] {
			if r.saved == nil {
				r.saved = map[tail.Place]bool{}
			}
			r.saved[b.Place], commands = true, append(commands, b.Commands...)
		}
	}
	return commands
}

// timesOf returns the least and the greatest time of a run's updates, leaving out those before a time.
func timesOf(commands []byte, from int64) (oldest, newest int64) {
	oldest = api.MaxTimeMillis
	for command := range codec.Commands(commands) {
		if u, isUpdate := codec.FirstUpdate(command); isUpdate && u.Time >= from {
			oldest, newest = min(oldest, u.Time), max(newest, u.Time)
		}
	}
	return oldest, newest
}

func (h *Host) addOwnReport(g *group) {
	own := h.reportOf(g, g.copy.Ballot().Epoch, tail.Place{})
	if r := &g.tail.reports; r.epoch != own.Epoch || !r.hasHolder(own.Holder) {
		h.addFlags(g, &own)
		h.addReport(g, h.self, &own)
	}
}

// firstEntry implements replica.Env.FirstEntry. The copy may have applied an old roster, so rescueTails looks again.
func (h *Host) firstEntry(g *group) (entry []byte, stampMs int64) {
	if g.id == shardmap.Catalog {
		return nil, 0
	}
	h.addOwnReport(g)
	roster := g.machine.Shard.Roster()
	if h.mayHaveToMark(g, roster) {
		entry = codec.AppendCommand(nil, codec.PendingNote{}.Command())
	}
	onTimeFrom := g.copy.LastStamp() - api.MaxLateness.Milliseconds()
	rescue := tail.Rescue(h.unsavedBatches(g, roster, onTimeFrom), nil)
	if rescue == nil {
		return entry, 0
	}
	return append(entry, rescue...), h.stampOfRescue(g, rescue, onTimeFrom)
}

// stampOfRescue returns a stamp by which the rescued updates are on time, however long the election took. It is no earlier than their
// admission, since a shard counts the life of an ID from that stamp. An idle shard's last stamp may be two ticks before that.
func (h *Host) stampOfRescue(g *group, rescue []byte, onTimeFrom int64) int64 {
	oldest, newest := timesOf(rescue, onTimeFrom)
	stampMs := newest - api.MaxEarliness.Milliseconds()
	if h.readPath.clockAgrees(h.now) {
		admittedBy := g.copy.LastStamp() + 2*(2*idleTick).Milliseconds() // this copy may lack the last tick
		stampMs = max(stampMs, min(h.now.WallMs, admittedBy, oldest+api.MaxLateness.Milliseconds()))
	}
	return stampMs
}

// mayHaveToMark reports whether a copy that has just been elected may find that pending events are lost. If its roster is old, that
// takes a voter which has lost its memory since, so that its holder isn't listed.
func (h *Host) mayHaveToMark(g *group, roster codec.Roster) bool {
	if h.shards.Restoring || h.appliedRules(g) < codec.RulesV7 {
		return false
	}
	_, applied, _, end := g.copy.Indexes()
	isUnlisted := func(r tailReport) bool { return !r.holder.IsIn(roster) }
	return !tail.RulesOutLoss(g.copy.Membership(), roster, g.tail.reports.hasHolder) || applied < end.Index && slices.ContainsFunc(g.tail.reports.all, isUnlisted)
}

// rescueTails takes a serving primary's next step toward a log that lacks no pending event.
func (h *Host) rescueTails(g *group, l *tailLead) {
	r := &l.rescue
	if _, applied, _, _ := g.copy.Indexes(); applied < r.loggedAt {
		return
	}
	h.finishInherited(g, true)
	if r.loggedAt != 0 && r.through != 0 {
		h.coverRescued(g, l)
	}
	switch r.loggedAt = 0; {
	case !r.isSettled:
		h.settle(g, l)
	case r.hasFailed && h.mayRescue(g):
		var commands []byte
		h.tails.After(g.id, tail.Place{}, func(b tail.Batch) { commands = append(commands, b.Commands...) })
		r.through, g.tail.loggedAgainAt = min(l.failed, l.last), h.now.Mono
		h.logRescue(g, l, tail.Rescue(commands, nil))
	}
}

// HasLoggedTailSince reports whether a primary has logged its own tail again since a time. That may have saved writes which wait for a round.
func (h *Host) HasLoggedTailSince(id shardmap.ShardID, since replica.Instant) bool {
	g := h.group(id)
	return g != nil && g.tail.loggedAgainAt != 0 && g.tail.loggedAgainAt >= since
}

func (h *Host) coverRescued(g *group, l *tailLead) {
	r := &l.rescue
	n := slices.IndexFunc(l.uncovered, func(b uncoveredBatch) bool { return b.number > r.through })
	if n < 0 {
		n = len(l.uncovered)
	}
	h.cover(g, l, n)
	r.hasFailed, r.through = l.failed > r.through, 0
}

// mustLogTailAgain reports whether a primary's log may lack its own pending events. Its shard would refuse them behind a new schema.
func (g *group) mustLogTailAgain() bool {
	l := g.ledTail()
	return l != nil && l.rescue.hasFailed
}

// mayRescue reports whether a primary can log an entry for events that are pending already. Short memory doesn't keep those out.
func (h *Host) mayRescue(g *group) bool {
	return h.readPath.clockAgrees(h.now) && !h.store.Space().Exhausted && !g.copy.AwaitsRoom() && g.copy.Successor() == 0
}

func (h *Host) logRescue(g *group, l *tailLead, entry []byte) {
	at, _ := g.copy.Propose(entry, nil, false) // mayRescue has ruled out a refusal
	l.rescue.loggedAt = at.Index
	h.touch(g)
}

// rulesOutLoss reports whether the copies that have reported to a primary have every pending event.
func (h *Host) rulesOutLoss(g *group, l *tailLead) bool {
	voters, roster := g.copy.Membership(), l.roster.applied
	if listsSenders(roster, l.roster.settledAt) {
		return h.stopsRuleOutLoss(g, voters, roster)
	}
	return tail.RulesOutLoss(voters, roster, g.tail.reports.hasHolder)
}

func (h *Host) settle(g *group, l *tailLead) {
	h.addOwnReport(g)
	reports, roster, voters := &g.tail.reports, l.roster.applied, g.copy.Membership()
	isUnsaved := func(r tailReport) bool { return len(r.batches) > 0 && r.holder.IsIn(roster) }
	if slices.ContainsFunc(reports.all, isUnsaved) {
		if !h.mayRescue(g) {
			return
		}
		if entry := tail.Rescue(h.unsavedBatches(g, roster, math.MaxInt64), nil); entry != nil {
			isAheadOfWrites := l.last == 0 && g.tail.wroteIn != l.epoch
			if h.logRescue(g, l, entry); isAheadOfWrites && h.rulesOutLoss(g, l) {
				h.inherit(g, l, entry)
			}
			return
		}
	}
	// A restore brings another cluster's roster, and a recovery has marked its own loss.
	isExempt := h.shards.Restoring || l.epoch.IsRecovery()
	awaitsAll := listsSenders(roster, l.roster.settledAt)
	isAwaited := func(id shardmap.NodeID) bool { return (awaitsAll || tail.Lists(roster, id)) && !reports.has(id) }
	switch {
	case isExempt || l.rescue.hasMarked || h.rulesOutLoss(g, l):
		l.rescue.isSettled, h.rostersDue = true, true
		for i := range reports.all {
			reports.all[i].batches, reports.saved = nil, nil
		}
		h.trimTail(g, tail.Place{Epoch: l.epoch})
	case slices.ContainsFunc(voters.Voters, isAwaited) && h.now.Mono < l.servedAt+MayMissFor:
	case h.mayRescue(g):
		l.rescue.hasMarked = true
		h.logRescue(g, l, codec.AppendCommand(h.markEntry(g, l), codec.ChangeRoster(nil, roster)))
		l.roster.changeAt = l.rescue.loggedAt
		l.holders.SetRoster(nil)
	}
}

// markEntry makes every window incomplete that could hold an event which was pending since the shard was last noted as settled.
func (h *Host) markEntry(g *group, l *tailLead) []byte {
	servedMs := h.now.WallMs - (h.now.Mono - l.servedAt).Milliseconds()
	lostIn := codec.Period{From: min(l.roster.settledAt, servedMs) - api.MaxLateness.Milliseconds(), To: servedMs + api.MaxEarliness.Milliseconds() + 1}
	h.out.Marked = append(h.out.Marked, MarkedShard{g.id, lostIn})
	return codec.AppendCommand(nil, codec.PendingNote{Silent: codec.Roster{codec.Anyone}, LostIn: lostIn}.Command())
}

// noteFailedBatches follows a failed entry. If the primary stays, it logs its tail again. If it is deposed, a successor may settle
// the shard without it, so the updates whose answers may have left become debts.
func (h *Host) noteFailedBatches(g *group, l *tailLead) {
	l.rescue.hasFailed = l.rescue.loggedAt != 0 && l.rescue.hasFailed
	h.tails.After(g.id, tail.Place{Epoch: l.epoch}, func(b tail.Batch) {
		l.rescue.hasFailed = true
		h.readPath.pending[g.id].tail.lend(b.Commands, true)
		if i := slices.IndexFunc(l.uncovered, func(u uncoveredBatch) bool { return u.number == b.Index }); i >= 0 && b.Index <= l.confirmed {
			takenMs := h.now.WallMs - (h.now.Mono - l.uncovered[i].takenAt).Milliseconds() // the process may have been paused since
			h.addDebt(g.id, owed.New(b.Commands, takenMs, b.Index <= l.held))
		}
	})
	h.touch(g)
}
