package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/tools/backup"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/words"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Copy a running cluster to a directory or to S3",
		Long: `Copies every shard of a running cluster into LOCATION, a new directory. The backup holds
every write that was acknowledged before it began.

With --archive-key it is encrypted, and LOCATION may be s3://BUCKET/PREFIX.`,
		Args: cobra.ExactArgs(1),
	}
	conn := addConnectionFlags(cmd)
	var keyFile string
	addArchiveKeyFlag(cmd, &keyFile)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		to, err := backupLocation(cmd.Context(), args[0], keyFile)
		if err != nil {
			return err
		}
		cluster, err := conn.adminWithFailover(cmd.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		var finish func(context.Context) error
		if !client.Map().Restoring {
			finish = backfill.BeginBackup(cmd.Context(), client)
		}
		progress, line := showShards(cmd, "copying")
		m, err := backup.Create(cmd.Context(), cluster, to, progress)
		line.Stop()
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Backed up %s to %s in %.1fs.\n", describeBackup(m), args[0], m.Finished.Sub(m.Started).Seconds())
		if finish == nil {
			return nil
		}
		if err := finish(cmd.Context()); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The backup is whole, but the cluster could not be told, and may call it outdated: %v\n", err)
		}
		return nil
	}
	return cmd
}

func backupLocation(ctx context.Context, location, keyFile string) (backup.Location, error) {
	if keyFile == "" && location != "" && !bucket.IsURL(location) {
		return backup.Dir(location), nil
	}
	a, err := archive.Open(ctx, location, keyFile)
	return backup.Location{Archive: a}, err
}

// asArchive returns nil if the location holds a backup.
func asArchive(ctx context.Context, location backup.Location, keyFile string) (*archive.Archive, error) {
	if keyFile == "" {
		return nil, nil
	}
	if isBackup, err := location.Archive.HoldsBackup(ctx); isBackup || err != nil {
		return nil, err
	}
	return location.Archive, nil
}

// printIfBackupOutdated follows a schema change. The change has succeeded, so a failure here is not reported.
func printIfBackupOutdated(cmd *cobra.Command, conn *connection) {
	ctx, cancel := context.WithTimeout(cmd.Context(), 5*time.Second)
	defer cancel()
	client, err := conn.dial(ctx)
	if err != nil {
		return
	}
	defer client.Close()
	for _, line := range backfill.AdviseAfterSchemaChange(ctx, client) {
		fmt.Fprintln(cmd.OutOrStdout(), line)
	}
}

func showShards(cmd *cobra.Command, verb string) (*backup.Progress, *display.ProgressLine) {
	var p backup.Progress
	return &p, display.ShowProgress(cmd.ErrOrStderr(), func() string {
		return fmt.Sprintf("%s %s  %s", verb, display.ProgressBar(p.Done.Load(), p.Shards.Load()), humanize.IBytes(uint64(p.Bytes.Load())))
	})
}

func describeBackup(m *backup.Manifest) string {
	return fmt.Sprintf("%s (%s)", words.Count(m.Shards, "shard"), humanize.IBytes(uint64(m.Bytes)))
}
