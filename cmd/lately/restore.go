package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/backup"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/words"
)

const onlyChecked = "With --check, nothing was restored, and no node was contacted."

// restoreOptions are the flags that apply to a backup and to an archive alike.
type restoreOptions struct {
	replace, erasuresRepeated, acceptPartial bool
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Create a cluster from a backup or an archive",
		Long: `Takes the place of "lately init": creates a cluster out of the running, empty nodes
at --addr, however many they are, and loads the backup or archive at LOCATION. If it is
interrupted, run it again.

With --replace, the new cluster takes the old one's place: running gateways, consumers,
and Python and Java clients move to it, and never go back. Without it they stay away,
so that you can test a backup safely.

From an archive, the cluster gets the newest tokens, and all events up to --as-of.
The archive's later erasures are applied again. If it may lack some, the command fails.

A backup has the entities that were erased after it. So after its restore, as after
that failure, the cluster answers no check. Repeat those erasures, if there were any,
and run the command again with --erasures-repeated.

A backup has no tokens. The restore also revokes the first ones from "lately certs",
since one may have been revoked after the backup, and prints a new admin token.
--keep-tokens spares some.

It then lists what you must redo, in order. Windows that start before the restore
answer "complete: false" until you have.`,
		Example: `  lately restore --replace --addr 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 backups/monday
  lately restore --archive-key archive.key --as-of 2027-01-05T09:00:00Z s3://fraud/lately`,
		Args: cobra.ExactArgs(1),
	}
	conn := addConnectionFlags(cmd)
	onlyCheck := cmd.Flags().Bool("check", false, "only verify what would be loaded; needs no cluster")
	var options restoreOptions
	cmd.Flags().BoolVar(&options.replace, "replace", false, "take the place of the cluster that was saved, so that its running callers move here")
	cmd.Flags().BoolVar(&options.erasuresRepeated, "erasures-repeated", false, "after a first run: state that you have repeated the erasures which it undid, or that there were none")
	addAcceptPartialFlag(cmd, &options.acceptPartial)
	var (
		tokens  backup.FirstTokens
		keyFile string
		point   restorePoint
	)
	addArchiveKeyFlag(cmd, &keyFile)
	addShardsFlag(cmd, &point.shards)
	cmd.Flags().Var(timeFlag{&point.asOf}, "as-of", "from an archive, restore what the cluster held at this time (default: the newest)")
	cmd.Flags().StringVar(&point.lineage, "lineage", "", "from an archive that rival recoveries have written, restore this `LINEAGE`")
	cmd.Flags().StringSliceVar(&tokens.Keep, "keep-tokens", nil, "from a backup, keep the first tokens of these `NAMES`, which you know were never revoked")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		config, err := conn.clientConfig()
		if err != nil {
			return err
		}
		from, err := backupLocation(ctx, args[0], keyFile)
		if err != nil {
			return err
		}
		switch a, err := asArchive(ctx, from, keyFile); {
		case err != nil:
			return err
		case a == nil && point.lineage != "":
			return errors.New("--lineage needs an archive and its --archive-key; a backup has only one")
		case a == nil && !point.asOf.IsZero():
			return errors.New("--as-of needs an archive and its --archive-key; a backup has only one moment")
		case a != nil && tokens.Keep != nil:
			return errors.New("--keep-tokens is for a backup; an archive has the cluster's tokens")
		case a != nil && *onlyCheck:
			return checkArchive(cmd, a, point)
		case a != nil:
			return restoreArchive(cmd, conn, config, a, point, options)
		case *onlyCheck:
			if _, err = checkBackup(cmd, from, args[0], point.shards); err == nil {
				fmt.Fprintln(out, onlyChecked)
			}
			return err
		}
		confirm := "lately restore " + args[0] + " --erasures-repeated"
		if keyFile != "" {
			confirm += " --archive-key " + keyFile
		}
		restored, m, err := backup.FindRestored(ctx, config, from)
		switch {
		case err != nil:
		case restored == nil && options.erasuresRepeated:
			err = fmt.Errorf("no node at %s shows a cluster that has finished loading this backup; check that they are up, and give the first run's --addr and --ca. "+
				"If there was none, run the restore without --erasures-repeated first", strings.Join(config.Addrs, ","))
		case restored == nil:
			restored, m, err = loadBackup(cmd, conn, config, from, args[0], point.shards, tokens)
		case !options.erasuresRepeated && !restored.Client.Map().Takeover.Unfinished:
			restored.Close()
			err = follow.ErrNotNew
		case !options.erasuresRepeated:
			fmt.Fprintln(out, restoredAlready)
		}
		if err != nil {
			return err
		}
		defer restored.Close()
		if options.erasuresRepeated {
			return endBackupsRestore(cmd, conn, restored, options)
		}
		if err := settleCallers(cmd, conn, options.replace); err != nil {
			return err
		}
		if err := printStepsAfterRestore(cmd, conn, restored, m, confirm); err != nil {
			return fmt.Errorf("the restore is done, but listing what you must redo failed; follow docs/backup.md: %w", err)
		}
		return nil
	}
	return cmd
}

const restoredAlready = "These nodes were restored already, so only the erasures are left to do."

func checkBackup(cmd *cobra.Command, from backup.Location, name string, shards int) (*backup.Manifest, error) {
	progress, line := showShards(cmd, "checking")
	m, err := backup.Check(cmd.Context(), from, progress)
	if line.Stop(); err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%s is whole: %s, as of %s.\n", name, describeBackup(m), m.Started.Format(time.RFC3339))
		err = follow.CheckShards(shards, m.Shards)
	}
	return m, err
}

// loadBackup gives conn the new admin token, if the restore makes one.
func loadBackup(cmd *cobra.Command, conn *connection, config transport.Config, from backup.Location, name string, shards int, tokens backup.FirstTokens) (*follow.Target, *backup.Manifest, error) {
	m, err := checkBackup(cmd, from, name, shards)
	if err != nil {
		return nil, nil, err
	}
	progress, line := showShards(cmd, "loading")
	tokens.OnNewAdmin = func(name, token string) error {
		if _, err := fmt.Fprintf(cmd.OutOrStdout(), "\nUse this admin token from here on. It is named %s, and is printed this once:\n%s\n", name, token); err != nil {
			return fmt.Errorf("printing the new admin token: %w", err)
		}
		conn.tokenFlag = token
		return nil
	}
	restored, err := backup.Restore(cmd.Context(), config, from, m, shards, progress, tokens)
	if line.Stop(); err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Restored to %s.\n", words.Count(len(config.Addrs), "node"))
	}
	return restored, m, err
}

// endBackupsRestore is the second run. The first has said what becomes of running callers.
func endBackupsRestore(cmd *cobra.Command, conn *connection, restored *follow.Target, options restoreOptions) error {
	if err := finishRestore(cmd, restored, options); err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "The cluster answers checks.")
	if !options.replace {
		return nil
	}
	return settleCallers(cmd, conn, true)
}

// finishRestore lets a restored cluster answer checks, unless its shards show that an erasure is still owed. The operator may have
// missed one, and so may the archive's log, if a shard has it only from a checkpoint. A log without a gap has the key of each erasure
// that was under way, so one that no shard saw end stops only a restore that relies on the operator's word.
func finishRestore(cmd *cobra.Command, restored *follow.Target, options restoreOptions) error {
	if !options.acceptPartial && restored.Client.Map().Takeover.Unfinished {
		if err := refusePartialErasures(cmd.Context(), restored.Client, !options.erasuresRepeated); err != nil {
			return err
		}
	}
	return finishTakeover(cmd, restored)
}

// settleCallers ends a restore. It declares the cluster a replacement, or says that it is none.
func settleCallers(cmd *cobra.Command, conn *connection, replace bool) error {
	if !replace {
		fmt.Fprintln(cmd.OutOrStdout(), "Without --replace, no running caller moves to this cluster. To use it, restart them with its addresses.")
		return nil
	}
	if err := conn.withAdmin(cmd.Context(), func(ctx context.Context, cluster *admin.Client) error {
		return retry.Until(ctx, cluster.DeclareReplacement)
	}); err != nil {
		return fmt.Errorf("the data is restored, but running callers may not move to it; restart them: %w", err)
	}
	fmt.Fprintln(cmd.OutOrStdout(), "Running callers that have this cluster's addresses move to it. Go clients need a restart.")
	return nil
}

func printStepsAfterRestore(cmd *cobra.Command, conn *connection, restored *follow.Target, m *backup.Manifest, confirm string) error {
	tokens, err := backup.ListTokens(cmd.Context(), restored.Admin())
	if err == nil {
		printSteps(cmd, backup.StepsAfterRestore(m, tokens, confirm, restoreGapCure(cmd.Context(), conn, restored.Client)))
	}
	return err
}
