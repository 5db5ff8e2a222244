package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/tools/drain"
	"github.com/latelydb/lately/internal/words"
)

func newGiveUpCommand() *cobra.Command {
	var vouch bool
	cmd := &cobra.Command{
		Use:   "give-up NODE...",
		Short: "Go on without machines that won't return, losing no saved write",
		Long: `Brings back the shards that wait for a lost machine, as they do after a power
cut, and takes its node out of the cluster for good. If the node is running on an
empty, old or damaged disk, it stays a member, and its copies are filled again.

A rebooted node can't tell its own disk from an old snapshot, so it waits for the
other copies. Here you vouch that no other node's disk was restored from a snapshot.
The shards then go on from their two other disks, with every saved write. If checks
save after, the power cut may have lost pending events, and "lately status" lists that gap.

A shard that has lost a second copy is refused, and needs "lately recover".
Nothing changes until you confirm. If this command is interrupted, run it again.`,
		Args: cobra.MinimumNArgs(1),
	}
	conn := addConnectionFlags(cmd)
	cmd.Flags().BoolVar(&vouch, "vouch", false, "vouch for the other disks without being asked")
	cmd.RunE = conn.runAdmin(func(cmd *cobra.Command, cluster *admin.Client, names []string) error {
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		giveUp := func(vouch bool) (admin.GiveUpPlan, error) {
			ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
			defer cancel()
			return cluster.GiveUp(ctx, admin.GiveUpRequest{Nodes: names, Vouch: vouch})
		}

		plan, err := giveUp(false)
		if err != nil {
			return err
		}
		if plan.Revived == nil && plan.Refused != nil {
			return refusedGroups(names, plan)
		}
		display.GiveUpPlan(out, names, plan)
		if !vouch && !agreesToRisk(cmd, "Is that so, and shall it go ahead?") {
			return errors.New("nothing was changed; --vouch goes ahead")
		}

		plan, err = giveUp(true)
		if err != nil {
			return fmt.Errorf("%w; run it again", err)
		}
		if plan.Revived != nil {
			fmt.Fprintf(out, "Revived %s.\n", health.Groups(plan.Revived))
		}
		if plan.Refused != nil {
			return refusedGroups(names, plan)
		}
		if names = plan.TakenOut(names); len(names) == 0 {
			return nil
		}
		if err := drain.Remove(ctx, out, cluster, names, 0); err != nil {
			return err
		}
		fmt.Fprintf(out, "Gave up %s for good. A new node may take a lost one's name, on an empty directory.\n", words.List(names))
		return nil
	})
	return cmd
}

func refusedGroups(names []string, plan admin.GiveUpPlan) error {
	return fmt.Errorf(`refused %s, where a second copy is down or has lost data, so the disk of %s is not barred. `+
		`Bring a copy back, or accept a loss with "lately recover"; then run this again`, health.Groups(plan.Refused), words.List(names))
}
