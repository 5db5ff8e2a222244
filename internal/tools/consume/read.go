package consume

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// event is a record whose updates are queued.
type event struct {
	*kgo.Record
	batch        *batch
	before       codec.Position    // how far its partition had been read
	entities     int               // that it has an update for
	untimely     []codec.Update    // its updates, if it is too late or too early
	reusingID    []schema.EntityID // those of its entities, which have another event with its ID
	keptRows     []foundLack       // the rows that it would have changed, if it is untimely
	deadLettered bool              // it is in the dead-letter topic; under Feed.rejecting
	mayRepeatID  bool              // see ingest.Decoder.MayRepeatID
	step         *idStep           // if it may bring back an older ID of its row
	isStepJudged bool              // ahead of its check, which has saved its ID since
}

type update struct {
	*event
	data []byte
}

// batch accounts for the records that are added together. They share their memory, so one queued update keeps all of it.
type batch struct {
	bytes  int64
	queued int // updates; under their partition's lock
}

// What a record and an update take in memory, beside their bytes.
const (
	recordOverhead = 256
	updateOverhead = 64
)

// release takes an update out of its batch's count, and returns the bytes that this frees.
func (u update) release() int64 {
	if u.batch.queued--; u.batch.queued > 0 {
		return 0
	}
	return u.batch.bytes
}

// Reader turns records into updates. It is for one goroutine.
type Reader struct {
	mapping *ingest.Mapping
	decoder *ingest.Decoder
	format  Format
	columns []string // those of the mapping's that name a record's key, headers or timestamp
	codec   *codec.Codec
	encoder *codec.Encoder
	// listsEntities says that a lack may be noted for only the entities that it concerns.
	listsEntities bool

	// Of the last event:
	last        api.Event // as far as it could be read
	wasDecoded  bool
	isEvent     bool // or else it may still remove rows
	time        int64
	unconfirmed []ingest.Unconfirmed

	updates []codec.Update
	bytes   []byte
	// The updates of the records that are being added, by shard: those to queue, and those of untimely events.
	byShard, untimely [][]update
	lacks             []foundLacks               // of those records, in their order
	undated           map[foundLack]codec.Period // of those that are rejected and have no readable time
	rejected          [][]codec.RejectedUpdate   // by shard: what the entities of those that are rejected lack
	missed            []codec.Missing            // by shard: what unknown entities lack of them
	candidates        []*candidate               // those that are on time, if there are alerts
	removedKeys       []string                   // since the last of those
	deletes           recentDeletes

	plan    codec.Plan
	answers []api.Answer
}

// NewReader checks the mapping against the schema.
func NewReader(c *codec.Codec, mapping *ingest.Mapping, format Format) (*Reader, error) {
	decoder, err := ingest.NewDecoder(c.Schema(), mapping)
	if err != nil {
		return nil, stop("%v", err)
	}
	format.ignore, format.readsKeys = mapping.Merged().Ignore, decoder.NeedsKeys()
	if format.tombstone, err = tombstoneValue(mapping, decoder); err != nil {
		return nil, err
	}
	r := &Reader{decoder: decoder, format: format, codec: c, encoder: c.NewEncoder(), byShard: make([][]update, c.Shards()), untimely: make([][]update, c.Shards())}
	r.mapping, r.missed, r.rejected = mapping, make([]codec.Missing, c.Shards()), make([][]codec.RejectedUpdate, c.Shards())
	r.columns = slices.DeleteFunc(decoder.Columns(), func(column string) bool { return !strings.HasPrefix(column, "kafka:") })
	return r, nil
}

// event returns a record's event, which is good until the next call.
func (r *Reader) event(ctx context.Context, record *kgo.Record) (api.Event, error) {
	r.time, r.wasDecoded = 0, false
	value, err := r.format.read(ctx, record, r.columns)
	if err != nil {
		return api.Event{}, err
	}
	event, err := r.decoder.DecodeRecord(value, r.last.Fields[:0])
	r.last, r.time, r.wasDecoded = event, event.Time.UnixMilli(), true
	r.unconfirmed = r.decoder.Unconfirmed(value)
	if noEvent, isNoEvent := errors.AsType[ingest.NoEventError](err); isNoEvent {
		return event, skipped{noEvent.Error(), noEvent.InDoubt}
	}
	return event, r.skipIfBlank(record, err)
}

// logAppendTime is the type of a timestamp that a broker has given its record.
const logAppendTime = 1

// timeliness returns nil if an event's time is near enough to its record's timestamp, and to its partition's clock.
// The shards apply the second rule too, but each by the clock that it last heard, so they could disagree about one event.
// arrivedAfter is a time before which the record had not reached its partition, or 0.
func timeliness(event *api.Event, record *kgo.Record, clock, arrivedAfter int64) *api.Error {
	switch ahead := event.Time.UnixMilli() - record.Timestamp.UnixMilli(); {
	case ahead < -maxLateness:
		return api.Errorf(api.CodeTooLate, "time: is more than %s before the record's own timestamp, %s; load history with an import",
			api.FormatDuration(api.MaxLateness), formatTime(record.Timestamp.UnixMilli()))
	case ahead > maxEarliness:
		return api.Errorf(api.CodeTooEarly, "time: is more than %s after the record's own timestamp, %s; check the producer's clock and time zone",
			api.FormatDuration(api.MaxEarliness), formatTime(record.Timestamp.UnixMilli()))
	case event.Time.UnixMilli() < clock-2*maxLateness:
		return errBehindPartition
	case event.Time.UnixMilli() < arrivedAfter-maxLateness:
		return errArrivedLate
	}
	return nil
}

// encode adds a record's updates to r.byShard, or to r.untimely if it returns that the event is too late or too early.
// err says that the record holds no valid event.
func (r *Reader) encode(ctx context.Context, e *event, arrivedAfter int64) (untimely *api.Error, err error) {
	const slabBytes, usualEventBytes = 32 << 10, 1 << 10
	event, err := r.event(ctx, e.Record)
	if r.isEvent = err == nil; !r.isEvent && !r.onlyRemoves(err) {
		return nil, err
	}
	if cap(r.bytes)-len(r.bytes) < usualEventBytes {
		r.bytes = make([]byte, 0, slabBytes)
	}
	if r.updates = r.updates[:0]; r.isEvent {
		var invalid *api.Error
		if r.updates, r.bytes, _, invalid = r.encoder.AppendCheckEvent(r.updates, r.bytes, &event); invalid != nil {
			return nil, errors.New(invalid.Message)
		}
		e.mayRepeatID, e.step = r.decoder.MayRepeatID(), r.lastStep()
	}
	lists, ofEvent := r.byShard, len(r.updates)
	r.encodeRemovals()
	e.entities = len(r.updates)
	if untimely = timeliness(&event, e.Record, e.before.Clock, arrivedAfter); untimely != nil {
		lists = r.untimely
		r.noteUntimely(e, ofEvent)
	}
	for _, u := range r.updates {
		lists[u.Shard] = append(lists[u.Shard], update{e, u.Data})
		e.batch.bytes += int64(len(u.Data) + updateOverhead)
	}
	return untimely, nil
}

// reset lets go of the records that were last added.
func (r *Reader) reset() {
	r.lacks, r.undated, r.candidates, r.removedKeys = nil, nil, nil, nil
	r.deletes = recentDeletes{}
	clear(r.missed)
	clear(r.rejected)
	for shard := range r.byShard {
		r.byShard[shard] = slices.Delete(r.byShard[shard], 0, len(r.byShard[shard]))
		r.untimely[shard] = nil
	}
}

// Add queues a partition's next records, and waits for Flush while the queues are full. Those that it rejects are dealt with
// before any shard can pass them.
func (f *Feed) Add(ctx context.Context, r *Reader, number int, records []*kgo.Record) error {
	p := f.partition(number)
	if p == nil {
		return nil
	}
	for some := range slices.Chunk(records, maxAddedRecords) {
		if err := f.waitForRoom(ctx); err != nil {
			return err
		}
		if err := f.add(ctx, r, p, some); err != nil {
			return err
		}
	}
	return nil
}

func (f *Feed) add(ctx context.Context, r *Reader, p *partition, records []*kgo.Record) error {
	defer r.reset()
	r.listsEntities = !f.lacks.isFull.Load()
	read, rejections, err := f.encodeAll(ctx, r, p, records)
	if err == nil {
		err = f.confirmSchema(ctx, rejections)
	}
	if err == nil {
		err = f.doubtLostEvents(ctx, rejections)
	}
	if err == nil {
		rejections, err = f.dropResends(ctx, r, p, rejections)
	}
	stops := f.DeadLetter == nil && len(rejections) > 0
	if stops {
		r.lacks = slices.DeleteFunc(r.lacks, func(l foundLacks) bool { return l.offset >= rejections[0].Record.Offset })
	}
	if err == nil && len(r.lacks)+len(r.undated) > 0 {
		err = f.noteFoundLacks(ctx, r.lacks, r.undated)
	}
	if err != nil {
		return err
	}
	if stops {
		return cmp.Or(f.advance(ctx, r, p, rejections[0].event.before), rejections[0].stop())
	}
	if err := f.reject(ctx, rejections); err != nil {
		return err
	}
	if err := f.markRejections(ctx, r, p, rejections); err != nil {
		return err
	}
	f.Counts.Records.Add(int64(len(records)))
	if err := f.advance(ctx, r, p, read); err != nil {
		return err
	}
	p.noteMirrored(records, f.now.Load())
	return nil
}

// encodeAll leaves the records' updates in r, and returns the position after them.
func (f *Feed) encodeAll(ctx context.Context, r *Reader, p *partition, records []*kgo.Record) (read codec.Position, rejections []Rejection, err error) {
	read = p.position()
	now, events, shared := f.now.Load(), make([]event, len(records)), new(batch)
	hasLookedAround := false
	for i, record := range records {
		shared.bytes += int64(len(record.Key) + len(record.Value) + recordOverhead)
		for _, h := range record.Headers {
			shared.bytes += int64(len(h.Key) + len(h.Value) + updateOverhead)
		}
		if record.Offset < read.Offset {
			continue
		}
		e := &events[i]
		*e = event{Record: record, batch: shared, before: read}
		read.Offset, read.Epoch = record.Offset+1, max(record.LeaderEpoch, -1)
		if record.Attrs.IsControl() { // it ends a transaction
			continue
		}
		// Only timestamps move the clock of a partition that is further behind, and another producer's may be wrong.
		var arrivedAfter int64
		if read.Clock > now-maxLateness && record.Attrs.TimestampType() != logAppendTime { // the brokers' own timestamp is better evidence
			arrivedAfter = read.Clock
		}
		rejected, err := r.encode(ctx, e, arrivedAfter)
		p.hasDeletes = p.hasDeletes || r.wasDecoded && r.decoder.WasDelete()
		if err := f.followLog(ctx, r, p, record, err == nil && rejected == nil, len(rejections)); err != nil {
			return read, nil, err
		}
		switch skip, isSkipped := errors.AsType[skipped](err); {
		case err == nil:
			for _, column := range r.unconfirmed {
				if err := f.admitSpelling(ctx, column); err != nil {
					return read, nil, err
				}
			}
		case isSkipped:
			f.skip(record, skip)
			if skip.inDoubt {
				r.addLacks(r.decoder.Lacks(), record, len(rejections))
			} else if skip == errTombstone {
				if err := f.doubtTombstone(ctx, r, p, record, len(rejections)); err != nil {
					return read, nil, err
				}
			}
			continue
		case halts(record, err) != nil:
			return read, nil, halts(record, err)
		case f.DeadLetter == nil && r.isBlank(record): // it has other headers, which may be an event's under new names
			f.skip(record, skipped{reason: "its value is empty, and the mapping reads none of its headers"})
			r.addLacksIn(f.periodOf(e, 0), r.decoder.MissedUnread(), record, len(rejections))
			continue
		default:
			rejected = api.Errorf(api.CodeInvalid, "%v", err)
		}
		if rejected == nil {
			f.logLongField(r, record)
			lacks := r.decoder.Lacks()
			if !hasLookedAround && slices.ContainsFunc(lacks, ingest.Lack.IsNull) {
				if err := f.seekCompanions(ctx, r, p, records[i:]); err != nil {
					return read, nil, err
				}
				hasLookedAround, lacks = true, r.decoder.Lacks()
			}
			if f.checker != nil {
				r.addCandidate(e, f.rule, lacks)
			}
			r.addLacks(lacks, record, len(rejections))
			p.lastEvent = r.time
			read.Clock = p.clock.advance(read.Clock, record.Timestamp.UnixMilli(), now)
			continue
		}
		if rejected == errBehindPartition && read.Clock < f.movedAt.Load() {
			// The shards have taken this part of a mirror from the first topic. One record with a fast clock has the brokers start it so early.
			continue
		}
		rejection := Rejection{
			Record: record, Err: rejected, event: e, ownTime: r.time,
			// An invalid record can't be looked up. A shard that is past a record may have taken it, by an earlier schema or mapping.
			// A consumer that reads a record again, after a crash or a restore, may lack the proof of when it arrived, and save it.
			MayCount: err != nil || record.Offset < p.furthest || rejected == errArrivedLate,
			doubtful: errors.Is(err, ingest.ErrUnknownSchema) || errors.Is(err, ingest.ErrUnreadRows),
		}
		if f.DeadLetter != nil {
			if err := f.addMissed(ctx, r, p, &rejection, err, len(rejections)); err != nil {
				return read, nil, err
			}
		}
		rejections = append(rejections, rejection)
	}
	return read, rejections, f.doubtMovedRows(ctx, r, p)
}

func (f *Feed) logLongField(r *Reader, record *kgo.Record) {
	if reason := r.encoder.DescribeLongField(); reason != "" {
		if _, logged := f.skipsLogged.LoadOrStore(reason, true); !logged {
			f.Log.Warn("a value can't be stored as it is; a long string is no key and is abbreviated, and objects that need an unknown value become incomplete", "partition", record.Partition, "offset", record.Offset, "reason", reason)
		}
	}
}

func (f *Feed) skip(record *kgo.Record, why skipped) {
	f.Counts.Skipped.Add(1)
	if _, logged := f.skipsLogged.LoadOrStore(why, true); !logged {
		f.Log.Warn("records like this one are not events, and are skipped", "partition", record.Partition, "offset", record.Offset, "reason", why.reason)
	}
}

// enqueue queues those of the updates that lie between the partition's position and a later one, and moves the partition there.
func (f *Feed) enqueue(p *partition, read codec.Position, byShard [][]update) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.revoked {
		return
	}
	for shard, updates := range byShard {
		q := &p.queues[shard]
		for _, u := range updates {
			if u.Offset < max(q.taken, p.read.Offset) || u.Offset >= read.Offset {
				continue
			}
			if u.batch.queued++; u.batch.queued == 1 {
				f.queued.Add(u.batch.bytes)
			}
			q.updates = append(q.updates, u)
		}
		if len(updates) > 0 {
			f.senders[shard].due.Store(true)
		}
	}
	read.Clock = max(read.Clock, p.read.Clock)
	p.read = read
	p.passWatermarks()
}
