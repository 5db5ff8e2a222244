package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/backfill"
)

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load history from files",
		Long: `Saves the events of any age that the files have and the cluster lacks; "-" is
standard input. It changes nothing if a row is bad, or if the cluster can't tell
which rows it has, and then says what to do.

Nothing counts twice if an import is killed and run again. An import never
changes an event that was saved: "lately repair" does that.`,
		Example: `  lately import history.jsonl
  lately import --rename created_at=time --time-zone UTC export.csv
  lately import --only card.countries history.jsonl.gz
  lately import --only card.countries --before 2027-01-05T00:00:00Z --brokers kafka:9092 --topic payments history.parquet`,
	}
	var (
		options backfill.Import
		fill    backfill.Fill
	)
	files, flags := addFileFlags(cmd), cmd.Flags()
	files.topics.add(flags)
	flags.Var(timeFlag{&options.Before}, "before", "leave out the files' events from this time on; with --topic, take those from the topic")
	flags.BoolVar(&options.Disjoint, "disjoint", false, "state that the cluster has none of these events, though it has others of their period")
	flags.BoolVar(&options.Overlap, "overlap", false, "with --make-ids: state that a row which equals one of an earlier import is the same event")
	flags.BoolVar(&options.UniqueIDs, "unique-ids", false, "save the nodes' memory: don't have them remember the IDs of old events")
	flags.StringSliceVar(&fill.Objects, "only", nil, "fill only this new `OBJECT` (card.merchants, or card for its seen), and mark it complete")
	flags.Var(timeFlag{&fill.Since}, "since", "with --only: state that the files have every event from this time on")
	flags.BoolVar(&files.options.Force, "force", false, forceUsage)
	cmd.MarkFlagsMutuallyExclusive("only", "disjoint")
	cmd.MarkFlagsMutuallyExclusive("only", "unique-ids")
	cmd.MarkFlagsMutuallyExclusive("only", "overlap")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if len(fill.Objects) == 0 && !fill.Since.IsZero() {
			return errors.New("--since goes with --only")
		}
		if len(fill.Objects) == 0 && len(files.topics.names) > 0 {
			return errors.New(`--topic goes with --only; "lately consume" saves a topic's events`)
		}
		files.fills = len(fill.Objects) > 0
		return files.run(cmd, paths, "saved", func(ctx context.Context, job *backfill.Job) (backfill.Report, error) {
			if len(fill.Objects) == 0 {
				return job.Import(ctx, options)
			}
			fill.Before = options.Before
			return job.Fill(ctx, fill)
		})
	}
	leadWith(cmd, "dry-run", "only", "rejects", "skip-bad-rows")
	return cmd
}
