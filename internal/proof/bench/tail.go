package bench

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
)

// tailDefaults keeps the nodes from checkpointing. The tail is all live events,
// whose IDs must be remembered, so it stands in for the history.
func tailDefaults(o *options, given func(string) bool) {
	o.NodeArgs = append([]string{fmt.Sprintf("--log-tail=%.0f", 8*o.TailMB*1e6)}, o.NodeArgs...)
	if !given("history") {
		o.History = 0
	}
}

// longestFill bounds a step of fillTail, in seconds, so that a slow step doesn't make the next overshoot.
const longestFill = 15

// fillTail sends judged traffic until the victim has --tail-mb of log since its last checkpoint.
func (c *runner) fillTail(ctx context.Context) error {
	defer func(t traffic) { c.traffic = t }(c.traffic)
	c.ChecksPerSec, c.Warmup, c.Duration = c.FillRate, 0, 2*time.Second
	addr, wanted := c.cluster.Endpoint().Addrs[victim], c.TailMB*1e6
	for tail := 0.0; tail < wanted; {
		if _, _, err := c.measure(ctx, nil); err != nil {
			return err
		}
		reading := c.cluster.Read(ctx)[addr]
		perSecond := (reading.LogTailBytes - tail) / c.Duration.Seconds()
		tail = reading.LogTailBytes
		if perSecond <= 0 {
			return fmt.Errorf("the log's tail stopped growing at %.0f MB, after %.0f checkpoints", tail/1e6, reading.Checkpoints)
		}
		fmt.Fprintf(c.out, "the log's tail is %.0f MB\n", tail/1e6)
		c.Duration = time.Duration(min(max((wanted-tail)/perSecond+1, 1), longestFill)) * time.Second
		c.figures["tail_mb"], c.figures["checkpoints_before"] = report.Ratio(tail, 1e6), reading.Checkpoints
	}
	return nil
}

// afterTail runs the usual load, and acts a fifth into it.
func (c *runner) afterTail(ctx context.Context, what string, act func(context.Context, *phase) error) (*report.Summary, error) {
	run, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
		return p.at(ctx, c.Duration/5, what, func() error { return act(ctx, p) })
	})
	if err == nil {
		c.describeOutage(run.Main, c.Duration/5, c.Duration)
	}
	return summary, err
}

func longTail(ctx context.Context, c *runner) (*report.Summary, error) {
	if err := c.fillTail(ctx); err != nil {
		return nil, err
	}
	return c.afterTail(ctx, "n1 killed", func(context.Context, *phase) error { return kill.do(c.cluster.(*localCluster)) })
}

// lagging is n3.
const lagging = 2

func (c *runner) stopLaggingNode(stop func(*localCluster) error) error {
	if c.Nodes != latelyCopies {
		return fmt.Errorf("%s needs --nodes 3, so that every shard has a copy on the lagging node", c.Scenario)
	}
	return stop(c.cluster.(*localCluster))
}

func killLaggingNode(c *runner) error {
	return c.stopLaggingNode(func(cluster *localCluster) error { return cluster.Kill(lagging) })
}

// allStateLagging starts that node again as the victim dies. Commits need it while it fetches every shard.
func allStateLagging(ctx context.Context, c *runner) (*report.Summary, error) {
	cluster := c.cluster.(*localCluster)
	return c.afterTail(ctx, "n1 killed, n3 started", func(context.Context, *phase) error {
		return errors.Join(cluster.Kill(victim), cluster.Restart(lagging))
	})
}

// longTailLagging freezes a node while the tail is written, and thaws it as the
// victim dies. Commits need it while it catches up.
func longTailLagging(ctx context.Context, c *runner) (*report.Summary, error) {
	if err := c.stopLaggingNode(func(cluster *localCluster) error { return cluster.Signal(lagging, syscall.SIGSTOP) }); err != nil {
		return nil, err
	}
	if err := c.fillTail(ctx); err != nil {
		return nil, err
	}
	cluster := c.cluster.(*localCluster)
	return c.afterTail(ctx, "n1 killed, n3 thawed", func(context.Context, *phase) error {
		return errors.Join(cluster.Kill(victim), cluster.Signal(lagging, syscall.SIGCONT))
	})
}

func longTailRestart(ctx context.Context, c *runner) (*report.Summary, error) {
	if err := c.fillTail(ctx); err != nil {
		return nil, err
	}
	return c.afterTail(ctx, "n1 killed and restarted", func(ctx context.Context, p *phase) error {
		if err := kill.do(c.cluster.(*localCluster)); err != nil {
			return err
		}
		return c.timeReturn(ctx, p, victim, kill.undo)
	})
}
