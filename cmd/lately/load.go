package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/tools/load"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/words"
)

type loadCommand struct {
	conn *connection
	job  load.Job
}

func newLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load TABLE FILE...",
		Short: "Load a snapshot of a table from files",
		Long: `Gives each key in the files its row of a table, such as account.profile; "-" is
standard input. It changes nothing if a row is bad. A row or a deletion that is
newer than the snapshot stays.

If a load is interrupted, run it again.`,
		Example: `  lately load account.profile profiles.parquet --replace
  lately load card.blocked blocked.csv --replace --as-of 2027-01-05T02:00:00Z`,
		Args: cobra.MinimumNArgs(2),
	}
	c, flags := &loadCommand{conn: addConnectionFlags(cmd)}, cmd.Flags()
	flags.Var(timeFlag{&c.job.AsOf}, "as-of", "the time at which the export began; needed if the table takes events (default: now)")
	flags.BoolVar(&c.job.Replace, "replace", false, "remove the rows of the keys that the files lack")
	flags.IntVar(&c.job.Rows, "rows", 0, "refuse the files unless they have this `NUMBER` of rows, as the export has reported it")
	flags.BoolVar(&c.job.DryRun, "dry-run", false, "check the rows, show the first few as they would be saved, and change nothing")
	flags.BoolVar(&c.job.Force, "force", false, "take a snapshot that is empty or seems cut short, or give up an unfinished load of other rows")
	addSection(flags, mappingSection, func(flags *pflag.FlagSet) {
		c.job.Mapping.AddFlags(flags)
		for _, name := range ingest.EventOnlyFlags {
			cobra.CheckErr(flags.MarkHidden(name))
		}
	})
	leadWith(cmd, "as-of", "replace", "dry-run")
	cmd.RunE = c.run
	return cmd
}

func (c *loadCommand) run(cmd *cobra.Command, args []string) error {
	ctx, job := cmd.Context(), &c.job
	sources, _, release, err := openSources(args[1:])
	defer release()
	if err != nil {
		return err
	}
	client, err := c.conn.dial(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	job.Cluster, job.Table, job.Sources = client, args[0], sources

	line, started := c.showProgress(cmd), time.Now()
	report, err := job.Run(ctx)
	line.Stop()
	_, isUnfinished := errors.AsType[load.UnfinishedError](err)
	switch {
	case err == nil:
		c.printReport(cmd.OutOrStdout(), report, time.Since(started))
	case ctx.Err() != nil:
		return errors.New("interrupted: run the same command again")
	case isUnfinished:
		return fmt.Errorf("%w. The load is unfinished: run the same command again", err)
	}
	return err
}

// showProgress gives the job its callbacks.
func (c *loadCommand) showProgress(cmd *cobra.Command) *display.ProgressLine {
	var read, sent, toSend atomic.Int64
	var size int64
	for _, source := range c.job.Sources {
		size += source.Size
	}
	line := display.ShowProgress(cmd.ErrOrStderr(), func() string {
		if total := toSend.Load(); total > 0 {
			return "sending " + display.ProgressBar(sent.Load(), total)
		}
		return "reading " + display.ProgressBar(read.Load(), size)
	})
	c.job.OnProgress = read.Store
	c.job.OnSent = func(done, total int64) { sent.Store(done); toSend.Store(total) }
	c.job.OnNote, c.job.OnBadRow = printNotes(func() *display.ProgressLine { return line })
	if c.job.DryRun {
		c.job.OnFirstRow = func(row api.Event) {
			var fields []string
			for _, f := range row.Fields {
				fields = append(fields, f.Name+"="+display.Printable(f.Value.String()))
			}
			fmt.Fprintln(cmd.OutOrStdout(), strings.Join(fields, " "))
		}
	}
	return line
}

func (c *loadCommand) printReport(out io.Writer, report load.Report, took time.Duration) {
	asOf := report.AsOf.Format(time.RFC3339Nano)
	if c.job.DryRun {
		fmt.Fprintf(out, "%s: %s to load, as of %s.\n", c.job.Table, words.Count(report.Keys, "row"), asOf)
		return
	}
	fmt.Fprintf(out, "%s: %s loaded in %.1fs, as of %s.\n", c.job.Table, words.Count(report.Keys-report.Erased, "row"), took.Seconds(), asOf)
	if report.AsOf.Before(c.job.AsOf.Truncate(time.Millisecond)) {
		fmt.Fprintln(out, "That is a little before --as-of, so that no row undoes a stream's change which the export could not see yet.")
	}
	if report.Erased > 0 {
		fmt.Fprintf(out, "Left out %s whose keys have been erased since.\n", words.Count(report.Erased, "row"))
	}
	if c.job.Replace {
		fmt.Fprintln(out, "Removed the older rows of all other keys.")
	}
	if lacks := report.Lacks; !lacks.Empty() {
		from, to := time.UnixMilli(lacks.From).UTC().Format(time.RFC3339Nano), time.UnixMilli(lacks.To).UTC().Format(time.RFC3339Nano)
		fmt.Fprintf(out, "The table stays incomplete, since it lacks the changes from %s to %s. Load a later snapshot with --replace, or give those events:\n"+
			"  lately import --only %s --since %[1]s FILE...\n", from, to, c.job.Table)
	}
}

// printNotes returns callbacks that print the notes and the bad rows of files above a progress line.
func printNotes(line func() *display.ProgressLine) (onNote func(file, note string), onBadRow func(file string, line int, cause error)) {
	bad := 0
	return func(file, note string) { line().Printf("%s: note: %s\n", file, note) }, func(file string, number int, cause error) {
		if bad++; bad <= shownBadRows {
			line().Printf("%s: line %d: %v\n", file, number, cause)
		}
	}
}
