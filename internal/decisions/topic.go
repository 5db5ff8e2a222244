package decisions

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
)

type topic struct {
	name   string
	client *kgo.Client
}

// Topic returns a sink that makes a record of each line. It connects only once it has one, so a gateway starts without its brokers.
// While they are away it waits, and the log's memory keeps what it can.
func Topic(name string, brokers []kgo.Opt) (Sink, error) {
	client, err := kgo.NewClient(slices.Concat(brokers, []kgo.Opt{kgo.DefaultProduceTopic(name), kgo.AllowIdempotentProduceCancellation()})...)
	return &topic{name, client}, err
}

func (t *topic) Write(ctx context.Context, chunks [][]byte) (lost int, failure error) {
	const chunksAtOnce = 32 // bounds the memory of the records
	for some := range slices.Chunk(chunks, chunksAtOnce) {
		var records []*kgo.Record
		for _, chunk := range some {
			for line := range bytes.Lines(chunk) {
				records = append(records, kgo.SliceRecord(line[:len(line)-1]))
			}
		}
		for _, result := range t.client.ProduceSync(ctx, records...) {
			if result.Err != nil {
				lost, failure = lost+1, result.Err
			}
		}
	}
	if failure != nil {
		return lost, fmt.Errorf("the topic %s: %w", t.name, failure)
	}
	return 0, nil
}

func (t *topic) Close() error {
	t.client.Close()
	return nil
}
