package consume

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
)

// A mark may need records from before its partition's assignment. Reading those again holds the stream up, so a consumer
// waits until a mark does.

// recalledRecords is how many records are searched for a partition's last event.
const recalledRecords = 100_000

func byLetterOffset(a, b *letter) int { return cmp.Compare(a.offset, b.offset) }

// recall completes the letters that are about to be marked.
func (f *Feed) recall(ctx context.Context, r *Reader, p *partition, due []*letter) error {
	var undated, late []*letter
	for _, l := range due {
		if l.isUndated {
			undated = append(undated, l)
		} else if l.isLate && l.late == nil {
			late = append(late, l)
		}
	}
	if err := f.recallLastEvent(ctx, r, p, undated); err != nil {
		return err
	}
	return f.recallUpdates(ctx, r, p, late)
}

// search shows the valid events among some of a partition's records. It returns what Reader.search does.
func (f *Feed) search(ctx context.Context, r *Reader, p *partition, from, to int64, look func(*Reader, *kgo.Record, *api.Event) bool) (unjudged int64, _ error) {
	return r.search(ctx, func(show func(*kgo.Record) bool) error { return f.ReadAgain(ctx, p.number, from, to, show) }, look)
}

// recallLastEvent extends some letters' periods to the last event before them that came on time, if it finds one.
func (f *Feed) recallLastEvent(ctx context.Context, r *Reader, p *partition, undated []*letter) error {
	if len(undated) > 0 && !p.earlierEventSought {
		p.earlierEventSought = true
		end := slices.MinFunc(undated, byLetterOffset).offset
		unjudged, err := f.search(ctx, r, p, max(p.start, end-recalledRecords), end, func(_ *Reader, record *kgo.Record, event *api.Event) bool {
			if timeliness(event, record, 0, 0) == nil {
				p.earlierEvent = event.Time.UnixMilli()
			}
			return true
		})
		if err != nil {
			return err
		}
		p.earlierEvent = cmp.Or(p.earlierEvent, unjudged) // that record may be the event
	}
	for _, l := range undated {
		if l.isUndated = false; p.earlierEvent != 0 {
			l.period = l.period.Hull(lostSince(p.earlierEvent))
		}
	}
	return nil
}

// recallUpdates finds the entities of the late events that an earlier consumer has counted. If one can no longer be read, its
// period is marked instead.
func (f *Feed) recallUpdates(ctx context.Context, r *Reader, p *partition, late []*letter) error {
	if len(late) == 0 {
		return nil
	}
	from, to := slices.MinFunc(late, byLetterOffset).offset, slices.MaxFunc(late, byLetterOffset).offset+1
	_, err := f.search(ctx, r, p, from, to, func(r *Reader, record *kgo.Record, event *api.Event) bool {
		if i := slices.IndexFunc(late, func(l *letter) bool { return l.offset == record.Offset }); i >= 0 {
			updates, _, _, _ := r.encoder.AppendCheckEvent(nil, nil, event) // there are none after an error
			late[i].late = f.redate(updates, record, late[i].period)
		}
		return true
	})
	return err
}
