package eventloop

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

func TestApplyingGivesWayToChecksUntilItIsOverdue(t *testing.T) {
	const fresh, old = -time.Hour, time.Second // a slow test makes no task older than fresh
	for name, c := range map[string]struct {
		givesWay, hadChecks bool
		running, atChores   int64
		age                 time.Duration
		applies             bool
	}{
		"in a turn without checks":        {true, false, 2, 0, fresh, true},
		"in a turn with checks":           {true, true, 2, 0, fresh, false},
		"when it is overdue":              {true, true, 2, 1, old, true},
		"beside the only other loop":      {true, false, 2, 1, fresh, false},
		"beside one of two other loops":   {true, false, 3, 1, fresh, true},
		"in the only loop":                {true, false, 1, 0, fresh, true},
		"on a node that is paced or idle": {false, true, 2, 1, fresh, true},
	} {
		l := newIdleLoop()
		n := l.node
		l.applier.Store = new(store.Store)
		n.loops.choresGiveWay.Store(c.givesWay)
		n.loops.running.Store(c.running)
		n.loops.atChores.Store(c.atChores)
		n.queueTasks(now().Mono-c.age, []*store.Task{{Machine: new(store.Machine), Awaited: true}})
		if isDue := n.choresAreDue(); !c.hadChecks && isDue != c.applies {
			t.Errorf("%s, chores are due: %t", name, isDue)
		}
		if l.doChores(c.hadChecks, 0); n.tasks.empty() != c.applies {
			t.Errorf("%s, the task was applied: %t", name, n.tasks.empty())
		}
	}
}

func TestARoundIsWrittenInPiecesAndKeepsItsPlaceAmongTheLinksFrames(t *testing.T) {
	n := newIdleLoop().node
	n.loops.choresGiveWay.Store(true)
	out, in := streamPair(t)
	l := &link{node: n, linkKey: linkKey{2, wire.Log}, due: newSignal(), conn: out}
	n.links = map[linkKey]*link{l.linkKey: l}
	send := func(data []byte) {
		f := &replicaset.Frame{To: 2, Messages: []replica.Message{{Kind: replica.Append, Entries: []replica.Entry{{Data: data}}}}}
		if _, mustFlush := n.enqueue(f); mustFlush {
			l.flush(false)
		}
	}
	round, next := make([]byte, 3*linkPieceBytes), []byte("the next")
	_, _ = rand.NewChaCha8([32]byte{}).Read(round)
	began := now().Mono
	send(round)
	send(next)

	if n.loops.links.writeNext(began, false) {
		t.Fatal("a piece was written before it was due")
	}
	pieces := 0
	for n.loops.links.writeNext(now().Mono+flow.ChoreWait, false) {
		pieces++
	}
	if pieces != 4 {
		t.Errorf("three pieces and a frame's head took %d writes", pieces)
	}
	if len(l.due) > 0 { // the socket was full
		l.flush(true)
	}
	frames := wire.NewReader(in, maxPeerFrameBytes)
	for _, want := range [][]byte{round, next} {
		data, err := frames.Next()
		for ; errors.Is(err, socket.ErrNotReady) && in.Await(time.Now().Add(time.Minute)) == nil; data, err = frames.Next() {
			in.Allow(maxPeerFrameBytes)
		}
		var f replicaset.Frame
		if err := errors.Join(err, f.Decode(data)); err != nil || !bytes.Equal(f.Messages[0].Entries[0].Data, want) {
			t.Fatalf("the entry of %d bytes didn't come next: %v", len(want), err)
		}
	}
}
