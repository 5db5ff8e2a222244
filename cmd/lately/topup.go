package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/backfill"
)

func newTopUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top-up [FILE...]",
		Short: "End a recent gap, from the events of just its period",
		Long: `Adds the events of a period that the cluster lacks, and ends the gaps that only
lacked them, as after a crash or a restore. The files must hold all the true
events of that period, under the IDs with which they were sent. Buckets don't
matter. "lately status" prints the period, and by when to finish: the cluster
keeps a gap's IDs for up to an hour. After that, use "lately repair".

With --brokers and --topic it reads the period's records from Kafka, as
"lately consume" would, and needs no file.

Nothing counts twice if the command is interrupted and run again. It never
changes a saved event, and erased entities stay erased.`,
		Example: `  lately top-up --from 2027-01-05T09:54:00Z --to 2027-01-05T10:01:00Z --events 48210 export.csv
  lately top-up --from 2027-01-05T09:54:00Z --to 2027-01-05T10:01:00Z --events 48210 --brokers kafka:9092 --topic payments`,
	}
	var options backfill.TopUp
	files, flags := addFileFlags(cmd), cmd.Flags()
	files.topics.add(flags)
	flags.Var(startFlag{timeFlag{&options.From}}, "from", "the start of the period")
	flags.Var(timeFlag{&options.To}, "to", "the end of the period, itself left out")
	flags.IntVar(&options.Events, "events", 0, "state the `NUMBER` of true events that the period has, by your own database")
	flags.BoolVar(&files.options.Force, "force", false, forceUsage)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if options.From.IsZero() || options.To.IsZero() || options.Events <= 0 {
			return errors.New("give the period with --from and --to, and the number of its events with --events")
		}
		return files.run(cmd, paths, "saved", func(ctx context.Context, job *backfill.Job) (backfill.Report, error) {
			return job.TopUp(ctx, options)
		})
	}
	leadWith(cmd, "from", "to", "events", "topic", "dry-run", "rejects", "skip-bad-rows", "force")
	return cmd
}
