package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/demo"
	"github.com/latelydb/lately/internal/tools/display"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Watch a card-testing bot get caught while a node is killed",
		Long: `Starts three nodes on this machine and sends them a marketplace's traffic. A bot then
tests stolen cards, and the node that counts its attempts is killed. The demo
checks every count, takes about 15 seconds, and leaves nothing behind.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			ctx, stop := handleParentSignals(cmd.Context())
			defer stop()
			return demo.Run(ctx, demo.Options{Out: out, Color: display.IsTerminal(out) && os.Getenv("NO_COLOR") == ""})
		},
	}
}
