package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
)

// runner carries out one scenario on one cluster, with load processes on this machine.
type runner struct {
	options
	scenario scenario
	out      io.Writer
	self     []string // the command line of "lately bench"
	dir      string
	target   Target
	cluster  Cluster
	floors   probe.Floors
	site     *site // of a conducted scenario

	began      time.Time
	historyEnd time.Time

	botLedger string
	verdict   oracle.Verdict // of every phase so far
	figures   map[string]float64
}

// chooseCPUs keeps the load, and this process, off the servers' CPUs.
func (o *options) chooseCPUs() error {
	if len(o.ClientCPUs) == 0 && len(o.ServerCPUs) > 0 {
		o.ClientCPUs = probe.AllowedCPUs().Without(o.ServerCPUs).Without(o.RouterCPUs)
	} else if len(o.ServerCPUs) == 0 && len(o.ClientCPUs) > 0 {
		o.ServerCPUs = probe.AllowedCPUs().Without(o.ClientCPUs).Without(o.RouterCPUs)
	}
	if len(o.ClientCPUs.Without(o.ServerCPUs)) < len(o.ClientCPUs) {
		return errors.New("--server-cpus and --client-cpus overlap")
	}
	hasGateway := o.Target == "http" || o.Target == "named"
	someOfServers := len(o.GatewayCPUs.Without(o.ServerCPUs)) == 0 && len(o.GatewayCPUs) < len(o.ServerCPUs)
	if len(o.GatewayCPUs) > 0 && (!hasGateway || !someOfServers) {
		return errors.New("--gateway-cpus goes with --target http or named, and must be some of --server-cpus, but not all")
	}
	if o.Bind && (len(o.ServerCPUs) == 0 || len(o.ClientCPUs) == 0) {
		return errors.New("--bind needs --server-cpus, and other CPUs for the load")
	}
	return o.ClientCPUs.Pin(os.Getpid())
}

func (p *program) runScenario(cmd *cobra.Command, o options) (_ *report.Summary, err error) {
	ctx := cmd.Context()
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if o.Binary == "" {
		o.Binary = self
	}
	c := &runner{
		options: o, out: cmd.OutOrStdout(), target: p.targets[o.Target], figures: map[string]float64{}, began: time.Now(),
		self: append([]string{self}, strings.Fields(cmd.CommandPath())[1:]...),
	}
	c.scenario, _ = findScenario(o.Scenario)
	_, isLately := c.target.(latelyTarget)
	remote := cmd.Flags().Changed("addr")
	switch {
	case !isLately && (remote || !c.scenario.anyTarget):
		return nil, fmt.Errorf("--target %s runs only steady, capacity, idle, peak and the bots, on a cluster of its own", o.Target)
	case remote && c.scenario.faults:
		return nil, fmt.Errorf("--scenario %s acts on the nodes, so it doesn't go with --addr", o.Scenario)
	case !isLately && o.shape().SaveFirst:
		return nil, fmt.Errorf("--target %s doesn't go with --callers %s", o.Target, o.Callers)
	case !remote && o.Ledger != "":
		return nil, errors.New("--ledger goes with --addr")
	case o.Keep != "" && (remote || !isLately):
		return nil, errors.New("--keep is for a Lately cluster of its own")
	}
	c.dir, err = os.MkdirTemp(o.Dir, "lately-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.dir)) }()
	fmt.Fprintf(c.out, "%s, %s, %s: %s with %d accounts, seed %d\n", o.Target, o.Callers, o.Scenario, o.Workload, o.Accounts, o.Seed)

	if c.scenario.conducted {
		if c.site, err = c.buildSite(ctx); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, c.site.Close()) }()
	}
	if remote {
		if o.Ledger == "" && !cmd.Flags().Changed("keyspace") {
			c.Keyspace = uint64(time.Now().UnixNano()) // nothing is known of what the cluster holds
		}
		err = c.join(ctx, p.endpoint)
	} else {
		err = c.start(ctx)
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.cluster.Stop()) }()
	if prepare := c.scenario.beforeHistory; prepare != nil {
		if err := prepare(c); err != nil {
			return nil, err
		}
	}
	if err := c.loadHistory(ctx); err != nil {
		return nil, err
	}
	summary, err := c.scenario.run(ctx, c)
	if err != nil {
		return nil, err
	}
	summary.Scenario, summary.Seed, summary.Verdict = o.Scenario, o.Seed, c.verdict
	summary.Held = summary.Held && summary.Wrong == 0
	maps.Copy(summary.Figures, c.figures)
	return summary, nil
}

// subcommand returns the arguments with which this program runs a subcommand of "lately bench".
func (c *runner) subcommand(args ...string) []string { return slices.Concat(c.self[1:], args) }

func (c *runner) join(ctx context.Context, endpoint func() (Endpoint, error)) error {
	at, err := endpoint()
	if err != nil {
		return err
	}
	at.Gateway = c.Gateway
	cluster, err := joinCluster(ctx, at)
	if err != nil {
		return err
	}
	c.cluster, c.floors, c.Nodes = cluster, cluster.floors, max(cluster.size, latelyCopies)
	return nil
}

func (c *runner) start(ctx context.Context) (err error) {
	if err := errors.Join(c.floors.TimeLoopback(), c.floors.TimeFsync(c.dir)); err != nil {
		return err
	}
	c.cluster, err = c.target.Start(ctx, Setup{
		Dir: c.dir, Nodes: c.Nodes, Joining: c.scenario.joining, CPUs: c.ServerCPUs, Workload: c.workload(),
		Binary: c.Binary, GatewayCPUs: c.GatewayCPUs, Keep: c.Keep, Shards: c.Shards, NodeArgs: c.NodeArgs, TLS: c.TLS, Proxied: c.scenario.proxied,
		Bind: c.Bind, Zoned: c.scenario.zoned, CountSystemCalls: c.CountSystemCalls, site: c.site,
	})
	if err == nil {
		c.Gateway, c.ClockSlack = c.cluster.Endpoint().Gateway, min(c.ClockSlack, 20*time.Millisecond) // one machine, one clock
	}
	return err
}

func (c *runner) loadHistory(ctx context.Context) error {
	c.Ledger = cmp.Or(c.Ledger, filepath.Join(cmp.Or(c.Keep, c.dir), "ledger"))
	if _, err := os.Stat(c.Ledger); err == nil {
		fmt.Fprintf(c.out, "the history is loaded, says %s\n", c.Ledger)
		return nil
	}
	if local, ok := c.cluster.(*localCluster); ok && local.Resumed() {
		return fmt.Errorf("%s holds a cluster whose history wasn't fully loaded by a benchmark: choose another --keep", c.Keep)
	}
	// The ledger takes its name only once all that it holds is in the cluster.
	draft := c.Ledger + ".loading"
	c.historyEnd = time.Now()
	rate, err := loadHistory(ctx, c.out, c.target, c.cluster.Endpoint(), c.workload(), c.history(c.historyEnd), 0, 1, draft)
	if err != nil {
		return err
	}
	c.figures["history_events_per_s"] = rate
	debug.FreeOSMemory()
	if settler, ok := c.cluster.(interface{ Settle(context.Context) error }); ok {
		if err := settler.Settle(ctx); err != nil {
			return err
		}
	}
	syscall.Sync() // or the kernel would write what is left in its cache during the run, and hold up every fsync
	return os.Rename(draft, c.Ledger)
}
