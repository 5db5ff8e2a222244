// Package faults breaks a cluster of real processes, one fault at a time, and
// repairs it as an operator would.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// failoverTimeout is how long a single failure is left in place while writes
	// are refused. It passes the promised 10 s, so that a slow failover shows.
	failoverTimeout = 12 * time.Second
	// recoveryTimeout is how long a cluster gets to become whole, or to finish a move.
	recoveryTimeout = 90 * time.Second
)

// Traffic is the load on the cluster.
type Traffic interface {
	Now() history.Instant
	// WritableSince reports whether every shard has taken a write sent after an instant.
	WritableSince(history.Instant) bool
}

// Injector breaks one cluster.
type Injector struct {
	cluster   *dev.Cluster
	clusterID [16]byte
	network   *Network
	rand      *rand.Rand
	kinds     []kind
	remaining []kind // the kinds still to come before any repeats

	mu      sync.Mutex
	members []int // the nodes that haven't been removed

	// The fault under way. After its first error, its other steps do nothing.
	ctx     context.Context
	traffic Traffic
	details []string
	err     error
}

// NewInjector returns an injector of the named kinds of fault, or of all that
// suit the cluster; see Suits. Its nodes must advertise the network's proxies.
func NewInjector(cluster *dev.Cluster, id [16]byte, network *Network, seed uint64, names []string) *Injector {
	in := &Injector{cluster: cluster, clusterID: id, network: network, rand: rand.New(rand.NewPCG(seed, 1))}
	for i := range cluster.Processes() {
		in.members = append(in.members, i)
	}
	in.kinds = applicable(names, len(in.members))
	return in
}

// AppliesTo reports whether a cluster of the size can have any of the named faults.
func AppliesTo(names []string, nodes int) bool { return len(applicable(names, nodes)) > 0 }

func applicable(names []string, nodes int) []kind {
	return slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool {
		chosen := len(names) == 0 || slices.Contains(names, k.name)
		tooFewNodes := k.moves && nodes < nodesForMoves
		return !chosen || tooFewNodes
	})
}

// Members returns the nodes that belong to the cluster, running or not.
func (in *Injector) Members() []dev.Process {
	in.mu.Lock()
	defer in.mu.Unlock()
	all := in.cluster.Processes()
	members := make([]dev.Process, len(in.members))
	for i, node := range in.members {
		members[i] = all[node]
	}
	return members
}

// Inject causes one fault, undoes it, and waits for the cluster to be whole. If
// the result is Stuck, the cluster is in no state for another.
func (in *Injector) Inject(ctx context.Context, traffic Traffic) history.Fault {
	if len(in.remaining) == 0 {
		in.remaining = shuffled(in.rand, in.kinds)
	}
	k := in.remaining[0]
	in.remaining = in.remaining[1:]
	in.ctx, in.traffic, in.details, in.err = ctx, traffic, nil, nil

	fault := history.Fault{Kind: k.name, Majority: k.majority, LosesMemories: k.losesMemories, IDFiles: in.anyIDFiles(), Start: traffic.Now()}
	k.inject(in, shuffled(in.rand, in.members))
	fault.End = traffic.Now()
	in.awaitWhole()
	fault.Whole, fault.Detail = traffic.Now(), strings.Join(in.details, ", ")
	if in.err != nil {
		fault.Stuck = in.err.Error()
	}
	in.sleep(0, 500*time.Millisecond)
	return fault
}

func shuffled[T any](r *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// do takes a step of the fault, unless an earlier one failed.
func (in *Injector) do(step func() error) {
	if in.err == nil {
		in.err = step()
	}
}

func (in *Injector) note(format string, args ...any) {
	in.details = append(in.details, fmt.Sprintf(format, args...))
}

func (in *Injector) process(node int) dev.Process { return in.cluster.Processes()[node] }
func (in *Injector) name(node int) string         { return in.process(node).Name }
func (in *Injector) either() bool                 { return in.rand.IntN(2) == 0 }

func (in *Injector) sleep(least, most time.Duration) {
	wait := least + time.Duration(in.rand.Int64N(int64(most-least)))
	in.do(func() error {
		select {
		case <-time.After(wait):
			return nil
		case <-in.ctx.Done():
			return in.ctx.Err()
		}
	})
}

// await polls until try succeeds, and returns its last error once the time is up.
func (in *Injector) await(timeout time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(in.ctx, timeout)
	defer cancel()
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if !retry.Sleep(ctx, 25*time.Millisecond) {
			return fmt.Errorf("after %s, %w", timeout, err)
		}
	}
}

func (in *Injector) awaitWrites(timeout time.Duration) error {
	from := in.traffic.Now()
	return in.await(timeout, func(context.Context) error {
		if !in.traffic.WritableSince(from) {
			return errors.New("some shard takes no writes")
		}
		return nil
	})
}

// hold leaves a failure in place until the others have taken over, and then long
// enough for a cut-off secondary to go stale now and then.
func (in *Injector) hold() {
	in.do(func() error {
		_ = in.awaitWrites(failoverTimeout) // the judge times the refusal
		return nil
	})
	in.sleep(200*time.Millisecond, 2500*time.Millisecond)
}

func (in *Injector) awaitWhole() {
	in.do(func() error {
		ctx, cancel := context.WithTimeout(in.ctx, recoveryTimeout)
		defer cancel()
		return in.cluster.WaitReady(ctx)
	})
	for _, node := range in.members {
		if !in.cluster.Running(node) && in.ctx.Err() == nil {
			in.err = fmt.Errorf("%s exited by itself; its log ends:\n%s", in.name(node), in.process(node).LogTail())
		}
	}
	in.do(func() error { return in.awaitWrites(recoveryTimeout) })
}
