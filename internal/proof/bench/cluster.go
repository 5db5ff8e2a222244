package bench

import (
	"context"
	"errors"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/target"
	"github.com/latelydb/lately/internal/proof/workload"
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
	Binary           string
	GatewayCPUs      probe.CPUs // those of CPUs that are the gateway's alone; with none, it shares them all
	Keep             string     // if set, the cluster's directory, which is resumed and kept
	Joining          int        // nodes that will be added, and get their share of CPUs
	Shards           int
	NodeArgs         []string
	TLS              bool
	Bind             bool // each node has one of CPUs
	CountSystemCalls bool
	Proxied          bool  // nodes are reached through proxies, so that they can be cut off
	Zoned            bool  // nodes are spread over three zones
	site             *site // if set, each node runs on its own host there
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

type latelyTarget struct{ overHTTP, named, features bool }

func (t latelyTarget) Dial(ctx context.Context, at Endpoint, w *workload.Workload, calls load.Calls) (load.Store, error) {
	if t.overHTTP && at.Gateway == "" {
		return nil, errors.New("--target http needs --gateway")
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	client, err := target.Dial(ctx, lately.Config{Addrs: at.Addrs, Token: at.Token, TLS: at.TLS, Gather: calls.Gather}, w, calls)
	if err != nil {
		return nil, err
	}
	if t.named && t.overHTTP {
		return target.Named{HTTP: target.OverHTTP(client, at.Gateway)}, nil
	}
	if t.overHTTP {
		return target.OverHTTP(client, at.Gateway), nil
	}
	client.ByName = t.named
	return client, nil
}
