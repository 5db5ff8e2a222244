package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/history"
	"github.com/latelydb/lately/internal/words"
)

func newVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Confirm that you have repeated the changes that a restore or a recovery undid",
		Long: `A restore undoes the imports, repairs and erasures that were made after its backup
began, and "lately recover" may undo the last ones. The cluster can't know whether
there were any, so its answers about all earlier time say "complete: false".

Repeat them, the erasures first and each with --as-of its time. Start the consumers
of every stream. Then run this command. If one is still missing, answers will be
wrong and say that they are complete.

The live events that the cluster has missed still need a repair, or a stream.`,
		Args: cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		shards, err := history.Vouch(cmd.Context(), client)
		switch {
		case err != nil:
			return fmt.Errorf("%w; run the same command again", err)
		case shards == 0:
			fmt.Fprintln(cmd.OutOrStdout(), "No shard was waiting for lately vouch.")
		default:
			fmt.Fprintf(cmd.OutOrStdout(), "Vouched for the history of %s.\n", words.Count(shards, "shard"))
		}
		return printGaps(cmd, client)
	}
	return cmd
}
