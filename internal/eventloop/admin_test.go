package eventloop

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/internal/cluster/catalog"
	plan "github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

func TestACatalogChangeIsAnnouncedBeforeItsProposalReturns(t *testing.T) {
	s, err := schema.Parse([]byte("fields: {card: string}\nentities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}}"))
	if err != nil {
		t.Fatal(err)
	}
	s.Version = 1
	m := &shardmap.Map{Cluster: [16]byte{1}, Version: 1, Schema: s, Rules: codec.NewestRules, Nodes: []shardmap.Node{{ID: 1, Name: "n1", State: shardmap.Active}}}
	plan.First(m, 1)
	var announced atomic.Bool
	n, err := Open(Config{
		Self: 1, Map: m, Fresh: true, Dir: t.TempDir(), MarkDir: t.TempDir(), MemoryBudget: 1 << 30, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		OnCatalog: func(*shardmap.Map) {
			time.Sleep(100 * time.Millisecond) // as if the thread had lost its core
			announced.Store(true)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	err = retry.Every(adminPoll, retry.NeverFinal).Within(t.Context(), time.Minute, func(ctx context.Context) error {
		_, err := n.ProposeCatalog(ctx, catalog.Command{Adopt: m}.Encode())
		return err
	})
	if err != nil || !announced.Load() {
		t.Errorf("the proposal gave %v, and its map was announced: %v", err, announced.Load())
	}
}
