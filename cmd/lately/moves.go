package main

import (
	"fmt"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/spf13/cobra"
)

func newMovesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "moves pause|resume",
		Short: "Pause or resume the moving and rebuilding of copies",
		Long: `While moves are paused, no copy begins to move, and those of a dead node are not
rebuilt until you remove it, give it up or recover. Moves that are under way
finish. Failovers and handovers go on.`,
		ValidArgs: []string{"pause", "resume"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	cmd.RunE = addConnectionFlags(cmd).runAdmin(func(cmd *cobra.Command, cluster *admin.Client, args []string) error {
		pauses := args[0] == "pause"
		if err := cluster.PauseMoves(cmd.Context(), pauses); err != nil {
			return err
		}
		if pauses {
			fmt.Fprintln(cmd.OutOrStdout(), `Moves are paused. Lost copies are not rebuilt until "lately moves resume".`)
		} else {
			fmt.Fprintln(cmd.OutOrStdout(), "Copies may move again.")
		}
		return nil
	})
	return cmd
}
