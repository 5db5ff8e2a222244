package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// trialRecords is how many events a session judges its mapping by, and for how many a stream counts as new.
const trialRecords = 10_000

// trial looks for a field that the records have under another name, since every answer from it would be short.
type trial struct {
	*ingest.Sample
	reader *Reader
	warned bool // of missing fields
	left   int
	passed int64 // records that were no events, such as a snapshot's rows
}

// check returns a *Stop if the records so far would refuse a new stream.
func (t *trial) check() error {
	if err := cmp.Or(t.CheckFirst(), t.CheckIDParts(), t.CheckIgnored()); err != nil {
		return stop("%v", err)
	}
	return nil
}

// examine adds records to the sample, and checks it.
func (t *trial) examine(ctx context.Context, fetches kgo.Fetches) error {
	for record := range fetches.RecordsAll() {
		if t.left == 0 || record.Attrs.IsControl() {
			continue
		}
		value, err := t.reader.format.read(ctx, record, t.reader.columns)
		if errors.Is(err, ingest.ErrRegistry) {
			return err
		}
		if err == nil && t.Add(value) {
			t.left--
		} else {
			t.passed++
		}
	}
	return t.check()
}

// tryMapping refuses a new stream whose mapping seems to lose a field. It warns of fields that no record has brought,
// after the first records and again at the trial's end: a topic may rightly lack those.
func (s *session) tryMapping(ctx context.Context, fetches kgo.Fetches) error {
	t := &s.trial
	if t.left == 0 {
		return nil
	}
	err := t.examine(ctx, fetches)
	if _, isStop := errors.AsType[*Stop](err); isStop {
		err = s.judgeWithStart(ctx)
	}
	if err != nil {
		return err
	}
	if missing := t.describeMissing(); missing != "" && (!t.warned || t.left == 0) {
		t.warned = true
		s.Log.Warn(missing, "records", trialRecords-t.left)
		for _, note := range t.Notes() {
			s.Log.Info(note)
		}
	}
	return nil
}

// judgeWithStart follows a failed check. A session that has just begun may have seen a single record, so the check is
// repeated with those that the stream has taken.
func (s *session) judgeWithStart(ctx context.Context) error {
	t := &s.trial
	skipped, tookEvent, err := s.readStartAgain(ctx)
	if err != nil || t.check() == nil {
		return err
	}
	t.left = 0
	noEvents := max(skipped, t.passed)
	// A stream that has taken an event has passed this check before, though the brokers may have deleted that record.
	if first := cmp.Or(t.CheckFirst(), t.CheckIDParts()); first != nil {
		newUpTo := noEvents
		if tookEvent { // t.passed also counts the backlog, which may be longer than all that was taken
			newUpTo = 0
		}
		if err := s.refuseIfNew(ctx, newUpTo, stop("%v", first)); err != nil {
			return err
		}
	}
	if ignored := t.CheckIgnored(); ignored != nil {
		return s.refuseIfNew(ctx, trialRecords+noEvents, stop("%v", ignored))
	}
	return nil
}

// readStartAgain adds the first records that the stream has taken to the sample, and counts those that were no events. The
// shards keep only offsets, by which a stream that began with a snapshot looks old before it has brought any event.
func (s *session) readStartAgain(ctx context.Context) (count int64, foundEvent bool, _ error) {
	held, err := inspect(ctx, s.shards, 0)
	if err != nil || held.Named(s.Name) == nil {
		return 0, false, err
	}
	taken := map[int32]offsetRange{}
	for number, p := range held.Named(s.Name).Partitions {
		taken[int32(number)] = offsetRange{p.Start, kafkaOffset(p.Offset)}
	}
	reader, err := NewReader(s.shards.Codec(), &s.Mapping, s.Format.forSearch())
	if err != nil {
		return 0, false, err
	}
	others := 0
	err = s.readAgain(ctx, taken, kgo.ReadUncommitted(), func(record *kgo.Record) (more bool) {
		_, err := reader.event(ctx, record)
		if _, isSkipped := errors.AsType[skipped](err); isSkipped || record.Attrs.IsControl() {
			count++
		} else {
			others++
			foundEvent = foundEvent || err == nil
		}
		if value, err := reader.format.read(ctx, record, reader.columns); err == nil && !record.Attrs.IsControl() {
			s.trial.Add(value)
		}
		return others <= trialRecords
	})
	return count, foundEvent, err
}

// describeMissing returns "" if every field that objects use has come in some record.
func (t *trial) describeMissing() string {
	missing := t.Missing()
	if len(missing) == 0 {
		return ""
	}
	return fmt.Sprintf("no record so far has %s, so what needs those fields counts nothing from this topic. If one is in the record's key or a header, "+
		"give --rename %s=FIELD or --rename %s.NAME=FIELD. If the topic has none of them, give --absent %s",
		strings.Join(missing, ", "), keyColumn, headersColumn, strings.Join(missing, ","))
}

// flagLostFields follows the reading of a record whose event will be saved. If the producer seems to have renamed a
// field, it marks the period of the events that have lacked it.
func (f *Feed) flagLostFields(ctx context.Context, r *Reader, p *partition, record *kgo.Record) error {
	if err := f.recallRenames(ctx, r, p); err != nil {
		return err
	}
	for _, renamed := range r.decoder.WatchForRenames(r.time) {
		p.lose(record.Offset+1, renamed.Since)
		p.loseNow(lostSince(renamed.Since)) // some shards may have passed this record before the assignment
		if _, logged := f.skipsLogged.LoadOrStore([2]string{renamed.Field, renamed.Column}, true); !logged {
			f.logLoss("a field seems to have been renamed", p.number, lostSince(renamed.Since), "offset", record.Offset, "cause", renamed.String())
		}
	}
	if i := slices.IndexFunc(r.fields, func(field api.Field) bool { return schema.IsTooLong(field.Value) }); i >= 0 {
		if _, logged := f.skipsLogged.LoadOrStore(r.fields[i].Name, true); !logged {
			f.Log.Warn("a string is too long, so events like this one count only where it isn't needed", "partition", p.number, "offset", record.Offset, "field", r.fields[i].Name)
		}
	}
	return nil
}
