// Package producer writes records to Kafka: decisions, alerts and dead letters. It fails a record only for a cause that lies in that
// record or in the brokers, and never for one that lies in the client.
package producer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// maxBatchBytes is so high that only the brokers judge a record's size.
	maxBatchBytes = 64 << 20
	// renewInterval spares the brokers a stream of new connections while they refuse every record.
	renewInterval = time.Second
)

// Producer is safe for concurrent use. It connects only once it has a record.
type Producer struct {
	options []kgo.Opt

	// A write holds mu for reading, so that no client is closed under it.
	mu      sync.RWMutex
	client  *kgo.Client
	renewed time.Time
}

// New returns a producer whose client has some options, which at least say how to reach the brokers.
func New(options ...kgo.Opt) (p *Producer, err error) {
	p = &Producer{options: slices.Concat(options, []kgo.Opt{
		// A record may be written twice. Otherwise the client would wait for the outcome of one, whatever its deadline.
		kgo.AllowIdempotentProduceCancellation(),
		kgo.ProducerBatchMaxBytes(maxBatchBytes), kgo.ProducerLinger(0),
	})}
	if p.client, err = kgo.NewClient(p.options...); err != nil {
		return nil, err
	}
	return p, nil
}

// IsTooLarge reports whether the error of a record says that its topic takes none of that size.
func IsTooLarge(err error) bool {
	return errors.Is(err, kerr.MessageTooLarge) || errors.Is(err, kerr.RecordListTooLarge)
}

// Write waits for the brokers until ctx ends. It returns the errors of the records that they have not taken.
//
// A client never adopts the ID of a topic that was created again, and remembers a refusal of its right to write. So after any other
// error than a record's size, a new client tries once more.
func (p *Producer) Write(ctx context.Context, records []*kgo.Record) map[*kgo.Record]error {
	failures := map[*kgo.Record]error{}
	p.writeInParts(ctx, records, failures)
	if len(failures) == 0 {
		return nil
	}
	again := slices.DeleteFunc(slices.Clone(records), func(r *kgo.Record) bool { return failures[r] == nil || IsTooLarge(failures[r]) })
	if len(again) > 0 && ctx.Err() == nil && p.renew() {
		p.writeInParts(ctx, again, failures)
	}
	return failures
}

// writeInParts sends in halves what is refused as too large, since a topic's limit is on a batch.
func (p *Producer) writeInParts(ctx context.Context, records []*kgo.Record, failures map[*kgo.Record]error) {
	copies, sent := make([]kgo.Record, len(records)), make([]*kgo.Record, len(records))
	for i, r := range records { // a client keeps its own state in a record
		copies[i] = kgo.Record{Topic: r.Topic, Key: r.Key, Value: r.Value, Headers: r.Headers}
		sent[i] = &copies[i]
	}
	errs := map[*kgo.Record]error{}
	p.mu.RLock()
	for _, result := range p.client.ProduceSync(ctx, sent...) {
		if result.Err != nil {
			errs[result.Record] = result.Err
		}
	}
	p.mu.RUnlock()
	var tooLarge []*kgo.Record
	for i, r := range records {
		err := errs[sent[i]]
		if delete(failures, r); err != nil {
			failures[r] = err
		}
		if IsTooLarge(err) {
			tooLarge = append(tooLarge, r)
		}
	}
	if len(tooLarge) == 0 || len(records) == 1 {
		return
	}
	for half := range slices.Chunk(tooLarge, (len(tooLarge)+1)/2) {
		p.writeInParts(ctx, half, failures)
	}
}

func (p *Producer) renew() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.renewed) < renewInterval {
		return false
	}
	client, err := kgo.NewClient(p.options...)
	if err == nil {
		p.client.Close()
		p.client, p.renewed = client, time.Now()
	}
	return err == nil
}

// Close must follow the last Write.
func (p *Producer) Close() { p.client.Close() }
