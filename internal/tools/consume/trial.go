package consume

import (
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

// examine returns a *Stop for such a field, and then examines nothing more.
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
	if err := t.Check(); err != nil {
		t.left = 0
		return stop("%v", err)
	}
	return nil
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
		return s.refuseIfNew(ctx, trialRecords+t.passed, err)
	}
	if missing := t.describeMissing(); missing != "" && (!t.warned || t.left == 0) {
		t.warned = true
		s.Log.Warn(missing, "records", trialRecords-t.left)
		for _, note := range t.Notes() {
			s.Log.Info(note)
		}
	}
	return err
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
func (f *Feed) flagLostFields(r *Reader, p *partition, record *kgo.Record) {
	for _, renamed := range r.decoder.WatchForRenames(r.time) {
		p.lose(record.Offset+1, renamed.Since)
		if _, logged := f.skipsLogged.LoadOrStore([2]string{renamed.Field, renamed.Column}, true); !logged {
			f.logLoss("a field seems to have been renamed", p.number, lostSince(renamed.Since), "offset", record.Offset, "cause", renamed.String())
		}
	}
	if i := slices.IndexFunc(r.fields, func(field api.Field) bool { return schema.IsTooLong(field.Value) }); i >= 0 {
		if _, logged := f.skipsLogged.LoadOrStore(r.fields[i].Name, true); !logged {
			f.Log.Warn("a string is too long, so events like this one count only where it isn't needed", "partition", p.number, "offset", record.Offset, "field", r.fields[i].Name)
		}
	}
}
