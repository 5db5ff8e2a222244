package node

import (
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
)

// raised takes the signal, if it is up.
func raised(s signal) bool {
	select {
	case <-s:
		return true
	default:
		return false
	}
}

func TestASteadyNodeSyncsAndSendsOnceARound(t *testing.T) {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	m := &shardmap.Map{Schema: s, Shards: make([]shardmap.Shard, 1), Nodes: []shardmap.Node{{ID: 1, Name: "n1"}}}
	peer := &link{due: newSignal()}
	n := &Node{
		config: Config{Self: 1, Map: m, Fresh: true, Dir: t.TempDir(), MarkDir: t.TempDir()},
		pool:   engine.NewPool(), syncDue: newSignal(), links: map[linkKey]*link{{2, wire.Log}: peer},
		closed: true, // so that the rhythm's timers change nothing
	}
	if _, err := n.openStore(); err != nil {
		t.Fatal(err)
	}
	n.rhythm.init(n)
	t.Cleanup(func() {
		n.rhythm.stop()
		_, _ = n.store.Close(), n.mark.Close()
	})
	n.store.SaveBallot(0, replica.Ballot{Epoch: 1})

	for _, step := range []struct {
		what               string
		round, frame       bool
		out                host.Output
		wantSync, wantSend bool
	}{
		{"a patient frame, before any round", false, false, host.Output{Sync: true}, true, false},
		{"a round", true, true, host.Output{Sync: true, Hurry: true}, true, false},
		{"its fsync", false, false, host.Output{Synced: n.store.End()}, false, true},
		{"a patient frame", false, false, host.Output{Sync: true}, false, false},
		{"a vote", false, true, host.Output{Sync: true, Hurry: true}, true, true},
	} {
		if step.round {
			n.rhythm.beginRound(time.Hour)
		}
		if step.frame {
			step.out.Frames = []*host.Frame{{To: 2}}
		}
		n.rhythm.pass(&step.out)
		if synced, sent := raised(n.syncDue), raised(peer.due); synced != step.wantSync || sent != step.wantSend {
			t.Errorf("%s: synced %t, sent %t", step.what, synced, sent)
		}
		if step.frame && step.out.Frames[0].Patient != step.round {
			t.Errorf("%s: its frame's Patient is %t", step.what, !step.round)
		}
	}
}
