package main

import (
	"context"
	"fmt"
	"io"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/drain"
	"github.com/latelydb/lately/internal/words"
	"github.com/spf13/cobra"
)

func newRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NODE...",
		Short: "Take nodes out of the cluster for good",
		Long: `Drains the nodes, running or dead, and then takes them out of the cluster for good.
A removed node that is running stops by itself. If this command is interrupted,
run it again.`,
		Args: cobra.MinimumNArgs(1),
	}
	conn := addConnectionFlags(cmd)
	ifPresent := cmd.Flags().Bool("if-present", false, "skip the names that the cluster doesn't have, so that a script can repeat the command")
	cmd.RunE = conn.runAdmin(func(cmd *cobra.Command, first *admin.Client, names []string) error {
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		if *ifPresent {
			return removeWhilePresent(ctx, out, first, names)
		}
		_, err := removeNodes(ctx, out, first, names)
		return err
	})
	return cmd
}

// removeNodes returns a client that falls back on the nodes that stay.
func removeNodes(ctx context.Context, out io.Writer, first *admin.Client, names []string) (*admin.Client, error) {
	cluster, version, err := drain.Start(ctx, first, names)
	if err != nil {
		return nil, err
	}
	if err := drain.Remove(ctx, out, cluster, names, version); err != nil {
		return nil, err
	}
	fmt.Fprintf(out, "Removed %s.\n", words.List(names))
	return cluster, nil
}

// removeWhilePresent looks again after each removal, since another of the nodes may have joined meanwhile, and the caller is about
// to delete them all.
func removeWhilePresent(ctx context.Context, out io.Writer, cluster *admin.Client, names []string) error {
	for removed := false; ; removed = true {
		present, err := drain.Present(ctx, cluster, names)
		if err != nil {
			return err
		}
		if len(present) == 0 {
			if !removed {
				fmt.Fprintln(out, "The cluster has none of these nodes.")
			}
			return nil
		}
		if cluster, err = removeNodes(ctx, out, cluster, present); err != nil {
			return err
		}
	}
}
