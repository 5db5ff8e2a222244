package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/words"
)

// recoveryTimeout allows for two surveys of a large fleet with many silent nodes.
const recoveryTimeout = 3 * time.Minute

func newRecoverCommand() *cobra.Command {
	var only []string
	var accept, withoutArchive, stopServing bool
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Bring back shards that have lost their majority for good, accepting a loss",
		Long: `Finds the shards, and the catalog, that can't come back by themselves, and ranks
the ways to bring them back, each with its command: intact disks, the standby, the
archive, and last the surviving copies. Nothing changes until you confirm that one.
It refuses while a node that it would give up answers, or writes to the archive. It
removes those nodes, which can then join again only on empty directories.
It also refuses if the archive has more than a surviving copy, or can't be read,
and prints the restore that keeps those events.

A shard that has lost its majority goes on from its best surviving copy. All its
answers say "complete": false until "lately vouch", and those of earlier windows
until the repair that vouch names.

A shard whose time was left in the future by wrong clocks is set back. Its windows
are incomplete where events expired early, or where a retry may count twice.`,
		Args: cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	conn.addNodeCertsFlag(cmd)
	cmd.Flags().StringSliceVar(&only, "shard", nil, "recover only these `SHARDS`: numbers, or \"catalog\"")
	cmd.Flags().BoolVar(&accept, "accept-loss", false, "don't ask before acting")
	cmd.Flags().BoolVar(&withoutArchive, "without-archive", false, "discard what only the archive has, if you can't restore it")
	cmd.Flags().BoolVar(&stopServing, "stop-serving-nodes", false, "give up nodes that still write to the archive; they stop when they read it")
	cmd.RunE = conn.runAdmin(func(cmd *cobra.Command, cluster *admin.Client, _ []string) error {
		out := cmd.OutOrStdout()
		ctx, cancel := context.WithTimeout(cmd.Context(), recoveryTimeout)
		defer cancel()
		makePlan := cluster.PlanRecoveryWatchingArchive
		if stopServing {
			makePlan = cluster.PlanRecovery
		}
		plan, err := makePlan(ctx)
		if err != nil {
			return err
		}
		if only != nil {
			plan.Recoveries = slices.DeleteFunc(plan.Recoveries, func(r admin.Recovery) bool { return !slices.Contains(only, display.ShardLabel(r.Shard)) })
		}
		if len(plan.Recoveries) == 0 {
			fmt.Fprintln(out, `Nothing needs recovery. If a shard waits, "lately status" says for what.`)
			return nil
		}
		checkLost := func() error {
			if err := cluster.CheckLost(ctx, plan); err != nil {
				return fmt.Errorf("nothing was changed: %w", err)
			}
			return nil
		}
		if err := checkLost(); err != nil {
			return err
		}
		if plan.LostNodesArchive && slices.ContainsFunc(plan.Recoveries, admin.Recovery.AcceptsLoss) {
			return errors.New("nothing was changed: nodes that would be given up are still writing to the archive, so they serve behind a cut; " +
				"mend the network, which loses nothing, or give --stop-serving-nodes to lose what only they have")
		}
		display.Sources(out, plan)
		display.Recoveries(out, plan.Recoveries)
		if why := health.WhyArchiveIsBetter(plan); why != "" {
			if !withoutArchive {
				return fmt.Errorf("nothing was changed, since %s; restore it as shown above, or give --without-archive to discard what only it has", why)
			}
			fmt.Fprintf(out, "Afterwards, only a restore with --as-of %s has the archive's further entries, and only until its retention has passed.\n", plan.At.Format(time.RFC3339Nano))
		}
		if !accept && !agreesToRisk(cmd, "Accept this loss?") {
			return errors.New("nothing was changed; --accept-loss goes ahead")
		}

		ctx, cancel = context.WithTimeout(cmd.Context(), recoveryTimeout)
		defer cancel()
		if !accept { // a node may have started during the question
			if err := checkLost(); err != nil {
				return err
			}
		}
		done, err := cluster.Recover(ctx, plan)
		if err != nil {
			return fmt.Errorf("%w; run it again for what is left", err)
		}
		if len(done.Recoveries) > 0 {
			fmt.Fprintf(out, "Recovered %s. A shard takes writes once it has a second copy; see \"lately status\".\n", health.RecoveryGroups(done.Recoveries))
		}
		fmt.Fprint(out, adviseOnUndone(done.Recoveries))
		if skipped := len(plan.Recoveries) - len(done.Recoveries); skipped > 0 {
			return fmt.Errorf("left %s alone, which changed meanwhile; run it again", words.Count(skipped, "group"))
		}
		return nil
	})
	return cmd
}

// adviseOnUndone says what the operator must repeat after some recoveries, if anything.
func adviseOnUndone(recoveries []admin.Recovery) string {
	anyShardHad := func(remedy admin.Remedy) bool {
		return slices.ContainsFunc(recoveries, func(r admin.Recovery) bool { return r.Remedy == remedy && r.Shard != shardmap.Catalog })
	}
	switch {
	case anyShardHad(admin.Restart):
		return `A shard that starts anew has forgotten all its erasures, however old, and a repair would bring those entities back.
Repeat every erasure that was ever made, with "lately erase --repeat FILE". Then make the last imports and repairs again, load every table, and run "lately vouch".
`
	case anyShardHad(admin.Promote):
		return `The last imports, loads, repairs and erasures may be undone. Make them again, the erasures first and each with --as-of its time, and then run "lately vouch".
`
	}
	return ""
}
