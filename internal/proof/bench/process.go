package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	botWorker = "bot"
	// readyLine tells the runner that this process now waits for its start time.
	readyLine = "ready\n"
)

// process is one of several that load a cluster together. They never talk to
// each other: equal flags are all that they share.
type process struct {
	traffic
	workerFlag, startFlag string

	worker, workers int
	isBot           bool
	target          Target
	endpoint        Endpoint
}

func (p *program) processCommand(cmd *cobra.Command, run func(*process, *cobra.Command) error) *cobra.Command {
	pr := &process{traffic: defaultTraffic()}
	pr.addFlags(cmd.Flags())
	cmd.Flags().StringVar(&pr.workerFlag, "worker", "0/1", "this process's number and their count, as `I/N`; worker 0 judges, and needs --ledger")
	cmd.Flags().StringVar(&pr.startFlag, "start-at", "", "the `TIME` at which all start: Unix seconds, or RFC 3339")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !cmd.Flags().Changed("addr") {
			return errors.New("--addr is needed")
		}
		if err := pr.settle(); err != nil {
			return err
		}
		pr.target, err = p.target(pr.Target)
		if err != nil {
			return err
		}
		pr.endpoint, err = p.endpoint()
		if err != nil {
			return err
		}
		pr.endpoint.Gateway = pr.Gateway
		return run(pr, cmd)
	}
	return cmd
}

func (p *process) settle() error {
	share := p.workerFlag
	if share == botWorker {
		share += ":0/1"
	}
	share, p.isBot = strings.CutPrefix(share, botWorker+":")
	_, err := fmt.Sscanf(share+"\n", "%d/%d\n", &p.worker, &p.workers)
	if err != nil || p.worker < 0 || p.worker >= p.workers {
		return fmt.Errorf("--worker is %q, not I/N with I from 0 to N-1", p.workerFlag)
	}
	if p.worker == 0 && !p.isBot && p.Ledger == "" {
		return errors.New("worker 0 needs --ledger")
	}
	if p.workerFlag != "0/1" && (p.Seed == 0 || p.startFlag == "") {
		return errors.New("every worker needs the same --seed and --start-at")
	}
	if err := p.traffic.settle(); err != nil {
		return err
	}
	if p.clients(p.workers) < p.workers {
		return errors.New("there are more workers than --clients")
	}
	return nil
}

// startTime reads --start-at. For "-" it tells the runner that it is ready, and reads the answer.
func (p *process) startTime(cmd *cobra.Command) (time.Time, error) {
	text := p.startFlag
	switch text {
	case "":
		return time.Now(), nil
	case "-":
		fmt.Fprint(cmd.OutOrStdout(), readyLine)
		lines := bufio.NewScanner(cmd.InOrStdin())
		lines.Scan()
		text = lines.Text()
	}
	start, err := time.Parse(time.RFC3339, text)
	if seconds, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil {
		start, err = time.Unix(seconds, 0), nil
	}
	if err != nil || time.Until(start).Abs() > 24*time.Hour {
		return start, fmt.Errorf("--start-at is %q, not a time within a day of now, in Unix seconds or RFC 3339", text)
	}
	return start, nil
}

func (p *program) loadCommand() *cobra.Command {
	return p.processCommand(&cobra.Command{
		Use:   "load",
		Short: "Load one process's share of the history into a cluster",
		Long: `Load one process's share of the history into a cluster.

Give every process the same flags, but for --worker. The history ends at
--start-at. A process that failed may be run again with the same flags; nothing
then counts twice. The cluster must hold nothing of this --keyspace yet.`,
	}, func(p *process, cmd *cobra.Command) error {
		end, err := p.startTime(cmd)
		if err != nil {
			return err
		}
		probe.SleepUntil(cmd.Context(), end)
		_, err = loadHistory(cmd.Context(), cmd.OutOrStdout(), p.target, p.endpoint, p.workload(), p.history(end), p.worker, p.workers, p.Ledger)
		return err
	})
}

// loadHistory imports one worker's share of h, and returns its events a second.
// Worker 0 also writes the ledger of all of h.
func loadHistory(ctx context.Context, out io.Writer, target Target, at Endpoint, w *workload.Workload, h workload.History, worker, workers int, ledger string) (float64, error) {
	store, err := target.Dial(ctx, at, w, load.DefaultCalls)
	if err != nil {
		return 0, err
	}
	defer store.Close()

	var imported atomic.Uint64
	var took time.Duration
	start, finished := time.Now(), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(finished)
		err := load.Import(ctx, store, w, h, worker, workers, min(4+2*runtime.GOMAXPROCS(0), 24), &imported)
		took = time.Since(start)
		return err
	})
	if worker == 0 {
		group.Go(func() error {
			m := oracle.New(w)
			if err := load.Learn(ctx, m, w, h); err != nil {
				return err
			}
			return m.Save(ledger)
		})
	}
	for importing := true; importing; {
		select {
		case <-time.After(15 * time.Second):
			fmt.Fprintf(out, "imported %d of about %d events\n", imported.Load(), h.Events/uint64(workers))
		case <-finished:
			importing = false
		}
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	rate := report.Ratio(float64(imported.Load()), took.Seconds())
	fmt.Fprintf(out, "imported %d events in %.1f s, %.0f a second\n", imported.Load(), took.Seconds(), rate)
	return rate, nil
}

func (p *program) driveCommand() *cobra.Command {
	var out string
	var watch bool
	cmd := p.processCommand(&cobra.Command{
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
		if err := part.Write(out); err != nil {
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
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` for this process's result")
	cmd.Flags().BoolVar(&watch, "watch", true, "the last worker reads the nodes' metrics, and times round trips before the start")
	_ = cmd.MarkFlagRequired("out") // fails only for a flag that doesn't exist
	return cmd
}

func (p *process) drive(cmd *cobra.Command, watch bool) (*report.Part, error) {
	ctx := cmd.Context()
	scenario, _ := findScenario(p.Scenario)
	config := load.Config{
		Workload: p.workload(), Worker: p.worker, ClockSlack: p.ClockSlack, Shape: p.shape(),
		Plan: workload.Plan{Seed: p.Seed, Length: p.Warmup + p.Duration, ChecksPerSec: p.ChecksPerSec, Workers: p.workers, Peak: p.peak()},
	}
	warmup, delay := p.Warmup, time.Duration(0)
	clientCount := shareOf(p.clients(p.workers), p.worker, p.workers)
	if p.isBot {
		if scenario.bot == nil {
			return nil, fmt.Errorf("--scenario %s has no bot", p.Scenario)
		}
		config.Workload = scenario.bot(&p.traffic)
		if !scenario.floods {
			config.Shape, clientCount = load.Bulk, 1
		}
		config.Plan.Length, config.Plan.ChecksPerSec, config.Plan.Peak = p.botLength(), workload.BotChecksPerSec, workload.Peak{}
		config.Model = oracle.New(config.Workload)
		warmup, delay = 0, p.Warmup+p.BotAfter
		if !config.Workload.OnlyAsks {
			p.Ledger = "" // its entities are new with each seed
		}
	}
	keepsLedger := p.worker == 0 && p.Ledger != ""
	var err error
	if keepsLedger {
		config.Model, err = oracle.Open(p.Ledger, config.Workload)
		if err != nil {
			return nil, fmt.Errorf(`--ledger must be the file that "bench load" wrote: %w`, err)
		}
	}

	calls := load.Calls{Blocking: config.Shape.Pods, CheckTimeout: load.DefaultCalls.CheckTimeout, RecordTimeout: p.EventTimeout}
	calls.AnyFresh, calls.DisableHedging = p.AnyFresh, !p.Hedge
	clients, err := dialClients(ctx, p.target, p.endpoint, config.Workload, calls, clientCount)
	if err != nil {
		return nil, err
	}
	defer clients.Close()
	var store load.Store = clients
	if config.Shape.SaveAfter {
		calls.Blocking = false
		consumer, err := p.target.Dial(ctx, p.endpoint, config.Workload, calls)
		if err != nil {
			return nil, err
		}
		defer consumer.Close()
		store = load.Service{Clients: clients, Consumer: consumer}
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
	defer runtime.KeepAlive(steadyHeap())

	start, err := p.startTime(cmd)
	if err != nil {
		return nil, err
	}
	config.Plan.Start = start.Add(delay)
	if keepsLedger {
		if err := oracle.Announce(p.Ledger, config.Plan); err != nil {
			return nil, err
		}
	}

	var watchers sync.WaitGroup
	var cpu time.Duration
	var usage probe.Usage
	from, to := config.Plan.Start.Add(warmup), config.Plan.Start.Add(config.Plan.Length)
	watchers.Go(func() {
		probe.SleepUntil(ctx, from)
		before := probe.OwnCPU()
		probe.SleepUntil(ctx, to)
		cpu = probe.OwnCPU() - before
	})
	if watch {
		watchers.Go(func() { usage = watchServers(ctx, servers, from, to, to.Sub(from)) })
	}
	part, err := load.Run(ctx, store, config)
	if err != nil {
		return nil, err
	}
	watchers.Wait()
	part.Target, part.Scenario, part.Warmup, part.ClientCPU = p.Target, p.Scenario, warmup, cpu
	part.Callers, part.Clients = config.Shape.Name, clientCount
	part.Hedges = countHedges(clients)
	if watch {
		part.Servers, part.Floors = &usage, &servers.floors
	}
	if keepsLedger {
		err = config.Model.Save(p.Ledger)
	}
	return part, err
}

// shardWatcher is a store that can tell which checks share a shard with an attack.
type shardWatcher interface {
	Watch(ctx context.Context, attack *workload.Workload) error
}

func countHedges(clients load.Clients) (total report.Hedges) {
	for _, client := range clients {
		if hedging, ok := client.(interface{ Hedges() report.Hedges }); ok {
			total.Include(hedging.Hedges())
		}
	}
	return total
}

// steadyHeap keeps this process's collector and page faults out of the waits.
// Holding the result, which is never touched, spaces collections 256 MiB apart,
// and that much heap is faulted in now.
func steadyHeap() []byte {
	const size = 256 << 20
	ballast, garbage := make([]byte, size), make([]byte, size)
	for i := 0; i < size; i += 4096 {
		garbage[i] = 1
	}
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
