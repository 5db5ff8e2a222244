package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/tools/subprocess"
)

// importBeside runs "lately import" on the load's CPUs, with the history of a second population.
func importBeside(ctx context.Context, c *runner) (*report.Summary, error) {
	other := c.traffic
	other.Keyspace++
	history := other.history(time.Now())
	history.Events = c.ImportEvents
	path := filepath.Join(c.dir, "history")
	if err := writeEvents(path, other.workload(), other.workload().Events(history), c.ImportCSV, true); err != nil {
		return nil, err
	}

	start := min(c.Duration/5, 5*time.Second).Truncate(time.Second)
	var took time.Duration
	run, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
		return p.at(ctx, start, "import starts", func() error {
			// The file has other entities than the history that was loaded, but the same period.
			if err := c.runTool(ctx, nil, slices.Concat(importArgs(other.workload(), path), []string{"--disjoint"}, c.ImportArgs)...); err != nil {
				return err
			}
			p.mark("import ends")
			took = time.Since(p.from) - start
			if start+took > c.Duration {
				return fmt.Errorf("the import took %v and outlasted the load: raise --duration", took.Round(time.Second))
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	during := func(waits report.Series) float64 {
		return float64(run.Main.Measured(waits).Slice(int(start/time.Second), int((start+took)/time.Second)+1).Total().Quantile(0.99))
	}
	c.figures["import_events_per_s"] = report.Ratio(float64(history.Events), took.Seconds())
	c.figures["import_check_p99_ms"] = during(run.Main.Checks)
	c.figures["import_ack_p99_ms"] = during(run.Main.Acks)
	return summary, nil
}

// importArgs returns the arguments of "lately import" for files of a workload's events, each of which carries only some fields.
func importArgs(w *workload.Workload, paths ...string) []string {
	var fields []string
	for _, field := range w.Fields {
		fields = append(fields, field.Name)
	}
	return append([]string{"import", "--absent", strings.Join(fields, ",")}, paths...)
}

// runTool runs a command of the nodes' program on the load's CPUs. prepare is for subprocess.StartWith.
func (c *runner) runTool(ctx context.Context, prepare func() error, args ...string) error {
	tool := c.cluster.Endpoint().command(ctx, c.Binary, args...)
	var log strings.Builder
	tool.Stderr = &log
	ended, err := subprocess.StartWith(tool, c.ClientCPUs, prepare)
	if err == nil {
		err = <-ended
	}
	if err != nil {
		return fmt.Errorf("lately %s: %w\n%s", args[0], err, log.String())
	}
	return nil
}

// writeEvents writes events as JSON Lines or CSV. A file that isn't deleted within seconds needs sync, so that its writeback delays no node.
func writeEvents(path string, w *workload.Workload, events iter.Seq[*workload.Event], csv, sync bool) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(f, 1<<20)
	appendRow := w.AppendJSON
	if csv {
		appendRow = w.AppendCSV
		fmt.Fprintln(out, w.CSVHeader())
	}
	for e := range events {
		_, _ = out.Write(append(appendRow(out.AvailableBuffer(), e), '\n')) // Flush reports a failure
	}
	if err = out.Flush(); err == nil && sync {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
