package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// trial is one measurement, with its files and its cluster.
type trial struct {
	*input
	binary, checkout, dir string

	cluster *dev.Cluster
	client  *lately.Client
}

func (t *trial) path(name string) string { return filepath.Join(t.dir, name) }

func (t *trial) startCluster(ctx context.Context) (err error) {
	t.cluster, err = dev.Start(ctx, dev.Options{Binary: t.binary, Schema: t.schema()})
	if err != nil {
		return err
	}
	if err := t.cluster.WaitAtRest(ctx); err != nil {
		return err
	}
	t.client, err = lately.Dial(ctx, lately.Config{Addrs: t.cluster.Addrs(), Timeout: 30 * time.Second})
	return err
}

// lately prepares a command for the cluster.
func (t *trial) lately(ctx context.Context, args ...string) *exec.Cmd {
	cmd := t.cluster.Command(ctx, append(args, "--addr", t.cluster.Addrs()[0])...)
	cmd.Stderr = os.Stderr
	return cmd
}

// saved returns how many events the cluster counts. Each has one depot.
func (t *trial) saved(ctx context.Context) (events int, err error) {
	var check lately.Check
	for depot := range uint64(depots) {
		check.Questions = append(check.Questions, lately.Question{Entity: "depot", Key: t.key(depot), Object: "scans", Window: 24 * time.Hour})
	}
	result, err := t.client.Check(ctx, check)
	for _, answer := range result.Answers {
		events += int(answer.Value)
	}
	return events, err
}

// throughput describes a command that has ended, and fails unless it handled every event once.
func (t *trial) throughput(cmd *exec.Cmd, took time.Duration, handled, want int) (figures, error) {
	if handled != want {
		return nil, fmt.Errorf("the result has %d events, not %d", handled, want)
	}
	state, events := cmd.ProcessState, float64(t.events)
	return figures{
		"took_s":       took.Seconds(),
		"events_per_s": events / took.Seconds(),
		"event_cpu_us": float64((state.UserTime() + state.SystemTime()).Microseconds()) / events,
		"memory_mib":   float64(state.SysUsage().(*syscall.Rusage).Maxrss) / 1024,
	}, nil
}

func (t *trial) close() (err error) {
	if t.client != nil {
		err = t.client.Close()
	}
	if t.cluster != nil {
		err = errors.Join(err, t.cluster.Destroy())
	}
	return errors.Join(err, os.RemoveAll(t.dir))
}
