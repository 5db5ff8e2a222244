package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	_ "time/tzdata" // --time-zone works on machines without a zone database

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/importer"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

// shownBadRows keeps a file in the wrong form from flooding a terminal.
const shownBadRows = 1000

type importCommand struct {
	conn                          *connection
	options                       importer.Options
	before, since, zone, rejectTo string

	rejects *bufio.Writer
	header  string // the last one written to rejects
	bad     int
}

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load history from JSON Lines or CSV",
		Long: `Loads events of any age from JSON Lines or CSV files, plain or gzipped; "-" is
standard input. Bad rows are reported by line, and the good ones are loaded.

Nothing counts twice if an import is killed and run again, or if the file is
imported again after bad rows were corrected or new ones were appended.`,
		Example: `  lately import history.jsonl
  lately import --before 2027-01-05T09:00:00Z --rename created_at=time --time-zone UTC export.csv
  lately import --only card.countries history.jsonl.gz`,
		Args: cobra.MinimumNArgs(1),
	}
	c := &importCommand{conn: addConnectionFlags(cmd)}
	cmd.RunE = c.run
	flags := cmd.Flags()
	flags.StringVar(&c.before, "before", "", "take only events before this `TIME`, when live traffic began (default now)")
	flags.StringSliceVar(&c.options.Only, "only", nil, "fill only this new `OBJECT` (card.merchants), and mark it complete")
	flags.StringVar(&c.since, "since", "", "with --only: the files reach back only to this `TIME`, so longer windows stay incomplete")
	flags.BoolVar(&c.options.UniqueIDs, "unique-ids", false, "save memory: no event in the files also arrives another way, so don't remember the IDs")
	flags.StringToStringVar(&c.options.Rename, "rename", nil, "CSV: read a column as a field, `COLUMN=FIELD`")
	flags.StringVar(&c.zone, "time-zone", "", "CSV: the `ZONE` of times without an offset (UTC, Europe/Paris)")
	flags.StringVar(&c.rejectTo, "rejects", "", "copy the bad rows to this new `FILE`, to correct and import")
	flags.BoolVar(&c.options.DryRun, "dry-run", false, "check the rows, and send nothing")
	flags.BoolVar(&c.options.Disjoint, "disjoint", false, "the files share no event with earlier imports or each other, though their periods overlap")
	flags.BoolVar(&c.options.Force, "force", false, "send rows even if an earlier import may have counted them")
	return cmd
}

func (c *importCommand) run(cmd *cobra.Command, paths []string) (err error) {
	ctx := cmd.Context()
	since, err := c.parseFlags()
	if err != nil {
		return err
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil && path != "-" {
			return err
		}
	}
	client, err := c.conn.dial(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	if c.options.Only, err = importer.ObjectNames(client.Schema(), c.options.Only); err != nil {
		return err
	}
	if c.rejectTo != "" {
		file, openErr := os.OpenFile(c.rejectTo, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if openErr != nil {
			return fmt.Errorf("--rejects: %w", openErr)
		}
		c.rejects = bufio.NewWriter(file)
		defer func() { err = errors.Join(err, c.rejects.Flush(), file.Close()) }()
	}

	good := 0
	for _, path := range paths {
		summary, err := c.importFile(cmd, client, path)
		if ctx.Err() != nil {
			return errors.New("interrupted: run the same command again to finish; nothing will count twice")
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		good += summary.Saved + summary.Earlier
	}
	only := strings.Join(c.options.Only, ", ")
	switch {
	case c.bad > 0 && only != "":
		return fmt.Errorf("%s, so %s is not marked complete; correct or delete them, and import again", countOf(c.bad, "bad row"), only)
	case c.bad > 0:
		return fmt.Errorf("%s; correct the file and import it again: only the new rows will count", countOf(c.bad, "bad row"))
	case only == "" || c.options.DryRun:
		return nil
	case good == 0:
		return fmt.Errorf("there were no events, so %s is not marked complete", only)
	}
	filling, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := client.MarkFilled(filling, c.options.Only, since); err != nil {
		return fmt.Errorf("marking %s complete (run the same command again): %w", only, err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Marked %s complete.\n", only)
	return nil
}

func (c *importCommand) parseFlags() (since time.Time, err error) {
	if c.options.Before, err = optionalTime("--before", c.before); err != nil {
		return since, err
	}
	if c.zone != "" {
		if c.options.TimeZone, err = time.LoadLocation(c.zone); err != nil {
			return since, fmt.Errorf("--time-zone: %w", err)
		}
	}
	if c.since != "" && len(c.options.Only) == 0 {
		return since, errors.New("--since goes with --only")
	}
	return optionalTime("--since", c.since)
}

func optionalTime(flag, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	t, err := api.ParseTime(text)
	if err != nil {
		return t, fmt.Errorf("%s: %w", flag, err)
	}
	return t, nil
}

func (c *importCommand) importFile(cmd *cobra.Command, client *transport.Client, path string) (summary importer.Summary, err error) {
	file := os.Stdin
	if path == "-" {
		path = "stdin"
	} else if file, err = os.Open(path); err != nil {
		return summary, err
	}
	defer file.Close()
	source, release, err := importer.Open(path, file)
	if err != nil {
		return summary, err
	}
	defer release()
	catalog, err := c.conn.adminOfAll(cmd.Context())
	if err != nil {
		return summary, err
	}
	defer catalog.Close()

	var line *progressLine
	options := c.options
	options.OnNote = func(note string) { line.printf("%s: note: %s\n", path, note) }
	options.OnBadRow = func(row importer.BadRow) { c.reportBadRow(line, path, row) }
	job := importer.New(client, catalog, source, options)
	started := time.Now()
	line = showProgress(cmd.ErrOrStderr(), describeImport(job))
	summary, err = job.Run(cmd.Context())
	line.stop()
	if err == nil {
		printImportSummary(cmd.OutOrStdout(), path, summary, options.DryRun, time.Since(started))
	}
	return summary, err
}

func (c *importCommand) reportBadRow(line *progressLine, path string, row importer.BadRow) {
	switch c.bad++; {
	case c.bad <= shownBadRows:
		line.printf("%s: line %d: %s\n", path, row.Line, row.Cause)
	case c.bad == shownBadRows+1:
		line.printf("%s: further bad rows are only counted; --rejects FILE keeps them all\n", path)
	}
	if c.rejects == nil {
		return
	}
	if row.Header != c.header {
		c.header = row.Header
		fmt.Fprint(c.rejects, row.Header)
	}
	fmt.Fprintln(c.rejects, strings.TrimRight(row.Text, "\r\n")) // Flush reports a failure
}

func describeImport(job *importer.Import) func() string {
	sendingSince := time.Now()
	return func() string {
		p := job.Progress()
		if !p.Sending {
			sendingSince = time.Now()
			return fmt.Sprintf("checking %s  of %s", progressBar(p.Done, p.Total), humanize.IBytes(uint64(p.Total)))
		}
		text := fmt.Sprintf("sending  %s  %s events", progressBar(p.Done, p.Total), humanize.Comma(p.Done))
		if rate := float64(p.Done) / time.Since(sendingSince).Seconds(); rate > 0 {
			text += fmt.Sprintf(", %s to go", time.Duration(float64(p.Total-p.Done)/rate)*time.Second)
		}
		return text
	}
}

func printImportSummary(out io.Writer, path string, s importer.Summary, dryRun bool, took time.Duration) {
	parts := []string{fmt.Sprintf("%s saved in %.1fs", countOf(s.Saved, "event"), took.Seconds())}
	if dryRun {
		parts[0] = countOf(s.Saved, "event") + " to send"
	}
	for _, part := range []struct {
		count int
		what  string
	}{{s.Earlier, "already saved"}, {s.Repeated, "repeated in the file"}, {s.CutOff, "at or after --before"}, {s.Bad, "bad"}} {
		if part.count > 0 {
			parts = append(parts, humanize.Comma(int64(part.count))+" "+part.what)
		}
	}
	fmt.Fprintf(out, "%s: %s.\n", path, strings.Join(parts, ", "))
}

// countOf gives "1 event" or "12,000 events".
func countOf(n int, noun string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(n, noun, "")
}
