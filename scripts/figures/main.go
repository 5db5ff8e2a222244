// Command figures takes the measurements of the manual. docs/benchmarking.md says how to run it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/proof/bench/probe"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	m := machine{firstCPU: probe.AllowedCPUs()[0]}
	root := &cobra.Command{Use: "figures", Short: "Take the manual's figures; run it in the repository's root", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	m.addFlags(root.PersistentFlags())
	root.AddCommand(listCommand(&m), runCommand(&m), tablesCommand(&m))
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func listCommand(m *machine) *cobra.Command {
	return &cobra.Command{
		Use:   "list [TABLE[/ROW]]...",
		Short: "Print each row's name and command",
		RunE: func(cmd *cobra.Command, names []string) error {
			rows, err := selectRows(m.tables(), names)
			for _, r := range rows {
				fmt.Fprintf(cmd.OutOrStdout(), "%-22s %s\n", r.name, r.command)
			}
			return err
		},
	}
}

func runCommand(m *machine) *cobra.Command {
	var r runner
	cmd := &cobra.Command{
		Use:   "run [TABLE[/ROW]]... [-- FLAGS]",
		Short: "Make the runs that --dir lacks for this commit, with FLAGS added to each",
		RunE: func(cmd *cobra.Command, names []string) error {
			if dash := cmd.ArgsLenAtDash(); dash >= 0 {
				names, r.moreFlags = names[:dash], names[dash:]
			}
			rows, err := selectRows(m.tables(), names)
			if err != nil {
				return err
			}
			if err := r.prepare(cmd.Context()); err != nil {
				return err
			}
			return r.runMissing(cmd.Context(), cmd.OutOrStdout(), rows)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&r.dir, "dir", "bin/figures", "the `DIR` for the file of results, each run's output and the clusters")
	flags.StringVar(&r.earlier, "earlier", "", "alternate with the checkout in this `DIR`")
	flags.StringVar(&r.commit, "commit", "", "this checkout's `NAME` in the results (default: what git says)")
	flags.IntVar(&r.runs, "runs", 3, "of each row and build")
	flags.DurationVar(&r.startFor, "for", 24*time.Hour, "start no run after this long")
	flags.DurationVar(&r.timeout, "timeout", time.Hour, "fail a run that takes longer")
	return cmd
}

func tablesCommand(m *machine) *cobra.Command {
	var manual bool
	cmd := &cobra.Command{
		Use:   "tables RESULTS...",
		Short: "Merge files of results, and print their tables",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			results, err := readResults(paths...)
			if err != nil {
				return err
			}
			tables := m.tables()
			if err := checkResults(tables, results); err != nil {
				return err
			}
			if manual {
				return rewritePages(tables, results, pages...)
			}
			for _, t := range tables {
				if text := t.render(results); text != "" {
					fmt.Fprintf(cmd.OutOrStdout(), "## %s\n\n%s\n", t.name, text)
				}
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&manual, "manual", false, "replace those tables in the manual")
	return cmd
}
