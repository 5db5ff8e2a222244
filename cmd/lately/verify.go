package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/proof/verify"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/verify/judge"
)

func newVerifyCommand() *cobra.Command {
	var (
		options           verify.Options
		watch             verify.WatchOptions
		record, judgeOnly string
		asJSON            bool
	)
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Break clusters under load, and check every promise",
		Long: `Starts clusters of real processes, sends them traffic, and breaks them in these ways:

` + "  " + strings.Join(faults.Names(), "\n  ") + `

It records what clients sent and got, judges the record, and prints a verdict for
each promise. It exits non-zero unless every promise was tested and held.

With --addr it breaks nothing, and records against a cluster that something else
is breaking. That cluster must have the example schema, and is sent test events.`,
		Example: `  lately verify
  lately verify --faults 500
  lately verify --addr 10.0.0.5:7400 --duration 10m --record run.jsonl.gz
  lately verify --judge run.jsonl.gz`,
		Args: cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	// Test events must never reach a cluster just because $LATELY_ADDR names it.
	cmd.Flag("addr").Usage = "record against the cluster at `HOST:PORT`, instead of starting any"
	flags := cmd.Flags()
	flags.IntVar(&options.Faults, "faults", 2*len(faults.Names()), "how many faults to cause, in all")
	flags.StringSliceVar(&options.Kinds, "kinds", nil, "cause only these `KINDS` of fault")
	flags.IntSliceVar(&options.Nodes, "nodes", []int{3, 5}, "the `SIZES` of the clusters, in turn; copies move on 5 nodes or more")
	// Only a shard that remembers 40,000 IDs keeps them apart from its checkpoint, so some clusters need few.
	flags.IntSliceVar(&options.Shards, "shards", []int{48, 48, 4}, "the clusters' `NUMBERS` of shards, in turn")
	flags.IntVar(&options.Parallel, "parallel", min(max(runtime.NumCPU()/2, 1), 8), "clusters at a time")
	flags.StringVar(&options.Dir, "data", "", "the `DIR` for the clusters, and for the evidence of a failure (default: the temporary directory)")
	flags.StringSliceVar(&options.Brokers, "brokers", nil, "send some events through new topics at these Kafka brokers, `HOST:PORT`, and break their consumers too")
	flags.BoolVar(&options.OnDisk, "on-disk", false, "give the objects with a keep of a day or more store: disk")
	flags.IntVar(&options.Rate, "rate", 1000, "calls a second, on each cluster")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and the traffic (default: a new one)")
	flags.DurationVar(&watch.Duration, "duration", time.Minute, "with --addr: how long to send; an interrupt ends it early")
	flags.DurationVar(&watch.RefusalLimit, "refusal-limit", verify.RefusalLimit,
		"with --addr: how long a shard may refuse writes; 0 if it may lose its majority")
	flags.StringVar(&record, "record", "", "with --addr: save the record to this `FILE`")
	flags.StringVar(&judgeOnly, "judge", "", "send nothing, and judge the record in this `FILE`")
	flags.BoolVar(&asJSON, "json", false, "print the report as JSON")
	cmd.MarkFlagsMutuallyExclusive("addr", "judge")

	run := func() (*judge.Report, error) {
		if err := checkVerifyMode(cmd); err != nil {
			return nil, err
		}
		if judgeOnly != "" {
			h, err := history.Load(judgeOnly)
			if err != nil {
				return nil, err
			}
			return judge.Judge(h), nil
		}
		if !flags.Changed("seed") {
			options.Seed = rand.Uint64N(1e9)
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "seed", options.Seed)
		if !flags.Changed("addr") {
			options.Progress = cmd.ErrOrStderr()
			return verify.Run(cmd.Context(), options)
		}
		watch.Rate, watch.Seed = options.Rate, options.Seed
		return watchCluster(cmd, conn, watch, record)
	}
	cmd.RunE = func(*cobra.Command, []string) error {
		report, err := run()
		switch {
		case report == nil:
			return err
		case asJSON:
			err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(report))
		default:
			fmt.Fprint(cmd.OutOrStdout(), "\n", report)
		}
		return errors.Join(err, report.Err())
	}
	leadWith(cmd, "faults", "nodes", "seed", "json")
	return cmd
}

// checkVerifyMode refuses a flag that would silently do nothing.
func checkVerifyMode(cmd *cobra.Command) error {
	flags := cmd.Flags()
	for _, name := range []string{"faults", "kinds", "nodes", "shards", "parallel", "data", "brokers", "on-disk"} {
		if flags.Changed(name) && (flags.Changed("addr") || flags.Changed("judge")) {
			return fmt.Errorf("--%s is for clusters that verify starts itself, so it can't go with --addr or --judge", name)
		}
	}
	for _, name := range []string{"duration", "refusal-limit", "record", "token", "ca"} {
		if flags.Changed(name) && !flags.Changed("addr") {
			return fmt.Errorf("--%s needs --addr", name)
		}
	}
	return nil
}

func watchCluster(cmd *cobra.Command, conn *connection, options verify.WatchOptions, path string) (report *judge.Report, err error) {
	options.Addrs, options.Token = conn.addrs(), conn.token()
	options.TLS, err = conn.tlsConfig()
	if err != nil {
		return nil, err
	}
	if path != "" {
		// Find out now, and not after an hour's run, that the file can't be written.
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return nil, err
		}
		if err := file.Close(); err != nil {
			return nil, err
		}
	}
	h, err := verify.Watch(cmd.Context(), options)
	if err != nil {
		return nil, err
	}
	if path != "" {
		err = h.Save(path)
	}
	return judge.Judge(h), err
}
