package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A restore, a promotion and a vouch take a gap's command from the status, so that all of them name the same one.

// askGaps returns none if the status can't be had, or if the nodes are of a release whose status lists none.
func askGaps(ctx context.Context, conn *connection, client *transport.Client) (gaps []admin.Gap) {
	_ = conn.withAdmin(ctx, func(ctx context.Context, cluster *admin.Client) error { // the callers have other advice
		return retry.Until(ctx, func(ctx context.Context) error {
			status, err := cluster.FreshStatus(ctx)
			if err != nil {
				return err
			}
			if status.MapVersion < client.Map().Version {
				return api.Errorf(api.CodeUnavailable, "the node has yet to learn that the cluster is open")
			}
			gaps = status.Gaps
			return nil
		})
	})
	return gaps
}

// printGaps says what makes a restored or recovered cluster complete.
func printGaps(cmd *cobra.Command, conn *connection, client *transport.Client) error {
	if gaps := askGaps(cmd.Context(), conn, client); gaps != nil {
		display.Gaps(cmd.OutOrStdout(), gaps)
		return nil
	}
	advice, err := backfill.Advise(cmd.Context(), client)
	for _, line := range advice {
		fmt.Fprintln(cmd.OutOrStdout(), line)
	}
	return err
}

// restoreGapCure returns the command that loads the events which a restored cluster has missed, with the status's advice.
func restoreGapCure(ctx context.Context, conn *connection, client *transport.Client) string {
	gaps := askGaps(ctx, conn, client)
	if i := slices.IndexFunc(gaps, func(g admin.Gap) bool { return g.Code == api.WhyRestore.Code() }); i >= 0 {
		return gaps[i].Command + "\n  " + gaps[i].Advice
	}
	return "The vouch prints that command, if there is a gap."
}
