package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// String lays the report out for a terminal, the verdicts last.
func (r *Report) String() string {
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 3, ' ', 0)
	row := func(format string, args ...any) { _, _ = fmt.Fprintf(table, format+"\n", args...) }

	if len(r.Faults) > 0 {
		total := 0
		row("fault\tcount\tlongest refusal\tlongest catch-up")
		for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
			f := r.Faults[kind]
			total += f.Count
			row("%s\t%d\t%s\t%s", kind, f.Count, seconds(f.Refusal), seconds(f.CatchUp))
		}
		row("all\t%d\t\t\n", total)
	}
	for _, what := range slices.Sorted(maps.Keys(r.Seen)) {
		row("%s\t%d", what, r.Seen[what])
	}
	row("longest refusal of writes\t%s", seconds(r.LongestRefusal))
	row("stalest secondary answer\t%s\n", seconds(r.MostStale))

	for _, v := range r.Verdicts {
		for _, example := range v.Examples {
			row("%s: %s\n", v.Promise, example)
		}
	}
	row("promise\tverdict\tchecks\tviolations")
	for _, v := range r.Verdicts {
		row("%s\t%s\t%d\t%d", v.Promise, v.word(), v.Checked, v.Violations)
	}
	_ = table.Flush() // a strings.Builder can't fail
	return out.String()
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.3fs", d.Seconds()) }
