package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	benchmark "github.com/latelydb/lately/internal/proof/bench"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func defaultTables() []table {
	var m machine
	m.addFlags(pflag.NewFlagSet("", pflag.ContinueOnError))
	return m.tables()
}

func TestTheBenchmarkTakesEveryRowsFlags(t *testing.T) {
	rows, err := selectRows(defaultTables(), nil)
	must(t, err)
	for _, r := range rows {
		if flags, found := strings.CutPrefix(r.command, "lately bench "); found {
			if err := benchmark.Command(nil, nil).ParseFlags(strings.Fields(flags)); err != nil {
				t.Errorf("%s: %v", r.name, err)
			}
		}
	}
}

func TestEveryTableHasOnePlaceInTheManual(t *testing.T) {
	var manual []byte
	for _, page := range pages {
		text, err := os.ReadFile(filepath.Join("../..", page))
		must(t, err)
		manual = append(manual, text...)
	}
	for _, table := range defaultTables() {
		if places := len(table.place().FindAll(manual, -1)); places != 1 {
			t.Errorf("%s has %d places", table.name, places)
		}
	}
}

func TestRunsAlternateAndResume(t *testing.T) {
	rows := newTable("t", "", []column{{read: field("a")}},
		row{name: "both", command: `echo '{"a": 1234.5}'`, earlier: ownBench},
		row{name: "once", command: `echo '{"a": 1000000000}'`, once: true},
		row{name: "wrong", command: `sh -c 'echo {\"a\": 1}; echo an answer was wrong; exit 1'`},
	).rows
	const both, wrong = "t/both earlier 1230\nt/both this 1230\n", "t/wrong this failed: exit status 1: an answer was wrong\n"
	r := runner{dir: t.TempDir(), earlier: "elsewhere", commit: "c1", startFor: time.Hour, timeout: time.Hour}
	for _, step := range []struct {
		runs int
		want string
	}{{1, both + "t/once this +Inf\n" + wrong}, {2, both + wrong}, {2, ""}} {
		var out strings.Builder
		r.runs = step.runs
		must(t, r.runMissing(t.Context(), &out, rows))
		if _, got, _ := strings.Cut(out.String(), "\n"); got != step.want {
			t.Errorf("with %d runs, it made\n%swant\n%s", step.runs, got, step.want)
		}
	}
}

func TestTheManualGetsMediansWorstRunsAndFailures(t *testing.T) {
	columns := []column{{title: "rate", higherIsBetter: true}, {title: "wait"}}
	tables := []table{newTable("t", "", columns, row{name: "r", label: "a row"})}
	file, page := filepath.Join(t.TempDir(), "results"), filepath.Join(t.TempDir(), "page.md")
	must(t, os.WriteFile(file, []byte("# here\nt/r this 3000 1\nt/r earlier 1 1\nt/r this 1000 +Inf\n# there\nt/r this 2000 2.5\nt/r this failed: why\n"), 0o600))
	must(t, os.WriteFile(page, []byte("above\n<!-- figures t -->\nstale\n<!-- end -->\nbelow"), 0o600))
	results, err := readResults(file)
	must(t, err)
	must(t, checkResults(tables, results))
	must(t, rewritePages(tables, results, page))
	got, err := os.ReadFile(page)
	must(t, err)
	const want = "above\n<!-- figures t -->\n|  | rate | wait | runs |\n| --- | --- | --- | --- |\n| a row | 2,000 (1,000) | 2.5 (∞) | 3 |\n" +
		"| a row, in the release before | 1 | 1 | 1 |\n\n" +
		"From here; there.\n**A run failed, and is left out:** `t/r this failed: why`\n<!-- end -->\nbelow"
	if string(got) != want {
		t.Errorf("the page is\n%s\nwant\n%s", got, want)
	}
	for _, stray := range []result{{row: "t/other", values: []float64{1, 2}}, {row: "t/r", values: []float64{1}}} {
		if checkResults(tables, []result{stray}) == nil {
			t.Errorf("%q is accepted", stray)
		}
	}
}
