package bench

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

func (p *program) loadCommand() *cobra.Command {
	return p.processCommand(&process{traffic: defaultTraffic()}, &cobra.Command{
		Use:   "load",
		Short: "Load one process's share of the history into a cluster",
		Long: `Load one process's share of the history into a cluster.

Give every process the same flags, but for --worker. The history ends at
--start-at. A process that failed may be run again with the same flags; nothing
then counts twice. The cluster must hold nothing of this --keyspace yet.`,
	}, func(p *process, cmd *cobra.Command) error {
		end, err := p.startTime(cmd)
		if err != nil {
			return err
		}
		probe.SleepUntil(cmd.Context(), end)
		_, err = loadHistory(cmd.Context(), cmd.OutOrStdout(), p.target, p.endpoint, p.workload(), p.history(end), p.worker, p.workers, p.Ledger)
		return err
	})
}

// loadHistory imports one worker's share of h, and returns its events a second.
// Worker 0 also writes the ledger of all of h.
func loadHistory(ctx context.Context, out io.Writer, target Target, at Endpoint, w *workload.Workload, h workload.History, worker, workers int, ledger string) (float64, error) {
	store, err := target.Dial(ctx, at, w, load.DefaultCalls)
	if err != nil {
		return 0, err
	}
	defer store.Close()

	var imported atomic.Uint64
	var took time.Duration
	start, finished := time.Now(), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(finished)
		err := load.Import(ctx, store, w, h, worker, workers, min(4+2*runtime.GOMAXPROCS(0), 24), &imported)
		took = time.Since(start)
		return err
	})
	if worker == 0 {
		group.Go(func() error {
			m := oracle.New(w)
			if err := load.Learn(ctx, m, w, h); err != nil {
				return err
			}
			return m.Save(ledger)
		})
	}
	for importing := true; importing; {
		select {
		case <-time.After(15 * time.Second):
			fmt.Fprintf(out, "imported %d of about %d events\n", imported.Load(), h.Events/uint64(workers))
		case <-finished:
			importing = false
		}
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	rate := report.Ratio(float64(imported.Load()), took.Seconds())
	fmt.Fprintf(out, "imported %d events in %.1f s, %.0f a second\n", imported.Load(), took.Seconds(), rate)
	return rate, nil
}
