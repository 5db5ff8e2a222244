package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/target"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/server/security"
	"github.com/latelydb/lately/internal/tools/dev"
)

// Target is a system that can be benchmarked.
type Target interface {
	Start(context.Context, Setup) (Cluster, error)
	Dial(context.Context, Endpoint, *workload.Workload, load.Calls) (load.Store, error)
}

// Setup describes the cluster that a Target is to start on this machine.
type Setup struct {
	Dir      string // exists, and is deleted afterwards
	Nodes    int
	CPUs     probe.CPUs
	Workload *workload.Workload

	// Lately's own.
	Binary      string
	GatewayCPUs probe.CPUs // those of CPUs that are the gateway's alone; with none, it shares them all
	Keep        string     // if set, the cluster's directory, which is resumed and kept
	Shards      int
	NodeArgs    []string
	TLS         bool
	Proxied     bool // nodes are reached through proxies, so that they can be cut off
}

// Cluster is a running Target.
type Cluster interface {
	Endpoint() Endpoint
	Copies() int
	Read(context.Context) probe.Readings
	Stop() error
}

const (
	latelyCopies = 3
	// connectTimeout bounds connecting to a cluster.
	connectTimeout = 30 * time.Second
)

// Lately returns the default target, for another to build on.
func Lately() Target { return latelyTarget{} }

type latelyTarget struct{ overHTTP, named bool }

func (t latelyTarget) Dial(ctx context.Context, at Endpoint, w *workload.Workload, calls load.Calls) (load.Store, error) {
	if t.overHTTP && at.Gateway == "" {
		return nil, errors.New("--target http needs --gateway")
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	client, err := target.Dial(ctx, lately.Config{Addrs: at.Addrs, Token: at.Token, TLS: at.TLS, DisableHedging: calls.DisableHedging, Gather: calls.Gather}, w, calls)
	if err != nil {
		return nil, err
	}
	if t.named {
		return target.Named{HTTP: target.OverHTTP(client, at.Gateway)}, nil
	}
	if t.overHTTP {
		return target.OverHTTP(client, at.Gateway), nil
	}
	return client, nil
}

// localCluster is Lately on this machine.
type localCluster struct {
	*dev.Cluster
	endpoint    Endpoint
	processes   *target.Nodes
	network     *faults.Network // if Setup.Proxied
	stopGateway func()
	keep        bool
}

func (t latelyTarget) Start(ctx context.Context, setup Setup) (_ Cluster, err error) {
	c := &localCluster{stopGateway: func() {}, keep: setup.Keep != ""}
	defer func() {
		if err != nil {
			_ = c.Stop() // the first error says more
		}
	}()
	args := setup.NodeArgs
	if setup.TLS {
		certs := filepath.Join(cmp.Or(setup.Keep, setup.Dir), "certs")
		c.endpoint, err = issueCredentials(certs)
		if err != nil {
			return nil, err
		}
		args = append([]string{"--certs", filepath.Join(certs, "node")}, args...)
	}
	options := dev.Options{
		Binary: setup.Binary, Nodes: setup.Nodes, Dir: cmp.Or(setup.Keep, filepath.Join(setup.Dir, "cluster")),
		Schema: setup.Workload.Schema, Shards: setup.Shards, Token: c.endpoint.Token, TLS: c.endpoint.TLS,
		CPUs:     func(node int) []int { return setup.CPUs.Without(setup.GatewayCPUs).Share(node, setup.Nodes) },
		NodeArgs: func(int) []string { return args },
	}
	if t.named {
		options.Schema = target.NamedSchema(setup.Workload)
	}
	if setup.Proxied {
		c.network = faults.NewNetwork()
		options.Advertise = c.network.Add
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	c.Cluster, err = dev.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	if setup.Proxied && c.network.Err() != nil {
		return nil, c.network.Err()
	}
	// Handovers that began under load would go on into the measured time.
	if err := c.WaitAtRest(ctx); err != nil {
		return nil, err
	}
	c.endpoint.Addrs = c.Addrs()
	watched := c.Addrs()
	if t.overHTTP {
		if err := c.startGateway(ctx, setup); err != nil {
			return nil, err
		}
		watched = append(watched, c.endpoint.Gateway)
	}
	// A frozen node must not hold up the next second's reading.
	c.processes = target.NewNodes(watched, c.endpoint.Token, c.endpoint.TLS, 800*time.Millisecond)
	return c, nil
}

func issueCredentials(dir string) (at Endpoint, err error) {
	if _, err := security.Issue(dir, nil, 48*time.Hour); err != nil {
		return at, err
	}
	token, err := os.ReadFile(filepath.Join(dir, "admin.token"))
	if err != nil {
		return at, err
	}
	at.Token, at.CAFile = strings.TrimSpace(string(token)), filepath.Join(dir, "ca.crt")
	at.TLS, err = security.ClientTLS(at.CAFile)
	return at, err
}

// startGateway runs "lately gateway" on the servers' CPUs, so that it counts as one of them.
func (c *localCluster) startGateway(ctx context.Context, setup Setup) error {
	if setup.TLS {
		return errors.New("--target http doesn't go with --tls")
	}
	addr, err := dev.FreeAddr()
	if err != nil {
		return err
	}
	c.endpoint.Gateway = addr
	gateway := c.endpoint.command(context.WithoutCancel(ctx), setup.Binary, "gateway", "--listen", c.endpoint.Gateway)
	var log strings.Builder
	gateway.Stderr = &log
	cpus := setup.GatewayCPUs
	if len(cpus) == 0 {
		cpus = setup.CPUs
	} else {
		gateway.Args = append(gateway.Args, fmt.Sprint("--cores=", len(cpus)))
	}
	ended, err := cpus.Start(gateway)
	if err != nil {
		return err
	}
	for ready := target.NewNodes(nil, "", nil, time.Second); !ready.Ready(ctx, c.endpoint.Gateway) && ctx.Err() == nil; {
		select {
		case err := <-ended:
			return fmt.Errorf("the gateway ended: %w\n%s", err, log.String())
		case <-time.After(20 * time.Millisecond):
		}
	}
	c.stopGateway = func() {
		_, _ = gateway.Process.Kill(), <-ended // it may be gone already
	}
	return ctx.Err()
}

// command returns a command that reaches the cluster. The token stays off its command line.
func (e Endpoint) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, append(args, "--addr", strings.Join(e.Addrs, ","))...)
	cmd.Env = append(os.Environ(), "LATELY_TOKEN="+e.Token, "LATELY_CA="+e.CAFile)
	return cmd
}

func (c *localCluster) Endpoint() Endpoint { return c.endpoint }

func (c *localCluster) Copies() int { return min(len(c.Addrs()), latelyCopies) }

func (c *localCluster) Read(ctx context.Context) probe.Readings {
	readings := c.processes.Read(ctx)
	if gateway, ok := readings[c.endpoint.Gateway]; ok {
		gateway.Levels, gateway.GatewayCPUSeconds = probe.Levels{}, gateway.CPUSeconds // it holds no copies
		readings[c.endpoint.Gateway] = gateway
	}
	return readings
}

func (c *localCluster) Stop() error {
	c.stopGateway()
	if c.network != nil {
		defer c.network.Close()
	}
	if c.Cluster == nil {
		return nil
	}
	if c.keep {
		return c.Cluster.Stop()
	}
	return c.Destroy()
}

// remoteCluster is a Lately cluster that something else runs.
type remoteCluster struct {
	*target.Nodes
	endpoint Endpoint
	size     int
	floors   probe.Floors // its fsync time is this machine's
}

func joinCluster(ctx context.Context, at Endpoint) (*remoteCluster, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	client := admin.NewClient(at.Addrs, at.Token, at.TLS)
	defer client.Close()
	m, err := client.Map(ctx)
	if err != nil {
		return nil, err
	}
	var addrs []string
	for _, node := range m.Nodes {
		addrs = append(addrs, node.Addr)
	}
	c := &remoteCluster{Nodes: target.NewNodes(addrs, at.Token, at.TLS, 2*time.Second), endpoint: at, size: len(addrs)}
	var answering []string
	for addr := range c.Read(ctx) {
		answering = append(answering, addr)
	}
	if len(answering) == 0 {
		return nil, errors.New("no node's /metrics can be read")
	}
	nodes := target.NewNodes(answering, at.Token, at.TLS, 2*time.Second)
	err = c.floors.TimeRoundTrip(func() error { return nodes.PingFour(ctx) })
	return c, errors.Join(err, c.floors.TimeFsync(""))
}

func (c *remoteCluster) Endpoint() Endpoint { return c.endpoint }

func (c *remoteCluster) Copies() int { return latelyCopies }

func (c *remoteCluster) Stop() error { return nil }
