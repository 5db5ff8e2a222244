// Package verify checks Lately's promises on real processes.
//
// Package load sends traffic and records it, package faults breaks the cluster
// meanwhile, and package judge decides from the record alone whether each
// promise held. This package puts them together.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/verify/judge"
	"github.com/latelydb/lately/internal/proof/verify/load"
	"github.com/latelydb/lately/internal/tools/dev"
)

const (
	// RefusalLimit is how long a single failure may keep a shard from taking writes.
	RefusalLimit = 10 * time.Second
	// auditTimeout is how long the cluster gets to give every entity back.
	auditTimeout = 2 * time.Minute
	// faultsPerCluster bounds a record, and so the memory that a long run takes.
	faultsPerCluster = 60
	// logTail is small, so that checkpoints, trimming and page copies happen under faults.
	logTail = "1MiB"
)

// Options describe a run on clusters of its own.
type Options struct {
	Binary   string // by default the running program
	Dir      string // where clusters live, and the evidence of a failure stays; by default a temporary directory
	Nodes    []int  // the sizes of the clusters, in turn
	Shards   []int  // their numbers of shards, in turn
	Parallel int    // clusters at a time
	Faults   int    // in all
	Kinds    []string
	Brokers  []string // if given, some events go through a topic there
	OnDisk   bool     // keep the longer objects on disk
	Rate     int      // calls a second, on each cluster
	Seed     uint64
	Progress io.Writer // gets a line for each fault
}

func (o *Options) validate() error {
	for _, name := range o.Kinds {
		if !slices.Contains(faults.Names(), name) {
			return fmt.Errorf("there is no fault %q; the kinds are %s", name, strings.Join(faults.Names(), ", "))
		}
	}
	switch {
	case len(o.Nodes) == 0 || slices.Min(o.Nodes) < 3:
		return errors.New("a cluster needs 3 nodes or more to outlive a fault")
	case len(o.Shards) == 0 || slices.Min(o.Shards) < 1:
		return errors.New("a cluster needs 1 shard or more")
	case o.Faults < 1 || o.Parallel < 1 || o.Rate < 1:
		return errors.New("the number of faults, of clusters and of calls a second must be 1 or more")
	}
	return nil
}

// run is the state that a run's clusters share.
type run struct {
	Options
	started, clusters atomic.Int64 // faults and clusters so far
	broken            atomic.Bool  // a promise is broken, so there is no point in going on

	mu     sync.Mutex
	report *judge.Report
	errs   []error
}

// Run starts clusters, breaks them under load, and judges what their clients saw.
// A cluster on which a promise was broken ends the run, and leaves its record, logs and disks behind.
// An error means that the run itself went wrong; the verdicts are in the report.
func Run(ctx context.Context, options Options) (*judge.Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	options.Nodes = slices.DeleteFunc(slices.Clone(options.Nodes), func(nodes int) bool { return !faults.AppliesTo(options.Kinds, nodes) })
	if len(options.Nodes) == 0 {
		return nil, errors.New("copies move only in a cluster of 5 nodes or more")
	}
	if options.Dir != "" {
		if err := os.MkdirAll(options.Dir, 0o755); err != nil {
			return nil, err
		}
	}
	r := &run{Options: options, report: judge.NewReport()}
	var workers sync.WaitGroup
	for range min(r.Parallel, r.Faults) {
		workers.Go(func() {
			for r.started.Load() < int64(r.Faults) && !r.broken.Load() && ctx.Err() == nil {
				if err := r.runCluster(ctx, int(r.clusters.Add(1))); err != nil {
					r.mu.Lock()
					defer r.mu.Unlock()
					r.errs = append(r.errs, err)
					return
				}
			}
		})
	}
	workers.Wait()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return r.report, errors.Join(r.errs...)
}

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", args...)
}

// runCluster takes one cluster through its share of the faults.
func (r *run) runCluster(ctx context.Context, number int) (err error) {
	dir, err := os.MkdirTemp(r.Dir, "lately-verify-")
	if err != nil {
		return err
	}
	failed := false
	defer func() {
		if !failed {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	network := faults.NewNetwork()
	defer network.Close()
	schema := load.Schema
	if r.OnDisk {
		schema = load.DiskSchema
	}
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cluster, err := dev.Start(starting, dev.Options{
		Binary: r.Binary, Dir: dir, Nodes: r.Nodes[(number-1)%len(r.Nodes)], Shards: r.Shards[(number-1)%len(r.Shards)],
		Schema: schema, Advertise: network.Add,
		NodeArgs: func(int) []string { return []string{"--log-tail", logTail} },
	})
	if err != nil {
		return errors.Join(err, network.Err())
	}
	defer func() {
		if failed {
			err = errors.Join(err, cluster.Stop())
		} else {
			err = errors.Join(err, cluster.Destroy())
		}
	}()

	record, err := r.breakUnderLoad(ctx, number, dir, cluster, network)
	if err != nil || len(record.Faults) == 0 {
		return err
	}
	report := judge.Judge(record)
	r.mu.Lock()
	r.report.Merge(fmt.Sprintf("cluster %d: ", number), report)
	r.mu.Unlock()
	failed = report.Violations() > 0
	if !failed {
		return nil
	}
	r.broken.Store(true)
	r.say("cluster %d broke a promise; its record, logs and disks are in %s", number, dir)
	return record.Save(filepath.Join(dir, "record.jsonl.gz"))
}

func (r *run) breakUnderLoad(ctx context.Context, number int, dir string, cluster *dev.Cluster, network *faults.Network) (_ *history.History, err error) {
	seed := r.Seed + uint64(number) - 1
	m, err := cluster.Admin().Map(ctx)
	if err != nil {
		return nil, err
	}
	injector := faults.NewInjector(cluster, m.Cluster, network, seed, r.Kinds)
	options := load.Options{Map: m, Seed: seed, Rate: r.Rate, Nodes: func() []load.Node { return Nodes(injector.Members()) }}
	var (
		breaking       sync.WaitGroup
		consumerFaults int
	)
	faulty, endFaults := context.WithCancel(ctx)
	defer endFaults()
	if len(r.Brokers) > 0 {
		var stream *topic
		stream, err = startTopic(ctx, r.Brokers, dir, cluster, injector.Members)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, stream.close(ctx)) }()
		options.Topic = stream
		breaking.Go(func() { consumerFaults = stream.breakConsumers(faulty, seed) })
	}
	traffic, err := load.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	var injected []history.Fault
	for stuck := false; !stuck && !r.broken.Load() && len(injected) < faultsPerCluster; {
		count := r.started.Add(1)
		if count > int64(r.Faults) {
			break
		}
		fault := injector.Inject(ctx, traffic)
		injected, stuck = append(injected, fault), fault.Stuck != ""
		if ctx.Err() == nil {
			r.say("%d/%d cluster %d at %.1fs: %s (%s) %s", count, r.Faults, number, fault.Start.Seconds(), fault.Kind, fault.Detail, fault.Stuck)
		}
	}
	endFaults()
	breaking.Wait()
	auditing, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	record := traffic.Finish(auditing)
	record.Cluster, record.Faults, record.RefusalLimit = fmt.Sprintf("%d nodes", len(injector.Members())), injected, RefusalLimit
	record.ConsumerFaults, record.OnDisk = consumerFaults, r.OnDisk
	return record, errors.Join(ctx.Err(), network.Err())
}

// Nodes says where processes take requests.
func Nodes(processes []dev.Process) []load.Node {
	nodes := make([]load.Node, len(processes))
	for i, p := range processes {
		nodes[i] = load.Node{Name: p.Name, Addr: p.HTTP}
	}
	return nodes
}
