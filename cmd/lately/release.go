package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
)

func newReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release",
		Short: "Let a cluster serve without a standby that is lost",
		Long: `A cluster stops serving once it has reached neither its standby nor its archive for the
length of its lease, since the standby may have been promoted. This command frees the
cluster at --addr from each standby that doesn't answer. One that returns is added again.
A cluster that is sealed for a promotion serves again only if the archive shows that the
standby has not begun to open.

Make sure first that nobody has promoted that standby, or will while the regions are
cut off from each other. Otherwise both serve, and each lacks the other's events.`,
		Example: "  lately release --addr east1:7400 --standby-is-off",
		Args:    cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	isOff := cmd.Flags().Bool("standby-is-off", false, "you have made sure that the standby is not promoted, and won't be")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !*isOff {
			return errors.New("if the standby is promoted, two regions would serve at once; make sure that it is not, and add --standby-is-off")
		}
		return conn.withAdmin(cmd.Context(), func(ctx context.Context, cluster *admin.Client) error {
			released, err := cluster.ReleaseStandbys(ctx)
			for _, standby := range released {
				fmt.Fprintf(cmd.OutOrStdout(), "Released the standby at %s.\n", strings.Join(standby.Addrs, ","))
			}
			if err == nil && len(released) == 0 {
				fmt.Fprintln(cmd.OutOrStdout(), "The cluster has no standby that fails to answer, so nothing was released.")
			}
			return err
		})
	}
	return cmd
}
