package display

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// Status prints the nodes, the streams, with shards each shard, and then the verdict.
func Status(out io.Writer, status *admin.Status, shards bool) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tZONE\tSTATE\tCOPIES\tPRIMARIES\tMEMORY\tREADS/S\tUPDATES/S\tSAFE TO STOP")
	for _, n := range status.Nodes {
		figures, safe := "-\t-\t-\t-", "-"
		if n.Up {
			figures = fmt.Sprintf("%d\t%s of %s\t%.0f\t%.0f", n.Primaries,
				humanize.IBytes(uint64(n.MemoryUsed)), humanize.IBytes(uint64(n.MemoryBudget)), n.ReadsPerSecond, n.UpdatesPerSecond)
			safe = "no"
			if n.SafeToStop {
				safe = "yes"
			}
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
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", ShardLabel(s.ID), s.Condition, cmp.Or(s.Primary, "-"),
				strings.Join(s.Nodes, ","), s.Epoch, s.Position, humanize.IBytes(uint64(s.Bytes)), s.Why)
		}
	}
	cluster := fmt.Sprintf("%.8s", status.Cluster)
	if status.Lineage != "" {
		cluster += ", lineage " + status.Lineage
	}
	// The verdict comes last, where a long table can't push it off the screen.
	fmt.Fprintf(table, "\nCluster %s: %s, %s, schema version %d, seen from %s.\n%s\n", cluster,
		words.Count(len(status.Nodes), "node"), words.Count(len(status.Shards), "shard"),
		status.SchemaVersion, status.SeenFrom, status.Summary)
	for _, note := range status.Notes {
		fmt.Fprintln(table, "-", note)
	}
	Gaps(table, status.Gaps)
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

// ShardLabel gives a shard's number, or "catalog".
func ShardLabel(id shardmap.ShardID) string {
	if id == shardmap.Catalog {
		return "catalog"
	}
	return fmt.Sprint(uint32(id))
}
