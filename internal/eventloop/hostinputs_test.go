package eventloop

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

type discardingConn struct{}

func (discardingConn) Send([]byte) {}
func (discardingConn) Unsent() int { return 0 }

// answerLate has a node answer a read that has waited in its socket for too long.
func answerLate(t *testing.T, n *Node) {
	m, plan := n.shards.Load(), new(codec.Plan)
	codec.New(m.Schema, m.Secret, len(m.Shards)).Plan(plan, []api.Question{{Entity: "card", Key: "c1", Object: "n", Window: time.Hour}})
	frame, start := wire.BeginRequest(nil, 0)
	frame = wire.AppendOp(frame, &wire.Op{Asks: true, Shard: shardmap.ShardID(plan.Queries[0].Shard), Query: plan.Queries[0].Data, TimeLeft: time.Minute})
	message, err := wire.NewReader(bytes.NewReader(wire.EndFrame(frame, start)), wire.MaxMessageBytes).Next()
	if err != nil {
		t.Fatal(err)
	}
	w, s := n.server.NewWorker(), n.server.NewSession(discardingConn{}, func() wire.Rights { return wire.AllRights }, nil)
	defer n.server.EndSession(s)
	w.Begin(now().Mono)
	defer w.End()
	if err := w.Receive(s, message, now().Mono-2*flow.LateAnswer); err != nil {
		t.Fatal(err)
	}
}

// The simulator has a shell of its own, so only this shows that a real node supplies them.
func TestBulkWorkAndTheHostHearOfLateAnswersAndCPUTime(t *testing.T) {
	t.Parallel()
	n := openShortOfMemory(t, t.TempDir(), "fields: {card: string}\nentities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}}")
	for began, transfer := time.Now(), n.newMovePacer(); transfer.checks(now().Mono).Late == 0; time.Sleep(10 * time.Millisecond) {
		if answerLate(t, n); time.Since(began) > time.Minute { // a stalled node may refuse some
			t.Fatal("a transfer hears of no late answer")
		}
	}
	for _, path := range [][]string{{"catchUp", "checks", "Late"}, {"inherited", "cpuTime"}, {"config", "Cores"}} {
		waitFor(t, n, path[len(path)-1], func(h *replicaset.Host) bool {
			field := reflect.ValueOf(h).Elem()
			for _, name := range path {
				field = field.FieldByName(name)
			}
			return !field.IsZero()
		})
	}
}
