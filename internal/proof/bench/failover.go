package bench

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
)

// victim is the node that fails. Like every node, it is the primary of some shards.
const victim = 0

// fault is a way for a node to fail, and to return.
type fault struct {
	name     string
	do, undo func(*localCluster) error
}

var (
	kill = fault{
		name: "killed",
		do:   func(c *localCluster) error { return c.Kill(victim) },
		undo: func(c *localCluster) error { return c.Restart(victim) },
	}
	freeze = fault{
		name: "frozen",
		do:   func(c *localCluster) error { return c.Signal(victim, syscall.SIGSTOP) },
		undo: func(c *localCluster) error { return c.Signal(victim, syscall.SIGCONT) },
	}
	cut = fault{
		name: "cut off",
		do: func(c *localCluster) error {
			const clients = -1
			for other := clients; other < len(c.Addrs()); other++ {
				c.network.Cut(victim, other)
				c.network.Cut(other, victim)
			}
			return nil
		},
		undo: func(c *localCluster) error {
			c.network.Heal(false)
			return nil
		},
	}
)

// failover has the node fail after a fifth of the run, and return after half.
func failover(f fault) func(context.Context, *runner) (*report.Summary, error) {
	return func(ctx context.Context, c *runner) (*report.Summary, error) {
		cluster := c.cluster.(*localCluster)
		failAt, returnAt := c.Duration/5, c.Duration/2
		run, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
			if err := p.at(ctx, failAt, "n1 "+f.name, func() error { return f.do(cluster) }); err != nil {
				return err
			}
			return p.at(ctx, returnAt, "n1 returns", func() error { return c.timeReturn(ctx, p, victim, f.undo) })
		})
		if err != nil {
			return nil, err
		}
		c.describeOutage(run.Main, failAt, returnAt)
		back := run.Main.Measured(run.Main.Checks).Slice(int(returnAt/time.Second), int(c.Duration/time.Second))
		c.figures["return_worst_second_p99_ms"] = float64(back.Worst(0.99))
		c.figures["return_worst_second_failed_share"] = back.WorstFailedShare()
		return summary, nil
	}
}

// describeOutage gives the figures of the time in which a node was away. No write
// fails within the client's timeout, so the longest wait is the time for which they were refused.
func (c *runner) describeOutage(part *report.Part, from, to time.Duration) {
	first, end := int(from/time.Second)-1, int(to/time.Second)
	c.figures["writes_resume_ms"] = float64(part.Measured(part.Acks).Slice(first, end).Worst(1))
	checks := part.Measured(part.Checks).Slice(first, end)
	c.figures["outage_worst_second_p99_ms"] = float64(checks.Worst(0.99))
	c.figures["outage_worst_second_failed_share"] = checks.WorstFailedShare()
	c.figures["outage_failed_checks"] = float64(checks.Total().Failed())
}

// timeReturn brings a node back, and notes how long it took to catch up.
func (c *runner) timeReturn(ctx context.Context, p *phase, node int, bringBack func(*localCluster) error) error {
	cluster := c.cluster.(*localCluster)
	start := time.Now()
	if err := bringBack(cluster); err != nil {
		return err
	}
	process := cluster.Processes()[node]
	for !cluster.processes.Ready(ctx, process.HTTP) {
		if !cluster.Running(node) || time.Since(start) > 5*time.Minute {
			return fmt.Errorf("%s didn't come back:\n%s", process.Name, process.LogTail())
		}
		probe.SleepUntil(ctx, time.Now().Add(20*time.Millisecond))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	p.mark(process.Name + " caught up")
	c.figures["caught_up_s"] = max(c.figures["caught_up_s"], report.Ratio(time.Since(start).Seconds(), 1))
	return nil
}

// plannedRestarts spreads the restarts over the run. Each waits for the one before.
func plannedRestarts(ctx context.Context, c *runner) (*report.Summary, error) {
	cluster := c.cluster.(*localCluster)
	_, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
		for node, process := range cluster.Processes() {
			at := c.Duration * time.Duration(4*node+1) / time.Duration(4*c.Nodes)
			if err := p.at(ctx, at, process.Name+" stops", func() error { return cluster.Signal(node, syscall.SIGTERM) }); err != nil {
				return err
			}
			if err := cluster.Wait(ctx, node); err != nil {
				return fmt.Errorf("stopping %s: %w", process.Name, err)
			}
			if err := c.timeReturn(ctx, p, node, func(cluster *localCluster) error { return cluster.Restart(node) }); err != nil {
				return err
			}
		}
		if time.Since(p.from) > c.Duration {
			return errors.New("the restarts outlasted the load: raise --duration")
		}
		return nil
	})
	return summary, err
}
