package eventloop

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	plan "github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// openWithCards opens a single node with two shards, which is always short of memory. Shard 0 has cards that stay, and
// shard 1 has some that expire in a second. The node's checkpoints wait at their first pause until resume is called.
func openWithCards(t *testing.T) (n *Node, resume func()) {
	n = openShortOfMemory(t, t.TempDir(), `
fields: {kept: string, brief: string}
entities:
  kept: {key: kept, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}
  brief: {key: brief, objects: {n: {counter: {}, keep: 1s, bucket: 1s}}}`)
	saveCards(t, n, 0, "kept", 20_000) // a bulk applier may take these
	return n, holdBulkWork(t, n)
}

func holdBulkWork(t *testing.T, n *Node) (resume func()) {
	n.spare.mu.Lock()
	resume = sync.OnceFunc(n.spare.mu.Unlock)
	t.Cleanup(resume)
	return resume
}

func openShortOfMemory(t *testing.T, dir, schemaText string) *Node {
	s, err := schema.Parse([]byte(schemaText))
	if err != nil {
		t.Fatal(err)
	}
	s.Version = 1
	m := &shardmap.Map{
		Cluster: [16]byte{1}, Version: 1, Schema: s, Rules: codec.NewestRules,
		Nodes: []shardmap.Node{{ID: 1, Name: "n1", State: shardmap.Active}},
	}
	plan.First(m, 2)
	n, err := Open(Config{
		Self: 1, Map: m, Fresh: true, Dir: dir, MarkDir: t.TempDir(), MemoryBudget: 1,
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), OnCatalog: func(*shardmap.Map) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	waitFor(t, n, "the start", func(*replicaset.Host) bool {
		return n.Leads(0) && n.Leads(1) && n.readPath.View(0).SchemaVersion == 1 && n.readPath.View(1).SchemaVersion == 1
	})
	return n
}

func saveCards(t *testing.T, n *Node, shard shardmap.ShardID, field string, count int) {
	m := n.shards.Load()
	c := codec.New(m.Schema, m.Secret, len(m.Shards))
	encoder := c.NewEncoder()
	var builder codec.Builder
	builder.ResetLive(c)
	for i := range count {
		id := fmt.Sprint(field, i)
		updates, _, _, err := encoder.Append(nil, nil, &api.Event{ID: id, Time: time.Now(), Fields: []api.Field{api.String(field, id)}})
		if err != nil {
			t.Fatal(err)
		}
		if updates[0].Shard == int(shard) {
			builder.Add(updates[0].Data)
		}
	}
	n.step(func(h *replicaset.Host) { h.Propose(shard, codec.AppendCommand(nil, builder.AppendTo(nil)), nil, nil) })
	waitFor(t, n, "saving", func(h *replicaset.Host) bool {
		return n.readPath.View(shard).Machine.Shard.Stats().IDs > 0 && isApplied(h, shard)
	})
}

func isApplied(h *replicaset.Host, shard shardmap.ShardID) bool {
	c, _ := h.CopyStatus(shard)
	return c.Applied == c.Commit
}

func waitFor(t *testing.T, n *Node, what string, satisfied func(*replicaset.Host) bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := n.await(ctx, satisfied); err != nil {
		t.Fatalf("waiting for %s: %v", what, err)
	}
}

func TestTheSweepGoesOnWhileACheckpointWaits(t *testing.T) {
	t.Parallel()
	n, _ := openWithCards(t)
	n.step(func(h *replicaset.Host) { h.RequestCheckpoint(0) })
	waitFor(t, n, "the checkpoint's start", func(*replicaset.Host) bool { return n.checkpointSteps.Load() > 0 })
	saveCards(t, n, 1, "brief", 100)
	waitFor(t, n, "the sweep", func(h *replicaset.Host) bool {
		h.Propose(1, nil, nil, nil) // data expires by the log's time
		return n.readPath.View(1).Machine.Shard.Stats().Entities == 0
	})
}

func TestABackupShowsProgressWhileItsCheckpointIsWritten(t *testing.T) {
	t.Parallel()
	n, resume := openWithCards(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	signs := 0
	err := n.Backup(ctx, 0, io.Discard, func() {
		signs++
		resume()
	})
	if err != nil || signs == 0 {
		t.Errorf("the backup gave %v, after %d signs of progress", err, signs)
	}
}

func TestAPacedNodeSweepsLessOftenAndSpreadsEachPass(t *testing.T) {
	n := &Node{pool: engine.NewPool(), config: Config{MemoryBudget: 1 << 30}}
	for paced, interval := range map[bool]time.Duration{false: sweepEvery, true: pacedSweepEvery} {
		n.loops.paced.Store(paced)
		began, s := time.Now(), sweeper{node: n}
		s.beginPass(began)
		if s.pause != interval/fewestSweepPauses {
			t.Errorf("paced is %t, and the slices are %v apart", paced, s.pause)
		}
		s.endPass(began.Add(interval / 2))
		if s.isDue(began.Add(interval-time.Second)) || !s.isDue(began.Add(interval)) {
			t.Errorf("paced is %t, and the next pass is not due after %v", paced, interval)
		}
	}
}
