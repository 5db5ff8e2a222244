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
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/target"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/subprocess"
)

// localCluster is Lately on this machine.
type localCluster struct {
	*dev.Cluster
	endpoint         Endpoint
	processes        *target.Nodes
	network          *faults.Network // if Setup.Proxied
	stopGateway      func()
	gatewayPID       int
	keep             bool
	countSystemCalls bool
	// bound holds each node's CPU, once balance has chosen them.
	bound atomic.Pointer[[]probe.CPUs]

	metersMu sync.Mutex
	meters   map[int]*probe.Meter // by process ID
}

func (t latelyTarget) Start(ctx context.Context, setup Setup) (_ Cluster, err error) {
	c := &localCluster{stopGateway: func() {}, keep: setup.Keep != "", countSystemCalls: setup.CountSystemCalls, meters: map[int]*probe.Meter{}}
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
		CPUs:     func(node int) []int { return c.nodeCPUs(setup, node) },
		NodeArgs: func(int) []string { return args },
	}
	if t.named {
		options.Schema = target.NamedSchema(setup.Workload)
	}
	if t.features {
		options.Schema = append(options.Schema, target.FeatureValues...)
	}
	if setup.Zoned {
		options.NodeArgs = func(node int) []string { return append([]string{fmt.Sprint("--zone=z", node%zones)}, args...) }
	}
	if site := setup.site; site != nil {
		options.Host = site.nodeHost
		options.NodeArgs = func(node int) []string { return append(site.nodeArgs(node), args...) }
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
	ended, err := subprocess.Start(gateway, cpus)
	if err != nil {
		return err
	}
	c.gatewayPID = gateway.Process.Pid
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
	c.addKernelCounts(readings, c.endpoint.Gateway, c.gatewayPID)
	for _, process := range c.Processes() {
		c.addKernelCounts(readings, process.HTTP, process.PID)
	}
	return readings
}

// addKernelCounts completes the reading of the process at addr, if there is one.
func (c *localCluster) addKernelCounts(readings probe.Readings, addr string, pid int) {
	reading, ok := readings[addr]
	if !ok {
		return
	}
	c.metersMu.Lock()
	defer c.metersMu.Unlock()
	if c.meters[pid] == nil {
		c.meters[pid] = probe.NewMeter(pid, c.countSystemCalls)
	}
	reading.Add(c.meters[pid].Read(), 1)
	readings[addr] = reading
}

func (c *localCluster) Stop() error {
	c.stopGateway()
	for _, meter := range c.meters {
		meter.Close()
	}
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
