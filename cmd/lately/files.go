package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// shownBadRows keeps a file in the wrong form from flooding a terminal.
const shownBadRows = 1000

const forceUsage = "trust the files where they contradict the cluster; run without it first, to see how they do"

// jobGarbagePercent keeps a job's garbage small beside its large buffers, which Go's default would double.
const jobGarbagePercent = 30

// fileCommand is what import and repair share: files of events go to a cluster.
type fileCommand struct {
	conn     *connection
	options  backfill.Options
	topics   topicFlags
	rejectTo string
	fills    bool // the extend right is enough

	schema  *schema.Schema
	written time.Time // when the newest file was last written
	line    *display.ProgressLine
	rejects *bufio.Writer
	header  string // the last one written to rejects
	bad     int
}

func addFileFlags(cmd *cobra.Command) *fileCommand {
	c := &fileCommand{conn: addConnectionFlags(cmd)}
	flags := cmd.Flags()
	addSection(flags, mappingSection, c.options.Mapping.AddFlags)
	flags.BoolVar(&c.options.SkipBadRows, "skip-bad-rows", false, "load the good rows although others are bad")
	flags.StringVar(&c.rejectTo, "rejects", "", "copy the bad rows to this new `FILE`")
	flags.BoolVar(&c.options.DryRun, "dry-run", false, "check the rows, show the first few as they would be saved, and change nothing")
	return c
}

// run opens the files, has work do the job, and reports on it. verb says what becomes of an event.
func (c *fileCommand) run(cmd *cobra.Command, paths []string, verb string, work func(context.Context, *backfill.Job) (backfill.Report, error)) (err error) {
	ctx := cmd.Context()
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(jobGarbagePercent))
	}
	sources, written, release, err := openSources(paths)
	defer release()
	if err != nil {
		return err
	}
	c.written = written
	if err := c.topics.addTo(&c.options, paths); err != nil {
		return err
	}
	client, err := c.conn.dial(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	catalog, err := c.conn.adminWithFailover(ctx)
	if err != nil {
		return err
	}
	defer catalog.Close()
	if err := c.checkRights(ctx, catalog); err != nil {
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

	c.schema = client.Schema()
	c.options.OnBadRow = c.reportBadRow
	c.options.OnNote = func(file, note string) { c.line.Printf("%s: note: %s\n", file, note) }
	c.options.OnEvent = func(event string) { fmt.Fprintln(cmd.OutOrStdout(), event) }
	job, started := backfill.NewJob(client, catalog, sources, c.options), time.Now()
	noted := map[string]bool{}
	c.line = display.ShowProgress(cmd.ErrOrStderr(), func() string {
		if failure := client.DialFailure(); failure != nil && !noted[failure.Message] {
			noted[failure.Message] = true
			return fmt.Sprintf("note: can't connect to %s\n%s", failure.Message, jobProgress(job))
		}
		return jobProgress(job)
	})
	report, err := work(ctx, job)
	c.line.Stop()
	if ctx.Err() != nil {
		return errors.New("interrupted: run the same command again to finish; nothing will count twice")
	}
	if err == nil || len(report.Advice) > 0 {
		printJobReport(cmd.OutOrStdout(), job.Name(), report, verb, time.Since(started), c.options.DryRun)
	}
	return err
}

// checkRights refuses a job that the nodes would refuse only once it had left a note of its beginning.
func (c *fileCommand) checkRights(ctx context.Context, cluster *admin.Client) error {
	rights, err := askRights(ctx, cluster)
	if err != nil {
		return err
	}
	if c.options.OnlyExtends = !rights.Has(wire.RightAdmin); c.options.OnlyExtends && (!c.fills || !rights.Has(wire.RightExtend)) {
		return api.Errorf(api.CodeForbidden, "the token lacks the admin right; the extend right is enough only for lately import --only")
	}
	return nil
}

func askRights(ctx context.Context, cluster *admin.Client) (wire.Rights, error) {
	var token shardmap.Token
	err := retry.Within(ctx, callTimeout, func(ctx context.Context) error { return cluster.Call(ctx, http.MethodGet, "/v1/token", nil, &token) })
	return security.RightsOf(token), err
}

// openSources also returns when the newest file was written. Call release even after an error.
func openSources(paths []string) (sources []ingest.Source, written time.Time, release func(), err error) {
	var closers []func()
	var opened []os.FileInfo
	release = func() {
		for _, closer := range closers {
			closer()
		}
	}
	for _, path := range paths {
		file := os.Stdin
		if path == "-" {
			path = "stdin"
		} else {
			file, err = os.Open(path)
			if err != nil {
				return nil, written, release, err
			}
		}
		closers = append(closers, func() { _ = file.Close() }) // it was only read
		source, releaseSource, err := ingest.Open(path, file)
		if err != nil {
			return nil, written, release, err
		}
		info, err := file.Stat()
		sources, closers = append(sources, source), append(closers, releaseSource)
		if err != nil {
			return nil, written, release, err
		}
		if i := slices.IndexFunc(opened, func(other os.FileInfo) bool { return os.SameFile(info, other) }); i >= 0 {
			return nil, written, release, fmt.Errorf("%s and %s are the same file: name it once", sources[i].Name, path)
		}
		opened = append(opened, info)
		if info.ModTime().After(written) {
			written = info.ModTime()
		}
	}
	return sources, written, release, nil
}

func (c *fileCommand) reportBadRow(row backfill.BadRow) {
	c.bad++
	switch {
	case c.bad <= shownBadRows && row.IsRecord:
		c.line.Printf("%s: offset %d: %s\n", row.File, row.Line, row.Cause)
	case c.bad <= shownBadRows:
		c.line.Printf("%s: line %d: %s\n", row.File, row.Line, row.Cause)
	case c.bad == shownBadRows+1:
		c.line.Printf("%s: further bad rows are only counted; --rejects FILE keeps them all\n", row.File)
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
