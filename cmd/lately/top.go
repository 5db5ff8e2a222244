package main

import (
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/spf13/cobra"
)

func newTopCommand() *cobra.Command {
	var once bool
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Watch live rates, waits and the hottest entities",
		Long: `Shows what the status page shows, in a terminal, until interrupted: rates and p99
by node, the hottest entities, and why any shard waits. Into a pipe it prints once.`,
		Args: cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	cmd.Flags().BoolVar(&once, "once", false, "print once, and exit")
	cmd.RunE = conn.runAdmin(func(cmd *cobra.Command, cluster *admin.Client, _ []string) error {
		return display.Top(cmd.Context(), cmd.OutOrStdout(), cluster, once)
	})
	return cmd
}
