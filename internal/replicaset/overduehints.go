package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Checks have counted a hint, and its sender may have died. So a hint that is about to expire becomes an overdue deposit.

// droppedHints is what is left of the hints that there was no memory for. Nobody can tell any more whether the shard has saved them, and
// a sender that lives will save or mark each. So they are marked only if one of their senders is gone.
type droppedHints struct {
	missing codec.Missing
	senders codec.Roster
}

func (d *droppedHints) add(u *hint, hasher *codec.Hasher) {
	if !u.isOwed || hasher == nil {
		return
	}
	d.missing.AddSpan(codec.MissingSpan{Entity: hasher.Sum64(u.key), Period: codec.Period{From: u.time, To: u.time + 1}})
	if !d.senders.Has(u.sender) {
		d.senders = d.senders.With(codec.Roster{u.sender})
	}
}

func (rp *ReadPath) setMap(m *shardmap.Map) {
	if m.Rules >= codec.RulesV6 {
		rp.hasher.Store(new(codec.NewHasher(m.Secret)))
	}
}

// depositOverdueHints runs before each sweep of the hints.
func (p *pendingList) depositOverdueHints(now replica.Instant, epoch replica.Epoch) {
	const aheadOfExpiry = HintLasts - DepositsOverdueAfter
	k := &p.hints
	if k.hasher.Load() == nil {
		return
	}
	if p.depositHints(now+aheadOfExpiry, epoch); epoch == 0 { // the copy has gone
		p.depositHints(now+HintLasts, epoch)
	}
	if oldest := &k.unlisted[1]; len(oldest.senders) > 0 && now >= k.rotateAt-aheadOfExpiry && p.readPath.Senders.lacksAny(oldest.senders) {
		p.deposits.addOverdue(codec.Anyone, oldest.missing.Command(codec.RulesV6), epoch, now-DepositsOverdueAfter)
		*oldest = droppedHints{}
	}
}

// depositHints makes deposits of the hints that expire by some time.
func (p *pendingList) depositHints(by replica.Instant, epoch replica.Epoch) {
	var command []byte
	for _, u := range p.hints.queue {
		if u.isOwed && !u.isGone() && u.expiresAt <= by {
			command, u.isOwed = u.appendCommand(command[:0]), false
			p.deposits.addOverdue(u.sender, command, epoch, u.expiresAt-HintLasts)
		}
	}
}

// lacksAny reports whether one of some senders is not connected, or has no ID by which to tell.
func (s *Senders) lacksAny(senders codec.Roster) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return senders.IsOpen() || len(senders.Without(s.all)) > 0
}

// admittedEvent is the event of a check that saves after. If its entry fails, its hint is owed like that of a refused event.
type admittedEvent struct {
	id     hintID
	sender uint64
	salt   uint16
	at     replica.Instant
}

// forgetFinishedEvents follows refresh. An entry may have been opened by another worker, a little after the check began.
func (p *pendingList) forgetFinishedEvents() {
	p.admitted = slices.DeleteFunc(p.admitted, func(e admittedEvent) bool { return e.at < p.oldestOpenedAt-sweepInterval })
}

func (p *pendingList) admittedByID() map[hintID]admittedEvent {
	events := make(map[hintID]admittedEvent, len(p.admitted))
	for _, e := range p.admitted {
		events[e.id] = e
	}
	return events
}
