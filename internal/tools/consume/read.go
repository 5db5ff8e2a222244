package consume

import (
	"context"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// event is a record whose updates are queued.
type event struct {
	*kgo.Record
	clock        int64 // its partition's, before it
	deadLettered bool  // it is in the dead-letter topic; under Feed.rejecting
}

type update struct {
	*event
	data []byte
}

// updateOverhead stands for what an update keeps alive beside its bytes and its record's value.
const updateOverhead = 128

func weigh(updates []update) (bytes int64) {
	for _, u := range updates {
		bytes += int64(len(u.data) + len(u.Value) + updateOverhead)
	}
	return bytes
}

// Reader turns records into updates. It is for one goroutine.
type Reader struct {
	decoder  *ingest.Decoder
	registry *ingest.Registry // nil if the records are plain JSON
	encoder  *codec.Encoder

	fields  []api.Field
	updates []codec.Update
	bytes   []byte
	byShard [][]update
}

// NewReader checks the mapping against the schema. The registry may be nil.
func NewReader(c *codec.Codec, mapping *ingest.Mapping, registry *ingest.Registry) (*Reader, error) {
	decoder, err := ingest.NewDecoder(c.Schema(), mapping)
	if err != nil {
		return nil, stop("%v", err)
	}
	return &Reader{decoder: decoder, registry: registry, encoder: c.NewEncoder(), byShard: make([][]update, c.Shards())}, nil
}

// asJSON returns a record's value as JSON. The registry may be nil.
func asJSON(ctx context.Context, registry *ingest.Registry, value []byte) ([]byte, error) {
	switch {
	case len(value) == 0:
		return nil, errors.New("the record has no value")
	case registry != nil:
		return registry.JSON(ctx, value)
	case value[0] == 0:
		return nil, errors.New("the record begins with a zero byte, as Avro from a schema registry does; give --schema-registry")
	}
	return value, nil
}

// Event returns a record's event, which is good until the next call, or else why the record is rejected. err is set
// only if the record could not be judged.
func (r *Reader) Event(ctx context.Context, record *kgo.Record) (event api.Event, rejected *api.Error, err error) {
	value, err := asJSON(ctx, r.registry, record.Value)
	if errors.Is(err, ingest.ErrRegistry) {
		return event, nil, err
	}
	if err == nil {
		event, err = r.decoder.Decode(string(value), r.fields[:0])
		r.fields = event.Fields
	}
	if err != nil {
		return event, api.Errorf(api.CodeInvalid, "%v", err), nil
	}
	switch ahead := event.Time.UnixMilli() - record.Timestamp.UnixMilli(); {
	case ahead < -maxLateness:
		rejected = api.Errorf(api.CodeTooLate, "time: is more than %s before the record's own timestamp, %s; load history with an import",
			api.FormatDuration(api.MaxLateness), formatTime(record.Timestamp.UnixMilli()))
	case ahead > maxEarliness:
		rejected = api.Errorf(api.CodeTooEarly, "time: is more than %s after the record's own timestamp, %s; check the producer's clock and time zone",
			api.FormatDuration(api.MaxEarliness), formatTime(record.Timestamp.UnixMilli()))
	}
	return event, rejected, nil
}

// encode leaves a record's updates in r.updates.
func (r *Reader) encode(ctx context.Context, record *kgo.Record) (rejected *api.Error, err error) {
	const slabBytes, usualEventBytes = 32 << 10, 1 << 10
	r.updates = r.updates[:0]
	if record.Attrs.IsControl() { // it ends a transaction
		return nil, nil
	}
	event, rejected, err := r.Event(ctx, record)
	if rejected != nil || err != nil {
		return rejected, err
	}
	if cap(r.bytes)-len(r.bytes) < usualEventBytes {
		r.bytes = make([]byte, 0, slabBytes)
	}
	r.updates, r.bytes, _, rejected = r.encoder.Append(r.updates, r.bytes, &event)
	return rejected, nil
}

// Add queues a partition's next records. Those that it rejects are dealt with before any shard can pass them.
func (f *Feed) Add(ctx context.Context, r *Reader, number int, records []*kgo.Record) error {
	p := f.partition(number)
	if p == nil {
		return nil
	}
	p.mu.Lock()
	read := p.read
	p.mu.Unlock()

	var (
		now        = f.now.Load()
		events     = make([]event, len(records))
		rejections []Rejection
		stopped    error
	)
	for shard := range r.byShard {
		r.byShard[shard] = r.byShard[shard][:0]
	}
	for i, record := range records {
		if record.Offset < read.Offset {
			continue
		}
		e := &events[i]
		e.Record, e.clock = record, read.Clock
		rejected, err := r.encode(ctx, record)
		if err != nil {
			return err
		}
		if rejected != nil {
			// A shard that is past the record may have taken it, by an earlier schema or mapping.
			rejection := Rejection{Record: record, Err: rejected, MayCount: record.Offset < p.furthest, event: e}
			if f.DeadLetter == nil {
				stopped = rejection.stop()
				break
			}
			rejections = append(rejections, rejection)
		}
		for _, u := range r.updates {
			r.byShard[u.Shard] = append(r.byShard[u.Shard], update{e, u.Data})
		}
		if len(r.updates) > 0 {
			read.Clock = p.clock.advance(read.Clock, record.Timestamp.UnixMilli(), now)
		}
		read.Offset, read.Epoch = record.Offset+1, max(record.LeaderEpoch, -1)
	}
	if err := f.reject(ctx, rejections); err != nil {
		return err
	}
	f.Counts.Records.Add(int64(len(records)))
	f.enqueue(p, read, r.byShard)
	return stopped
}

func (f *Feed) enqueue(p *partition, read codec.Position, byShard [][]update) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.revoked {
		return
	}
	var bytes int64
	for shard, updates := range byShard {
		q := &p.queues[shard]
		if first := slices.IndexFunc(updates, func(u update) bool { return u.Offset >= q.taken }); first >= 0 {
			q.updates, bytes = append(q.updates, updates[first:]...), bytes+weigh(updates[first:])
			f.senders[shard].due.Store(true)
		}
		clear(updates)
	}
	f.queued.Add(bytes)
	read.Clock = max(read.Clock, p.read.Clock)
	p.read = read
	p.passWatermark()
}
