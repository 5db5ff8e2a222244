package decisions

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/producer"
)

type topic struct {
	name     string
	producer *producer.Producer
}

// Topic returns a sink that makes a record of each line. It connects only once it has one, so a gateway starts without its brokers.
// While they are away it waits, and the log's memory keeps what it can.
func Topic(name string, brokers []kgo.Opt) (Sink, error) {
	p, err := producer.New(brokers...)
	return &topic{name, p}, err
}

func (t *topic) Write(ctx context.Context, chunks [][]byte) (lost int, failure error) {
	const chunksAtOnce = 32 // bounds the memory of the records
	for some := range slices.Chunk(chunks, chunksAtOnce) {
		var records []*kgo.Record
		for _, chunk := range some {
			for line := range bytes.Lines(chunk) {
				records = append(records, &kgo.Record{Topic: t.name, Value: line[:len(line)-1]})
			}
		}
		for _, err := range t.producer.Write(ctx, records) {
			lost, failure = lost+1, err
		}
	}
	if failure != nil {
		return lost, fmt.Errorf("the topic %s: %w", t.name, failure)
	}
	return 0, nil
}

func (t *topic) Close() error {
	t.producer.Close()
	return nil
}
