package daemon

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/retry"
)

var processStart = time.Now()

// every calls step at intervals until the context ends. All intervals count from one moment, so that steps share their wake-ups.
func every(ctx context.Context, interval time.Duration, step func()) {
	for retry.Sleep(ctx, interval-time.Since(processStart)%interval) {
		step()
	}
}

// trySend sends a value unless the channel is full.
func trySend[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

// fanOut is how many nodes are called at once.
const fanOut = 128

// eachNode visits the nodes in parallel, and returns once all visits have.
func eachNode(nodes []shardmap.Node, visit func(int, shardmap.Node)) {
	var group errgroup.Group
	group.SetLimit(fanOut)
	for i, n := range nodes {
		group.Go(func() error {
			visit(i, n)
			return nil
		})
	}
	_ = group.Wait() // no visit fails
}
