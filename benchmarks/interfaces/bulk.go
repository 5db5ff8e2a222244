package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/subprocess"
)

// imports times "lately import" of a file into a new cluster.
func imports(write format) func(context.Context, *trial) (figures, error) {
	return func(ctx context.Context, t *trial) (figures, error) {
		if err := errors.Join(write.toFile(t.path("events"), t.input), t.startCluster(ctx)); err != nil {
			return nil, err
		}
		cmd, began := t.lately(ctx, "import", t.path("events")), time.Now()
		if err := cmd.Run(); err != nil {
			return nil, err
		}
		took := time.Since(began)
		saved, err := t.saved(ctx)
		if err != nil {
			return nil, err
		}
		return t.throughput(cmd, took, saved, t.events)
	}
}

// consume times "lately consume" from its start until the cluster counts a whole topic. The brokers are franz-go's imitation.
func consume(ctx context.Context, t *trial) (figures, error) {
	const topic, partitions = "scans", 16
	brokers, err := kfake.NewCluster(kfake.SeedTopics(partitions, topic))
	if err != nil {
		return nil, err
	}
	defer brokers.Close()
	if err := errors.Join(produce(ctx, t.input, brokers.ListenAddrs(), topic), t.startCluster(ctx)); err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	cmd, began := t.lately(running, "consume", "--brokers", strings.Join(brokers.ListenAddrs(), ","), "--topic", topic), time.Now()
	ended, err := subprocess.Start(cmd, nil)
	saved := 0
	for err == nil && saved < t.events {
		select {
		case why := <-ended:
			err = fmt.Errorf("the consumer stopped: %w", why)
		case <-time.After(50 * time.Millisecond):
			saved, err = t.saved(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	took := time.Since(began)
	stop()
	<-ended //nolint:errcheck // it was killed
	return t.throughput(cmd, took, saved, t.events)
}

func produce(ctx context.Context, in *input, brokers []string, topic string) error {
	producer, err := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.DefaultProduceTopic(topic))
	if err != nil {
		return err
	}
	defer producer.Close()
	fields, produced := in.fields(), kgo.AbortingFirstErrPromise(producer)
	for row := range in.rows() {
		record := kgo.KeySliceRecord([]byte(row[0].(string)), appendJSON(nil, fields, row))
		if record.Timestamp, err = time.Parse(time.RFC3339, row[1].(string)); err != nil {
			return err
		}
		producer.Produce(ctx, record, produced.Promise())
	}
	return produced.Err()
}

// replay times "lately replay", from JSON Lines to Parquet.
func replay(ctx context.Context, t *trial) (figures, error) {
	schema, events, out := t.path("schema.yaml"), t.path("events"), t.path("rows.parquet")
	if err := errors.Join(os.WriteFile(schema, t.schema(), 0o600), format(writeJSON).toFile(events, t.input)); err != nil {
		return nil, err
	}
	cmd, began := dev.Child(ctx, t.binary, "replay", "--schema", schema, "--check", "risk", "--on", "kind=claim", "-o", out, events), time.Now()
	cmd.Stderr = os.Stderr
	if err := cmd.Run(); err != nil {
		return nil, err
	}
	took := time.Since(began)
	rows, err := parquet.ReadFile[struct {
		ID string `parquet:"id"`
	}](out)
	if err != nil {
		return nil, err
	}
	return t.throughput(cmd, took, len(rows), t.events/claimEvery)
}
