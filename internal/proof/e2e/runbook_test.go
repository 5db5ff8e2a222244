package e2e

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

var patient = flag.Bool("patient", false, "let the runbooks wait for late events, which takes about 7 minutes")

// runbookDay is "today" in the manual's examples.
var runbookDay = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)

var (
	consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")
	timestamp    = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`)
	// progress matches the lines that a command prints every two seconds, so only on a slow machine.
	progress    = regexp.MustCompile(`(?m)^(.* \[=* *\] +\d+%.*|read [\d.]+ \w?i?B|reading +[\d,]+ records?)\n`)
	measurement = regexp.MustCompile(`in [\d.]+s|\([\d.]+ \w?i?B\)`)
)

// TestTheRunbooks runs the console blocks of each section of these pages on a new cluster, and compares the output.
func TestTheRunbooks(t *testing.T) {
	t.Parallel()
	for _, page := range []string{"first-rule.md", "import.md", "repair.md", "backup.md", "tables.md", "groups.md", "refunds.md"} {
		text, err := os.ReadFile(filepath.Join(root, "docs", page))
		must(t, err)
		if !consoleBlock.Match(text) {
			t.Errorf("%s has no example", page)
		}
		for section := range strings.SplitSeq(string(text), "\n## ") {
			if steps := stepsOf(section); len(steps) > 0 {
				title, _, _ := strings.Cut(section, "\n")
				t.Run(page+"/"+title, func(t *testing.T) {
					t.Parallel()
					r := newRunbook(t)
					for _, s := range steps {
						r.run(s)
					}
				})
			}
		}
	}
}

// step is a line that starts with "$ " or "# ", and the output below it.
type step struct {
	line   string
	output []string
}

func stepsOf(section string) (steps []step) {
	for _, block := range consoleBlock.FindAllStringSubmatch(section, -1) {
		for line := range strings.Lines(strings.TrimSuffix(block[1], "\n")) {
			line = strings.TrimSuffix(line, "\n")
			if strings.HasPrefix(line, "$ ") || strings.HasPrefix(line, "# ") {
				steps = append(steps, step{line: line})
			} else {
				steps[len(steps)-1].output = append(steps[len(steps)-1].output, line)
			}
		}
	}
	return steps
}

// runbook is one section under way.
type runbook struct {
	*cluster // nil until the first command
	t        *testing.T
	dir      string
	shift    time.Duration // from runbookDay to the real day
	// times has the real value of each time that the page takes from the clock, or from a command's output.
	times map[string]string
}

func newRunbook(t *testing.T) *runbook {
	return &runbook{t: t, dir: t.TempDir(), shift: time.Now().Truncate(24 * time.Hour).Sub(runbookDay), times: map[string]string{}}
}

func (r *runbook) startWith(schemaPath string) {
	schema, err := os.ReadFile(schemaPath)
	must(r.t, err)
	r.cluster = start(r.t, dev.Options{Schema: schema})
}

func (r *runbook) realTimes(text string) string {
	return timestamp.ReplaceAllStringFunc(text, func(written string) string {
		if bound, found := r.times[written]; found {
			return bound
		}
		at, err := time.Parse(time.RFC3339, written)
		must(r.t, err)
		return at.Add(r.shift).Format(time.RFC3339Nano)
	})
}

func (r *runbook) run(s step) {
	words, written := strings.Fields(r.realTimes(s.line)), timestamp.FindString(s.line)
	switch {
	case strings.HasPrefix(s.line, "$ cat "):
		must(r.t, os.WriteFile(filepath.Join(r.dir, words[2]), []byte(r.realTimes(strings.Join(s.output, "\n"))+"\n"), 0o600))
	case strings.HasPrefix(s.line, "$ lately dev --schema "):
		r.startWith(filepath.Join(r.dir, words[4]))
	case strings.HasPrefix(s.line, "$ lately "):
		if r.cluster == nil {
			r.startWith(filepath.Join(root, "examples", "history", "schema.yaml"))
		}
		r.runCommand(s, words[2:])
	case strings.HasPrefix(s.line, "# It is "):
		now := time.Now().UTC()
		if sinceMidnight := now.Sub(runbookDay.Add(r.shift)); sinceMidnight < 20*time.Minute || sinceMidnight > 23*time.Hour+40*time.Minute {
			r.t.Skip("this example needs a daily bucket that has been open for a while, and stays open")
		}
		r.times[written] = now.Format(time.RFC3339)
	case strings.HasPrefix(s.line, "# Wait until "):
		if !*patient {
			r.t.Skip("passed so far; the rest needs -patient")
		}
		until, err := time.Parse(time.RFC3339, r.realTimes(written))
		must(r.t, err)
		time.Sleep(time.Until(until))
	case strings.HasPrefix(s.line, "# The cluster is lost"):
		must(r.t, r.Destroy())
		r.cluster = start(r.t, dev.Options{NoInit: true})
	default:
		r.t.Fatalf("can't run %q", s.line)
	}
}

// runCommand expects a failure if the page shows an error. A last line of "..." stands for the rest of the output.
func (r *runbook) runCommand(s step, args []string) {
	cmd := r.command(args...)
	cmd.Dir = r.dir
	out, err := cmd.CombinedOutput()
	got, want := strings.TrimSpace(progress.ReplaceAllString(string(out), "")), strings.Join(s.output, "\n")
	want, abridged := strings.CutSuffix(want, "\n...")
	// White space is ignored, so that a page can wrap long lines.
	pattern := func(text string) string {
		return strings.Join(strings.Fields(measurement.ReplaceAllString(timestamp.ReplaceAllString(text, "TIME"), "")), " ")
	}
	matches := pattern(got) == pattern(want) || abridged && strings.HasPrefix(pattern(got), pattern(want))
	if fails := strings.Contains("\n"+want, "\nlately: "); !matches || fails != (err != nil) {
		r.t.Fatalf("%s\ngave error %v and\n%s\nbut the page has\n%s", s.line, err, got, want)
	}
	printed := timestamp.FindAllString(got, -1)
	for i, written := range timestamp.FindAllString(want, -1) {
		r.times[written] = printed[i]
	}
}
