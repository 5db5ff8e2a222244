package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func newStatusCommand() *cobra.Command {
	var asJSON, shards bool
	var stopping string
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether every shard serves, what the others wait for, and which nodes are safe to stop",
		Long: `Ask every node how it is, and say whether every shard serves, what the others
wait for, and which nodes are safe to stop. It exits with 1 if a shard waits.`,
		Example: `  lately status
  lately status --safe-to-stop n3 && ssh n3 systemctl restart lately`,
		Args: cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print everything as JSON")
	cmd.Flags().BoolVar(&shards, "shards", false, "list every shard too")
	cmd.Flags().StringVar(&stopping, "safe-to-stop", "", "only say whether `NODE` is safe to stop, and exit with 1 if not")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return conn.withAdmin(cmd.Context(), func(ctx context.Context, cluster *admin.Client) error {
			status, err := cluster.FreshStatus(ctx)
			switch out := cmd.OutOrStdout(); {
			case err != nil:
				return err
			case stopping != "":
				return printSafeToStop(out, status, stopping)
			case asJSON:
				err = printJSON(out, status)
			default:
				err = printStatus(out, status, shards)
			}
			if err == nil && status.Condition == admin.Waiting {
				err = errShardsWait
			}
			return err
		})
	}
	return cmd
}

var errShardsWait = errors.New("not every shard serves")

func printSafeToStop(out io.Writer, status *admin.Status, name string) error {
	i := slices.IndexFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == name })
	switch {
	case i < 0:
		return fmt.Errorf("the cluster has no node named %q", name)
	case !status.Nodes[i].SafeToStop:
		return fmt.Errorf("%s is not safe to stop: %s", name, status.Nodes[i].Why)
	}
	fmt.Fprintf(out, "%s is safe to stop.\n", name)
	return nil
}

func printStatus(out io.Writer, status *admin.Status, shards bool) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tZONE\tSTATE\tCOPIES\tPRIMARIES\tMEMORY\tREADS/S\tUPDATES/S\tSAFE TO STOP")
	for _, n := range status.Nodes {
		figures, safe := "-\t-\t-\t-", "-"
		if n.Up {
			figures = fmt.Sprintf("%d\t%s of %s\t%.0f\t%.0f", n.Primaries,
				humanize.IBytes(uint64(n.MemoryUsed)), humanize.IBytes(uint64(n.MemoryBudget)), n.ReadsPerSecond, n.UpdatesPerSecond)
			safe = map[bool]string{true: "yes", false: "no"}[n.SafeToStop]
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%s\n", n.Name, n.Addr, cmp.Or(n.Zone, "-"), nodeState(n), n.Copies, figures, safe)
	}
	if len(status.Streams) > 0 {
		fmt.Fprintln(table, "\nSTREAM\tPARTITIONS\tLAG\tSLOWEST")
		for _, s := range status.Streams {
			fmt.Fprintf(table, "%s\t%d\t%v\t%d\n", s.Name, s.Partitions, time.Duration(s.LagMs)*time.Millisecond, s.Slowest)
		}
	}
	if shards {
		fmt.Fprintln(table, "\nSHARD\tCONDITION\tPRIMARY\tNODES\tEPOCH\tPOSITION\tSIZE\tWHY")
		for _, s := range append(status.Shards, status.Catalog) {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", shardLabel(s.ID), s.Condition, cmp.Or(s.Primary, "-"),
				strings.Join(s.Nodes, ","), s.Epoch, s.Position, humanize.IBytes(uint64(s.Bytes)), s.Why)
		}
	}
	// The verdict comes last, where a long table can't push it off the screen.
	fmt.Fprintf(table, "\nCluster %.8s: %s, %s, schema version %d, seen from %s.\n%s\n", status.Cluster,
		health.Count(len(status.Nodes), "node", "nodes"), health.Count(len(status.Shards), "shard", "shards"),
		status.SchemaVersion, status.SeenFrom, status.Summary)
	for _, note := range status.Notes {
		fmt.Fprintln(table, "-", note)
	}
	return table.Flush()
}

func nodeState(n admin.NodeStatus) string {
	var state string
	switch {
	case n.Starting:
		state = "starting"
	case !n.Up && n.State == shardmap.Dead:
		return "dead"
	case !n.Up:
		state = "silent"
	case n.Leaving:
		state = "stopping"
	case !n.Ready:
		state = "not ready"
	default:
		state = "up"
	}
	if n.State == shardmap.Draining {
		state += ", draining"
	}
	return state
}

func shardLabel(id shardmap.ShardID) string {
	if id == shardmap.Catalog {
		return "catalog"
	}
	return fmt.Sprint(uint32(id))
}
