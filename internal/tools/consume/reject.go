package consume

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Rejection is a record that doesn't count, or not for all its entities.
type Rejection struct {
	Record   *kgo.Record
	Err      *api.Error
	MayCount bool // it may have been saved earlier, by another record or another path

	event *event
	// Of an invalid record:
	ownTime   int64        // as far as it could be read; see isTime
	lost      codec.Period // when its event may have happened
	doubtful  bool         // any entity may lack a sound event of that period
	isMarked  bool         // the shards keep marks of just the entities that it names
	isUndated bool         // it has no readable time, and has flagged some entity
}

var errBehindPartition = api.Errorf(api.CodeTooLate, "time: is too far behind the records that came before it in its partition; load history with an import")

var errArrivedLate = api.Errorf(api.CodeTooLate, "time: is more than %s before the record reached its partition; load history with an import", api.FormatDuration(api.MaxLateness))

func rejectionOf(e *event, outcome codec.Outcome) Rejection {
	// The shards of the event's other entities may have taken it.
	r := Rejection{Record: e.Record, Err: outcome.Err(), MayCount: outcome.MayCount() || e.entities > 1, event: e}
	switch outcome {
	case codec.TooLate, codec.TooLateForgotten:
		r.Err = errBehindPartition
		r.MayCount = true // another partition may yet bring it in time
	case codec.Forgotten:
		r.Err = api.Errorf(api.CodeTooLate, "time: the cluster has taken events of this time and has forgotten their IDs, so this one may count already; "+
			"lately repair makes that period exact")
	case codec.UnderRepair:
		r.Err = api.Errorf(api.CodeTooLate, "time: is in a period whose repair has not ended")
	}
	return r
}

func (r *Rejection) stop() error {
	caution := ""
	if r.MayCount {
		caution = " It may count already, so don't import it with --disjoint."
	}
	return stop("offset %d of partition %d is rejected as %s: %s\nNothing was skipped.%s Correct the mapping, or give --dead-letter TOPIC to keep such records there and go on.",
		r.Record.Offset, r.Record.Partition, r.Err.Code, r.loggableReason(), caution)
}

func (r *Rejection) loggableReason() string { return ingest.WithoutValues(r.Err.Message) }

// confirmSchema returns an error if some record is invalid and the cluster has another schema, which may accept it.
func (f *Feed) confirmSchema(ctx context.Context, rejections []Rejection) error {
	if !slices.ContainsFunc(rejections, func(r Rejection) bool { return r.Err.Code == api.CodeInvalid }) {
		return nil
	}
	// Any ID will do, since a shard refuses to look up one of another version.
	_, err := f.inspectIDs(ctx, 0, []update{f.probe(0)})
	return err
}

// reject returns once each record is in the dead-letter topic. Several shards may reject one, and it goes there once.
func (f *Feed) reject(ctx context.Context, rejections []Rejection) error {
	if len(rejections) == 0 {
		return nil
	}
	if f.DeadLetter == nil {
		return rejections[0].stop()
	}
	f.rejecting.Lock()
	defer f.rejecting.Unlock()
	rejections = slices.DeleteFunc(slices.Clone(rejections), func(r Rejection) bool { return r.event.deadLettered })
	rejections = slices.CompactFunc(rejections, func(a, b Rejection) bool { return a.event == b.event })
	if len(rejections) == 0 {
		return nil
	}
	if err := f.DeadLetter(ctx, rejections); err != nil {
		return err
	}
	for _, r := range rejections {
		r.event.deadLettered = true
		if r.Err.Code == api.CodeTooLate {
			f.Counts.Late.Add(1)
		}
	}
	f.Counts.Rejected.Add(int64(len(rejections)))
	return nil
}

// rejectBatch passes over a batch that is too large to decompress. It returns an error in any case, since the client
// fetches no more of that partition.
func (f *Feed) rejectBatch(ctx context.Context, r *Reader, p *partition, tooLarge *kgo.ErrDecompressTooLarge) error {
	read := p.position()
	e := &event{Record: &kgo.Record{Topic: tooLarge.Topic, Partition: tooLarge.Partition, Offset: tooLarge.Offset, Timestamp: time.UnixMilli(read.Clock)}, before: read}
	cause := api.Errorf(api.CodeInvalid, "a batch was too large to read: from here to offset %d it decompresses to over %d MiB or %d records", tooLarge.NextOffset-1, maxBatchBytes>>20, maxBatchRecords)
	lost, err := f.lostPeriod(ctx, r, p, e, 0)
	rejections := []Rejection{{Record: e.Record, Err: cause, MayCount: true, event: e, lost: lost, doubtful: true}}
	if err == nil {
		err = f.reject(ctx, rejections)
	}
	if err == nil {
		err = f.markRejections(ctx, r, p, rejections)
	}
	if err != nil {
		return err
	}
	f.enqueue(p, codec.Position{Offset: tooLarge.NextOffset, Epoch: max(tooLarge.Epoch, -1)}, nil)
	return errors.New("a batch was skipped")
}
