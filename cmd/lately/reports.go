package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/tools/replay"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/words"
)

// jobProgress gives the text of the progress line of an import, a repair or an erasure.
func jobProgress(job *backfill.Job) string {
	stage, done, total := job.Progress()
	switch stage {
	case backfill.Reading:
		return fmt.Sprintf("reading   %s  of %s", display.ProgressBar(done, total), humanize.IBytes(uint64(total)))
	case backfill.ReadingTopic:
		return "reading   " + words.Count(int(done), "record")
	case backfill.Comparing:
		return "comparing " + display.ProgressBar(done, total)
	default:
		return "sending   " + display.ProgressBar(done, total)
	}
}

// printJobReport sums up an import or a repair. verb says what became of the events that were sent.
func printJobReport(out io.Writer, name string, r backfill.Report, verb string, took time.Duration, dryRun bool) {
	parts := []string{fmt.Sprintf("%s %s in %.1fs", words.Count(r.Saved, "event"), verb, took.Seconds())}
	if dryRun {
		parts[0] = words.Count(r.Saved, "event") + " to send"
	}
	for _, part := range []struct {
		count int
		what  string
	}{
		{r.Earlier, "already saved"}, {r.Erased, "of an erased entity, for which they don't count"}, {r.TooOld, "older than any object keeps"},
		{r.Repeated, "repeated in the file"}, {r.Outside, "left out by the flags"}, {r.Bad, "bad"},
	} {
		if part.count > 0 {
			parts = append(parts, humanize.Comma(int64(part.count))+" "+part.what)
		}
	}
	fmt.Fprintf(out, "%s: %s.\n", name, strings.Join(parts, ", "))
	for _, line := range r.Advice {
		fmt.Fprintln(out, line)
	}
}

// printReplaySummary says what a replay wrote to path.
func printReplaySummary(out io.Writer, path string, s replay.Summary, took time.Duration) {
	fmt.Fprintf(out, "%s: %s from %s in %.1fs", path, words.Count(s.Rows, "row"), words.Count(s.Events, "event"), took.Seconds())
	for _, status := range slices.Sorted(maps.Keys(s.Statuses)) {
		if status != "saved" {
			fmt.Fprintf(out, ", %s %s", humanize.Comma(int64(s.Statuses[status])), status)
		}
	}
	if s.Incomplete > 0 {
		fmt.Fprintf(out, ", %s with an incomplete value", humanize.Comma(int64(s.Incomplete)))
	}
	if s.Bad > 0 {
		fmt.Fprintf(out, "; %s left out", words.Count(s.Bad, "bad row"))
	}
	fmt.Fprintln(out, ".")
	var dropped []string
	for _, status := range slices.Sorted(maps.Keys(s.Dropped)) {
		dropped = append(dropped, humanize.Comma(int64(s.Dropped[status]))+" "+status)
	}
	if len(dropped) > 0 {
		fmt.Fprintf(out, "Of the events without a row, these did not count: %s.\n", strings.Join(dropped, ", "))
	}
	if s.Incomplete > 0 && s.LateStart != "" {
		fmt.Fprintf(out, "%s. If none is missing, give --since with the time at which the export begins.\n", s.LateStart)
	}
	if tooLate := string(api.CodeTooLate); s.Dropped[tooLate]+s.Statuses[tooLate] > 0 {
		fmt.Fprintln(out, "A stream or an import saves events that are too late for a live call. To replay those rules, give --sent.")
	}
}
