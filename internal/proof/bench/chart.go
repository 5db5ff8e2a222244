package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

Capacity searches are drawn as p99 against load, and other runs as p99 over time.
Bad days are drawn as the share of checks that were not good, trouble by trouble,
and each is named after its file.`,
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
				chart = ofBadDays(runs)
			}
			chart.Title = cmp.Or(title, chart.Title)
			_, err = fmt.Fprint(cmd.OutOrStdout(), chart.SVG())
			return err
		},
	}
	cmd.Flags().StringVar(&title, "title", "", "the chart's title")
	return cmd
}

type savedRun struct {
	report.Summary
	file string
}

func readSummaries(paths []string) (runs []savedRun, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(text) {
			if line[0] != '{' {
				continue
			}
			runs = append(runs, savedRun{file: filepath.Base(path)})
			if err := json.Unmarshal(line, &runs[len(runs)-1].Summary); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	if len(runs) == 0 {
		return nil, errors.New("the files hold no output of a run with --json")
	}
	return runs, nil
}

func overTime(runs []savedRun) *plot.Chart {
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

// ofBadDays lines the runs up by trouble, in the first one's order. A single run is drawn beside its bare packets.
func ofBadDays(runs []savedRun) *plot.Chart {
	chart := &plot.Chart{Title: "a bad day: the share of each second's checks that were not good", XLabel: "seconds", Scale: plot.Percent, Limit: 0.1}
	start := 0
	for _, trouble := range runs[0].Troubles {
		chart.Marks = append(chart.Marks, plot.Mark{X: float64(start), Text: trouble.Name})
		longest := 0
		add := func(name string, run savedRun, good []float64) {
			i := slices.IndexFunc(run.Troubles, func(row report.Trouble) bool { return row.Name == trouble.Name })
			if i < 0 {
				return
			}
			line, row := plot.Line{Name: name}, run.Troubles[i]
			for second := row.From; second < min(row.To, len(good)); second++ {
				line.X, line.Y = append(line.X, float64(start+second-row.From)+0.5), append(line.Y, 100-good[second])
			}
			chart.Lines, longest = append(chart.Lines, line), max(longest, len(line.X))
		}
		for _, run := range runs {
			add(run.file, run, run.Series.GoodPercent)
		}
		if len(runs) == 1 {
			add("bare packets", runs[0], runs[0].Series.BareGoodPercent)
		}
		start += longest
	}
	return chart
}

func againstLoad(runs []savedRun) *plot.Chart {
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
