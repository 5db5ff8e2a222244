package node

import (
	"time"

	"github.com/latelydb/lately/internal/host"
)

// rhythm gives a host.Rhythm its timers and links. The node's lock guards it.
type rhythm struct {
	node   *Node
	policy host.Rhythm
	// held are the links whose frames wait for the round's fsync.
	held               []*link
	overdue, impatient *time.Timer
}

func (r *rhythm) init(n *Node) {
	r.node = n
	r.overdue = time.AfterFunc(time.Hour, func() {
		n.step(func(*host.Host) { r.policy.Overdue() })
	})
	r.impatient = time.AfterFunc(time.Hour, func() {
		n.step(func(*host.Host) {
			r.policy.Release()
			r.release()
		})
	})
}

func (r *rhythm) stop() {
	r.overdue.Stop()
	r.impatient.Stop()
}

// beginRound is called within the step that proposes a patient round.
func (r *rhythm) beginRound(pause time.Duration) {
	r.policy.BeginRound()
	r.overdue.Reset(pause + host.RoundSlack)
}

// pass hands a step's fsync and frames on, or keeps them for their moment.
func (r *rhythm) pass(out *host.Output) {
	n := r.node
	pace := r.policy.Pass(out, n.store.End())
	if pace.Sync {
		n.syncDue.raise()
	}
	if pace.StartWait {
		r.impatient.Reset(host.MaxSyncWait)
	}
	for _, f := range out.Frames {
		l := n.enqueue(f)
		if pace.Hold && f.Heartbeat == nil {
			r.held = append(r.held, l)
		} else {
			l.due.raise()
		}
	}
	if pace.Release {
		r.release()
	}
}

func (r *rhythm) release() {
	for _, l := range r.held {
		l.due.raise()
	}
	clear(r.held)
	r.held = r.held[:0]
	r.impatient.Stop()
}
