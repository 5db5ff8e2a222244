package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/words"
)

func newInitCommand() *cobra.Command {
	var schemaPath string
	var shards int
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "init --addr HOST:PORT,... --schema FILE",
		Short: "Create a cluster out of running nodes",
		Long: `Creates a cluster out of the nodes in --addr, which must be running on empty
directories, and waits until every shard takes writes. List each node by its own address.

If the nodes already form a cluster, it changes nothing, and succeeds.
With an empty schema file, or with $LATELY_NO_NEW_CLUSTER set, it only checks
that they do, and never creates one.`,
		Example: `  lately init --addr n1:7400,n2:7400,n3:7400 --schema tallowmere.yaml --ca certs/ca.crt`,
		Args:    cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	cmd.Flags().StringVar(&schemaPath, "schema", "", "the schema `FILE`")
	cmd.Flags().IntVar(&shards, "shards", 0, "the number of shards, which only a standby or a restore can raise later (default 192, or 4 a node if that is more)")
	cmd.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for the nodes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if schemaPath == "" {
			return errors.New("--schema: name the schema file")
		}
		cluster, err := conn.admin()
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		out, start := cmd.OutOrStdout(), time.Now()
		info, err := os.Stat(schemaPath)
		if err == nil && info.Mode().IsRegular() && info.Size() == 0 || os.Getenv("LATELY_NO_NEW_CLUSTER") != "" {
			fmt.Fprintln(out, `The schema file is empty or $LATELY_NO_NEW_CLUSTER is set, so this only waits for the nodes to form a cluster. `+
				`If their volumes were lost, run "lately restore". For a new cluster, run "lately init" with a schema.`)
			return reportExisting(ctx, out, cluster)
		}
		first, _, err := loadSchema(schemaPath)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "Calling %s.\n", words.Count(len(conn.addrs()), "node"))
		m, err := cluster.Init(ctx, admin.InitRequest{Schema: first, Shards: shards})
		if errors.Is(err, admin.ErrInitialised) {
			return reportExisting(ctx, out, cluster)
		} else if err != nil {
			return err
		}
		fmt.Fprintf(out, "Created cluster %x: %d shards, %s of each.\n", m.Cluster, len(m.Shards), words.Count(m.Copies(), "copy"))
		for _, warning := range health.PlacementWarnings(m) {
			fmt.Fprintln(out, warning)
		}
		if err := awaitReady(ctx, cluster, m.Nodes, conn.addrs()); err != nil {
			return err
		}
		fmt.Fprintf(out, "Every shard takes writes, after %v.\n", time.Since(start).Round(100*time.Millisecond))
		return nil
	}
	return cmd
}

func reportExisting(ctx context.Context, out io.Writer, cluster *admin.Client) error {
	m, err := cluster.AwaitMembers(ctx)
	if err != nil {
		return err
	}
	if m.Restoring {
		return errors.New(`the nodes belong to a cluster whose restore has not finished; run "lately restore" again`)
	}
	if err := awaitFirstPrimary(ctx, cluster); err != nil {
		return err
	}
	fmt.Fprintf(out, "The nodes already form cluster %x, with %d shards. Nothing was changed; \"lately schema apply\" changes its schema.\n", m.Cluster, len(m.Shards))
	return nil
}

// awaitFirstPrimary fails if the cluster has never served, and doesn't begin to. Any other trouble is no matter for "init".
func awaitFirstPrimary(ctx context.Context, cluster *admin.Client) error {
	errNeverServed := errors.New(`the nodes form a cluster that has no data, and doesn't start to serve. If they can reach each other, ` +
		`an earlier "lately init" was interrupted: stop them, empty their directories, start them, and run it again`)
	for waited := false; ; waited = true {
		status, err := cluster.FreshStatus(ctx)
		if err == nil && !status.NeverServed || err != nil && !waited {
			return nil //nolint:nilerr // a cluster that gives no status may only be busy
		}
		if !retry.Sleep(ctx, 250*time.Millisecond) {
			return errNeverServed
		}
	}
}

// awaitReady polls the nodes of a new cluster, which are in the order of their addresses.
func awaitReady(ctx context.Context, cluster *admin.Client, nodes []shardmap.Node, addrs []string) error {
	for i, n := range nodes {
		err := retry.Until(ctx, func(ctx context.Context) error {
			return cluster.At(addrs[i]).Call(ctx, http.MethodGet, "/readyz", nil, nil)
		})
		if err != nil {
			return fmt.Errorf("the cluster exists, but %s is not ready; can the others reach it at %s? See \"lately status\"", n.Name, n.Addr)
		}
	}
	return nil
}
