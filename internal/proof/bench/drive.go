package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

func (p *program) driveCommand() *cobra.Command {
	var watch bool
	pr := &process{traffic: defaultTraffic()}
	cmd := p.processCommand(pr, &cobra.Command{
		Use:   "drive",
		Short: "Send one process's share of a run to a loaded cluster",
		Long: `Send one process's share of a run to a cluster that "bench load" has loaded.

Give every process the same flags, but for --worker and --out, and then give the
files to "bench merge". Worker 0 needs the ledger that worker 0 of "bench load"
wrote, and brings it up to date. For --scenario hot-card or card-flood, run one
more process with --worker bot; for overload, several with --worker bot:I/N.
It causes no faults itself.`,
	}, func(p *process, cmd *cobra.Command) error {
		part, err := p.drive(cmd, watch && p.worker == p.workers-1 && !p.isBot)
		if err != nil {
			return err
		}
		if err := part.Write(p.out); err != nil {
			return err
		}
		if p.startFlag == "-" {
			return nil // the runner reports
		}
		checks := part.Measured(part.Checks).Total()
		fmt.Fprintf(cmd.OutOrStdout(), "worker %s: %d checks, p99 %v, %d failed; %d judged, %d wrong\n", p.workerFlag,
			checks.Succeeded(), checks.Quantile(0.99), checks.Failed(), part.Verdict.Judged, part.Verdict.Wrong)
		if part.Verdict.Wrong > 0 {
			return errors.New(part.Verdict.Examples[0])
		}
		return nil
	})
	cmd.Flags().StringVar(&pr.out, "out", "", "the `FILE` for this process's result")
	cmd.Flags().IntVar(&pr.consumerWorkers, "consumer-workers", 0, "service: so many workers, the last ones, are one consumer each and send no checks; the others but worker 0 send only checks")
	cmd.Flags().BoolVar(&watch, "watch", true, "the last worker reads the nodes' metrics, and times round trips before the start")
	cmd.Flags().BoolVar(&pr.replaces, "replaces", false, "dial once the start time is known, and send the rest of the run from then on")
	cmd.Flag("replaces").Hidden = true
	_ = cmd.MarkFlagRequired("out") // fails only for a flag that doesn't exist
	return cmd
}

func (p *process) drive(cmd *cobra.Command, watch bool) (*report.Part, error) {
	ctx := cmd.Context()
	scenario, _ := findScenario(p.Scenario)
	if (scenario.conducted || p.workerFlag == bareWorker) && p.startFlag != "-" {
		return nil, errors.New(`only "lately bench" itself can run --scenario bad-day`)
	}
	if p.workerFlag == bareWorker {
		return p.driveBare(cmd)
	}
	scenario.dialsAtStart = scenario.dialsAtStart || p.replaces
	config, clientCount, delay, err := p.share(scenario)
	if err != nil {
		return nil, err
	}
	if p.isBot && !config.Workload.OnlyAsks {
		p.Ledger = "" // its entities are new with each seed
	}
	keepsLedger := p.worker == 0 && p.Ledger != ""
	if keepsLedger {
		config.Model, err = oracle.Open(p.Ledger, config.Workload)
		if err != nil {
			return nil, fmt.Errorf(`--ledger must be the file that "bench load" wrote: %w`, err)
		}
	}

	checksPerSec := config.Plan.ChecksPerSec * p.PeakFactor
	if scenario.botSharesClients || scenario.conducted {
		checksPerSec += p.BotRate
	}
	defer runtime.KeepAlive(steadyHeap(checksPerSec / float64(p.workers)))
	startTime := sync.OnceValues(func() (time.Time, error) { return p.startTime(cmd) })
	if scenario.dialsAtStart {
		start, err := startTime()
		if err != nil {
			return nil, err
		}
		probe.SleepUntil(ctx, start)
	}
	// A runner sets the start only once this process is ready. So a late start is a stall like any other, and the report has it.
	config.StartsLate = scenario.dialsAtStart || p.startFlag == "-"

	// The nodes can't tell a flood's callbacks from blocking calls, which would cost more than the load's CPUs can give.
	calls := load.Calls{Blocking: config.Shape.Pods && !p.isBot, CheckTimeout: p.CheckTimeout, RecordTimeout: p.EventTimeout}
	calls.AnyFresh, calls.Gather, calls.UnstatedTimeout = p.AnyFresh, p.Gather, p.UnstatedTimeout
	clients, err := dialClients(ctx, p.target, p.endpoint, config.Workload, calls, clientCount, scenario.dialsAtStart)
	if err != nil {
		return nil, err
	}
	defer clients.Close()
	store, senders := load.Store(clients), slices.Clone(clients)
	if _, others := config.Plan.Sends(p.worker); config.Shape.SaveAfter && others {
		calls.Blocking = false
		count := p.consumers(p.worker, p.workers)
		if p.consumerWorkers > 0 {
			count = 1
		}
		consumers, err := dialClients(ctx, p.target, p.endpoint, config.Workload, calls, count, scenario.dialsAtStart)
		if err != nil {
			return nil, err
		}
		defer consumers.Close()
		store, senders = load.Service{Clients: clients, Consumer: consumers}, append(senders, consumers...)
	}
	for _, client := range clients {
		if watcher, ok := client.(shardWatcher); ok && scenario.neighbours && !p.isBot {
			if err := watcher.Watch(ctx, scenario.bot(&p.traffic)); err != nil {
				return nil, err
			}
			config.Neighbours = true
		}
	}
	var servers *remoteCluster
	if watch {
		servers, err = joinCluster(ctx, p.endpoint)
		if err != nil {
			return nil, err
		}
	}
	var bot *load.Config
	if scenario.botSharesClients {
		plan := workload.Plan{Seed: ^p.Seed, Length: p.botLength(), ChecksPerSec: p.BotRate, Workers: p.workers}
		bot = p.sharedBot(scenario.bot(&p.traffic), plan)
	}
	botStore := store
	if bot != nil && p.Gateway != "" { // it shares the gateway, and an HTTP store takes one caller
		if botStore, err = p.target.Dial(ctx, p.endpoint, config.Workload, calls); err != nil {
			return nil, err
		}
		defer botStore.Close()
	}

	start, err := startTime()
	if err != nil {
		return nil, err
	}
	config.Plan.Start = start.Add(delay)
	if keepsLedger {
		if err := oracle.Announce(p.Ledger, config.Plan); err != nil {
			return nil, err
		}
	}

	var part, botPart *report.Part
	var group errgroup.Group
	group.Go(func() (err error) {
		if scenario.conducted {
			part, err = p.obey(cmd, store, config, clientCount)
		} else {
			part, err = p.runWatched(ctx, store, senders, config, servers)
		}
		return err
	})
	if bot != nil {
		bot.Plan.Start = start.Add(p.Warmup + p.BotAfter)
		group.Go(func() (err error) {
			botPart, err = load.Run(ctx, botStore, *bot)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if bot != nil {
		botPart.Callers, botPart.Clients = config.Shape.Name, clientCount
		if p.startFlag != "-" { // the other processes may be on other machines
			botPart.ClockSlack = p.ClockSlack
		}
		part.Bot = botPart
	}
	p.label(part, config, clientCount)
	if keepsLedger {
		err = config.Model.Save(p.Ledger)
	}
	return part, err
}

// label says in a part how it was taken.
func (p *process) label(part *report.Part, config load.Config, clients int) {
	part.Target, part.Scenario, part.Warmup = p.Target, p.Scenario, config.Warmup
	part.Callers, part.Clients = config.Shape.Name, clients
}

// share returns what this process is to send, through how many clients, and how long after the run's start.
func (p *process) share(scenario scenario) (config load.Config, clients int, delay time.Duration, err error) {
	config = load.Config{
		Workload: p.workload(), Worker: p.worker, ClockSlack: p.ClockSlack, Shape: p.shape(), Warmup: p.Warmup, CheckTimeout: p.CheckTimeout,
		Plan: workload.Plan{Seed: p.Seed, Length: p.Warmup + p.Duration, ChecksPerSec: p.ChecksPerSec, Workers: p.workers, Peak: p.peak()},
	}
	config.Fleet, config.Faults = flow.IsFleet(p.Nodes), scenario.faults
	config.Plan.ConsumerWorkers = p.consumerWorkers
	if checking := p.workers - p.consumerWorkers; p.worker < checking {
		clients = shareOf(p.clients(checking), p.worker, checking)
	}
	if !p.isBot {
		config.Plan.Ramp = p.Ramp
		config.Traces = config.Fleet && config.Shape.SaveAfter && p.worker == 0 // only that worker is sure to have both kinds of client
		if scenario.conducted {
			config.Plan, config.Traces = p.dayPlan(p.workers), false
		}
		return config, clients, 0, nil
	}
	if scenario.bot == nil || scenario.botSharesClients {
		return config, 0, 0, fmt.Errorf("--scenario %s has no process for a bot", p.Scenario)
	}
	config.Workload, config.Warmup = scenario.bot(&p.traffic), 0
	if !scenario.floods {
		config.Shape, clients = load.Bulk, 1
	}
	config.Plan.Length, config.Plan.ChecksPerSec, config.Plan.Peak = p.botLength(), workload.BotChecksPerSec, workload.Peak{}
	config.Model = oracle.New(config.Workload)
	return config, clients, p.Warmup + p.BotAfter, nil
}

// sharedBot returns this process's share of a bot that sends through the ordinary clients. The caller sets its start.
func (p *process) sharedBot(w *workload.Workload, plan workload.Plan) *load.Config {
	w.FollowedShare() // the first call is slow
	return &load.Config{Workload: w, Plan: plan, Worker: p.worker, CheckTimeout: p.CheckTimeout, Shape: load.Shape{Pods: p.shape().Pods, SaveAfter: true}}
}

// runWatched sends the load, and measures this process after the warm-up. It measures the servers too, unless they are nil.
func (p *process) runWatched(ctx context.Context, store load.Store, senders load.Clients, config load.Config, servers *remoteCluster) (*report.Part, error) {
	var watchers errgroup.Group
	var cpu time.Duration
	var work probe.Work
	var usage probe.Usage
	var before, after debug.GCStats
	from, to := config.Plan.Start.Add(config.Warmup), config.Plan.Start.Add(config.Plan.Length)
	watchers.Go(func() error {
		meter := probe.NewOwnMeter(p.CountSystemCalls)
		defer meter.Close()
		probe.SleepUntil(ctx, from)
		cpuBefore, workBefore := meter.Read()
		workBefore.Packets += countDatagrams(senders)
		debug.ReadGCStats(&before)
		probe.SleepUntil(ctx, to)
		debug.ReadGCStats(&after)
		cpu, work = meter.Read()
		work.Packets += countDatagrams(senders)
		cpu -= cpuBefore
		work.Add(workBefore, -1)
		return nil
	})
	if p.ClientProfile != "" && p.worker == p.workers-1 && !p.isBot {
		watchers.Go(func() error { return profileCPU(ctx, p.ClientProfile, from, to) })
	}
	if servers != nil {
		watchers.Go(func() error {
			usage = watchServers(ctx, servers, from, to, to.Sub(from))
			return nil
		})
	}
	part, err := load.Run(ctx, store, config)
	if err != nil {
		return nil, err
	}
	if err := watchers.Wait(); err != nil {
		return nil, err
	}
	part.ClientCPU, part.ClientWork, part.Collections = cpu, work, after.NumGC-before.NumGC
	if servers != nil {
		part.Servers, part.Floors = &usage, &servers.floors
	}
	return part, nil
}

func profileCPU(ctx context.Context, path string, from, to time.Time) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("--client-profile: %w", err)
	}
	probe.SleepUntil(ctx, from)
	err = pprof.StartCPUProfile(file)
	probe.SleepUntil(ctx, to)
	pprof.StopCPUProfile()
	return errors.Join(err, file.Close())
}

// shardWatcher is a store that can tell which checks share a shard with an attack.
type shardWatcher interface {
	Watch(ctx context.Context, attack *workload.Workload) error
}

// countDatagrams asks the clients, since the kernel keeps no count for a UDP socket.
func countDatagrams(clients load.Clients) (total float64) {
	for _, client := range clients {
		if sender, ok := client.(interface{ Datagrams() uint64 }); ok {
			total += float64(sender.Datagrams())
		}
	}
	return total
}

// steadyHeap keeps this process's collector and page faults out of the waits. Holding the result, which is never
// touched, spaces collections by its size, and that much heap is faulted in now. It grows with the rate, since a
// process that stands in for many callers would otherwise collect many times as often as each of them.
func steadyHeap(checksPerSecond float64) []byte {
	const bytesPerCheck, seconds = 2 << 10, 120 // Go collects every two minutes in any case
	size := min(max(int(checksPerSecond*bytesPerCheck*seconds), 64<<20), 2<<30)
	ballast, garbage := make([]byte, size), make([]byte, size)
	probe.FaultIn(garbage)
	runtime.KeepAlive(garbage)
	runtime.GC()
	return ballast
}

func watchServers(ctx context.Context, c Cluster, from, to time.Time, every time.Duration) probe.Usage {
	before := c.Read(ctx).Levels()
	usage := probe.Watch(ctx, c.Read, from, to, every)
	usage.Before, usage.Copies = before, c.Copies()
	return usage
}
