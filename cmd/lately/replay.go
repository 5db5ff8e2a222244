package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/tools/replay"
	"github.com/latelydb/lately/internal/words"
)

type replayCommand struct {
	options          replay.Options
	schemaPath, save string
	loads            []replayLoad
}

func newReplayCommand() *cobra.Command {
	c := &replayCommand{}
	cmd := &cobra.Command{
		Use:   "replay --schema FILE --check NAME -o OUT FILE...",
		Short: "Compute what a named check would have answered for past events",
		Long: `Runs past events through the engine that serves, with no cluster, and writes a
row for each: its id, its time, and the values that the named check would have
given it. The files need not be sorted, nor fit in memory.`,
		Example: `  lately replay --schema schema.yaml --check checkout --on type=payment -o features.parquet events/*.jsonl.zst
  lately replay --schema schema.yaml --check checkout --arrival received_at --label is_fraud:bool -o features.csv events.csv`,
		Args: cobra.MinimumNArgs(1),
		RunE: c.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&c.schemaPath, "schema", "", "the schema's `FILE`")
	flags.StringVar(&c.options.Check, "check", "", "the `NAME` of one of its checks")
	flags.StringVarP(&c.options.Output, "output", "o", "", "write this `FILE`, whose name ends in .parquet or .csv")
	flags.StringArrayVar(&c.options.On, "on", nil, "write rows only for events with `FIELD=VALUE[,VALUE...]`; all events still count")
	flags.StringSliceVar(&c.options.Labels, "label", nil, "copy this `COLUMN[:TYPE]` into the rows")
	flags.StringVar(&c.options.Arrival, "arrival", "", "replay in the order, and at the times, of this `COLUMN`; late events are then rejected as they were live")
	flags.StringVar(&c.options.Sent, "sent", "", "with --arrival: judge lateness by this `COLUMN`, the time at which an event reached its stream; give time for imported events")
	flags.Var(timeFlag{&c.options.Since}, "since", "state that the files have every event that arrived from this `TIME` on (default: each kind's first event)")
	flags.Func("load", "give a table a `SNAPSHOT`, as lately load did: "+replayLoadForm, func(text string) error {
		l, err := parseReplayLoad(text)
		c.loads = append(c.loads, l)
		return err
	})
	flags.StringVar(&c.save, "save", "first", "the live check's `MODE`: with first or after an event counts in its own values, and with no it doesn't")
	flags.BoolVar(&c.options.SkipBad, "skip-bad-rows", false, "leave out the rows that can't be read, instead of failing")
	flags.StringVar(&c.options.TempDir, "temp-dir", "", "sort in this `DIR` (default: that of the output)")
	addSection(flags, mappingSection, c.options.Mapping.AddFlags)
	for _, name := range []string{"schema", "check", "output"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func (c *replayCommand) run(cmd *cobra.Command, paths []string) error {
	if !slices.Contains([]string{"first", "after", "no"}, c.save) {
		return errors.New("--save must be first, after or no")
	}
	c.options.AskFirst = c.save == "no"
	parsed, _, err := loadSchema(c.schemaPath)
	if err != nil {
		return err
	}
	c.options.Schema = parsed
	if i := slices.IndexFunc(paths, c.isOutput); i >= 0 {
		return fmt.Errorf("%s is both an input and the output", paths[i])
	}
	sources, _, release, err := openSources(paths)
	defer release()
	if err != nil {
		return err
	}
	c.options.Sources = sources
	releaseLoads, err := c.openLoads()
	defer releaseLoads()
	if err != nil {
		return err
	}

	var line *display.ProgressLine
	c.options.OnNote, c.options.OnBadRow = printNotes(func() *display.ProgressLine { return line })
	job, err := replay.New(c.options)
	if err != nil {
		return err
	}
	started := time.Now()
	line = display.ShowProgress(cmd.ErrOrStderr(), func() string {
		p := job.Progress()
		return fmt.Sprintf("%-9s %s", p.Stage, display.ProgressBar(p.Done, p.Total))
	})
	summary, err := job.Run(cmd.Context())
	line.Stop()
	switch {
	case cmd.Context().Err() != nil && err != nil:
		return errors.New("interrupted: nothing was written")
	case err != nil && summary.Bad > 0:
		return fmt.Errorf("%s; %w", words.Count(summary.Bad, "bad row"), err)
	case err != nil:
		return err
	}
	printReplaySummary(cmd.OutOrStdout(), c.options.Output, summary, time.Since(started))
	return nil
}

func (c *replayCommand) isOutput(path string) bool {
	input, inputErr := os.Stat(path)
	output, outputErr := os.Stat(c.options.Output)
	return inputErr == nil && outputErr == nil && os.SameFile(input, output)
}
