package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// Many clients means podsPerNode for each node, and at least leastPods.
	leastPods   = 200
	podsPerNode = 10
	maxClients  = 100_000
	// The service shape has a consumer for every nodesPerConsumer nodes.
	nodesPerConsumer = 3
)

func findShape(name string) (load.Shape, bool) {
	i := slices.IndexFunc(load.Shapes, func(s load.Shape) bool { return s.Name == name })
	if i < 0 {
		return load.Shape{}, false
	}
	return load.Shapes[i], true
}

func describeShapes() string {
	var lines []string
	for _, s := range load.Shapes {
		lines = append(lines, fmt.Sprintf("  %-20s %s", s.Name, s.About))
	}
	return strings.Join(lines, "\n")
}

// shape may be called once the options are settled.
func (t *traffic) shape() load.Shape {
	shape, _ := findShape(t.Callers)
	return shape
}

// clients returns the number of separate clients in all of the given load processes.
func (t *traffic) clients(processes int) int {
	switch {
	case t.Clients > 0:
		return t.Clients
	case t.shape().Pods:
		return max(leastPods, podsPerNode*t.Nodes)
	default:
		return processes
	}
}

// consumers returns how many of a load process's clients send batches in the service shape. Each process needs one.
// The first gets no more unless it is alone, since it also judges.
func (t *traffic) consumers(worker, workers int) int {
	all := max(cmp.Or(t.Consumers, t.Nodes/nodesPerConsumer), workers)
	switch {
	case workers == 1:
		return all
	case worker == 0:
		return 1
	}
	return shareOf(all-1, worker-1, workers-1)
}

// processes returns the number of load processes to start on this machine.
func (o *options) processes() int {
	least := max(2, (o.Nodes+3)/4)
	switch {
	case o.Processes > 0:
		return o.Processes
	case o.Bind:
		return min(len(o.ClientCPUs), o.clients(len(o.ClientCPUs)))
	case o.shape().Pods:
		// A blocking call costs far more than its share of a batch, so use every CPU, two to a process.
		const enough = 8
		wanted := max(least, min(len(probe.AllowedCPUs())/2, enough))
		return min(wanted, o.clients(wanted))
	case o.Clients > 0:
		return o.Clients
	default:
		return max(least, int(o.ChecksPerSec-1)/20_000+1)
	}
}

// worker is one load process to start.
type worker struct {
	name    string // for --worker
	isBot   bool
	cpus    probe.CPUs
	threads int
	args    []string     // more flags
	prepare func() error // for subprocess.StartWith
}

func (c *runner) planWorkers() []worker {
	switch {
	case c.Bind && (c.scenario.bot == nil || c.scenario.botSharesClients):
		return bindWorkers(workersOn(c.ClientCPUs, c.processes(), 0), c.ClientCPUs)
	case c.scenario.bot == nil || c.scenario.botSharesClients:
		return workersOn(c.ClientCPUs, c.processes(), 0)
	case !c.scenario.floods:
		return workersOn(c.ClientCPUs, c.processes(), 1)
	}
	// A flood takes every CPU that it is given, so the ordinary traffic, whose waits are the point, has its own.
	ordinaryCPUs := min(len(c.ClientCPUs)/3, 2)
	if ordinaryCPUs == 0 {
		return workersOn(c.ClientCPUs, 1, c.processes())
	}
	return append(workersOn(c.ClientCPUs[:ordinaryCPUs], 1, 0), workersOn(c.ClientCPUs[ordinaryCPUs:], 0, c.processes())...)
}

// workersOn returns ordinary workers and bots that share some CPUs, or with none given, all.
func workersOn(cpus probe.CPUs, ordinary, bots int) (workers []worker) {
	threads := min(max(2, cmp.Or(len(cpus), runtime.GOMAXPROCS(0))/(ordinary+bots)), 4)
	for i := range ordinary {
		workers = append(workers, worker{name: fmt.Sprintf("%d/%d", i, ordinary), cpus: cpus, threads: threads})
	}
	for i := range bots {
		workers = append(workers, worker{name: fmt.Sprintf("%s:%d/%d", botWorker, i, bots), isBot: true, cpus: cpus, threads: threads})
	}
	return workers
}

// shareOf returns one worker's part of total.
func shareOf(total, worker, workers int) int {
	return total*(worker+1)/workers - total*worker/workers
}

// dialClients dials so many clients, together or in turn.
func dialClients(ctx context.Context, target Target, at Endpoint, w *workload.Workload, calls load.Calls, count int, together bool) (load.Clients, error) {
	clients := make(load.Clients, count)
	var dials errgroup.Group
	if !together {
		dials.SetLimit(1)
	}
	for i := range clients {
		dials.Go(func() error {
			client, err := target.Dial(ctx, at, w, calls)
			if err == nil {
				clients[i] = client
			}
			return err
		})
	}
	if err := dials.Wait(); err != nil {
		dialed := slices.DeleteFunc(clients, func(client load.Store) bool { return client == nil })
		return nil, errors.Join(err, dialed.Close())
	}
	return clients, nil
}
