package main

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/words"
)

func addArchiveKeyFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "archive-key", "", "the `FILE` with the archive's key, as from \"openssl rand -hex 32\"")
}

func addShardsFlag(cmd *cobra.Command, shards *int) {
	cmd.Flags().IntVar(shards, "shards", 0, "give the new cluster 2, 4 or 8 times its source's shards: this `NUMBER` (default: as many)")
}

// restorePoint says which of an archive's states to read, and for how many shards. The zero value is the newest, for the archive's own.
type restorePoint struct {
	asOf    time.Time
	lineage string
	shards  int
}

// openSource also shows the source's progress, until stop is called.
func openSource(cmd *cobra.Command, a *archive.Archive, point restorePoint) (_ *follow.Source, stop func(), _ error) {
	until := int64(follow.Newest)
	if !point.asOf.IsZero() {
		until = point.asOf.UnixMilli()
	}
	var warned sync.Map
	source, err := follow.OpenSource(cmd.Context(), a, until, func(err error) {
		if _, again := warned.LoadOrStore(err.Error(), nil); !again {
			fmt.Fprintf(cmd.ErrOrStderr(), "warning: %v\n", err)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	if source.Shards = point.shards; point.lineage != "" {
		lineage, err := shardmap.ParseLineage(point.lineage)
		if err == nil {
			err = source.Keep(cmd.Context(), lineage)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("--lineage: %w", err)
		}
	}
	if err := source.CheckLineages(cmd.Context()); err != nil {
		return nil, nil, err
	}
	line := display.ShowProgress(cmd.ErrOrStderr(), func() string { return "read " + humanize.IBytes(uint64(source.Bytes.Load())) })
	return source, sync.OnceFunc(line.Stop), nil
}

func formatStamp(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

func printShardAges(cmd *cobra.Command, status follow.Status) {
	if status.Oldest == 0 {
		return // an earlier run has printed this
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Every shard has its history up to %s, and the newest entry is from %s.\n", formatStamp(status.Oldest), formatStamp(status.Latest))
	for _, gap := range status.Gaps {
		fmt.Fprintf(cmd.OutOrStdout(), "Shard %d stops at %s, where its archived log has a gap.\n", gap.Shard, formatStamp(gap.After))
	}
}

func checkArchive(cmd *cobra.Command, a *archive.Archive, point restorePoint) error {
	source, stopProgress, err := openSource(cmd, a, point)
	if err != nil {
		return err
	}
	status, erasures, err := source.Check(cmd.Context())
	if stopProgress(); err != nil {
		return err
	}
	printShardAges(cmd, status)
	fmt.Fprintln(cmd.OutOrStdout(), onlyChecked)
	if len(status.Gaps) > 0 {
		err = fmt.Errorf("a restore would lack the rest of %s", words.Count(len(status.Gaps), "shard"))
	}
	if erasures.MayLackSome {
		err = errors.Join(err, fmt.Errorf("%s; a restore would answer no check until you had repeated those from your own records, and added --erasures-repeated", describeLack(erasures)))
	}
	return err
}

func restoreArchive(cmd *cobra.Command, conn *connection, config transport.Config, a *archive.Archive, point restorePoint, options restoreOptions) error {
	ctx := cmd.Context()
	source, stopProgress, err := openSource(cmd, a, point)
	if err != nil {
		return err
	}
	defer stopProgress()
	cluster, err := source.Attach(ctx, config, false)
	if err != nil {
		return err
	}
	defer cluster.Close()
	wasOpen := cluster.IsOpen()
	if !wasOpen {
		if err := cluster.Sync(ctx); err != nil {
			return err
		}
	}
	status := cluster.Status()
	erasures, err := cluster.LaterErasures(ctx)
	if stopProgress(); err != nil {
		return err
	}
	if wasOpen {
		fmt.Fprintln(cmd.OutOrStdout(), restoredAlready)
	} else {
		printShardAges(cmd, status)
		if err := cluster.Open(ctx); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Restored to %s.\n", words.Count(len(cluster.Client.Map().Nodes), "node"))
	}
	// The operator can have repeated erasures only on a cluster that an earlier run has opened.
	options.erasuresRepeated = options.erasuresRepeated && wasOpen
	isSettled := options.erasuresRepeated || wasOpen && !cluster.Client.Map().Takeover.Unfinished
	if err := repeatArchived(cmd, cluster, erasures); err != nil {
		return err
	}
	if erasures.MayLackSome && !isSettled {
		return fmt.Errorf(`%s, and the cluster answers no check yet; repeat those from your own records, with "lately erase --repeat" or "--as-of" `+
			`and "lately token revoke", and then run this command again with --erasures-repeated`, describeLack(erasures))
	}
	if err := finishRestore(cmd, cluster.Target, options); err != nil {
		return err
	}
	if err := settleCallers(cmd, conn, options.replace); err != nil {
		return err
	}
	printStepsAfterArchive(cmd, conn, cluster.Client)
	return nil
}

func describeLack(erasures follow.LaterErasures) string {
	return "a part of the archive is missing, so it may lack erasures and revocations since " + formatStamp(erasures.From)
}

// repeatArchived repeats the archive's revocations and erasures, once a restored or promoted cluster is open.
func repeatArchived(cmd *cobra.Command, cluster *follow.Cluster, erasures follow.LaterErasures) error {
	if err := cluster.RepeatRevocations(cmd.Context()); err != nil {
		return fmt.Errorf("repeating the archive's revocations: %w; then run the same command again", err)
	}
	if err := repeatErasures(cmd, cluster, erasures); err != nil {
		return fmt.Errorf("repeating the archive's erasures: %w; run the same command again", err)
	}
	return nil
}

func finishTakeover(cmd *cobra.Command, cluster *follow.Target) error {
	if err := cluster.Finish(cmd.Context()); err != nil {
		return fmt.Errorf("%w; run the same command again", err)
	}
	return nil
}

// repeatErasures goes on past those that the restored schema can't take. It lists those, and then fails.
func repeatErasures(cmd *cobra.Command, cluster *follow.Cluster, later follow.LaterErasures) error {
	out, client := cmd.OutOrStdout(), cluster.Client
	var left error
	for _, request := range later.Requests {
		err := request.Apply(cmd.Context(), client)
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeInvalid {
			if request.SchemaVersion < client.Map().Takeover.RepeatedBefore {
				continue
			}
			if left == nil {
				left = errors.Join(cluster.NoteRepeatedBefore(cmd.Context(), request.SchemaVersion), errNeedsSchema(request, client.Schema().Version))
			}
			fmt.Fprintf(out, "The schema can't take these erasures of %s (%s):\n", request.Entity, refusal.Message)
			for _, key := range request.Keys {
				fmt.Fprintln(out, erasure.Line(request.Entity, erasure.Result{Parts: key.Parts, Time: key.AsOf, In: key.In}))
			}
		} else if err != nil {
			return err
		} else {
			fmt.Fprintf(out, "Repeated %s of %s.\n", words.Count(len(request.Keys), "later erasure"), request.Entity)
		}
	}
	return left
}

func errNeedsSchema(request follow.Repeat, present uint32) error {
	return fmt.Errorf("those of %[1]s were made under schema %[2]d, and this cluster has %[3]d; apply a schema that has %[1]s with the key %[4]s, which you can drop afterwards",
		request.Entity, request.SchemaVersion, present, request.Keys[0].In[:min(1, len(request.Keys[0].In))])
}

func printStepsAfterArchive(cmd *cobra.Command, conn *connection, client *transport.Client) {
	printSteps(cmd, []string{
		"Make sure that the old cluster's nodes are off, or that no service uses them.",
		fmt.Sprintf("Repeat the schema changes, revocations, erasures, imports, loads and repairs that this cluster lacks. Its schema has version %d.", client.Schema().Version),
		"Start every stream's consumers. Then confirm the steps above. Until then, answers may say complete: false.\n" +
			"If streams carry all events, name every one of them with --streams.\n  lately vouch",
		"Load the events of the gap, unless streams carry them all. It may grow until you vouch, which prints the final command.\n  " +
			restoreGapCure(cmd.Context(), conn, client),
	})
}

func printSteps(cmd *cobra.Command, steps []string) {
	fmt.Fprintln(cmd.OutOrStdout(), "Now, in this order:")
	for i, step := range steps {
		fmt.Fprintf(cmd.OutOrStdout(), "%d. %s\n", i+1, strings.ReplaceAll(step, "\n", "\n   "))
	}
}
