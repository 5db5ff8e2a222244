package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/rules6"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file connects the host to package rules6, and goes with it.

// mayHavePledged reports whether an earlier process of version 6 may still bind this one. That version promised a stand-in, for 100 ms at
// a time, to acknowledge no other primary's entries.
func (h *Host) mayHavePledged() bool {
	return h.shards.Rules < codec.RulesV7 && h.now.Mono-h.clock.startedAt < 100*time.Millisecond
}

// rules6Host implements rules6.Host.
type rules6Host Host

func (e *rules6Host) Now() (replica.Instant, int64) { return e.now.Mono, e.now.WallMs }
func (e *rules6Host) Map() *shardmap.Map            { return e.shards }
func (e *rules6Host) IsLeaving() bool               { return e.leaving }

func (e *rules6Host) Copy(id shardmap.ShardID) *rules6.Copy {
	h := (*Host)(e)
	g := h.group(id)
	if g == nil || g.view == nil {
		return nil
	}
	c := &rules6.Copy{Copy: g.copy, Shard: g.machine.Shard, Rules: g.view.Rules, MayLog: h.mayLogNotes(g.view), Admits: g.view.admitsUnsaved}
	if l := g.ledTail(); l != nil {
		if c.LastBatch, c.CoveredBatch = l.last+1, l.covered; l.covered == l.last {
			c.CoveredBatch++
		}
	}
	return c
}

func (e *rules6Host) Propose(id shardmap.ShardID, entry []byte) (replica.Index, bool) {
	h := (*Host)(e)
	at, ok := h.group(id).copy.Propose(entry, nil, false)
	h.touch(h.group(id))
	return at.Index, ok
}

func (e *rules6Host) MarkEntry(id shardmap.ShardID) []byte {
	h := (*Host)(e)
	return h.markEntry(h.group(id), h.group(id).tail.lead)
}

func (e *rules6Host) Send(to shardmap.NodeID, report *rules6.DepositReport) {
	h := (*Host)(e)
	h.frameTo(h.peer(to)).Deposits = report
}

func (h *Host) beatRules6() {
	for _, g := range h.groups {
		if g.view == nil { // as at a node's start; rules6 would take the copy for gone, and forget that its stop has lost nothing
			return
		}
		if g.id != shardmap.Catalog {
			h.leaveTailToRules6(g)
		}
	}
	h.rules6.Beat()
}

// leaveTailToRules6 makes deposits of the batches that the copy has admitted in earlier epochs, since a successor under rules 6 asks for no tail.
func (h *Host) leaveTailToRules6(g *group) {
	if h.rules6.IsOver(g.id) {
		return
	}
	earlier := tail.Place{Epoch: g.copy.Ballot().Epoch}
	h.tails.After(g.id, tail.Place{}, func(b tail.Batch) {
		if b.Before(earlier) {
			h.rules6.KeepBatch(g.id, b)
		}
	})
	if !h.hasTails(g) {
		h.tails.Trim(g.id, earlier)
	}
}

func (h *Host) takeOverRules6(g *group, l *tailLead) {
	h.rules6.TakeOver(g.id, l.epoch, g.copy.Voters(), l.roster.applied, l.roster.settledAt != 0)
}

// rosterOfRules6 returns the roster that a primary is to log, unless its shard may switch to tails.
func (h *Host) rosterOfRules6(g *group, l *tailLead, isInUse bool) (_ codec.Roster, isRules6 bool) {
	switch {
	case g.view.Rules >= codec.RulesV7 && !h.rules6.IsInDoubt(g.id):
		return nil, false
	case isInUse && !h.hasTails(g):
		return l.roster.applied.With(codec.Roster{codec.Anyone}), true
	}
	return l.roster.applied, true
}

// sendHandover tells the successor, if the change of view shows that this primary has just handed over.
func (h *Host) sendHandover(g *group, before, after *View) {
	handedOver := before != nil && before.Leads && !after.Leads && before.Epoch == after.Epoch && after.Primary != 0
	if l := g.tail.lead; handedOver && l != nil && l.epoch == after.Epoch && !h.rules6.IsOver(g.id) {
		h.readPath.pending[g.id].refreshIfIdle(h.now, after)
		flagFor := max(h.successorsFlags(g, l).until-h.now.Mono, 0)
		h.frameTo(h.peer(after.Primary)).Handover = h.rules6.HandOver(g.id, after.Epoch, flagFor, l.rescue.hasFailed)
	}
}

func (h *Host) receiveRules6(f *Frame) {
	if f.Handover != nil {
		h.rules6.ReceiveHandover(f.Handover)
	}
	if f.Deposits != nil {
		h.rules6.ReceiveReport(f.From, f.Deposits)
	}
}

// takesDepositsOf reports whether a later primary will ask for the deposits of a sender, so that its answers need no holders.
func (v *View) takesDepositsOf(sender uint64) bool {
	return v != nil && sender != codec.Anyone && v.Depositors != nil && (v.Depositors.IsOpen() || v.Depositors.Has(sender))
}

// HurriesEventOf reports whether the answer to a sender's check will wait for its event's commit.
func (v *View) HurriesEventOf(depositor uint64) bool {
	return v.AwaitsCommit && !v.takesDepositsOf(depositor)
}

// Deposit has a secondary keep the command of a query's event, for a client of rules 6. newestSchema is the version in the node's map.
// It refuses with wire.TooStale if another copy may do. A node without a copy leaves out wire.RoleSecondary.
func (rp *ReadPath) Deposit(id shardmap.ShardID, command []byte, query *codec.ParsedQuery, newestSchema uint32, clock Clock) wire.Reply {
	reply, now, v := wire.Reply{Role: wire.RoleSecondary}, Time{clock.Mono(), clock.WallMs()}, rp.View(id)
	switch {
	case v == nil:
		return refusal(wire.Reply{}, wire.TooStale, "this node has no copy of the shard")
	case rp.rules6.IsOver(id): // the primary's answer waits for a holder or the commit
		return wire.Reply{Role: wire.RoleSecondary, Epoch: uint64(v.Epoch)}
	case query.Version < newestSchema && query.Version < v.Machine.Shard.SchemaVersion():
		return refusal(reply, wire.WrongSchema, NewSchema.String())
	case v.Leads || !v.CanExchange || rp.restoring.Load() || !rp.clockAgrees(now):
		return refusal(reply, wire.TooStale, "this node has no secondary that can take a deposit")
	case now.Mono-v.FreshAsOf > replica.MaxStaleness || v.FreshAsOf == 0: // it may have been replaced
		return refusal(reply, wire.TooStale, "this copy has not lately caught up with a primary")
	case engine.MayBeOutOfTime(query.Event.Time, now.WallMs): // the primary may reject it, and it must then never count
		return refusal(reply, wire.Invalid, "the event is nearly too late or too early")
	}
	// By the first review, the shard may have forgotten the ID of a duplicate or a conflict.
	if !v.Machine.Shard.HasSaved(query.Key, query.Event.Body) && !rp.rules6.Deposit(id, command, v.Epoch, now.Mono) {
		return refusal(reply, wire.TooStale, "too many deposits are unsaved")
	}
	// The epoch is read after the deposit is in place, so that none of an earlier epoch can follow a report that there is none.
	if v = rp.View(id); v == nil {
		return refusal(wire.Reply{}, wire.TooStale, "this node has no copy of the shard")
	}
	reply.Epoch = uint64(v.Epoch)
	return reply
}

func (h *Host) logEnd(id shardmap.ShardID) replica.Index {
	if g := h.group(id); g != nil {
		_, _, _, end := g.copy.Indexes()
		return end.Index
	}
	return 0
}

func refusal(reply wire.Reply, status wire.Status, why string) wire.Reply {
	reply.Status, reply.Body = status, []byte(why)
	return reply
}
