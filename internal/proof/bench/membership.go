package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/tools/drain"
)

// changeMembers starts a change after a fifth of the run, and reports on the seconds until it has ended.
func changeMembers(what string, change func(context.Context, *localCluster) error) func(context.Context, *runner) (*report.Summary, error) {
	return func(ctx context.Context, c *runner) (*report.Summary, error) {
		start := (c.Duration / 5).Truncate(time.Second)
		var end time.Duration
		run, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
			ctx, cancel := context.WithDeadline(ctx, p.from.Add(c.Duration+5*time.Minute))
			defer cancel()
			err := p.at(ctx, start, what, func() error { return change(ctx, c.cluster.(*localCluster)) })
			p.mark("every copy is in its place")
			end = time.Since(p.from)
			return err
		})
		if err != nil {
			return nil, err
		}
		checks := run.Main.Measured(run.Main.Checks)
		c.describeExcess("change", checks.Between(start, min(end+time.Second, c.Duration)), checks.Between(0, start))
		c.figures["change_took_s"] = report.Ratio((end - start).Seconds(), 1)
		c.figures["change_without_load_s"] = report.Ratio(max(end-c.Duration, 0).Seconds(), 1)
		return summary, nil
	}
}

func addNode(ctx context.Context, c *localCluster) error {
	node, err := c.Add()
	if err != nil {
		return err
	}
	return c.waitUntilLeading(ctx, c.Processes()[node].Name)
}

func replaceDisk(ctx context.Context, c *localCluster) error {
	if err := c.restartOnEmptyDisk(victim); err != nil {
		return err
	}
	return c.waitUntilLeading(ctx, c.Processes()[victim].Name)
}

func (c *localCluster) restartOnEmptyDisk(node int) error {
	if err := c.Kill(node); err != nil {
		return err
	}
	if err := os.RemoveAll(c.Processes()[node].Data); err != nil {
		return err
	}
	return c.Restart(node)
}

// waitUntilLeading returns once a node leads some shard, and no copy is left to move.
func (c *localCluster) waitUntilLeading(ctx context.Context, name string) error {
	return waitUntilBalanced(ctx, c.Admin(), func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Shards, func(s admin.ShardStatus) bool { return s.Primary == name })
	})
}

// waitUntilBalanced returns once the cluster is healthy, has no copy left to move, and has a status that passes a further test.
// A fresh status costs the nodes some milliseconds, so it asks only as often as an operator would.
func waitUntilBalanced(ctx context.Context, cluster *admin.Client, passes func(*admin.Status) bool) error {
	for last := "none came"; ; {
		probe.SleepUntil(ctx, time.Now().Add(time.Second))
		status, err := cluster.FreshStatus(ctx)
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("waiting for the cluster to be whole: %w; the last status: %s", ctx.Err(), last)
		case err != nil:
			last = err.Error()
		case status.Balanced && status.Condition == admin.Healthy && passes(status):
			return nil
		default:
			last = strings.Join(append([]string{status.Summary}, status.Notes...), " ")
		}
	}
}

func drainDefaults(o *options, given func(string) bool) {
	if !given("nodes") {
		o.Nodes = latelyCopies + 1
	}
}

func drainNode(ctx context.Context, c *localCluster) error {
	names := []string{c.Processes()[victim].Name}
	staying, version, err := drain.Start(ctx, c.Admin(), names)
	if err != nil {
		return err
	}
	return drain.AwaitMoves(ctx, io.Discard, staying, names, version)
}
