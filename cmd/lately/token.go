package main

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/daemon/security"
)

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Create, list and revoke access tokens",
		// Without these two, a misspelt subcommand would print the help and succeed.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	conn := addConnectionFlags(cmd)
	withAdmin := func(run func(context.Context, *admin.Client, []string) error) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, args []string) error {
			return conn.withAdmin(cmd.Context(), func(ctx context.Context, cluster *admin.Client) error { return run(ctx, cluster, args) })
		}
	}

	var rights []string
	create := &cobra.Command{
		Use: "create NAME --rights read,write", Short: "Make a token and print it, this once", Args: cobra.ExactArgs(1),
		RunE: withAdmin(func(ctx context.Context, cluster *admin.Client, args []string) error {
			secret, record, err := security.NewToken(args[0], rights...)
			if err == nil {
				err = cluster.AddToken(ctx, record)
			}
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), secret)
			}
			return err
		}),
	}
	conn.addNodeCertsFlag(create)
	create.Flags().StringSliceVar(&rights, "rights", nil, "the token's `RIGHTS`: any of read, write, stream, extend and admin; admin includes the others")

	list := &cobra.Command{
		Use: "list", Short: "List the tokens' names and rights", Args: cobra.NoArgs,
		RunE: withAdmin(func(ctx context.Context, cluster *admin.Client, _ []string) error {
			tokens, err := cluster.Tokens(ctx)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tRIGHTS")
			for _, t := range tokens.Tokens {
				fmt.Fprintf(table, "%s\t%s\n", t.Name, strings.Join(t.Rights, ","))
			}
			return table.Flush()
		}),
	}

	revoke := &cobra.Command{
		Use: "revoke NAME", Short: "End a token's rights, on open connections too", Args: cobra.ExactArgs(1),
		RunE: withAdmin(func(ctx context.Context, cluster *admin.Client, args []string) error {
			revoked, err := cluster.Revoke(ctx, args[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Revoked %s.\n", args[0])
			if len(revoked.Unconfirmed) > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "These nodes have not confirmed it, and honour the token until they hear from the others: %s. Stop any that its holder can reach.\n",
					strings.Join(revoked.Unconfirmed, ", "))
			}
			if revoked.NotArchived {
				fmt.Fprintln(cmd.OutOrStdout(), "The archive doesn't have this yet. If you restore or promote before it has caught up, revoke the token there too.")
			}
			return nil
		}),
	}
	cmd.AddCommand(create, list, revoke)
	return cmd
}
