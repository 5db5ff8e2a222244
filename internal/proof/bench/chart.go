package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/proof/bench/plot"
	"github.com/latelydb/lately/internal/proof/bench/report"
)

func plotCommand() *cobra.Command {
	var title string
	cmd := &cobra.Command{
		Use:   "plot FILE...",
		Short: "Draw the saved output of runs with --json as SVG",
		Long: `Draw the saved output of runs with --json as SVG, on standard output.

Capacity searches are drawn as p99 against load, a bad day as the share of checks
that were not good, and other runs as p99 over time.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			runs, err := readSummaries(paths)
			if err != nil {
				return err
			}
			chart := overTime(runs)
			if len(runs[0].Steps) > 0 {
				chart = againstLoad(runs)
			}
			chart.Scale, chart.Limit = plot.Milliseconds, float64(report.CheckLimit)
			if len(runs[0].Troubles) > 0 {
				chart = ofBadDay(runs[0])
			}
			chart.Title = cmp.Or(title, chart.Title)
			_, err = fmt.Fprint(cmd.OutOrStdout(), chart.SVG())
			return err
		},
	}
	cmd.Flags().StringVar(&title, "title", "", "the chart's title")
	return cmd
}

func readSummaries(paths []string) (runs []*report.Summary, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(text) {
			if line[0] != '{' {
				continue
			}
			runs = append(runs, new(report.Summary))
			if err := json.Unmarshal(line, runs[len(runs)-1]); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	if len(runs) == 0 {
		return nil, errors.New("the files hold no output of a run with --json")
	}
	return runs, nil
}

func overTime(runs []*report.Summary) *plot.Chart {
	chart := &plot.Chart{Title: runs[0].Scenario + ": p99 of each second", XLabel: "seconds"}
	add := func(name string, waits []report.Millis) {
		line := plot.Line{Name: name}
		for second, wait := range waits {
			line.X, line.Y = append(line.X, float64(second)+0.5), append(line.Y, float64(wait))
		}
		if len(waits) > 0 {
			chart.Lines = append(chart.Lines, line)
		}
	}
	for _, run := range runs {
		add("checks", run.Series.CheckP99)
		add("acknowledgements", run.Series.AckP99)
		add("checks on the bot's shard", run.Series.NeighbourP99)
	}
	for _, mark := range runs[0].Marks {
		chart.Marks = append(chart.Marks, plot.Mark{X: mark.At, Text: mark.What})
	}
	return chart
}

// ofBadDay draws one run, since each has its troubles in another order.
func ofBadDay(run *report.Summary) *plot.Chart {
	chart := &plot.Chart{Title: "a bad day: the share of each second's checks that were not good", XLabel: "seconds", Scale: plot.Percent, Limit: 0.1}
	add := func(name string, good []float64) {
		line := plot.Line{Name: name}
		for second, percent := range good {
			line.X, line.Y = append(line.X, float64(second)+0.5), append(line.Y, 100-percent)
		}
		chart.Lines = append(chart.Lines, line)
	}
	add("checks", run.Series.GoodPercent)
	add("bare packets", run.Series.BareGoodPercent)
	for _, trouble := range run.Troubles {
		chart.Marks = append(chart.Marks, plot.Mark{X: float64(trouble.From), Text: trouble.Name})
	}
	return chart
}

func againstLoad(runs []*report.Summary) *plot.Chart {
	chart := &plot.Chart{Title: "p99 of a check against load", XLabel: "checks a second, with 20 events for every 3", LogX: true}
	for _, run := range runs {
		line := plot.Line{Name: run.Target, Dots: true}
		slices.SortFunc(run.Steps, func(a, b report.Step) int { return cmp.Compare(a.ChecksPerSec, b.ChecksPerSec) })
		for _, step := range run.Steps {
			line.X, line.Y = append(line.X, step.ChecksPerSec), append(line.Y, float64(step.CheckP99))
		}
		chart.Lines = append(chart.Lines, line)
	}
	return chart
}
