package host

import (
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The sender of a check's event saves it, or gives it up and has its windows marked incomplete. A sender that dies does neither.
// So when a copy has counted such an event for KeptFor and the shard still lacks it, a primary logs the mark itself, and any
// other copy says that its own answers about the entity are incomplete.

// expire deals with an update that has been kept long enough, and reports whether it may be forgotten.
func (k *keptUpdates) expire(u *keptUpdate, now replica.Instant, v *View) bool {
	switch {
	case !u.savesAfter || v.Machine == nil:
		return true
	case v.Leads && u.markedIn == v.Epoch: // a primary that couldn't commit the mark would have resigned by now
		return true
	case v.Machine.Shard.HasSaved(u.key, u.body):
		return true
	case v.Leads:
		k.marksDue = true
		return false
	case v.FreshAsOf == 0 || now-v.FreshAsOf > replica.MaxStaleness: // the event may be in the part of the log that this copy lacks
		return false
	}
	k.dropped[0].Add(u.id.entity)
	return true
}

// markExpired has a primary log the marks that are due. Their updates go on counting until it has committed.
func (k *keptUpdates) markExpired(now replica.Instant, v *View, propose func(command []byte) Refusal) {
	if !v.Leads || v.Rules < codec.KindMarkMissing.Rules() {
		return
	}
	k.markDropped(now, v, propose)
	if !k.marksDue {
		return
	}
	var (
		missing codec.Missing
		marked  []*keptUpdate
	)
	for _, u := range k.queue {
		if !u.isGone() && u.savesAfter && now >= u.forgetAt && u.markedIn != v.Epoch && !missing.IsFull() {
			missing.List(u.missingUpdate())
			marked = append(marked, u)
		}
	}
	if len(marked) > 0 && propose(missing.Command()) != Accepted {
		return
	}
	for _, u := range marked {
		u.markedIn, u.forgetAt = v.Epoch, now+markingTime
	}
	k.marksDue = missing.IsFull()
}
