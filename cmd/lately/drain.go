package main

import (
	"fmt"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/drain"
	"github.com/latelydb/lately/internal/words"
	"github.com/spf13/cobra"
)

func newDrainCommand() *cobra.Command {
	var undo, noWait bool
	cmd := &cobra.Command{
		Use:   "drain NODE...",
		Short: "Move every copy off nodes, which stay members",
		Long: `Moves every copy off the nodes, and waits until that is done. The moves go on if
this command is interrupted. A plain restart needs no drain.`,
		Args: cobra.MinimumNArgs(1),
	}
	conn := addConnectionFlags(cmd)
	cmd.Flags().BoolVar(&undo, "undo", false, "let the nodes hold copies again")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the moves are ordered")
	cmd.RunE = conn.runAdmin(func(cmd *cobra.Command, cluster *admin.Client, names []string) error {
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		if undo {
			if err := drain.Undo(ctx, cluster, names); err != nil {
				return err
			}
			fmt.Fprintf(out, "%s may hold copies again.\n", words.List(names))
			return nil
		}
		cluster, version, err := drain.Start(ctx, cluster, names)
		if err != nil || noWait {
			return err
		}
		if err := drain.Await(ctx, out, cluster, names, version); err != nil {
			return err
		}
		fmt.Fprintf(out, "Drained %s.\n", words.List(names))
		return nil
	})
	return cmd
}
