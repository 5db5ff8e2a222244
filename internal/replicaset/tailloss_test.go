package replicaset

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tail"
)

func TestAPrimaryAllowsForTheQueuesOfABusyPeer(t *testing.T) {
	h := &Host{now: Time{Mono: time.Hour}}
	p, next := h.peer(2), tail.Number(1)
	for frame := range 50 {
		const forwards = 30
		for i := range tail.Number(forwards) {
			p.forwards.add(sentForward{through: next + i, at: h.now.Mono, isFirst: true})
		}
		took := time.Duration(1+2*(frame%2)) * time.Millisecond
		if frame > 20 && took > p.patience() {
			t.Fatalf("frame %d takes %v as every other one does, and is repeated after %v", frame, took, p.patience())
		}
		h.now.Mono += took
		for range forwards {
			h.noteReply(p, &tail.Confirm{Through: next})
			next++
		}
	}
}

func TestForwardsToASilentPeerAreForgotten(t *testing.T) {
	var sent sentForwards
	const count = 10 * maxAwaitedForwards
	for i := range tail.Number(count) {
		sent.add(sentForward{through: i})
	}
	if len(sent.list) > 3*maxAwaitedForwards {
		t.Errorf("%d are kept", len(sent.list))
	}
	if taken := sent.takeThrough(&tail.Confirm{Through: count - 1}); len(taken) < maxAwaitedForwards || taken[len(taken)-1].through != count-1 {
		t.Errorf("the last reply takes %d", len(taken))
	}
}
