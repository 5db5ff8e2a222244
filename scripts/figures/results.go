package main

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/proof/bench/report"
)

type build string

const (
	this    build = "this"
	earlier build = "earlier"
)

// result is one run. A file has a line for each, below a line that names their commit and machine:
//
//	# commit 0159b2d0, on 32 cores of AMD EPYC
//	gateway/steady this 6000 1.2 3.9 0 125
//	gateway/steady earlier failed: exit status 1
type result struct {
	source  string
	row     string
	build   build
	values  []float64 // one for each column
	failure string
}

const sourceMark, failureMark = "# ", " failed: "

func (r result) String() string {
	line := fmt.Sprint(r.row, " ", r.build)
	if r.failure != "" {
		return line + failureMark + r.failure
	}
	for _, value := range r.values {
		line += " " + strconv.FormatFloat(rounded(value), 'f', -1, 64)
	}
	return line
}

// rounded keeps three digits. The benchmark's "never" becomes infinity.
func rounded(value float64) float64 {
	if value == float64(report.Never) {
		return math.Inf(1)
	}
	value, _ = strconv.ParseFloat(fmt.Sprintf("%.3g", value), 64) // it parses whatever %g prints
	return value
}

func readResults(paths ...string) (results []result, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		source := ""
		for i, line := range strings.Split(string(text), "\n") {
			if named, found := strings.CutPrefix(line, sourceMark); found {
				source = named
			} else if line != "" {
				r, err := parseResult(source, line)
				if err != nil {
					return nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
				}
				results = append(results, r)
			}
		}
	}
	return results, nil
}

func parseResult(source, line string) (result, error) {
	figures, failure, _ := strings.Cut(line, failureMark)
	words := strings.Fields(figures)
	if source == "" || len(words) < 2 || build(words[1]) != this && build(words[1]) != earlier {
		return result{}, fmt.Errorf("%q is not a row's name, a build and figures, below a line that starts with %q", line, sourceMark)
	}
	r := result{source: source, row: words[0], build: build(words[1]), failure: failure}
	for _, word := range words[2:] {
		value, err := strconv.ParseFloat(word, 64)
		if err != nil {
			return r, err
		}
		r.values = append(r.values, value)
	}
	return r, nil
}

// checkResults refuses results that fit no row, since the tables would silently lack them.
func checkResults(tables []table, results []result) error {
	for _, r := range results {
		rows, err := selectRows(tables, []string{r.row})
		if err != nil {
			return err
		}
		if rows[0].name != r.row || r.failure == "" && len(r.values) != len(rows[0].columns) {
			return fmt.Errorf("%q doesn't have a row's name and its %d figures", r, len(rows[0].columns))
		}
	}
	return nil
}
