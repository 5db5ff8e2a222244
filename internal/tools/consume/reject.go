package consume

import (
	"context"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Rejection is a record that doesn't count, or not for all its entities.
type Rejection struct {
	Record   *kgo.Record
	Err      *api.Error
	MayCount bool // it may have been saved earlier, by another record or another path

	event *event
}

func rejectionOf(e *event, outcome codec.Outcome) Rejection {
	r := Rejection{Record: e.Record, Err: outcome.Err(), MayCount: outcome.MayCount(), event: e}
	switch outcome {
	case codec.TooLate, codec.TooLateForgotten:
		r.Err = api.Errorf(api.CodeTooLate, "time: is too far behind the records that came before it in its partition; load history with an import")
	case codec.Forgotten:
		r.Err = api.Errorf(api.CodeTooLate, "time: the cluster has taken events of this time and has forgotten their IDs, so this one may count already; "+
			"lately repair makes that period exact")
	case codec.UnderRepair:
		r.Err = api.Errorf(api.CodeTooLate, "time: is in a period whose repair has not ended")
	}
	return r
}

func (r *Rejection) stop() error {
	return stop("offset %d of partition %d is rejected as %s: %s\nNothing was skipped. Correct the mapping, or give --dead-letter TOPIC to keep such records there and go on.",
		r.Record.Offset, r.Record.Partition, r.Err.Code, r.Err.Message)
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
	}
	f.Counts.Rejected.Add(int64(len(rejections)))
	return nil
}

// deadLetter is the record as it came, with headers that say from where, and why it was rejected.
func (r *Rejection) deadLetter(topic string) *kgo.Record {
	header := func(name, value string) kgo.RecordHeader {
		return kgo.RecordHeader{Key: "lately-" + name, Value: []byte(value)}
	}
	return &kgo.Record{Topic: topic, Key: r.Record.Key, Value: r.Record.Value, Headers: append(slices.Clone(r.Record.Headers),
		header("code", string(r.Err.Code)), header("reason", r.Err.Message), header("may-count", strconv.FormatBool(r.MayCount)),
		header("topic", r.Record.Topic), header("partition", strconv.Itoa(int(r.Record.Partition))),
		header("offset", strconv.FormatInt(r.Record.Offset, 10)), header("timestamp", strconv.FormatInt(r.Record.Timestamp.UnixMilli(), 10)),
	)}
}
