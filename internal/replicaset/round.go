package replicaset

import (
	"slices"
	"time"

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
	// due is when the next round is to begin, and late is how long after its time the last one did.
	due  replica.Instant
	late time.Duration

	// held are a small round's frames. They go once the log is synced to heldFor, or at heldUntil.
	held      []*Frame
	heldFor   replica.Address
	heldUntil replica.Instant
}

// BeginRound must be called in every step, after its inputs. It reports whether a round is due, and the shell then proposes that
// round's entries.
func (h *Host) BeginRound(w flow.Waiting) flow.RoundKind {
	h.planRosters()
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
		r.late = max(h.now.Mono-r.due, 0)
	}
	return r.kind
}

// awaitsRound reports whether the log has records that no fsync has been asked for.
func (h *Host) awaitsRound() bool { return h.store.End() > h.disk.asked }

// flushRound holds or releases frames, and returns when the shell must step again, to start a round or release frames.
func (h *Host) flushRound() replica.Instant {
	r, frames := &h.round, h.out.Frames
	if r.kind == flow.SmallRound && !h.disk.syncNow {
		r.heldFor, r.heldUntil = h.store.End(), h.now.Mono+r.FrameWait()
		for _, f := range frames {
			f.DeferSync = true
		}
	}
	r.kind = flow.NoRound
	due := r.Due(r.waiting, h.awaitsRound())
	r.due = due

	if h.disk.syncNow || h.disk.synced >= r.heldFor || h.now.Mono >= r.heldUntil {
		if len(r.held) > 0 {
			h.out.Frames, r.held = append(r.held, frames...), emptied(frames)
		}
		if r.heldFor != 0 && flow.IsFleet(r.Nodes) {
			h.letHeartbeatsSharePackets()
		}
		r.heldFor = 0
		return due
	}
	h.out.Frames = frames[:0]
	for _, f := range frames {
		if f.ShowsLife() {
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

// ownLinkInterval is how often a heartbeat takes the heartbeats' connection in any case, which keeps that open for pings.
const ownLinkInterval = time.Second

// beatWithRound takes a fleet's next beat now, if it would come before the next round and this round's frames are about to leave.
func (h *Host) beatWithRound() {
	r, now := &h.round, h.now.Mono
	if flow.IsFleet(r.Nodes) && r.heldFor != 0 && h.disk.synced >= r.heldFor && h.beatAt-now < r.Interval() {
		h.beatAt, h.tickAt = now, min(h.tickAt, now-r.late) // Tick measures by its own lateness whether the node is starved
		h.Tick()
	}
}

// letHeartbeatsSharePackets saves a heartbeat's packet, and TCP's acknowledgement of that, where a round's frame goes the same way. A
// heartbeat that may wait behind entries takes its own connection: one to a peer that is catching up, or has missed a recent one.
func (h *Host) letHeartbeatsSharePackets() {
	now := h.now.Mono
	for i, f := range h.out.Frames {
		if f.Heartbeat == nil {
			continue
		}
		p := h.peer(f.To)
		getsThrough := p.last.CaughtUp && p.last.EchoNonce == h.nonce && now-p.last.EchoAt < 2*beatInterval+beatInterval/4
		f.SharesPacket = getsThrough && !f.Heartbeat.Urgent && now-p.ownLinkAt < ownLinkInterval &&
			slices.ContainsFunc(h.out.Frames[:i], func(other *Frame) bool { return other.To == f.To && len(other.Messages) > 0 })
		if !f.SharesPacket {
			p.ownLinkAt = now
		}
	}
}
