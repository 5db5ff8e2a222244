package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/heaplimit"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/tools/consume/kafkaflags"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// consumeCommand holds the flags that consume.Config doesn't take as they are.
type consumeCommand struct {
	config                   consume.Config
	kafka                    kafkaflags.Connection
	start, idMemory, metrics string
	carries                  []string
	dryRun                   bool
}

func newConsumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "consume --brokers HOST:PORT --topic NAME",
		Short: "Save a Kafka topic's events, each once",
		Long: `Saves the events of a Kafka topic, each once and at any lag, until it is interrupted.
Run several, and they share the partitions.

The shards store the topic's offsets, so a consumer can be killed at any
moment, and catches up by itself after an outage or a restore. A record that is
rejected goes to --dead-letter. Without that, the consumer stops at it.`,
		Example: `  lately consume --brokers kafka:9092 --topic payments --dry-run
  lately consume --brokers kafka:9092 --topic payments --mapping payments.yaml --dead-letter payments-rejected
  lately consume --brokers kafka:9092 --topic logins --check login --if challenge --to alerts`,
		Args: cobra.NoArgs,
	}
	var c consumeCommand
	conn, flags, config := addConnectionFlags(cmd), cmd.Flags(), &c.config
	config.Dial = conn.dial
	flags.StringVar(&config.Topic, "topic", "", "the topic's `NAME`")
	flags.StringVar(&config.Name, "stream", "", "the `NAME` by which the cluster knows the topic (default: the topic's)")
	flags.StringVar(&config.Group, "group", "", "the consumer group's `NAME` (default: lately-, the stream's, and the cluster's ID)")
	flags.StringVar(&config.DeadLetters, "dead-letter", "", "keep rejected records in this `TOPIC`, and go on")
	flags.StringVar(&config.Alerts.Check, "check", "", "run the check with this `NAME` on each record, for alerts")
	flags.StringVar(&config.Alerts.Condition, "if", "", "the check's `VALUE`, a bool, that causes an alert")
	flags.StringVar(&config.Alerts.Topic, "to", "", "write alerts to this `TOPIC`")
	flags.StringVar(&config.Alerts.Undecided, "undecided", "", "the `TOPIC` for records whose condition can't be trusted to be false (default: that of --to)")
	flags.StringVar(&c.start, "start", "", "read a new stream from this `TIME`, or from now (default: all that the topic holds)")
	flags.BoolVar(&config.Disjoint, "disjoint", false, "state that the topic's events reach the cluster in no other way")
	flags.StringArrayVar(&c.carries, "carries", nil, "declare that every event has `FIELD=VALUE,...`, or with FIELD= that none has the field; the stream's trouble then flags only the objects that take those")
	flags.BoolVar(&config.CarriesAll, "carries-all-events", false, "state that every event is in some stream, so that answers are complete again after a restore or a crash")
	flags.BoolVar(&config.Mirror, "mirror", false, "state that the topic is a copy of the one that the stream has read so far, and move the stream to it")
	flags.Func("mirrored-until", "state that the first topic got no record after this `TIME`, and that the mirror has all the others", func(text string) (err error) {
		if config.MirroredUntil, err = api.ParseTime(text); err == nil && time.Until(config.MirroredUntil) > api.MaxEarliness {
			return errors.New("is in the future")
		}
		return err
	})
	flags.BoolVar(&config.Mapping.UnreadableIsJunk, "unreadable-is-junk", false, "state that an occasional record with no readable key is no event")
	addRecordFlags(flags, &config.Mapping.Tombstone, &config.UniqueKeys)
	flags.StringVar(&c.idMemory, "id-memory", "640MiB", "the `SIZE` that each node may spend on IDs that wait for a stream which is behind")
	flags.StringVar(&c.metrics, "metrics", "", "serve /metrics at this `HOST:PORT`")
	flags.BoolVar(&c.dryRun, "dry-run", false, "show the first few events as they would be saved, and change nothing")
	addSection(flags, kafkaSection, c.kafka.AddFlags)
	addSection(flags, mappingSection, config.Mapping.AddFlags)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if config.Cluster, err = conn.clientConfig(); err != nil {
			return err
		}
		return c.run(cmd, conn)
	}
	cmd.AddCommand(newRetireCommand(conn))
	leadWith(cmd, "topic", "dead-letter", "dry-run", "start", "metrics", "check", "if", "to", "undecided")
	return cmd
}

func (c *consumeCommand) run(cmd *cobra.Command, conn *connection) error {
	if err := c.configure(); err != nil {
		return err
	}
	if err := c.checkAlertRights(cmd.Context(), conn); err != nil {
		return err
	}
	logger, flushLog := newQueuedLogger(cmd, func(out io.Writer) slog.Handler { return slog.NewTextHandler(out, nil) })
	defer flushLog()
	c.config.Log = logger
	if c.dryRun {
		const shown = 5
		show := func(line string) { fmt.Fprintln(cmd.OutOrStdout(), line) }
		note := func(line string) { fmt.Fprintf(cmd.ErrOrStderr(), "%s: note: %s\n", c.config.Topic, line) }
		return consume.Preview(cmd.Context(), &c.config, shown, show, note)
	}
	stopMetrics, err := serveMetrics(cmd.Context(), c.metrics, c.config.Counts.Handler())
	if err != nil {
		return err
	}
	defer stopMetrics()
	heaplimit.Set(consume.HeapLimit)
	return consume.Run(cmd.Context(), &c.config)
}

func (c *consumeCommand) configure() (err error) {
	config := &c.config
	config.Name = cmp.Or(config.Name, config.Topic)
	switch {
	case config.Topic == "" || len(c.kafka.Brokers) == 0:
		return errors.New("give --brokers and --topic")
	case !codec.ValidStreamName(config.Name):
		return fmt.Errorf("--stream: must be up to %d letters, digits, dots, dashes and underscores", codec.MaxStreamNameBytes)
	case config.DeadLetters == config.Topic:
		return errors.New("--dead-letter: must be another topic")
	case c.start == "now":
		config.Start, config.StartsNow = time.Now(), true
	case c.start != "":
		config.Start, err = api.ParseTime(c.start)
		if err != nil {
			return fmt.Errorf("--start: %w", err)
		}
	}
	if err := c.checkAlertFlags(); err != nil {
		return err
	}
	if config.Mapping.Carries, err = schema.ParseDeclaration(c.carries); err != nil {
		return fmt.Errorf("--carries: %w", err)
	}
	config.IDMemory, err = humanize.ParseBytes(c.idMemory)
	if err != nil || config.IDMemory < 1<<20 {
		return errors.New("--id-memory: must be a size of at least 1MiB")
	}
	config.Kafka, err = c.kafka.Options()
	if err != nil {
		return err
	}
	config.Format.Registry, err = c.kafka.SchemaRegistry()
	return err
}

// checkAlertRights refuses a token that would register the stream, and stop at its first record.
func (c *consumeCommand) checkAlertRights(ctx context.Context, conn *connection) error {
	if c.config.Alerts.Check == "" {
		return nil
	}
	cluster, err := conn.adminWithFailover(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	rights, err := askRights(ctx, cluster)
	if err == nil && !rights.Has(wire.RightRead|wire.RightWrite) {
		return api.Errorf(api.CodeForbidden, "--check needs a token with the rights read and write, beside stream")
	}
	return err
}

func (c *consumeCommand) checkAlertFlags() error {
	switch a := c.config.Alerts; {
	case a == consume.Alerts{}:
	case a.Check == "" || a.Condition == "" || a.Topic == "":
		return errors.New("alerts need all of --check, --if and --to")
	case a.Topic == c.config.Topic || a.Undecided == c.config.Topic:
		return errors.New("--to and --undecided: must be other topics than the one that is read")
	case c.config.Disjoint:
		return errors.New("--disjoint can't go with --check, whose checks save the events in another way. Give --start now, or let a consumer without --check catch up first")
	}
	return nil
}
