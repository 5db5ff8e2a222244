package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

func newStandbyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "standby ARCHIVE",
		Short: "Keep a second cluster up to date with an archive",
		Long: `Takes the place of "lately init": creates a standby out of the running, empty nodes at
--addr, and feeds it from ARCHIVE until it is interrupted or the standby is promoted.
A standby serves nobody. The command keeps no state, so restart it at any time.`,
		Example: "  lately standby --addr west1:7400,west2:7400,west3:7400 --archive-key archive.key s3://fraud/lately",
		Args:    cobra.ExactArgs(1),
	}
	conn := addConnectionFlags(cmd)
	var keyFile string
	addArchiveKeyFlag(cmd, &keyFile)
	var shards int
	addShardsFlag(cmd, &shards)
	metrics := cmd.Flags().String("metrics", "", "serve /metrics at this `HOST:PORT`")
	idle := cmd.Flags().Bool("idle-if-promoted", false, "don't exit once the standby is promoted, for a supervisor that always restarts")
	length := cmd.Flags().Duration("lease", lease.Default, "how long the first region serves once it reaches neither this standby nor the archive, and so how long a promotion waits; a standby keeps its first value")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *length < lease.Min || *length > lease.Max {
			return fmt.Errorf("--lease: must be between %v and %v", lease.Min, lease.Max)
		}
		logger, flushLog := newJSONLogger(cmd, slog.LevelInfo)
		defer flushLog()
		standby := &follow.Standby{Lease: *length, Shards: shards, Logger: logger}
		if standby.Config, err = conn.clientConfig(); err != nil {
			return err
		}
		if standby.Archive, err = archive.Open(cmd.Context(), args[0], keyFile); err != nil {
			return err
		}
		stopMetrics, err := serveMetrics(cmd.Context(), *metrics, standby.Handler())
		if err != nil {
			return err
		}
		defer stopMetrics()
		if err = standby.Run(cmd.Context()); err == nil && *idle {
			<-cmd.Context().Done()
		}
		return err
	}
	return cmd
}

func newPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote ARCHIVE",
		Short: "Make a standby take its cluster's place",
		Long: `Gives the standby at --addr the rest of ARCHIVE, and makes it serve. Callers that have
its addresses move to it, and never go back. The old cluster's nodes stop for good once
they can reach the archive. This can't be undone: to practise, use "lately restore".

An old cluster that is alive seals its history. Calls then fail for a few seconds, nothing
is lost, and no step is left for you.

Otherwise the command waits until the old cluster's lease has run out, so that the two never
serve at once. If it can't end that lease, it needs your word, as --old-region-is-off.
Answers then say "complete: false" until you have followed the steps that it prints.

If it is interrupted, run it again.`,
		Example: "  lately promote --addr west1:7400,west2:7400,west3:7400 --archive-key archive.key s3://fraud/lately",
		Args:    cobra.MaximumNArgs(1),
	}
	conn := addConnectionFlags(cmd)
	var keyFile string
	addArchiveKeyFlag(cmd, &keyFile)
	withoutArchive := cmd.Flags().Bool("without-archive", false, "in place of ARCHIVE, if that can't be reached: promote with what the standby has")
	oldIsOff := cmd.Flags().Bool("old-region-is-off", false, "wait for no lease: you have made sure that the old cluster is off, and that no other standby was or will be promoted")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config, err := conn.clientConfig()
		switch {
		case err != nil:
			return err
		case *withoutArchive == (len(args) == 1):
			return errors.New("give either ARCHIVE or --without-archive")
		case *withoutArchive && !*oldIsOff:
			return fmt.Errorf("the archive may go on renewing the first region's lease, so %w; %s", follow.ErrMayStillServe, giveYourWord)
		case *withoutArchive:
			return promoteWithoutArchive(cmd, conn, config)
		}
		a, err := archive.Open(cmd.Context(), args[0], keyFile)
		if err != nil {
			return err
		}
		return promote(cmd, conn, config, a, *oldIsOff)
	}
	return cmd
}

const giveYourWord = "make sure that the old cluster is off and that no other standby is promoted, and add --old-region-is-off"

func promote(cmd *cobra.Command, conn *connection, config transport.Config, a *archive.Archive, oldIsOff bool) error {
	ctx := cmd.Context()
	source, stopProgress, err := openSource(cmd, a, restorePoint{})
	if err != nil {
		return err
	}
	defer stopProgress()
	cluster, err := source.Attach(ctx, config, true)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.CheckNodesArchive(ctx); err != nil {
		return err
	}
	outcome := "This cluster was promoted already."
	var notInherited []codec.Gap
	if !cluster.IsOpen() {
		err := cluster.Sync(ctx)
		if stopProgress(); err != nil {
			return err
		}
		if err := cluster.CheckErasuresRepeated(); err != nil {
			return err
		}
		if cluster.OldRegionIsOff = oldIsOff; !oldIsOff {
			if err := outlastLease(cmd, cluster); err != nil {
				return err
			}
		}
		printShardAges(cmd, cluster.Status())
		if !oldIsOff {
			notInherited = findGapsNotInherited(ctx, cluster.Client)
		}
		if err := cluster.Open(ctx); errors.Is(err, follow.ErrMayStillServe) {
			return fmt.Errorf("%w; %s", err, giveYourWord)
		} else if err != nil {
			return fmt.Errorf("%w; run the same command again", err)
		}
		outcome = "Promoted. The cluster serves."
	} else {
		stopProgress()
		printShardAges(cmd, cluster.Status())
	}
	fmt.Fprintln(cmd.OutOrStdout(), outcome)
	if err := cluster.Fence(ctx); err != nil {
		return fmt.Errorf("the archive doesn't tell the old cluster to stop yet: %w", err)
	}
	erasures, err := cluster.PartialErasures(ctx)
	if err != nil {
		return fmt.Errorf("reading the archive's last erasures: %w; run the same command again", err)
	}
	if err := repeatArchived(cmd, cluster, erasures); err != nil {
		return err
	}
	if erasures.MayLackSome {
		fmt.Fprintf(cmd.OutOrStdout(), "Warning: %s. Repeat those from your own records before you vouch.\n", describeLack(erasures))
	}
	if err := finishTakeover(cmd, cluster.Target); err != nil {
		return err
	}
	return printStepsAfterPromotion(cmd, conn, cluster, notInherited)
}

// findGapsNotInherited must precede the opening. From then on, senders mark the events that they give up, and often save them after all.
func findGapsNotInherited(ctx context.Context, client *transport.Client) []codec.Gap {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second) // no region serves meanwhile, but the opening too must wait for an election
	defer cancel()
	if backfill.MayHaveGap(ctx, client, codec.GapPending) {
		return nil
	}
	return []codec.Gap{codec.GapPending}
}

func printStepsAfterPromotion(cmd *cobra.Command, conn *connection, cluster *follow.Cluster, notInherited []codec.Gap) error {
	sealed, err := cluster.CountSealed(cmd.Context())
	switch shards := cluster.Client.Shards(); {
	case err != nil:
		return fmt.Errorf("the cluster serves, but listing your next steps failed; run the same command again: %w", err)
	case sealed == shards:
		printAfterSwitch(cmd, cluster.Client, notInherited)
		return nil
	case sealed > 0:
		fmt.Fprintf(cmd.OutOrStdout(), "The old cluster had sealed %d of %d shards. Only the others have a gap.\n", sealed, shards)
	}
	printStepsAfterArchive(cmd, conn, cluster.Client)
	return nil
}

// printAfterSwitch also names the cures of the gaps that the old cluster had, and that the new one has inherited.
func printAfterSwitch(cmd *cobra.Command, client *transport.Client, notInherited []codec.Gap) {
	out, due := cmd.OutOrStdout(), ", and no vouch or repair is needed."
	switch advice, err := backfill.Advise(cmd.Context(), client, notInherited...); {
	case err != nil:
		due = ". lately status lists any gaps that it had."
	case len(advice) > 0:
		due = ". Its gaps remain:\n" + strings.Join(advice, "\n")
	}
	fmt.Fprintln(out, "The old cluster had sealed every shard, so nothing was lost"+due)
	fmt.Fprintln(out, "Run again any command that the switch has interrupted. The old nodes stop by themselves: empty their directories, and make them the new standby.")
}

func outlastLease(cmd *cobra.Command, cluster *follow.Cluster) error {
	err := cluster.OutlastLease(cmd.Context(), func(wait time.Duration) {
		fmt.Fprintf(cmd.OutOrStdout(), "Waiting until the old cluster has sealed its history, or for %v, until its lease has run out.\n", wait.Round(time.Second))
	})
	if errors.Is(err, follow.ErrMayStillServe) {
		return fmt.Errorf("%w; %s", err, giveYourWord)
	}
	return err
}

func promoteWithoutArchive(cmd *cobra.Command, conn *connection, config transport.Config) error {
	opened, err := follow.OpenAsItIs(cmd.Context(), config)
	if err != nil {
		return err
	}
	printShardAges(cmd, opened.Status)
	for _, shard := range opened.Emptied {
		fmt.Fprintf(cmd.OutOrStdout(), "Shard %d was still loading a checkpoint. It starts empty, and all of its history is marked as lost.\n", shard)
	}
	fmt.Fprintln(cmd.OutOrStdout(), "Promoted. The cluster serves. The old one is told to stop once the nodes of both reach the archive again.")
	fmt.Fprintln(cmd.OutOrStdout(), "It may lack the last revocations and erasures. Once the archive is back, run lately promote again with it.")
	client, err := conn.dial(cmd.Context())
	if err != nil {
		return err
	}
	defer client.Close()
	for _, request := range opened.Partial.Requests {
		if err := request.Apply(cmd.Context(), client); err != nil {
			return fmt.Errorf("finishing the last erasures: %w; repeat them from your own records, and follow docs/archive.md", err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Finished %s of %s.\n", words.Count(len(request.Keys), "recent erasure"), request.Entity)
	}
	printStepsAfterArchive(cmd, conn, client)
	return nil
}
