package consume

import (
	"context"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A mapping may say that a record which names no entity holds no event, by --unreadable-is-junk or by --absent for its keys.
// After a producer has changed its format, that would excuse all its records. So floodLength of them within floodSpan offsets
// make their period incomplete for all entities, whatever the mapping says.
const floodLength, floodSpan = 10, 100

// junkRecord is an invalid record whose entities are unknown.
type junkRecord struct {
	offset   int64
	unmarked codec.Period // when its event may have happened, until that has been marked
}

// recentJunk has a partition's last floodLength junk records, oldest first.
type recentJunk []junkRecord

// add returns the period that has yet to be marked, if the record is part of a flood.
func (j *recentJunk) add(added junkRecord) (due codec.Period) {
	recent := append(slices.DeleteFunc(*j, func(r junkRecord) bool { return r.offset <= added.offset-floodSpan }), added)
	if len(recent) >= floodLength {
		recent = recent[len(recent)-floodLength:]
		for i := range recent {
			due, recent[i].unmarked = due.Hull(recent[i].unmarked), codec.Period{}
		}
	}
	*j = recent
	return due
}

// isJunk follows a record that r has found invalid.
func (r *Reader) isJunk() bool {
	return !r.wasDecoded || r.decoder.IsJunk() || len(r.encoder.AppendLookups(nil, &r.last)) == 0
}

// doubtFlood makes the rejection of a junk record doubtful if it is part of a flood.
func (f *Feed) doubtFlood(ctx context.Context, r *Reader, p *partition, rejection *Rejection) error {
	e := rejection.event
	if !p.junkRecalled {
		p.junkRecalled = true
		if err := f.recallJunk(ctx, r, p, e); err != nil {
			return err
		}
	}
	if due := p.junk.add(junkRecord{e.Offset, rejection.lost}); !due.Empty() {
		rejection.doubtful, rejection.lost = true, due
	}
	return nil
}

// recallJunk reads the records before a consumer's first junk again, so that a restart or a rebalance hides no flood.
func (f *Feed) recallJunk(ctx context.Context, r *Reader, p *partition, first *event) error {
	searcher, err := r.forSearch()
	if err != nil {
		return err
	}
	return f.ReadAgain(ctx, p.number, max(p.start, first.Offset-floodSpan), first.Offset, func(record *kgo.Record) (more bool) {
		if record.Attrs.IsControl() {
			return true
		}
		_, err := searcher.event(ctx, record)
		if _, isSkipped := errors.AsType[skipped](err); err != nil && !isSkipped && !errors.Is(err, ingest.ErrRegistry) && searcher.isJunk() {
			p.junk.add(junkRecord{record.Offset, lostSince(f.periodOf(&event{Record: record, before: first.before}, 0).From + maxLateness)})
		}
		return true
	})
}
