package load

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

// Import saves every workers-th chunk of h, from chunk number worker on, with
// inFlight chunks on their way at once. It adds the events saved to progress.
func Import(ctx context.Context, store Store, w *workload.Workload, h workload.History, worker, workers, inFlight int, progress *atomic.Uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Uint64
	for range inFlight {
		group.Go(func() error {
			var events []workload.Event
			for ctx.Err() == nil {
				chunk := (taken.Add(1)-1)*uint64(workers) + uint64(worker)
				if chunk >= h.Chunks() {
					return nil
				}
				events = w.AppendChunk(events[:0], h, chunk)
				if err := store.Import(ctx, h, chunk, events); err != nil {
					return fmt.Errorf("importing chunk %d: %w", chunk, err)
				}
				progress.Add(uint64(len(events)))
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// Learn adds all of h to m as saved, whichever processes import it.
func Learn(ctx context.Context, m *oracle.Model, w *workload.Workload, h workload.History) error {
	// Chunks are generated in parallel and entered in turn, which keeps them in order of time.
	queues := make([]chan []workload.Event, runtime.GOMAXPROCS(0))
	for i := range queues {
		queues[i] = make(chan []workload.Event, 4)
		go func() {
			defer close(queues[i])
			var events []workload.Event
			for chunk := uint64(i); chunk < h.Chunks() && ctx.Err() == nil; chunk += uint64(len(queues)) {
				events = w.AppendChunk(events[:0], h, chunk)
				var followed []workload.Event
				for k := range events {
					if events[k].Followed != 0 {
						followed = append(followed, events[k])
					}
				}
				select {
				case queues[i] <- followed:
				case <-ctx.Done():
				}
			}
		}()
	}
	for chunk := uint64(0); chunk < h.Chunks() && ctx.Err() == nil; chunk++ {
		followed := <-queues[chunk%uint64(len(queues))]
		for k := range followed {
			m.Saved(&followed[k], h.End)
		}
	}
	return ctx.Err()
}
