// Package drain takes nodes out of service: it orders their copies moved, watches the moves, and removes the nodes.
package drain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/words"
)

const (
	// callTimeout bounds one call to the cluster, and outlasts any failover.
	callTimeout   = 15 * time.Second
	memberTimeout = time.Second
	pollInterval  = 250 * time.Millisecond
	// reportInterval is the least time between two lines of progress.
	reportInterval = 5 * time.Second
	// stallAfter is how long no copy may move before the cluster's status is shown.
	stallAfter = 20 * time.Second
)

// Start checks the whole request before it drains any node. It gives a
// client that falls back on the nodes that stay, as --addr may be one that leaves, and the version of a map that has the order.
func Start(ctx context.Context, cluster *admin.Client, names []string) (_ *admin.Client, version uint64, _ error) {
	m, err := newestMap(ctx, cluster)
	if err != nil {
		return nil, 0, err
	}
	wouldWait := func(n shardmap.Node) bool { // no pause holds back the copies of a dead node that is removed
		return slices.Contains(names, n.Name) && n.State == shardmap.Active && m.Held(n.ID) > 0
	}
	if m.MovesPaused && slices.ContainsFunc(m.Nodes, wouldWait) {
		return nil, 0, errors.New(`moves are paused; run "lately moves resume" first`)
	}
	staying, err := stayingAddrs(m, names)
	if err != nil {
		return nil, 0, err
	}
	err = forEachNode(ctx, names, func(ctx context.Context, name string) (err error) {
		version, err = cluster.Drain(ctx, name)
		return err
	})
	return cluster.Then(staying[:min(len(staying), 3)]...), version, err
}

// Present returns those of the names that the cluster has.
func Present(ctx context.Context, cluster *admin.Client, names []string) ([]string, error) {
	m, err := newestMap(ctx, cluster)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, present := m.NodeNamed(name)
		return !present
	}), nil
}

// newestMap asks every node, since the first may not have heard of the last join or drain.
func newestMap(ctx context.Context, cluster *admin.Client) (*shardmap.Map, error) {
	first, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	m, err := cluster.Map(first)
	if err != nil {
		return nil, err
	}
	return cluster.NewestMap(ctx, m, m.Nodes, memberTimeout), nil
}

// stayingAddrs returns the addresses of the active nodes that aren't named, or why the named ones can't leave.
func stayingAddrs(m *shardmap.Map, names []string) ([]string, error) {
	leaving := map[string]bool{}
	for _, name := range names {
		if _, ok := m.NodeToRemove(name); !ok {
			return nil, fmt.Errorf("the cluster has no node named %q", name)
		}
		leaving[name] = true
	}
	var staying []string
	for _, n := range m.Nodes {
		if n.State == shardmap.Active && !leaving[n.Name] {
			staying = append(staying, n.Addr)
		}
	}
	if len(staying) < m.Copies() {
		return nil, fmt.Errorf(`that would leave %s for %s of each shard; add nodes first, or use "lately give-up" for a node that is lost for good`,
			words.Count(len(staying), "active node"), words.Count(m.Copies(), "copy"))
	}
	return staying, nil
}

// Undo lets the nodes hold copies again.
func Undo(ctx context.Context, cluster *admin.Client, names []string) error {
	return forEachNode(ctx, names, cluster.Undrain)
}

// Remove waits until draining nodes hold no copy, and then takes them out of the cluster for good.
func Remove(ctx context.Context, out io.Writer, cluster *admin.Client, names []string, version uint64) error {
	if err := Await(ctx, out, cluster, names, version); err != nil {
		return err
	}
	var before *shardmap.Map
	if err := retry.Within(ctx, callTimeout, func(ctx context.Context) (err error) {
		before, err = cluster.Map(ctx)
		return err
	}); err != nil {
		return err
	}
	if err := forEachNode(ctx, names, cluster.Remove); err != nil {
		return err
	}
	var exits sync.WaitGroup
	for _, name := range names {
		if n, ok := before.NodeNamed(name); ok {
			exits.Go(func() { awaitExit(ctx, cluster.At(n.Addr), before, n) })
		}
	}
	exits.Wait()
	return ctx.Err()
}

const (
	// newsTimeout is how long a removed node may take to answer, and to hear of its removal.
	newsTimeout = 3 * time.Second
	// exitTimeout is longer than a removed node stays. Whatever answers at its address after that is another node.
	exitTimeout = transport.RoutineRefreshGap + 15*time.Second
)

// awaitExit waits while a removed node stays to tell idle clients of new nodes, so that nobody turns it off before it has.
func awaitExit(ctx context.Context, node *admin.Client, known *shardmap.Map, removed shardmap.Node) {
	hasTakenAddress := func(n shardmap.Node) bool { return n.ID != removed.ID && n.Addr == removed.Addr }
	for began := time.Now(); time.Since(began) < exitTimeout && retry.Sleep(ctx, pollInterval); {
		call, cancel := context.WithTimeout(ctx, newsTimeout)
		m, err := node.Refresh(call, known)
		cancel()
		if err != nil || slices.ContainsFunc(m.Nodes, hasTakenAddress) || !m.WasRemoved(removed.ID) && time.Since(began) > newsTimeout {
			return
		}
	}
}

// Await returns once draining nodes may be switched off. It writes its progress to out.
func Await(ctx context.Context, out io.Writer, cluster *admin.Client, names []string, version uint64) error {
	if err := AwaitMoves(ctx, out, cluster, names, version); err != nil {
		return err
	}
	return awaitUnsavedEvents(ctx, out, cluster, names)
}

// awaitUnsavedEvents waits for the nodes that answer, since they may be the last to know the events of a dead sender.
func awaitUnsavedEvents(ctx context.Context, out io.Writer, cluster *admin.Client, names []string) error {
	for shown := time.Now(); ; {
		var status *admin.Status
		if err := retry.Within(ctx, callTimeout, func(ctx context.Context) (err error) {
			status, err = cluster.FreshStatus(ctx)
			return err
		}); err != nil {
			return fmt.Errorf("the copies have moved, but the nodes may still hold unsaved events: %w", err)
		}
		i := slices.IndexFunc(status.Nodes, func(n admin.NodeStatus) bool {
			return n.HoldsUnsavedEvents && n.State == shardmap.Draining && slices.Contains(names, n.Name)
		})
		if i < 0 {
			return nil
		}
		if time.Since(shown) > reportInterval {
			shown = time.Now()
			fmt.Fprintf(out, "%s holds events that its former shards have yet to save or mark.\n", status.Nodes[i].Name)
		}
		if !retry.Sleep(ctx, pollInterval) {
			return fmt.Errorf("interrupted; %s still holds unsaved events, so leave it running", status.Nodes[i].Name)
		}
	}
}

// AwaitMoves returns once draining nodes hold no copy, by a map of at least that version.
func AwaitMoves(ctx context.Context, out io.Writer, cluster *admin.Client, names []string, version uint64) error {
	var m *shardmap.Map
	var lastHeld int
	var shown time.Time
	moved := time.Now()
	for turn := 0; ; turn++ {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		next, err := cluster.Refresh(call, m)
		cancel()
		if err != nil {
			return fmt.Errorf("the moves go on, but can't be watched: %w", err)
		}
		if m != nil && next.Version == m.Version {
			i := turn % len(m.Nodes) // the first address may be cut off from the rest
			next = cluster.NewestMap(ctx, m, m.Nodes[i:i+1], memberTimeout)
		}
		m = next
		if m.Version < version {
			if time.Since(moved) > callTimeout || !retry.Sleep(ctx, pollInterval) {
				return errors.New("the moves go on, but can't be watched: the nodes that answer have an old map")
			}
			continue
		}
		held := 0
		for _, name := range names {
			n, _ := m.NodeToRemove(name)
			held += m.Held(n.ID)
			if n.State == shardmap.Active && time.Since(moved) > reportInterval {
				return fmt.Errorf("the drain of %s was undone", name)
			}
		}
		switch {
		case held == 0:
			return nil
		case held != lastHeld:
			lastHeld, moved = held, time.Now()
			if time.Since(shown) > reportInterval {
				shown = moved
				fmt.Fprintf(out, "%s to move.\n", words.Count(held, "copy"))
			}
		case time.Since(moved) > stallAfter && time.Since(shown) > stallAfter:
			shown = time.Now()
			explainStall(ctx, out, cluster)
		}
		if !retry.Sleep(ctx, pollInterval) {
			return errors.New("interrupted; the moves go on, unless you run \"lately drain --undo\"")
		}
	}
}

func explainStall(ctx context.Context, out io.Writer, cluster *admin.Client) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	fmt.Fprintln(out, "No copy has moved for a while. A move needs its shard's other nodes up, and a node with free memory.")
	if status, err := cluster.Status(ctx); err == nil {
		for _, note := range status.Notes {
			fmt.Fprintln(out, "-", note)
		}
	}
}

func forEachNode(ctx context.Context, names []string, call func(context.Context, string) error) error {
	for _, name := range names {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		err := call(ctx, name)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
