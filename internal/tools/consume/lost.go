package consume

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file marks what can't be told until the shards have been asked about a batch's rejections: the late events that are no
// resends, and the periods in which any entity may lack an event.

// isTime reports whether an invalid record's time could be read.
func isTime(at int64) bool { return at >= api.MinTimeMillis && at < api.MaxTimeMillis }

// isInWindows reports whether a record's time could be read, and is too recent to be a placeholder.
func (f *Feed) isInWindows(at int64) bool {
	return isTime(at) && at >= f.now.Load()-f.codec.Schema().LongestWindow()
}

// lostPeriod returns when the event of an invalid record may have happened. ownTime is its time, as far as it could be read.
// Without one, the partition's last event stands in, since a producer that sends in order has nothing older in its backlog.
func (f *Feed) lostPeriod(ctx context.Context, r *Reader, p *partition, e *event, ownTime int64) (codec.Period, error) {
	if f.isInWindows(ownTime) {
		return lostSince(min(e.before.Clock, ownTime)), nil
	}
	if err := f.recallLastEvent(ctx, r, p, e.Offset); err != nil || p.lastEvent == 0 {
		return lostSince(e.before.Clock), err
	}
	return lostSince(min(e.before.Clock, p.lastEvent)), nil
}

// redate gives a late event's updates their record's timestamp, if their own time is before all windows, and so may be a placeholder.
// If the timestamp is as far before its partition's clock, the present stands in, since every window that has the event has that too.
func (f *Feed) redate(e *event) []codec.Update {
	sent, reach := f.sentAt(e.Record), f.codec.Schema().LongestWindow()+maxLateness
	if sent < lostSince(e.before.Clock).From-reach {
		sent = f.now.Load()
	}
	updates := slices.Clone(e.untimely)
	for i, u := range updates {
		if _, _, time := codec.SplitUpdate(u.Data); time < sent-reach {
			updates[i].Data = append(codec.AppendTime(nil, sent), u.Data[codec.TimeBytes:]...)
		}
	}
	return updates
}

// markRejections sends the shards the marks in r.rejected and r.missed, and those of the late and the doubtful rejections. A late event is marked
// by its ID, so that an import of it ends the mark. But a shard passes over a mark with an ID that it has, so that of an event
// which reuses one has none.
func (f *Feed) markRejections(ctx context.Context, r *Reader, p *partition, rejections []Rejection) error {
	if len(rejections) == 0 {
		return nil
	}
	if err := f.doubtKeptRows(ctx, rejections); err != nil {
		return err
	}
	var everywhere, undated codec.Period
	for i := range rejections {
		switch rejection := &rejections[i]; {
		case rejection.Err.Code == api.CodeTooLate:
			for _, u := range f.redate(rejection.event) {
				late := rejectedUpdate(u.Data, atOwnTime(u.Data), codec.AllObjects)
				if !slices.Contains(rejection.event.reusingID, u.Entity) {
					late.ID, late.IsLate = idOf(u.Data), true
				}
				r.rejected[u.Shard] = append(r.rejected[u.Shard], late)
			}
			f.logLate(rejection)
		case rejection.Err.Code == api.CodeTooEarly:
			for _, u := range rejection.event.untimely {
				if slices.Contains(rejection.event.reusingID, u.Entity) {
					r.rejected[u.Shard] = append(r.rejected[u.Shard], rejectedUpdate(u.Data, f.periodOf(rejection.event, rejection.ownTime), codec.AllObjects))
				}
			}
		case rejection.doubtful:
			everywhere = everywhere.Hull(rejection.lost)
			if !isTime(rejection.ownTime) {
				undated = undated.Hull(codec.Period{From: rejection.lost.From, To: f.now.Load()})
			}
			fallthrough
		case rejection.isUndated:
			f.logUnread(p, rejection)
		}
	}
	if !undated.Empty() {
		if err := f.noteLacks(ctx, lackPeriods{{value: codec.UnreadableTime, isCarried: len(r.mapping.Carries) > 0}: undated}); err != nil {
			return err
		}
	}
	return f.shards.each(ctx, func(ctx context.Context, shard int) (err error) {
		if !everywhere.Empty() {
			err = f.shards.advance(ctx, shard, f.stream, codec.OnlyLoss(p.number, everywhere))
		}
		if err == nil {
			err = f.markMissing(ctx, shard, r.rejected[shard], &r.missed[shard])
		}
		return err
	})
}

func (f *Feed) logLate(late *Rejection) {
	const cause = "late records are dead letters"
	if _, logged := f.skipsLogged.LoadOrStore(cause, true); !logged {
		f.Log.Error(cause+"; the stream goes on, and their entities' windows are incomplete until they are imported or repaired",
			"partition", late.Record.Partition, "offset", late.Record.Offset)
	}
}

// logUnread names the period that a repair must cover, unless it goes on from the one that the log has last named.
func (f *Feed) logUnread(p *partition, rejection *Rejection) {
	if from := rejection.lost.From; !p.logged.Contains(from) {
		details := []any{"offset", rejection.Record.Offset, "cause", rejection.Err}
		if !isTime(rejection.ownTime) {
			details = append(details, "note", "some have no readable time, so all earlier windows are incomplete too; begin the repair earlier if their events may be older")
		}
		f.logLoss("the consumer can't read some of this partition's records", p.number, rejection.lost, details...)
		p.logged.From = from / minuteMillis * minuteMillis
	}
	p.logged.To = f.now.Load()
}
