package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/bench/target"
	"github.com/latelydb/lately/internal/proof/bench/testnet"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// dayLimit bounds a whole run, with its setup. The troubles must leave windUpTime of it.
	dayLimit   = 12 * time.Minute
	windUpTime = time.Minute
	// lastRepliesWait is the part of that for which the load waits for its last replies. Events that are still open then have failed.
	lastRepliesWait = 40 * time.Second

	// A trouble starts a little into its row's first second, so that the checks which it catches on their way count in that row.
	troubleLead = 100 * time.Millisecond
	// Flags may outlast their cause by 41 s. A row goes on for up to flagsLast while over lingeringFlagsPercent of checks have one,
	// so that they aren't charged to the next trouble.
	flagsLast             = 45 * time.Second
	lingeringFlagsPercent = 1
)

// day is one run of the scenario bad-day.
type day struct {
	*runner
	local   *localCluster
	members []int // the nodes, by seat
	group   *errgroup.Group
	start   time.Time // of the load's plan

	callers []*caller // those that began the day, by worker
	living  []*caller
	bare    *caller
	echoes  []*child

	bots          []dayBot // once they have started
	filledPayment workload.Event
	filled        bool

	rows   []report.Trouble
	last   dayTally
	router testnet.Counts // of all rows
}

// dayTally holds the counters at the end of a row.
type dayTally struct {
	at                 time.Time
	nodes              probe.Readings
	loadCPU, routerCPU time.Duration
	stolen             float64
}

// badDay runs the troubles one after another, each until the cluster is whole again.
func badDay(ctx context.Context, c *runner) (*report.Summary, error) {
	d := &day{runner: c, local: c.cluster.(*localCluster), last: dayTally{nodes: probe.Readings{}}}
	for node := range c.Nodes {
		d.members = append(d.members, node)
	}
	if c.Size != sliceSize && c.CheckCapacity == 0 {
		fmt.Fprintf(c.out, "the load is %.0f checks/s; for half of this machine's capacity, give --check-capacity\n", c.ChecksPerSec)
	}
	if err := d.prepare(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadlineCause(ctx, c.began.Add(dayLimit), fmt.Errorf("the run has taken its %v", dayLimit))
	defer cancel()
	var running context.Context
	d.group, running = errgroup.WithContext(ctx)

	var unfinished error
	err := d.startCallers(running)
	if err == nil {
		unfinished = d.runTroubles(running)
		err = d.stopCallers()
	}
	if err != nil || len(d.rows) == 0 {
		cause := context.Cause(ctx)
		cancel()
		return nil, errors.Join(cause, unfinished, err, d.group.Wait())
	}
	summary, err := d.summarize(ctx)
	if err == nil && unfinished != nil {
		summary.Violate("the day ended early: %v", unfinished)
	}
	return summary, err
}

// prepare ends the calm in which the history was loaded.
func (d *day) prepare() error {
	// Each node's slow disk has goroutines that sleep in system calls. They would otherwise wait for each other's processors.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 3*d.site.nodes))
	if d.has(newFeature) {
		if err := d.exportHistory(); err != nil {
			return err
		}
	}
	for host := range d.site.zones {
		if err := d.site.SetLoss(host, d.usualLoss()); err != nil {
			return err
		}
	}
	return testnet.OnOwnThread(func() error { return errors.Join(d.site.disk.Apply(), d.floors.TimeFsync(d.dir)) })
}

func (d *day) has(trouble string) bool {
	return len(d.Troubles) == 0 || slices.Contains(d.Troubles, trouble)
}

func (d *day) usualLoss() testnet.Loss { return testnet.Loss{Received: d.LossPercent / 100} }

// secondAt returns the time of a second of the measured part of the run.
func (d *day) secondAt(second int) time.Time {
	return d.start.Add(d.Warmup + time.Duration(second)*time.Second)
}

// runTroubles returns why it has stopped early, if it has. The last row is then that of the trouble which didn't end.
func (d *day) runTroubles(running context.Context) error {
	ctx, cancel := context.WithDeadline(running, d.began.Add(dayLimit-windUpTime))
	defer cancel()
	probe.SleepUntil(ctx, d.secondAt(0).Add(-fleetScrapeTime))
	if _, err := d.tally(running); err != nil {
		return err
	}
	probe.SleepUntil(ctx, d.secondAt(0).Add(d.Duration-fleetScrapeTime))
	if err := errors.Join(ctx.Err(), d.endRow(running, noTrouble, "")); err != nil {
		return err
	}
	for _, t := range d.site.schedule {
		if !d.has(t.name) {
			continue
		}
		probe.SleepUntil(ctx, d.secondAt(d.rows[len(d.rows)-1].To).Add(troubleLead))
		victim, err := t.cause(d, ctx, t.troubleDraw)
		if err == nil {
			err = d.waitUntilWhole(ctx)
		}
		if err == nil {
			err = d.waitWhileFlagged(ctx)
		}
		if err := errors.Join(err, d.endRow(running, t.name, victim)); err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
	}
	return nil
}

func (d *day) memberAddrs() (addrs []string) {
	for _, node := range d.members {
		addrs = append(addrs, d.local.Processes()[node].HTTP)
	}
	return addrs
}

func (d *day) admin() *admin.Client { return d.local.Admin().At(d.memberAddrs()...) }

// waitUntilWhole returns once every member has caught up and holds copies, every shard is healthy, and nothing is left to move.
func (d *day) waitUntilWhole(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var exits errgroup.Group
	for _, node := range d.members {
		exits.Go(func() error {
			err := d.local.Wait(ctx, node)
			if d.local.Running(node) {
				return nil
			}
			cancel()
			return fmt.Errorf("%s exited by itself (%v); its log ends:\n%s", d.nameOf(node), err, d.local.Processes()[node].LogTail()) //nolint:errorlint // err may be nil
		})
	}
	err := waitUntilBalanced(ctx, d.admin(), func(status *admin.Status) bool {
		return !slices.ContainsFunc(d.members, func(node int) bool {
			return !slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == d.nameOf(node) && n.Ready && n.Copies > 0 })
		})
	})
	cancel()
	return errors.Join(exits.Wait(), err)
}

func (d *day) waitWhileFlagged(ctx context.Context) error {
	for end := time.Now().Add(d.shortened(flagsLast)); time.Now().Before(end); probe.SleepUntil(ctx, time.Now().Add(time.Second)) {
		if err := errors.Join(ctx.Err(), tell(d.living, order{})); err != nil {
			return err
		}
		var scores report.Scores
		for _, c := range d.living {
			scores = append(scores, c.state.LastSecond)
		}
		if scores.Total().Percent(report.Flagged) <= lingeringFlagsPercent {
			break
		}
	}
	return nil
}

// endRow closes a row at the next whole second, and returns then.
func (d *day) endRow(ctx context.Context, name, victim string) error {
	row, err := d.tally(ctx)
	if err != nil {
		return err
	}
	row.Name, row.Victim, row.To = name, victim, int(time.Since(d.secondAt(0))/time.Second)+1
	if len(d.rows) > 0 {
		row.From = d.rows[len(d.rows)-1].To
	}
	d.rows = append(d.rows, row)
	fmt.Fprintf(d.out, "%4d s to %d s: %s %s\n", row.From, row.To, name, victim)
	probe.SleepUntil(ctx, d.secondAt(row.To))
	return nil
}

// tally returns a row with what the machine has spent since the last call.
func (d *day) tally(ctx context.Context) (row report.Trouble, _ error) {
	counts, err := d.site.TakeCounts()
	if err != nil {
		return row, err
	}
	at, last := d.cluster.Endpoint(), d.last
	now := dayTally{at: time.Now(), loadCPU: d.loadCPU(), routerCPU: d.site.RouterCPU(), stolen: probe.StolenSeconds()}
	now.nodes = maps.Clone(last.nodes) // for those that don't answer
	maps.Copy(now.nodes, target.NewNodes(d.memberAddrs(), at.Token, at.TLS, 2*time.Second).Read(ctx))
	if d.last = now; last.at.IsZero() {
		return row, nil
	}
	d.router.Add(counts)
	cores := func(cpuSeconds float64) float64 { return report.Ratio(cpuSeconds, now.at.Sub(last.at).Seconds()) }
	nodes := now.nodes.Since(last.nodes)
	return report.Trouble{
		Handovers: nodes.Handovers, NodeCores: cores(nodes.CPUSeconds), StolenCores: cores(now.stolen - last.stolen),
		LoadCores: cores((now.loadCPU - last.loadCPU).Seconds()), RouterCores: cores((now.routerCPU - last.routerCPU).Seconds()),
		RouterLateP999: counts.Late.Quantile(0.999), RouterOverflows: counts.Overflowed,
	}, nil
}

func (d *day) summarize(ctx context.Context) (*report.Summary, error) {
	main, err := d.mergeCallers()
	if err != nil {
		return nil, err
	}
	bare, err := report.ReadPart(d.bare.result)
	if err != nil {
		return nil, err
	}
	machine, seconds := &probe.Machine{Processor: probe.ProcessorName()}, float64(d.rows[len(d.rows)-1].To)
	for _, row := range d.rows {
		length := float64(row.To - row.From)
		main.ClientCPU += time.Duration(row.LoadCores * length * float64(time.Second))
		machine.CoresUsed += (row.NodeCores + row.LoadCores + row.RouterCores) * length / seconds
		machine.CoresStolen += row.StolenCores * length / seconds
	}
	main.Floors = &d.floors
	s := (&report.BadDay{Main: main, Bare: bare, Troubles: d.rows}).Summary()
	s.Machine, s.MachineCPUPerCheck = machine, report.Ratio(machine.CoresUsed*1e6, s.ChecksPerSec)

	delivered := float64(d.router.Late.Succeeded())
	s.Figures["router_packets_per_s"], s.Figures["router_overflows"] = report.Ratio(delivered, seconds), float64(d.router.Overflowed)
	s.Figures["router_dropped_percent"] = report.Ratio(100*float64(d.router.Dropped), delivered+float64(d.router.Dropped))
	s.Figures["router_late_p99_ms"], s.Figures["router_late_p999_ms"] = float64(d.router.Late.Quantile(0.99)), float64(d.router.Late.Quantile(0.999))
	s.Figures["fsync_held_p50_ms"], s.Figures["fsync_held_p99_ms"] = float64(d.site.disk.Waits.Quantile(0.5)), float64(d.site.disk.Waits.Quantile(0.99))
	s.Departures = d.departures()
	for _, node := range d.members {
		if !d.local.Running(node) {
			s.Violate("%s isn't running; its log ends:\n%s", d.nameOf(node), d.local.Processes()[node].LogTail())
		}
	}
	if err := d.audit(ctx, s); err != nil {
		s.Violate("the last questions weren't answered: %v", err)
	}
	d.verdict.Add(s.Verdict)
	return s, nil
}

// audit judges the bots' answers, and asks the cluster about their events and about the new feature.
func (d *day) audit(ctx context.Context, s *report.Summary) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	at := d.cluster.Endpoint()
	client, err := lately.Dial(ctx, lately.Config{Addrs: d.memberAddrs(), Token: at.Token, TLS: at.TLS})
	if err != nil {
		return err
	}
	defer client.Close()
	for i, bot := range d.bots {
		part, err := d.mergeBot(i)
		if err != nil {
			return err
		}
		s.Add(part.JudgeAttempts())
		card := d.cardOf(&bot.workload.AppendChunk(nil, workload.History{Events: 1}, 0)[0])
		result, err := client.Check(ctx, lately.Check{Questions: []lately.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}}})
		if err != nil {
			return err
		}
		name := [...]string{"sudden_bot", "rising_bot"}[i]
		sent, saved := int64(len(part.Attempts))-int64(part.Failures["event: "+load.Unsent]), &result.Answers[0]
		s.Figures[name+"_saved_percent"] = report.Ratio(100*float64(saved.Value), float64(sent))
		s.Figures[name+"_answered_percent"] = report.Ratio(100-part.Scores.Total().Percent(report.Unanswered), 1)
		s.Figures[name+"_checks"], s.Figures[name+"_send_lag_p99_ms"] = float64(sent), float64(part.SendLag.Total().Quantile(0.99))
		if sent < int64(len(part.Attempts)) {
			s.Violate("the load could send only %d of the %s's %d checks", sent, name, len(part.Attempts))
		}
		if saved.Value > sent || saved.Value < sent && saved.Complete {
			s.Violate("the %s sent %d events, but its card has %d, and complete is %v", name, sent, saved.Value, saved.Complete)
		}
	}
	if !d.filled {
		return nil
	}
	wrong, err := d.checkNewValue(ctx, client)
	if wrong != "" {
		s.Violate("%s", wrong)
	}
	return err
}
