package bench

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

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
	// To all others, a zone whose processes are frozen is one that is cut off. Proxies for a fleet's connections would cost more than the fleet.
	freezeZone = fault{
		name: "frozen with its zone",
		do:   func(c *localCluster) error { return c.signalZone(syscall.SIGSTOP) },
		undo: func(c *localCluster) error { return c.signalZone(syscall.SIGCONT) },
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

// zones is how many a cluster has with Setup.Zoned. Nodes take them in turn.
const zones = 3

// signalZone signals all nodes of the victim's zone at once.
func (c *localCluster) signalZone(signal syscall.Signal) error {
	var group errgroup.Group
	for node := victim; node < len(c.Addrs()); node += zones {
		group.Go(func() error { return c.Signal(node, signal) })
	}
	return group.Wait()
}

// afterFault is the time for which a fault's failed checks are counted. It covers the election and the writes that waited for it.
const afterFault = 2 * time.Second

// failover has the node fail after a fifth of the run, and return after half. The fault comes a little into a second, so that
// the checks which it catches on their way count in that second too.
func failover(f fault) func(context.Context, *runner) (*report.Summary, error) {
	return func(ctx context.Context, c *runner) (*report.Summary, error) {
		cluster := c.cluster.(*localCluster)
		failAt, returnAt := (c.Duration / 5).Truncate(time.Second), (c.Duration / 2).Truncate(time.Second)
		run, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
			if err := p.at(ctx, failAt+100*time.Millisecond, "n1 "+f.name, func() error { return f.do(cluster) }); err != nil {
				return err
			}
			return p.at(ctx, returnAt, "n1 returns", func() error { return c.timeReturn(ctx, p, victim, f.undo) })
		})
		if err != nil {
			return nil, err
		}
		c.describeOutage(run.Main, failAt, returnAt)
		checks := run.Main.Measured(run.Main.Checks)
		quiet, back := checks.Between(0, failAt), checks.Between(returnAt, c.Duration)
		c.describeExcess("2s_after_fault", checks.Between(failAt, failAt+afterFault), quiet)
		c.describeExcess("return", back, quiet)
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
	if err := cluster.waitUntilCaughtUp(ctx, node); err != nil {
		return err
	}
	p.mark(cluster.Processes()[node].Name + " caught up")
	c.figures["caught_up_s"] = max(c.figures["caught_up_s"], report.Ratio(time.Since(start).Seconds(), 1))
	return nil
}

func (c *localCluster) waitUntilCaughtUp(ctx context.Context, node int) error {
	process := c.Processes()[node]
	for start := time.Now(); !c.processes.Ready(ctx, process.HTTP); {
		if !c.Running(node) || time.Since(start) > 5*time.Minute {
			return fmt.Errorf("%s didn't come back:\n%s", process.Name, process.LogTail())
		}
		probe.SleepUntil(ctx, time.Now().Add(20*time.Millisecond))
		if ctx.Err() != nil {
			return fmt.Errorf("waiting for %s to catch up: %w", process.Name, ctx.Err())
		}
	}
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
