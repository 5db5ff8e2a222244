package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/daemon"
)

func newReinstateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reinstate DIR",
		Short: "Let a node start on a barred directory, accepting a loss",
		Long: `A node bars its directory when a recovery or a promotion has given it up, or when
its archive shows that its volume has gone back. Use this command only if such
directories are the best data left: the cluster that went on is lost for good, and
you have no archive or newer backup to restore.

Run it on each barred directory, while its node is stopped. Then start the nodes, with
a new --archive if they had one, and restart their callers. Every shard marks the
period that they missed as lost, as after "lately recover".`,
		Args: cobra.ExactArgs(1),
	}
	accept := cmd.Flags().Bool("accept-loss", false, "don't ask before acting")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		out := cmd.OutOrStdout()
		if err := daemon.Reinstate(args[0], func(node string, lostSince time.Time) error {
			fmt.Fprintf(out, "%s may lack all that was saved, changed, erased or revoked since %s.\n", node, lostSince.UTC().Format(time.RFC3339))
			if !*accept && !agreesToRisk(cmd, "Accept this loss?") {
				return errors.New("nothing was changed; --accept-loss goes ahead")
			}
			return nil
		}); err != nil {
			return err
		}
		printSteps(cmd, []string{
			"Reinstate the other barred directories. Start the nodes, with a new --archive if they had one, and restart their callers.",
			"If a shard still lacks a majority, recover it.\n  lately recover",
			"If the cluster had a standby, make sure that it is off. Until you release it, the nodes have no lease.\n  lately release --standby-is-off",
			"Repeat the schema changes, revocations, erasures, imports, loads and repairs since that time.",
			"Confirm that, and run the repair that it prints. Until then, answers say complete: false.\n  lately vouch",
		})
		return nil
	}
	return cmd
}
