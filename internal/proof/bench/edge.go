package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/workload"
)

// The stretches that are compared: before the edge, and from it on.
const (
	beforeEdge = 30 * time.Second
	afterEdge  = 130 * time.Second
)

func edgeDefaults(o *options, _ func(string) bool) { o.BotAfter = 0 }

func expiredDefaults(o *options, given func(string) bool) {
	o.BotAfter, o.History = 0, 0
	if !given("warmup") {
		o.Warmup = 0
	}
}

// loadEdge imports events that all leave their 24-hour windows at the time it returns.
func (c *runner) loadEdge(ctx context.Context) (time.Time, error) {
	// A window's start is rounded down to the minute, so it passes a bucket as a minute begins.
	edge := time.Now().Add(c.EdgeAfter + time.Minute).Truncate(time.Minute)
	burst := workload.History{
		Seed: c.Seed, Events: (c.EdgeItems + workload.ItemsPerEdgeEvent - 1) / workload.ItemsPerEdgeEvent,
		End: edge.Add(-24 * time.Hour), Span: time.Second, RememberIDs: true,
	}
	c.botLedger = filepath.Join(c.dir, "edge-ledger")
	before := c.cluster.Read(ctx).Levels()
	if _, err := loadHistory(ctx, c.out, c.target, c.cluster.Endpoint(), workload.Edge(c.Seed), burst, 0, 1, c.botLedger); err != nil {
		return edge, err
	}
	after := c.cluster.Read(ctx).Levels()
	c.figures["edge_mib"] = report.Ratio(after.StateBytes-before.StateBytes, 1<<20)
	c.figures["edge_ids"] = report.Ratio(after.IDs-before.IDs, latelyCopies)
	fmt.Fprintf(c.out, "they expire in %v\n", time.Until(edge).Round(time.Second))
	return edge, nil
}

// windowEdge ignores --duration: the load runs until afterEdge past the edge.
func windowEdge(ctx context.Context, c *runner) (*report.Summary, error) {
	edge, err := c.loadEdge(ctx)
	if err != nil {
		return nil, err
	}
	c.Duration = (time.Until(edge) + afterEdge).Truncate(time.Second)
	var second int // of the edge
	run, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
		if edge.Sub(p.from) < beforeEdge {
			return fmt.Errorf("loading left less than %v before the edge: raise --edge-after", beforeEdge)
		}
		second = int(edge.Sub(p.from) / time.Second)
		return p.at(ctx, edge.Sub(p.from), "the edge", func() error { return nil })
	})
	if err != nil {
		return nil, err
	}
	first, checks := second-int(beforeEdge/time.Second), run.Main.Measured(run.Main.Checks)
	c.figures["edge_worst_second_p99_ms"] = float64(checks.Slice(second, len(checks)).Worst(0.99))
	if u := run.Main.Servers; len(u.CoresUsed) == len(checks) {
		usual := slices.Sorted(slices.Values(u.CoresUsed[:second]))[second/2]
		c.figures["edge_worst_cpu_ratio"] = report.Ratio(slices.Max(u.CoresUsed[second:]), usual)
		c.figures["before_worst_cpu_ratio"] = report.Ratio(slices.Max(u.CoresUsed[first:second]), usual)
		c.figures["edge_resident_rise_mib"] = slices.Max(u.ResidentMiB[second:]) - u.ResidentMiB[second-1]
		c.figures["edge_freed_in_2m_mib"] = u.StateMiB[second-1] - u.StateMiB[min(second+120, len(checks)-1)]
	}
	return summary, nil
}

// restartAfterEdge keeps every node down while all that they hold expires.
func restartAfterEdge(ctx context.Context, c *runner) (*report.Summary, error) {
	cluster := c.cluster.(*localCluster)
	edge, err := c.loadEdge(ctx)
	if err != nil {
		return nil, err
	}
	for node := range c.Nodes {
		if err := cluster.Kill(node); err != nil {
			return nil, err
		}
	}
	probe.SleepUntil(ctx, edge)
	start := time.Now()
	for node := range c.Nodes {
		if err := cluster.Restart(node); err != nil {
			return nil, err
		}
	}
	ready, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	if err := cluster.WaitReady(ready); err != nil {
		return nil, err
	}
	c.figures["ready_s"] = report.Ratio(time.Since(start).Seconds(), 1)
	run, summary, err := c.measure(ctx, nil)
	if err == nil {
		u := run.Main.Servers
		c.figures["state_at_start_mib"], c.figures["state_at_end_mib"] = report.Ratio(u.Before.StateBytes, 1<<20), report.Ratio(u.After.StateBytes, 1<<20)
	}
	return summary, err
}
