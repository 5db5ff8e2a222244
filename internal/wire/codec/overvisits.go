package codec

import (
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A list that excludes the event lacks a member that the event is the first to name, so that check counts none of the member's events. A
// racer of the same owner and member may get to the member before it, and neither would count the other.
//
// So each such check notes a visit at both entities in its first round, and asks about both in its second. The one that lacks its own
// member is flagged if it wasn't alone. journal/bursts-over-members.md has the argument.
//
// The second answer of such a list has the check's own row, which may displace a racer's. So the check also takes a turn at the owner, and
// is flagged if a check with another member gets there between its two rounds.

// PlanVisits follows Plan and Join, for a check that saves its event under RulesV6.
func (k *NamedCheck) PlanVisits(p *Plan, event *api.Event) {
	for i := range k.hops {
		h := &k.hops[i]
		if !k.Values[h.List].ExcludeEvent || !h.question.slots[0].Takes(p.row) {
			continue
		}
		owner, member := h.listOwner.queryIn(p, p.row), h.own.queryIn(p, p.row)
		if owner == nil || member == nil || owner == member {
			continue
		}
		p.scratch = append(AppendBytes(p.scratch[:0], owner.Key()), member.Key()...)
		pair := k.codec.hasher.Sum64(p.scratch)&visitPairMask | 1
		p.scratch = append(p.scratch[:0], event.ID...)
		p.visits[i] = Visit(k.codec.hasher.Sum64(p.scratch)&^visitPairMask | pair)
		k.noteVisit(p, h, owner, NoteVisit, p.visits[i])
		k.noteVisit(p, h, member, NoteVisit, p.visits[i])
	}
	k.planTurns(p)
}

// noteVisit keeps a shadow hop's notes apart from those of served hops, which they could otherwise get flagged. A cluster that can't gets none.
func (k *NamedCheck) noteVisit(p *Plan, h *hop, query *Query, kind NoteKind, visit Visit) {
	switch {
	case !k.Values[h.Value].Shadow:
		query.note(kind, uint64(visit))
	case p.marksShadows:
		query.note(kind|NoteOfShadow, uint64(visit))
	}
}

func (k *NamedCheck) turnOf(p *Plan, h *hop) *Visit {
	if k.Values[h.Value].Shadow {
		return &p.turns[1]
	}
	return &p.turns[0]
}

// planTurns makes one Visit of all the hops' members, so that a check with several doesn't end its own turn.
func (k *NamedCheck) planTurns(p *Plan) {
	clear(p.turns[:])
	for i := range k.hops {
		if h, visit := &k.hops[i], p.visits[i]; visit != 0 && k.mayHideRacer(h) {
			turn := k.turnOf(p, h)
			*turn = visit&^visitPairMask | (3**turn+visit)&visitPairMask
		}
	}
	for i := range k.hops {
		if h := &k.hops[i]; p.visits[i] != 0 && k.mayHideRacer(h) {
			k.noteVisit(p, h, h.listOwner.queryIn(p, p.row), NoteTakeTurn, *k.turnOf(p, h))
		}
	}
}

// mayHideRacer reports whether a hop's list shows only some of a sequence's rows.
func (k *NamedCheck) mayHideRacer(h *hop) bool {
	list := &k.Values[h.List]
	return h.Cap == 0 && (list.Reduce != nil || list.Last > 0)
}

// queryIn returns a plan's query about the subject, or nil.
func (s *subject) queryIn(p *Plan, row schema.Row) *Query {
	if !s.setKey(p, row) {
		return nil
	}
	return p.QueryAbout(p.key)
}

// askOwnMembersAgain gives the second round a query about each member that the first has visited. It follows rereadLists.
func (r *memberRound) askOwnMembersAgain() {
	for i, h := range r.eachHop {
		members := &r.plan.hops[i]
		if r.plan.visits[i] != 0 && members.reread != noAnswer && h.own.setKey(r.plan.members, r.row) {
			members.revisit = r.ask(h, &h.question, false)
		}
	}
}

// noteRevisits follows the second round's Join.
func (r *memberRound) noteRevisits() {
	for i, h := range r.eachHop {
		members := &r.plan.hops[i]
		if members.revisit == noAnswer {
			continue
		}
		owner, member, kind := h.listOwner.queryIn(r.plan.members, r.row), h.own.queryIn(r.plan.members, r.row), NoteRevisitAlone
		if members.hasAsked(member.Key()) {
			kind = NoteRevisit
		}
		members.missesRacer = r.Values[h.Value].Shadow && !r.plan.marksShadows
		r.noteVisit(r.plan, h, owner, kind, r.plan.visits[i])
		r.noteVisit(r.plan, h, member, kind, r.plan.visits[i])
		if r.mayHideRacer(h) {
			r.noteVisit(r.plan, h, owner, NoteEndTurn, *r.turnOf(r.plan, h))
		}
	}
}
