package consume

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
)

// recallLastEvent sets p.lastEvent from the records before an offset, if no event has come on time since the partition's assignment.
// Reading them again holds the stream up, so it looks at a few first, and searches only once.
func (f *Feed) recallLastEvent(ctx context.Context, r *Reader, p *partition, end int64) error {
	const few, most = 100, 100_000
	if p.lastEventSought {
		return nil
	}
	p.lastEventSought = true
	for _, back := range [...]offsetRange{{end - few, end}, {end - most, end - few}} {
		if p.lastEvent != 0 {
			break
		}
		read := func(show func(*kgo.Record) bool) error {
			return f.ReadAgain(ctx, p.number, max(p.start, back.start), back.end, show)
		}
		unjudged, err := r.search(ctx, read, func(_ *Reader, record *kgo.Record, event *api.Event) bool {
			if timeliness(event, record, 0, 0) == nil {
				p.lastEvent = event.Time.UnixMilli()
			}
			return true
		})
		if err != nil {
			return err
		}
		p.lastEvent = cmp.Or(p.lastEvent, unjudged) // that record may be the event
	}
	return nil
}

// seekCompanions goes before the flag of an ambiguous null in the first of some records. The others, or those from before the
// partition's assignment, may show that its undeclared columns are no new name.
func (f *Feed) seekCompanions(ctx context.Context, r *Reader, p *partition, records []*kgo.Record) error {
	read := func(show func(*kgo.Record) bool) error {
		for _, record := range records[1:] {
			if !show(record) {
				return nil
			}
		}
		if p.companionsSought {
			return nil
		}
		p.companionsSought = true
		return f.ReadAgain(ctx, p.number, max(p.start, records[0].Offset-trialRecords), records[0].Offset, show)
	}
	_, err := r.search(ctx, read, func(searcher *Reader, _ *kgo.Record, _ *api.Event) (more bool) {
		searcher.decoder.Lacks() // which enters the record's companions
		return true
	})
	return err
}
