// Package bench is "lately bench": it starts or joins a cluster, loads history,
// runs load processes against it through a scenario, and reports what callers
// saw, what the servers spent, and whether every judged answer was right.
package bench

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/workload"
)

// Endpoint says how to reach a cluster.
type Endpoint struct {
	Addrs   []string
	Token   string
	CAFile  string
	TLS     *tls.Config
	Gateway string // an HTTP gateway's address, for the target "http"
}

// traffic holds the options that all processes of a run share.
type traffic struct {
	Target   string
	Workload string
	Size     string
	Accounts uint64
	Nodes    int
	Keyspace uint64
	Seed     uint64
	Ledger   string
	History  float64

	Callers      string
	Clients      int
	Consumers    int
	CheckTimeout time.Duration
	EventTimeout time.Duration
	Gather       time.Duration
	AnyFresh     bool

	UnstatedTimeout bool

	Scenario        string
	ChecksPerSec    float64
	Duration        time.Duration
	Warmup          time.Duration
	Ramp            time.Duration
	ClockSlack      time.Duration
	BotRate         float64
	BotAfter        time.Duration
	BotFor          time.Duration
	PeakFactor      float64
	PeakEventFactor float64
	PeakAfter       time.Duration
	PeakFor         time.Duration
	PeakIsSale      bool
	Gateway         string
	ClientProfile   string
	OnDisk          bool
	Shorten         int

	CountSystemCalls bool
}

func defaultTraffic() traffic {
	return traffic{
		Target: "lately", Workload: "tallowmere", Size: "small", Nodes: 3, History: 100,
		Callers: load.Shapes[0].Name, CheckTimeout: load.DefaultCalls.CheckTimeout, EventTimeout: load.DefaultCalls.RecordTimeout,
		Scenario: "steady", ChecksPerSec: 5000, Duration: 30 * time.Second, Warmup: 3 * time.Second,
		ClockSlack: time.Second, BotRate: 20_000, BotAfter: 30 * time.Second,
		PeakFactor: 1, PeakAfter: 5 * time.Second, PeakFor: 5 * time.Second, CountSystemCalls: true, Shorten: 1,
	}
}

// addFlags takes t's present values as the defaults.
func (t *traffic) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&t.Target, "target", t.Target, `"lately" for the Go client, "http" for a gateway, "named" for a gateway and a named check, or "features" for the Go client and a check of 40 values; several, with commas, run in turn`)
	flags.StringVar(&t.Workload, "workload", t.Workload, "tallowmere, api, game or year")
	flags.BoolVar(&t.OnDisk, "on-disk", t.OnDisk, "objects with a keep of over a day have store: disk")
	flags.StringVar(&t.Size, "size", t.Size, "the population: small (200,000 accounts), node-share (625,000 for each node) or full (60 million); bad-day has small and slice")
	flags.Uint64Var(&t.Accounts, "accounts", t.Accounts, "the population, instead of --size")
	flags.IntVar(&t.Nodes, "nodes", t.Nodes, "data nodes")
	flags.Uint64Var(&t.Keyspace, "keyspace", t.Keyspace, "populations with different numbers here share no keys")
	flags.Uint64Var(&t.Seed, "seed", t.Seed, "0 draws a new one")
	flags.StringVar(&t.Ledger, "ledger", t.Ledger, "`FILE` that carries the model from loading to each later run on the same cluster")
	flags.Float64Var(&t.History, "history", t.History, "events to load first, for each account; 1360 with --workload year")
	flags.StringVar(&t.Callers, "callers", t.Callers, "who sends the traffic; see below")
	flags.IntVar(&t.Clients, "clients", t.Clients, "separate clients in all (default: for pods, 10 for each node and at least 200; otherwise one for each load process)")
	flags.IntVar(&t.Consumers, "consumers", t.Consumers, "service: the clients that send batches (default one for every three nodes); each load process has at least one")
	flags.DurationVar(&t.CheckTimeout, "check-timeout", t.CheckTimeout, "how long a caller waits for a check; a later answer counts as failed")
	flags.DurationVar(&t.EventTimeout, "event-timeout", t.EventTimeout, "how long a caller waits for an acknowledgement")
	flags.DurationVar(&t.Gather, "gather", t.Gather, "how long Go clients hold an event back to fill a packet (default that of the client)")
	flags.BoolVar(&t.UnstatedTimeout, "unstated-timeout", t.UnstatedTimeout, "HTTP callers send no timeout_ms, and only hang up at --check-timeout")
	flags.BoolVar(&t.AnyFresh, "any-fresh", t.AnyFresh, "checks say read: any_fresh, so that those which save afterwards leave a silent primary as soon as others do")
	flags.StringVar(&t.Scenario, "scenario", t.Scenario, "what happens during the run; see below")
	flags.Float64Var(&t.ChecksPerSec, "checks-per-s", t.ChecksPerSec, "of all load processes together; 20 events go with every 3 checks")
	flags.DurationVar(&t.Duration, "duration", t.Duration, "measured time, in whole seconds; with bad-day, that before the first trouble")
	flags.DurationVar(&t.Warmup, "warmup", t.Warmup, "load before the measured time; its answers are judged, and its failures count")
	flags.DurationVar(&t.Ramp, "ramp", t.Ramp, "the first part of --warmup, in which the load rises evenly from nothing")
	flags.DurationVar(&t.ClockSlack, "clock-slack", t.ClockSlack, "how far the nodes' clocks may be from this one, when judging where a window starts")
	flags.Float64Var(&t.BotRate, "bot-rate", t.BotRate, "the bot's events a second; with bot or hot-checks, each is a check")
	flags.DurationVar(&t.BotAfter, "bot-after", t.BotAfter, "measured time before the bot starts")
	flags.DurationVar(&t.BotFor, "bot-for", t.BotFor, "how long the bot runs (default to the end)")
	flags.Float64Var(&t.PeakFactor, "peak-factor", t.PeakFactor, "what all traffic is multiplied by in the peak; 4 with --scenario peak")
	flags.Float64Var(&t.PeakEventFactor, "peak-event-factor", t.PeakEventFactor, "a lower factor for the events that have no check (default --peak-factor)")
	flags.DurationVar(&t.PeakAfter, "peak-after", t.PeakAfter, "measured time before the peak")
	flags.DurationVar(&t.PeakFor, "peak-for", t.PeakFor, "how long the peak lasts")
	flags.BoolVar(&t.PeakIsSale, "peak-is-sale", t.PeakIsSale, "all the payments that the peak adds are at one merchant, which the seed picks")
	flags.IntVar(&t.Shorten, "shorten", t.Shorten, "bad-day: divide the length of each trouble by this, to try the scenario out")
	flags.StringVar(&t.Gateway, "gateway", t.Gateway, "with --addr and --target http, the gateway's `HOST:PORT`")
	flags.StringVar(&t.ClientProfile, "client-profile", t.ClientProfile, "the last load process writes a CPU profile of its measured time to `FILE`")
	flags.BoolVar(&t.CountSystemCalls, "count-system-calls", t.CountSystemCalls, "as root, count system calls, which makes each of them slower")
}

// args returns the flags that give another process the same options.
func (t traffic) args() (args []string) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	t.addFlags(flags)
	flags.VisitAll(func(f *pflag.Flag) { args = append(args, "--"+f.Name+"="+f.Value.String()) })
	return args
}

var workloads = map[string]func(accounts, keyspace uint64) *workload.Workload{
	"tallowmere": workload.Tallowmere,
	"api":        workload.APIGateway,
	"game":       workload.Game,
	"year":       workload.Year,
}

func (t *traffic) workloadDefaults(given func(flag string) bool) {
	if t.Workload == "year" && !given("history") {
		t.History = workload.YearEvents
	}
}

// settle checks the options, and fills in the population and the seed.
func (t *traffic) settle() error {
	scenario, known := findScenario(t.Scenario)
	if t.Nodes < latelyCopies && (t.Nodes != 1 || !scenario.floods) {
		return errors.New("--nodes must be at least 3, or 1 with --scenario overload")
	}
	if t.Accounts == 0 {
		t.Accounts = map[string]uint64{
			"small":      workload.FullAccounts / 300,
			"node-share": workload.FullAccounts / 96 * uint64(t.Nodes),
			"full":       workload.FullAccounts,
		}[t.Size]
	}
	for t.Seed == 0 {
		t.Seed = uint64(rand.Uint32())
	}
	_, knownShape := findShape(t.Callers)
	switch {
	case !knownShape:
		return fmt.Errorf("there is no --callers %q; --help lists them", t.Callers)
	case t.Clients < 0 || t.Clients > maxClients:
		return fmt.Errorf("--clients must be from 1 to %d", maxClients)
	case t.Consumers < 0 || t.Consumers > maxClients:
		return fmt.Errorf("--consumers must be from 1 to %d", maxClients)
	case t.CheckTimeout <= 0 || t.CheckTimeout > time.Minute:
		return errors.New("--check-timeout must be above 0, and at most 1m")
	case t.EventTimeout <= 0 || t.EventTimeout > time.Minute:
		return errors.New("--event-timeout must be above 0, and at most 1m")
	case !known:
		return fmt.Errorf("there is no --scenario %q; --help lists them", t.Scenario)
	case workloads[t.Workload] == nil:
		return fmt.Errorf("--workload is %q, not tallowmere, api, game or year", t.Workload)
	case t.Accounts == 0:
		return fmt.Errorf("--size is %q, not small, node-share or full", t.Size)
	case t.Accounts > 100*workload.FullAccounts:
		return errors.New("--accounts may be at most 6 billion")
	case !(t.ChecksPerSec > 0 && t.ChecksPerSec <= 1e8):
		return errors.New("--checks-per-s must be above 0, and at most 100 million")
	case !(t.History >= 0 && t.History <= 1e6):
		return errors.New("--history must be from 0 to a million")
	case t.Duration < time.Second || t.Duration > 24*time.Hour || t.Duration%time.Second != 0:
		return errors.New("--duration must be whole seconds, from 1s to 24h")
	case t.Ramp < 0 || t.Ramp > t.Warmup:
		return errors.New("--ramp may be at most --warmup")
	case !wholeSeconds(t.Warmup) || t.Warmup > time.Hour:
		return errors.New("--warmup must be whole seconds, up to 1h")
	case scenario.bot != nil && t.Workload != "tallowmere":
		return fmt.Errorf("--scenario %s needs --workload tallowmere", t.Scenario)
	case scenario.bot != nil && !(t.BotRate >= workload.BotChecksPerSec && t.BotRate <= 1e8):
		return fmt.Errorf("--bot-rate must be from %d to 100 million", workload.BotChecksPerSec)
	case scenario.bot != nil && (!wholeSeconds(t.BotAfter) || t.BotAfter >= t.Duration):
		return errors.New("--bot-after must be whole seconds, and less than --duration")
	case scenario.bot != nil && !t.fitsInRun(t.BotAfter, t.BotFor):
		return errors.New("--bot-for must be whole seconds, and end within --duration")
	case !(t.PeakFactor >= 1 && t.PeakFactor <= 1000):
		return errors.New("--peak-factor must be from 1 to 1000")
	case !(t.PeakEventFactor >= 0 && t.PeakEventFactor <= t.PeakFactor):
		return errors.New("--peak-event-factor may be at most --peak-factor")
	case t.PeakIsSale && (t.PeakFactor == 1 || t.Workload != "tallowmere"):
		return errors.New("--peak-is-sale needs --workload tallowmere and a --peak-factor above 1")
	case scenario.botSharesClients && t.Target != "lately" && t.Target != "http":
		return fmt.Errorf("--scenario %s needs --target lately or http", t.Scenario)
	case t.PeakFactor > 1 && (t.PeakFor == 0 || !t.fitsInRun(t.PeakAfter, t.PeakFor)):
		return errors.New("--peak-after and --peak-for must be whole seconds, and end within --duration")
	}
	return nil
}

func (t *traffic) botLength() time.Duration { return cmp.Or(t.BotFor, t.Duration-t.BotAfter) }

func (t *traffic) peak() workload.Peak {
	peak := workload.Peak{From: t.Warmup + t.PeakAfter, To: t.Warmup + t.PeakAfter + t.PeakFor, Factor: t.PeakFactor, EventFactor: t.PeakEventFactor}
	if t.PeakIsSale {
		peak.Merchant = workload.UnfollowedMerchant(t.Accounts, t.Keyspace, rand.New(rand.NewPCG(t.Seed, 0)))
	}
	return peak
}

func wholeSeconds(d time.Duration) bool { return d >= 0 && d%time.Second == 0 }

// fitsInRun reports whether a stretch of whole seconds ends within the run.
func (t *traffic) fitsInRun(after, length time.Duration) bool {
	return wholeSeconds(after) && wholeSeconds(length) && after+length <= t.Duration
}

func (t *traffic) workload() *workload.Workload {
	w := workloads[t.Workload](t.Accounts, t.Keyspace)
	if t.OnDisk {
		w.KeepOnDisk(25 * time.Hour)
	}
	return w
}

func (t *traffic) history(end time.Time) workload.History {
	return workload.History{Seed: t.Seed, Events: uint64(t.History * float64(t.Accounts)), End: end, Span: t.workload().HistorySpan}
}

// options are those of the process that conducts a run.
type options struct {
	traffic
	Binary         string
	Dir            string
	Keep           string
	Shards         int
	NodeArgs       []string
	TLS            bool
	Fleet          bool
	Bind           bool
	ServerCPUs     probe.CPUs
	GatewayCPUs    probe.CPUs
	ClientCPUs     probe.CPUs
	RouterCPUs     probe.CPUs
	Processes      int
	Rounds         int
	Rates          []float64
	LoopCallers    int
	WriteCapacity  float64
	CheckCapacity  float64
	OverloadFactor float64
	Pause          time.Duration
	NodeDelay      time.Duration
	TailMB         float64
	FillRate       float64
	EdgeItems      uint64
	EdgeAfter      time.Duration
	ImportEvents   uint64
	ImportCSV      bool
	ImportArgs     []string
	Troubles       []string
	LossPercent    float64
}

func (o *options) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.Fleet, "fleet", false, "change the defaults to those of a whole fleet on this machine: 96 nodes with --tls and --bind, and 625 checks/s, 10 clients and 62,500 accounts for each")
	flags.BoolVar(&o.Bind, "bind", false, "bind each node and each load process to one CPU; nodes are spread by their load during the warm-up")
	flags.Var(&o.ServerCPUs, "server-cpus", "the nodes' CPUs, such as 0-5; each gets its own if they divide evenly")
	flags.Var(&o.GatewayCPUs, "gateway-cpus", "with --target http, those of --server-cpus that only the gateway uses (default: it shares them all)")
	flags.Var(&o.ClientCPUs, "client-cpus", "the load's CPUs (default all others)")
	flags.Var(&o.RouterCPUs, "router-cpus", "bad-day: where packets are delivered to the nodes (default CPUs of their own if there are enough, else each node's)")
	flags.IntVar(&o.Processes, "processes", 0, "load processes (default one for every 20,000 checks/s or 4 nodes, and at least 2; for pods, one for every two CPUs; with --bind, one for each CPU)")
	flags.IntVar(&o.Rounds, "rounds", 1, "times to repeat the whole run, each on a new cluster with a new seed")
	flags.StringVar(&o.Binary, "binary", "", "the lately `PROGRAM` that runs the nodes (default this one)")
	flags.StringVar(&o.Dir, "dir", "", "the `DIR` under which the nodes' data lives until the run ends (default the temporary one)")
	flags.StringVar(&o.Keep, "keep", "", "keep the loaded cluster in `DIR`, and resume it if it is there, to load a large history only once")
	flags.IntVar(&o.Shards, "shards", 0, `shards (default that of "lately init")`)
	flags.StringArrayVar(&o.NodeArgs, "node-arg", nil, "one more `ARG` for each node; may be repeated")
	flags.BoolVar(&o.TLS, "tls", false, "give the cluster certificates and tokens")
	flags.Float64SliceVar(&o.Rates, "rates", nil, "capacity: try just these checks/s, in turn, instead of searching")
	flags.IntVar(&o.LoopCallers, "loop-callers", 16, "blocking: goroutines that share one client")
	flags.Float64Var(&o.CheckCapacity, "check-capacity", 0, "bad-day, check-overload, gateway-overload, surge: the checks/s that can be answered, as --scenario capacity finds")
	flags.StringSliceVar(&o.Troubles, "trouble", nil, "bad-day: only the troubles with these `NAMES`, of "+strings.Join(troubleNames(), ", "))
	flags.Float64Var(&o.LossPercent, "loss-percent", usualLossPercent, "bad-day: the share of packets that are lost each way, throughout")
	flags.Float64Var(&o.WriteCapacity, "write-capacity", 0, "overload: the capacity in events/s (default: search for it, from --bot-rate)")
	flags.Float64Var(&o.OverloadFactor, "overload-factor", 10, "overload: the multiple of that capacity to send; 2 with check-overload or surge")
	flags.DurationVar(&o.NodeDelay, "node-delay", 8*time.Millisecond, "slow-node: the delay")
	flags.DurationVar(&o.Pause, "pause", 0, "how long nodes are frozen (default 300ms for hot-checks, 600ms for freeze-two, and 2s for the stalls); 0s leaves the pause out")
	flags.Float64Var(&o.TailMB, "tail-mb", 3000, "long-tail: megabytes of log since the last checkpoint")
	flags.Float64Var(&o.FillRate, "fill-checks-per-s", 40_000, "long-tail: the load that writes that log")
	flags.Uint64Var(&o.EdgeItems, "edge-items", 20_000_000, "window-edge: buckets and set members that expire together")
	flags.DurationVar(&o.EdgeAfter, "edge-after", 10*time.Minute, "window-edge: least time from loading them to the edge; at 10m their IDs expire about then too")
	flags.Uint64Var(&o.ImportEvents, "import-events", 10_000_000, "import: events in the file")
	flags.BoolVar(&o.ImportCSV, "import-csv", false, "import: the file is CSV, not JSON Lines")
	flags.StringArrayVar(&o.ImportArgs, "import-arg", nil, "import: one more `ARG` for the command; may be repeated")
}
