package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// recoveryPatience allows for two surveys of a large fleet with many silent nodes.
const recoveryPatience = 3 * time.Minute

func newRecoverCommand() *cobra.Command {
	var only []string
	var accept bool
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Bring back shards that have lost their majority for good, accepting a loss",
		Long: `Find the shards, and the catalog, that can't come back by themselves, and say
what recovering them may lose. Nothing changes until you confirm it.
If only one machine is lost, "lately give-up" loses nothing: try that first.

A shard that has lost its majority goes on from its best surviving copy. One
whose time was left in the future by wrong clocks is set back. Either way, its
answers say "complete": false for every window that begins before the recovery,
or in the minute after it, since a lost event may have been stamped that far ahead.`,
		Args: cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	cmd.Flags().StringSliceVar(&only, "shard", nil, "recover only these `SHARDS`: numbers, or \"catalog\"")
	cmd.Flags().BoolVar(&accept, "accept-loss", false, "don't ask before acting")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := conn.admin()
		if err != nil {
			return err
		}
		defer cluster.Close()
		out := cmd.OutOrStdout()
		ctx, cancel := context.WithTimeout(cmd.Context(), recoveryPatience)
		defer cancel()
		plan, err := cluster.PlanRecovery(ctx)
		if err != nil {
			return err
		}
		if only != nil {
			plan.Recoveries = slices.DeleteFunc(plan.Recoveries, func(r admin.Recovery) bool { return !slices.Contains(only, shardLabel(r.Shard)) })
		}
		if len(plan.Recoveries) == 0 {
			fmt.Fprintln(out, `Nothing needs recovery. If a shard waits, "lately status" says for what.`)
			return nil
		}
		printRecoveries(out, plan.Recoveries)
		if avoidable := slices.DeleteFunc(slices.Clone(plan.Recoveries), func(r admin.Recovery) bool { return !r.Avoidable }); len(avoidable) > 0 {
			fmt.Fprintf(out, "Unless a disk was restored from a snapshot, %s need lose nothing: run \"lately give-up\" first.\n", groupsOf(avoidable))
		}
		if !accept && (!isTerminal(cmd.InOrStdin()) || !agrees(cmd, "Accept this loss?")) {
			return errors.New("nothing was changed; --accept-loss goes ahead")
		}

		ctx, cancel = context.WithTimeout(cmd.Context(), recoveryPatience)
		defer cancel()
		done, err := cluster.Recover(ctx, plan)
		if err != nil {
			return fmt.Errorf("%w; run it again for what is left", err)
		}
		if len(done.Recoveries) > 0 {
			fmt.Fprintf(out, "Recovered %s. A shard takes writes once it has a second copy; see \"lately status\".\n", groupsOf(done.Recoveries))
		}
		if skipped := len(plan.Recoveries) - len(done.Recoveries); skipped > 0 {
			return fmt.Errorf("%s changed meanwhile, and left alone; run it again", health.Count(skipped, "group has", "groups have"))
		}
		return nil
	}
	return cmd
}

// printRecoveries gives one paragraph to all the groups that are recovered alike.
func printRecoveries(out io.Writer, recoveries []admin.Recovery) {
	var givenUp []string
	for rest := slices.Clone(recoveries); len(rest) > 0; {
		first := rest[0]
		var alike []admin.Recovery
		rest = slices.DeleteFunc(rest, func(r admin.Recovery) bool {
			same := r.Remedy == first.Remedy && r.Node == first.Node && r.Loss == first.Loss
			if same {
				alike, givenUp = append(alike, r), append(givenUp, r.GivenUp...)
			}
			return same
		})
		byStamp := func(a, b admin.Recovery) int { return a.Stamp.Compare(b.Stamp) }
		fmt.Fprintf(out, "%s: ", health.Sentence(groupsOf(alike)))
		switch first.Remedy {
		case admin.Promote:
			fmt.Fprintf(out, "go on from the copy on %s, whose last entry is of %s or later.", first.Node, slices.MinFunc(alike, byStamp).Stamp.Format(time.RFC3339))
		case admin.Restart:
			fmt.Fprintf(out, "start anew on %s.", first.Node)
		case admin.Rewind:
			fmt.Fprintf(out, "set the time back from %s to the clock of %s.", slices.MaxFunc(alike, byStamp).Stamp.Format(time.RFC3339), first.Node)
		}
		fmt.Fprintf(out, "\n  %s\n", first.Loss)
	}
	if recoveries[len(recoveries)-1].Shard != shardmap.Catalog {
		fmt.Fprintln(out, `In these shards, every window that begins before a minute from now will answer "complete": false.`)
	}
	slices.Sort(givenUp)
	if len(givenUp) > 0 {
		fmt.Fprintf(out, "This gives up the copies on %s. A node that can still come back loses nothing: wait for it.\n"+
			"One that is running but cut off must be stopped first, or two primaries could serve one shard.\n", health.List(slices.Compact(givenUp)))
	}
}

func groupsOf(recoveries []admin.Recovery) string {
	ids := make([]shardmap.ShardID, len(recoveries))
	for i, r := range recoveries {
		ids[i] = r.Shard
	}
	return health.Groups(ids)
}
