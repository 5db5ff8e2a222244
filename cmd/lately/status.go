package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/display"
)

func newStatusCommand() *cobra.Command {
	var asJSON, shards bool
	var stopping string
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether every shard serves, and which nodes are safe to stop",
		Long: `Asks every node how it is, and says whether every shard serves, what the others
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
				err = display.JSON(out, status)
			default:
				err = display.Status(out, status, shards)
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
	i := slices.IndexFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == name && !n.IsGivenUp() })
	switch {
	case i < 0:
		return fmt.Errorf("the cluster has no node named %q", name)
	case !status.Nodes[i].SafeToStop:
		return fmt.Errorf("%s is not safe to stop: %s", name, status.Nodes[i].Why)
	}
	fmt.Fprintf(out, "%s is safe to stop.\n", name)
	return nil
}
