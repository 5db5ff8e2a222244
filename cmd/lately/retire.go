package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/tools/consume/kafkaflags"
)

// retireCommand holds the flags of lately consume retire.
type retireCommand struct {
	conn    *connection
	kafka   kafkaflags.Connection
	topic   string
	abandon bool
}

func newRetireCommand(conn *connection) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire STREAM --brokers HOST:PORT",
		Short: "Forget a stream that is no longer read",
		Long: `Makes the cluster forget a stream and its offsets. Stop its producers, let its consumers
catch up, and stop them too. The brokers are asked whether every record was read.

Until then, the cluster keeps IDs for it, its lag shows in every answer, and a repair
waits for it.`,
		Args: cobra.ExactArgs(1),
	}
	c := retireCommand{conn: conn}
	cmd.Flags().StringVar(&c.topic, "topic", "", "the topic's `NAME` (default: the stream's)")
	cmd.Flags().BoolVar(&c.abandon, "abandon", false, "go ahead though records may be unread, and mark their period incomplete until a repair")
	addSection(cmd.Flags(), kafkaSection, c.kafka.AddFlags)
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return c.run(cmd, args[0]) }
	return cmd
}

func (c *retireCommand) run(cmd *cobra.Command, stream string) error {
	client, err := c.conn.dial(cmd.Context())
	if err != nil {
		return err
	}
	defer client.Close()
	topic, err := c.describe(cmd.Context(), stream)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), callTimeout)
	defer cancel()
	lost, err := consume.Shards{Cluster: client}.Retire(ctx, stream, topic, c.abandon)
	if errors.Is(err, consume.ErrUnread) {
		cure := "Run its consumers until they have caught up"
		if topic == nil {
			cure = "Give --brokers, so that they can be asked"
		}
		return fmt.Errorf("%w.\n%s, or give --abandon to mark that period incomplete. Nothing was changed", err, cure)
	} else if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "retired", stream)
	if !lost.Empty() {
		from, to := consume.RepairPeriod(lost)
		fmt.Fprintf(cmd.OutOrStdout(), "Windows that reach its unread records are incomplete until this has run:\n  lately repair --from %s --to %s --events NUMBER FILE...\n", from, to)
	}
	return nil
}

// describe returns nil if no brokers were given.
func (c *retireCommand) describe(ctx context.Context, stream string) (*consume.Topic, error) {
	if len(c.kafka.Brokers) == 0 {
		return nil, nil
	}
	options, err := c.kafka.Options()
	if err != nil {
		return nil, err
	}
	return consume.DescribeTopic(ctx, options, cmp.Or(c.topic, stream))
}
