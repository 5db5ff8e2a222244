package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
)

// runner makes runs, and keeps their results in a directory.
type runner struct {
	dir, earlier, commit string
	runs                 int
	startFor, timeout    time.Duration
	moreFlags            []string
}

// prepare builds the programs of both checkouts.
func (r *runner) prepare(ctx context.Context) (err error) {
	if r.dir, err = filepath.Abs(r.dir); err != nil {
		return err
	}
	if r.commit == "" {
		if r.commit, err = tool(ctx, "git", "describe", "--always", "--dirty", "--exclude=*"); err != nil {
			return err
		}
	}
	if _, err := tool(ctx, "go", "build", "-o", r.programs(this), "./cmd/lately", "./benchmarks/valkey", "./benchmarks/interfaces"); err != nil {
		return err
	}
	if r.earlier != "" {
		_, err = tool(ctx, "go", "build", "-C", r.earlier, "-o", r.programs(earlier), "./cmd/lately")
	}
	return err
}

func tool(ctx context.Context, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", cmd, err)
	}
	return strings.TrimSpace(string(out)), nil
}

func (r *runner) programs(b build) string { return filepath.Join(r.dir, string(b)) + "/" }

// runMissing goes round the rows, so that a bad spell of the machine spoils one run of several rows, and not all runs of one.
// A run that failed counts as made.
func (r *runner) runMissing(ctx context.Context, out io.Writer, rows []row) (err error) {
	file, err := os.OpenFile(filepath.Join(r.dir, "results"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	results, err := readResults(file.Name())
	if err != nil {
		return err
	}
	source := fmt.Sprintf("commit %s, on %d cores of %s", r.commit, runtime.NumCPU(), probe.ProcessorName())
	if len(r.moreFlags) > 0 {
		source += ", with `" + strings.Join(r.moreFlags, " ") + "`"
	}
	results = slices.DeleteFunc(results, func(made result) bool { return made.source != source })

	heading, began := sourceMark+source+"\n", time.Now()
	for round := range r.runs {
		for _, row := range rows {
			for _, b := range r.builds(row) {
				if made := len(runsOf(results, row, b)); made > round || made > 0 && row.once {
					continue
				}
				if time.Since(began) > r.startFor {
					return nil
				}
				made, err := r.measure(ctx, row, b)
				if err != nil {
					return err
				}
				if _, err := fmt.Fprint(io.MultiWriter(file, out), heading, made, "\n"); err != nil {
					return err
				}
				heading, results = "", append(results, made)
			}
		}
	}
	return nil
}

func (r *runner) builds(row row) []build {
	if r.earlier == "" || row.earlier == notCompared {
		return []build{this}
	}
	return []build{earlier, this}
}

// measure makes one run, and keeps its output. A failure of the run is its result, and no error.
func (r *runner) measure(ctx context.Context, row row, b build) (result, error) {
	scratch, err := os.MkdirTemp(r.dir, "run-")
	if err != nil {
		return result{}, err
	}
	limited, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	output, failure := r.command(limited, row, b, scratch).CombinedOutput()

	made := result{row: row.name, build: b}
	for _, c := range row.columns {
		made.values = append(made.values, c.read(string(output)))
	}
	if failure == nil && !slices.ContainsFunc(made.values, func(value float64) bool { return !math.IsNaN(value) }) {
		failure = errors.New("no figures")
	}
	if failure != nil {
		lines := strings.Split(strings.TrimSpace(string(output)), "\n")
		made.failure = fmt.Sprintf("%v: %.100s", failure, lines[len(lines)-1])
	}
	log := filepath.Join(r.dir, "output", row.name, fmt.Sprint(b, "-", time.Now().UnixMilli()))
	return made, errors.Join(ctx.Err(), os.RemoveAll(scratch), os.MkdirAll(filepath.Dir(log), 0o755), os.WriteFile(log, output, 0o644))
}

func (r *runner) command(ctx context.Context, row row, b build, scratch string) *exec.Cmd {
	programs, flags := r.programs(this), slices.Clone(r.moreFlags)
	switch {
	case b == this:
	case row.earlier == ownBench:
		programs = r.programs(earlier)
	case row.earlier == ownClients:
		flags = append(flags, "--binary", r.programs(earlier)+"lately", "--checkout", r.earlier)
	}
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-c", "exec " + row.command + ` "$@"`, "sh"}, flags...)...)
	cmd.Env = append(os.Environ(), "PATH="+programs+":"+os.Getenv("PATH"), "DIR="+r.dir, "TMPDIR="+scratch)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	return cmd
}
