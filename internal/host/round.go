package host

import (
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
)

// roundState carries out what flow.Rounds decides. A round proposes all of a node's gathered writes together, with one frame to
// each peer and one fsync.
type roundState struct {
	flow.Rounds
	// kind is the round that this step has begun, and waiting describes the writes that are left for a later one.
	kind    flow.RoundKind
	waiting flow.Waiting
	// forced makes this step begin a full round, whether or not one is due.
	forced bool

	// held are a small round's frames. They go once the log is synced to heldFor, or at heldUntil.
	held      []*Frame
	heldFor   replica.Address
	heldUntil replica.Instant
}

// BeginRound must be called in every step, after its inputs. It reports whether a round is due, and the shell then proposes that
// round's entries.
func (h *Host) BeginRound(w flow.Waiting) flow.RoundKind {
	r := &h.round
	r.kind, r.waiting = r.Begin(h.now.Mono, w, h.awaitsRound()), flow.Waiting{}
	if r.forced {
		r.kind, r.forced = flow.FullRound, false
	}
	switch r.kind {
	case flow.NoRound:
		r.waiting = w
	case flow.UrgentRound:
		r.waiting = flow.Waiting{Bytes: w.Bytes}
	case flow.SmallRound:
		h.disk.deferSync = true
	}
	return r.kind
}

// awaitsRound reports whether the log has records that no fsync has been asked for.
func (h *Host) awaitsRound() bool { return h.store.End() > h.disk.asked }

// flushRound holds or releases frames, and returns when the shell must step again, to start a round or release frames.
func (h *Host) flushRound() replica.Instant {
	r, frames := &h.round, h.out.Frames
	if r.kind == flow.SmallRound && !h.disk.syncNow {
		r.heldFor, r.heldUntil = h.store.End(), h.now.Mono+flow.ShortWait
		for _, f := range frames {
			f.DeferSync = true
		}
	}
	r.kind = flow.NoRound
	due := r.Due(r.waiting, h.awaitsRound())

	if h.disk.syncNow || h.disk.synced >= r.heldFor || h.now.Mono >= r.heldUntil {
		r.heldFor = 0
		if len(r.held) > 0 {
			h.out.Frames, r.held = append(r.held, frames...), emptied(frames)
		}
		return due
	}
	h.out.Frames = frames[:0]
	for _, f := range frames {
		if f.Heartbeat != nil {
			h.out.Frames = append(h.out.Frames, f)
		} else {
			r.held = append(r.held, f)
		}
	}
	if len(r.held) == 0 {
		return due
	}
	return min(due, r.heldUntil)
}
