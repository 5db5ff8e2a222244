package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/words"
)

func newVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Confirm that you have repeated the changes that a restore or a recovery undid",
		Long: `A restore undoes the imports, loads, repairs and erasures made after its backup
began, and "lately recover" may undo the last ones. The cluster can't know whether
there were any, so its answers about all earlier time say "complete: false".

Repeat them, the erasures first and each with --as-of its time. Then run this
command. If one is still missing, answers will be wrong and say that they are complete.

After "lately recover", it also states that the nodes which were given up are off.
Until then they may be saving events, so no answer of a recovered shard is complete.
The command refuses while it can reach one.

It also refuses while only some shards have an erasure. If it refuses, it changes nothing.

The live events that the cluster has missed still need a top-up or a repair, which
this command prints. If every event is in some stream, start all their consumers and
name them with --streams instead. Take the names from your own records: the cluster
doesn't know of one that is newer than the backup.

You may name them at any time. From then on, until a stream is retired, they also end
the gaps of events that were lost while pending, or given up.`,
		Args: cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	streams := cmd.Flags().StringSlice("streams", nil, "state that these `NAMES` are all your streams, so that they close the gap")
	withoutArchive := cmd.Flags().Bool("without-archive", false, "state that you have yourself repeated the erasures that an unfinished restore or promotion has left; implies --accept-partial-erasures")
	var acceptPartial bool
	addAcceptPartialFlag(cmd, &acceptPartial)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		if err := conn.withAdmin(cmd.Context(), func(ctx context.Context, cluster *admin.Client) error {
			return cluster.CheckGivenUp(ctx, client.Map())
		}); err != nil {
			return err
		}
		if !*withoutArchive {
			if err := refuseOwedErasures(cmd.Context(), conn, client.Map()); err != nil {
				return err
			}
		}
		if !*withoutArchive && !acceptPartial {
			if err := refusePartialErasures(cmd.Context(), client, false); err != nil {
				return err
			}
		}
		shards, err := backfill.Vouch(cmd.Context(), client, *streams...)
		if err == nil && client.Map().Takeover.Unfinished {
			err = conn.withAdmin(cmd.Context(), func(ctx context.Context, cluster *admin.Client) error {
				return retry.Until(ctx, func(ctx context.Context) error { return cluster.NoteTakeover(ctx, shardmap.Takeover{}) })
			})
		}
		switch _, isRefused := errors.AsType[*backfill.Refusal](err); {
		case isRefused:
			return err
		case err != nil:
			return fmt.Errorf("%w; run the same command again", err)
		case shards == 0 && len(*streams) > 0:
			fmt.Fprintln(cmd.OutOrStdout(), "The streams now end the gaps of events that are lost while pending, or given up, 5 minutes after they have passed them.")
		case shards == 0:
			fmt.Fprintln(cmd.OutOrStdout(), "No shard was waiting for lately vouch.")
		default:
			fmt.Fprintf(cmd.OutOrStdout(), "Vouched for the history of %s.\n", words.Count(shards, "shard"))
		}
		if shards > 0 && len(*streams) > 0 {
			fmt.Fprintln(cmd.OutOrStdout(), "The streams close the gap about 11 minutes after it ends, once they have caught up. Repair only what is left then.")
		}
		return printGaps(cmd, conn, client)
	}
	return cmd
}

// refuseOwedErasures fails while a restore or a promotion has yet to repeat an archive's erasures.
func refuseOwedErasures(ctx context.Context, conn *connection, m *shardmap.Map) error {
	if !m.Takeover.Unfinished {
		return nil
	}
	return conn.withAdmin(ctx, func(ctx context.Context, cluster *admin.Client) error {
		takeover := cluster.NewestMap(ctx, m, m.Nodes, time.Second).Takeover // the command may have ended a moment ago
		if takeover.Unfinished && !takeover.WithoutArchive {
			return errors.New("the restore or promotion of this cluster has yet to repeat the archive's erasures, so run that command again; " +
				"if you can't, repeat them from your own records, and vouch with --without-archive")
		}
		return nil
	})
}

func addAcceptPartialFlag(cmd *cobra.Command, accept *bool) {
	cmd.Flags().BoolVar(accept, "accept-partial-erasures", false, "go on although some shards may lack their part of an erasure, since you have repeated all that you can")
}

// refusePartialErasures fails while a restore, a promotion or a recovery has left an erasure on only some shards.
// With onlyEnded it passes those that no shard saw end.
func refusePartialErasures(ctx context.Context, client *transport.Client, onlyEnded bool) error {
	partial, err := (&erasure.Eraser{Cluster: client}).FindPartial(ctx)
	if retry.IsFinalRefusal(err) && client.Map().Rules < codec.RulesV7 {
		return fmt.Errorf("comparing the shards' erasures needs nodes of this release; upgrade them, or use their release's command: %w", err)
	}
	var times []string
	for _, p := range partial {
		if p.HadEnded || !onlyEnded {
			times = append(times, erasure.FormatTime(p.Cutoff))
		}
	}
	if err != nil || times == nil {
		return err
	}
	byPromotion := ""
	if client.Map().WasPromoted() {
		byPromotion = `run "lately promote" again with the archive, or `
	}
	return fmt.Errorf("some shards may lack their part of %s, as of %s, so the erased keys may still be there. "+
		`Unless they are still running, %srepeat them from your own records, with "lately erase --repeat" or "--as-of". `+
		`For one that failed and printed no time, give "--now". Then run this command again. If you have done all that you can, add --accept-partial-erasures`,
		words.Count(len(times), "erasure"), firstKeys(times), byPromotion)
}
