package host

import (
	"time"

	"github.com/latelydb/lately/internal/replica"
)

const (
	// RoundSlack is how late a round may be before the node stops waiting for it.
	RoundSlack = 3 * time.Millisecond
	// MaxSyncWait is how long a round's frames wait for its fsync, so that a slow disk holds up no peer.
	MaxSyncWait = 2 * time.Millisecond
)

// Rhythm makes a node with steady, small rounds do all its replication once a
// round. Otherwise each peer's round costs it an fsync and a packet for a few
// entries, and in a fleet those cost far more than the entries do.
//
// Such a round's frames are marked patient. A receiver that is in rhythm too
// leaves their entries unsynced until its own next round. That round's frames
// wait for its fsync, and so share their packets with the acknowledgements.
// Anything that isn't patient gets its fsync at once.
//
// It only decides. The shell, a real node or the simulator, owns the timers.
type Rhythm struct {
	// steady says that another round is about to come.
	steady bool
	// starting is set for the step that proposes a patient round.
	starting bool
	// heldUntil, if not zero, is how far the log must be synced before the held frames go.
	heldUntil replica.Address
}

// Pace is what the shell does with one step's output.
type Pace struct {
	// Sync starts an fsync.
	Sync bool
	// Hold keeps the step's frames back, except its heartbeats.
	Hold bool
	// StartWait asks for a call to Release after MaxSyncWait.
	StartWait bool
	// Release sends all held frames, and cancels that call.
	Release bool
}

// BeginRound is called within the step that proposes a patient round. Unless the
// next begins within its pause and RoundSlack, the shell calls Overdue in a step.
func (r *Rhythm) BeginRound() { r.steady, r.starting = true, true }

// Overdue ends the wait for the next round.
func (r *Rhythm) Overdue() { r.steady = false }

// Release notes that the shell has sent the held frames without waiting for the fsync.
func (r *Rhythm) Release() { r.heldUntil = 0 }

// Pass paces a step's output, and marks its frames. The log now ends at end.
func (r *Rhythm) Pass(out *Output, end replica.Address) Pace {
	pace := Pace{Sync: out.Sync && (out.Hurry || !r.steady || r.starting), Hold: r.starting && out.Sync}
	for _, f := range out.Frames {
		f.Patient = r.starting
	}
	r.starting = false
	switch {
	case r.heldUntil == 0 && pace.Hold:
		r.heldUntil, pace.StartWait = end, true
	case r.heldUntil != 0 && out.Synced >= r.heldUntil:
		r.heldUntil, pace.Release = 0, true
	}
	return pace
}
