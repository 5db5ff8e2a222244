package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/dev"
)

func newDevCommand() *cobra.Command {
	var (
		options    dev.Options
		schemaPath string
	)
	cmd := &cobra.Command{
		Use:   "dev [flags] [-- NODE FLAGS]",
		Short: "Run a whole cluster on this machine",
		Long: `Starts a cluster on this machine, each node in a process of its own, on loopback
and without credentials, and runs until it is interrupted. If --data holds a
cluster, that one resumes.

Once every shard takes writes, DIR/cluster.json lists the processes. Kill any of
them, and start it again with its argv.`,
		Example: `  lately dev
  lately dev --nodes 5 --data ./cluster --schema rules.yaml --port 7400`,
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() == 0 {
				return nil
			}
			return cobra.NoArgs(cmd, args)
		},
		RunE: func(cmd *cobra.Command, nodeArgs []string) error {
			var wanted *schema.Schema
			if schemaPath != "" {
				var err error
				parse := func(file []byte) (*schema.Schema, error) { return dev.ParseSchema(options.Dir, file) }
				wanted, options.Schema, err = loadSchemaWith(parse, schemaPath)
				if err != nil {
					return err
				}
			}
			if cmd.Flags().Changed("nodes") && options.Nodes < 1 {
				return errors.New("--nodes: a cluster needs at least one node")
			}
			if !cmd.Flags().Changed("port") && dev.Exists(options.Dir) {
				options.Port = 0
			}
			options.NodeArgs = func(int) []string { return nodeArgs }
			ctx, stop := handleParentSignals(cmd.Context())
			defer stop()
			return runDev(ctx, cmd.OutOrStdout(), options, wanted)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.Nodes, "nodes", 0, "how many nodes (default 3, or as many as --data holds)")
	flags.StringVar(&options.Dir, "data", "", "keep the cluster in `DIR` (default: a temporary one, deleted at the end)")
	flags.StringVar(&schemaPath, "schema", "", "a new cluster's schema `FILE` (default: the Tallowmere example, with its check)")
	flags.IntVar(&options.Port, "port", 7400, "the first node's port; each next one is 10 higher; 0 picks free ports")
	flags.IntVar(&options.Shards, "shards", 0, "how many shards a new cluster has (default: as for lately init)")
	flags.BoolVar(&options.NoInit, "no-init", false, "leave the nodes empty, for lately restore or lately init")
	return cmd
}

// handleParentSignals sets signals up for a command that has started nodes and must live to stop them. The context ends
// when the terminal closes, and a reader of the output that goes away doesn't end the process.
func handleParentSignals(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) { // under nohup
		return ctx, func() {}
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

func runDev(ctx context.Context, out io.Writer, options dev.Options, wanted *schema.Schema) error {
	var up atomic.Bool // until then, Start itself reports an exit
	options.OnExit = func(p dev.Process, err error) {
		if up.Load() {
			fmt.Fprintf(out, "%s (pid %d) has exited (%v). Its argv in %s starts it again.\n", p.Name, p.PID, cmp.Or[any](err, "stopped"), dev.ClusterFile)
		}
	}
	if options.Schema == nil {
		options.Schema = slices.Concat(examples.Tallowmere, examples.Checkout)
	}
	cluster, err := dev.Start(ctx, options)
	if ctx.Err() != nil && err != nil {
		return nil // interrupted
	} else if err != nil {
		return err
	}
	up.Store(true)
	describeDev(out, cluster, options, wanted == nil)
	if cluster.Resumed() && wanted != nil {
		if running, err := cluster.Admin().Schema(ctx); err == nil {
			if _, changes, _ := schema.Evolve(running, wanted, true); len(changes) > 0 {
				fmt.Fprintf(out, "The cluster keeps its own schema (version %d), which differs from --schema. To change it: lately schema apply FILE\n", running.Version)
			}
		}
	}
	<-ctx.Done()
	fmt.Fprintln(out, "Stopping.")
	return cluster.Stop()
}

func describeDev(out io.Writer, cluster *dev.Cluster, options dev.Options, hasExampleSchema bool) {
	switch {
	case cluster.Resumed():
		fmt.Fprintf(out, "Resumed the cluster in %s.\n\n", cluster.Dir())
	case options.NoInit:
		fmt.Fprintf(out, "Started empty nodes in %s.\n\n", cluster.Dir())
	case options.Dir == "":
		fmt.Fprintf(out, "Started a cluster in %s, which is deleted when it stops.\n\n", cluster.Dir())
	default:
		fmt.Fprintf(out, "Started a cluster in %s.\n\n", cluster.Dir())
	}
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	for _, p := range cluster.Processes() {
		fmt.Fprintf(table, "  %s\thttp://%s\tpid %d\t%s\n", p.Name, p.HTTP, p.PID, filepath.Base(p.Log))
	}
	_ = table.Flush()
	addr := ""
	if first := cluster.Addrs()[0]; first != defaultAddr || os.Getenv("LATELY_ADDR") != "" {
		addr = " --addr " + first
	}
	if hasExampleSchema && !options.NoInit && !cluster.Resumed() {
		fmt.Fprintf(out, "\nOpen an address in a browser, or try:\n\n  lately record%s type=payment outcome=ok amount=1299 card_id=c1\n  lately ask%[1]s card c1\n", addr)
		fmt.Fprintf(out, "  lately check%s checkout card_id=c1\n", addr)
	}
	fmt.Fprintln(out, "\nCtrl-C stops it.")
}
