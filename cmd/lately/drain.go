package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	drainPoll     = 250 * time.Millisecond
	drainProgress = 5 * time.Second
	// drainStall is how long no copy may move before the cluster's status is shown.
	drainStall = 20 * time.Second
)

func newDrainCommand() *cobra.Command {
	var undo, noWait bool
	cmd := &cobra.Command{
		Use:   "drain NODE...",
		Short: "Move every copy off nodes, which stay members",
		Long: `Move every copy off the nodes, and wait until that is done. The moves go on if
this command is interrupted. A plain restart needs no drain.`,
		Args: cobra.MinimumNArgs(1),
	}
	conn := addConnectionFlags(cmd)
	cmd.Flags().BoolVar(&undo, "undo", false, "let the nodes hold copies again")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the moves are ordered")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		cluster, err := conn.admin()
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		if undo {
			if err := forEachNode(ctx, names, cluster.Undrain); err != nil {
				return err
			}
			fmt.Fprintf(out, "%s may hold copies again.\n", health.List(names))
			return nil
		}
		cluster, err = orderDrain(ctx, cluster, names)
		if err != nil || noWait {
			return err
		}
		if err := awaitDrained(ctx, out, cluster, names); err != nil {
			return err
		}
		fmt.Fprintf(out, "Drained %s.\n", health.List(names))
		return nil
	}
	return cmd
}

func forEachNode(ctx context.Context, names []string, call func(context.Context, string) error) error {
	for _, name := range names {
		ctx, cancel := context.WithTimeout(ctx, patience)
		err := call(ctx, name)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// orderDrain checks the whole request before it drains any node. It gives a
// client that falls back on the nodes that stay, as --addr may be one that leaves.
func orderDrain(ctx context.Context, cluster *admin.Client, names []string) (*admin.Client, error) {
	first, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	m, err := cluster.Map(first)
	if err != nil {
		return nil, err
	}
	leaving := map[string]bool{}
	for _, name := range names {
		if _, ok := m.NodeNamed(name); !ok {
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
		return nil, fmt.Errorf("that would leave %s for %s of each shard; add nodes first",
			health.Count(len(staying), "active node", "active nodes"), health.Count(m.Copies(), "copy", "copies"))
	}
	return cluster.Then(staying[:min(len(staying), 3)]...), forEachNode(ctx, names, cluster.Drain)
}

func awaitDrained(ctx context.Context, out io.Writer, cluster *admin.Client, names []string) error {
	var m *shardmap.Map
	var last int
	var shown time.Time
	for moved := time.Now(); ; {
		call, cancel := context.WithTimeout(ctx, patience)
		next, err := cluster.Refresh(call, m)
		cancel()
		if err != nil {
			return fmt.Errorf("the moves go on, but can't be watched: %w", err)
		}
		m = next
		held := 0
		for _, name := range names {
			n, _ := m.NodeNamed(name)
			held += m.Held(n.ID)
			if n.State == shardmap.Active && time.Since(moved) > drainProgress {
				return fmt.Errorf("the drain of %s was undone", name)
			}
		}
		switch {
		case held == 0:
			return nil
		case held != last:
			last, moved = held, time.Now()
			if time.Since(shown) > drainProgress {
				shown = moved
				fmt.Fprintf(out, "%s to move.\n", health.Count(held, "copy", "copies"))
			}
		case time.Since(moved) > drainStall && time.Since(shown) > drainStall:
			shown = time.Now()
			explainStall(ctx, out, cluster)
		}
		select {
		case <-ctx.Done():
			return errors.New("interrupted; the moves go on, unless you run \"lately drain --undo\"")
		case <-time.After(drainPoll):
		}
	}
}

func explainStall(ctx context.Context, out io.Writer, cluster *admin.Client) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	fmt.Fprintln(out, "No copy has moved for a while. A move needs its shard's other nodes up, and a node with free memory.")
	if status, err := cluster.Status(ctx); err == nil {
		for _, note := range status.Notes {
			fmt.Fprintln(out, "-", note)
		}
	}
}
