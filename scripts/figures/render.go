package main

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

var pages = []string{"docs/performance.md", "docs/interfaces-speed.md"}

// place matches a table in the manual, with the comments around it.
func (t table) place() *regexp.Regexp {
	return regexp.MustCompile(`(?s)<!-- figures ` + t.name + ` -->\n(.*?)<!-- end -->`)
}

// rewritePages replaces each table for which there are results.
func rewritePages(tables []table, results []result, paths ...string) error {
	for _, path := range paths {
		page, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, t := range tables {
			if at, text := t.place().FindSubmatchIndex(page), t.render(results); at != nil && text != "" {
				page = slices.Concat(page[:at[2]], []byte(text), page[at[3]:])
			}
		}
		if err := os.WriteFile(path, page, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// render returns the rows that have results, in Markdown. Below them it says where they are from, and which runs failed.
func (t table) render(results []result) string {
	hasTargets := slices.ContainsFunc(t.rows, func(r row) bool { return r.target != "" })
	line := func(label string, cell func(i int, c column) string, runs, target string) string {
		cells := []string{label}
		for i, c := range t.columns {
			cells = append(cells, cell(i, c))
		}
		if cells = append(cells, runs); hasTargets {
			cells = append(cells, target)
		}
		return "| " + strings.Join(cells, " | ") + " |\n"
	}
	var body, failures string
	var sources []string
	for _, r := range t.rows {
		for _, b := range []build{this, earlier} {
			runs := runsOf(results, r, b)
			for _, run := range runs {
				if !slices.Contains(sources, run.source) {
					sources = append(sources, run.source)
				}
				if run.failure != "" {
					failures += fmt.Sprintf("**A run failed, and is left out:** `%s`\n", run)
				}
			}
			if runs = slices.DeleteFunc(runs, func(run result) bool { return run.failure != "" }); len(runs) > 0 {
				body += line(r.labelFor(b), func(i int, c column) string { return c.summarize(runs, i) }, fmt.Sprint(len(runs)), r.target)
			}
		}
	}
	if len(sources) == 0 {
		return ""
	}
	return line("", func(_ int, c column) string { return c.title }, "runs", "target") +
		line("---", func(int, column) string { return "---" }, "---", "---") +
		body + "\nFrom " + strings.Join(sources, "; ") + ".\n" + failures
}

func runsOf(results []result, r row, b build) []result {
	return slices.DeleteFunc(slices.Clone(results), func(run result) bool { return run.row != r.name || run.build != b })
}

func (r row) labelFor(b build) string {
	if b == earlier {
		return r.label + ", in the release before"
	}
	return r.label
}

// summarize gives the median of the runs' figure i, and the worst if it differs. Of two middle runs it takes the worse.
func (c column) summarize(runs []result, i int) string {
	var bestFirst []float64
	for _, run := range runs {
		if !math.IsNaN(run.values[i]) {
			bestFirst = append(bestFirst, run.values[i])
		}
	}
	if len(bestFirst) == 0 {
		return ""
	}
	if slices.Sort(bestFirst); c.higherIsBetter {
		slices.Reverse(bestFirst)
	}
	median, worst := bestFirst[len(bestFirst)/2], bestFirst[len(bestFirst)-1]
	if median == worst {
		return number(median)
	}
	return fmt.Sprintf("%s (%s)", number(median), number(worst))
}

func number(value float64) string {
	if math.IsInf(value, 1) {
		return "∞"
	}
	return humanize.Commaf(value)
}
