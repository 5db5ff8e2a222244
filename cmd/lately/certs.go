package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/daemon/security"
)

func newCertsCommand() *cobra.Command {
	var hosts []string
	var days uint16
	cmd := &cobra.Command{
		Use:   "certs DIR",
		Short: "Make a cluster's certificates and first tokens, or renew the certificates",
		Long: `Makes a cluster's authority, its nodes' certificate and its first tokens in DIR.

Run again on the same DIR, it renews only the nodes' certificate. Copy the new
DIR/node/node.pem over each node's own; a running node takes it up by itself.`,
		Example: `  lately certs certs --hosts '*.lately.example.com'`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			issued, err := security.Issue(args[0], hosts, time.Duration(days)*24*time.Hour)
			if err != nil {
				return err
			}
			out, expires := cmd.OutOrStdout(), issued.Expires.Format(time.DateOnly)
			if !issued.Created {
				fmt.Fprintf(out, "Renewed %s until %s. Copy it over each node's own; no restart is needed.\n",
					filepath.Join(args[0], security.NodeDir, "node.pem"), expires)
				return nil
			}
			fmt.Fprintf(out, `Made in %s:
  node/        for every node, as --certs; valid until %s
  ca.crt       for clients, as --ca; public
  admin.token  for operators, as $LATELY_TOKEN
  write.token  for services that save events and check
  read.token   for services that only check, and for monitoring
  ca.key       for renewals; keep it off the nodes
`, args[0], expires)
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, "`NAMES` or addresses by which curl and browsers reach the nodes; lately itself needs none")
	cmd.Flags().Uint16Var(&days, "days", 365, "the nodes' certificate is valid for `N` days")
	return cmd
}
