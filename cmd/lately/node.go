package main

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/ship"
	"github.com/latelydb/lately/internal/buildinfo"
	"github.com/latelydb/lately/internal/daemon"
	"github.com/latelydb/lately/internal/eventloop"
	"github.com/latelydb/lately/internal/store/mark"
)

func newNodeCommand() *cobra.Command {
	var config daemon.Config
	var level slog.Level
	var levelName, archiveAt, archiveKey string
	cmd := &cobra.Command{
		Use:   "node --data DIR",
		Short: "Run one node",
		Long: `Runs one node, until it is interrupted; it then hands its primaries over.

On an empty directory it waits for "lately init", or joins the cluster that it
finds through --join: as a new node or, if the cluster knows its name, as that
node with a new disk. It logs JSON lines to standard error.`,
		Example: `  lately node --name n4 --zone b --data /var/lib/lately --listen :7400 --certs /etc/lately/certs --join n1:7400`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := level.UnmarshalText([]byte(levelName)); err != nil {
				return fmt.Errorf("--log-level: %w", err)
			}
			if config.ReplaceAfter <= 0 || config.EraseWithin <= 0 {
				return errors.New("--replace-after and --erase-within must be positive")
			}
			if archiveAt != "" || archiveKey != "" {
				var err error
				if config.Archive, err = archive.Open(cmd.Context(), archiveAt, archiveKey); err != nil {
					return err
				} else if config.ArchiveRetention < time.Second {
					return errors.New("--archive-retention must be at least a second")
				}
			}
			config.Join, config.Version = splitAddrs(strings.Join(config.Join, ",")), buildinfo.Version()
			logger, flushLog := newJSONLogger(cmd, level)
			defer flushLog()
			config.Logger = logger
			if config.MemoryBudget == 0 {
				var err error
				config.MemoryBudget, err = eventloop.DefaultMemoryBudget()
				if err != nil {
					return err
				}
			} else if err := eventloop.CheckMemoryBudget(config.MemoryBudget, config.Logger); err != nil {
				return fmt.Errorf("--memory: %w", err)
			}
			eventloop.LimitHeap(config.MemoryBudget)
			eventloop.ShortenTimeSlices()
			go keepHeadroom(cmd.Context(), collectionSpacing, nodeHeadroom(config.MemoryBudget), eventloop.HasChecks)
			go keepHeapInHugePages(cmd.Context(), config.MemoryBudget/16, eventloop.HasChecks)
			return daemon.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Dir, "data", "", "the node's data `DIR`, made if it is missing")
	flags.StringVar(&config.Name, "name", "", "the node's `NAME`, unique in its cluster (default: its advertised address)")
	flags.StringVar(&config.Listen, "listen", defaultAddr, "the `HOST:PORT` for clients and other nodes")
	flags.StringVar(&config.Advertise, "advertise", "", "the `HOST:PORT` at which others reach it, or just an IP address (default: --listen, with the host name if that has none)")
	flags.StringSliceVar(&config.Join, "join", nil, "other nodes' `HOST:PORT`s, to find the cluster from an empty directory")
	flags.StringVar(&config.Zone, "zone", "", "the node's `ZONE`; a shard's copies go to different ones")
	flags.StringVar(&config.Machine, "machine", "", "the node's `MACHINE`; a shard's copies go to different ones (default: the host name)")
	flags.StringVar(&config.CertsDir, "certs", "", "the node `DIR` that \"lately certs\" made; turns on TLS and tokens")
	flags.BoolVar(&config.Insecure, "insecure", false, "listen beyond loopback without TLS or tokens")
	addAllowHostFlag(cmd, &config.AllowedHosts)
	flags.Var((*byteSize)(&config.MemoryBudget), "memory", "the budget for entities and IDs, such as 6GiB (default: from the machine's memory)")
	flags.Var((*byteSize)(&config.LogTail), "log-tail", "how much log may gather before checkpoints trim it, such as 512MiB")
	flags.StringVar(&config.MarkDir, "mark-dir", mark.DefaultDir, "a `DIR` that outlives the process but not the machine's boot")
	flags.DurationVar(&config.ReplaceAfter, "replace-after", daemon.DefaultReplaceAfter, "how long a node may be silent before its copies are rebuilt elsewhere")
	flags.DurationVar(&config.EraseWithin, "erase-within", eventloop.DefaultEraseWithin, "how long erased data may stay in the node's files")
	flags.StringVar(&archiveAt, "archive", "", "keep the cluster's history at this `LOCATION`: s3://BUCKET/PREFIX, or a directory that all nodes share")
	addArchiveKeyFlag(cmd, &archiveKey)
	flags.DurationVar(&config.ArchiveRetention, "archive-retention", ship.DefaultRetention, "how far back a restore from the archive can go, once all nodes have this value")
	flags.DurationVar(&config.SafeStopWait, "safe-stop-wait", 0, "when told to stop, go on serving for up to this long while a shard needs the node")
	flags.BoolVar(&config.IdleIfRemoved, "idle-if-removed", false, "don't exit once removed from the cluster, for a supervisor that always restarts")
	flags.StringVar(&levelName, "log-level", "info", "the least `LEVEL` to log: debug, info, warn or error")
	leadWith(cmd, "data", "name", "listen", "join", "zone", "certs", "memory")
	return cmd
}
