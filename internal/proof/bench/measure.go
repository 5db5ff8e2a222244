package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
)

// Reading a fleet's metrics and kernel counts takes one of the load's cores for up to fleetScrapeTime. So the runner reads them only
// twice: that long before the measured time begins, and that long before it ends.
const fleetScrapeTime = 500 * time.Millisecond

// phase is a stretch of load, seen from the scenario that acts during it.
type phase struct {
	from     time.Time // the end of the warm-up
	marks    []report.Mark
	children []*child
}

// at waits until the given time into the phase, and then does something.
func (p *phase) at(ctx context.Context, offset time.Duration, what string, do func() error) error {
	probe.SleepUntil(ctx, p.from.Add(offset))
	if ctx.Err() != nil {
		return ctx.Err()
	}
	p.mark(what)
	return do()
}

func (p *phase) mark(what string) {
	p.marks = append(p.marks, report.Mark{At: report.Ratio(time.Since(p.from).Seconds(), 1), What: what})
}

// measure runs the load that the options describe now, and act beside it.
func (c *runner) measure(ctx context.Context, act func(context.Context, *phase) error) (*report.Run, *report.Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var children []*child
	var results []string
	for i, worker := range c.planWorkers() {
		results = append(results, filepath.Join(c.dir, fmt.Sprint("result-", i)))
		child, err := c.spawn(ctx, group, worker, results[i])
		if err != nil {
			return nil, nil, err
		}
		children = append(children, child)
	}
	if err := awaitChildren(children); err != nil {
		return nil, nil, errors.Join(group.Wait(), err)
	}
	start := time.Now().Add(startLead)
	for _, child := range children {
		child.startAt(start)
	}

	p := &phase{from: start.Add(c.Warmup), children: children}
	var machine *probe.Machine
	if local, ok := c.cluster.(*localCluster); ok {
		group.Go(func() error {
			// The load processes exit right after the end, and their CPU time would go with them.
			machine = probe.WatchMachine(ctx, p.from, p.from.Add(c.Duration-200*time.Millisecond))
			return nil
		})
		if cpus := c.ServerCPUs.Without(c.GatewayCPUs); c.Bind && c.Nodes > len(cpus) && c.Warmup > 0 {
			group.Go(func() error { return local.balance(ctx, cpus, start.Add(c.Warmup*4/10), start.Add(c.Warmup*8/10)) })
		}
	}
	if c.Fleet {
		fmt.Fprintln(c.out, "measuring from", p.from.Format(time.RFC3339Nano))
	}
	var usage probe.Usage
	group.Go(func() error {
		from, every := p.from, time.Second
		if flow.IsFleet(c.Nodes) {
			from, every = from.Add(-min(fleetScrapeTime, c.Warmup)), c.Duration
		}
		usage = watchServers(ctx, c.cluster, from, from.Add(c.Duration), every)
		return nil
	})
	if act != nil {
		group.Go(func() error { return act(ctx, p) })
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}

	run, err := report.MergeFiles(results)
	if err != nil {
		return nil, nil, err
	}
	usage.Nodes, usage.Cores, usage.Machine = c.Nodes, len(c.ServerCPUs), machine
	run.Main.Servers, run.Main.Floors = &usage, &c.floors
	summary := run.Summary()
	summary.Marks = append(summary.Marks, p.marks...)
	c.verdict.Add(summary.Verdict)
	return run, summary, nil
}
