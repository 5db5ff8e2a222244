package consume

import (
	"cmp"
	"context"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// One rejected record is its producer's mistake, and the dead letter says so. This file makes answers incomplete when
// the dead letters are probably sound events that the answers should have counted.

// runLength rejections within runSpan records of a partition are a run: a producer has been down, or has changed its format.
// Records that are no events don't count towards the span, or a table's updates would hide the loss of all its inserts.
const runLength, runSpan = 10, 100

// recentRejection is what a partition keeps of a rejection, in case it turns out to be part of a run.
type recentRejection struct {
	offset  int64
	number  int64          // the event's; negative if it came before the assignment
	since   int64          // the partition's clock before the record, or the earlier time of its rows
	late    []codec.Update // of a valid event that was too late
	undated bool           // since may have to go back to the last event before the assignment

	lateTime     int64 // of the event in late, which a handover keeps in place of the updates
	markedBefore int64 // a shard that has reached this offset has the mark; 0 if there is none
}

func (r *recentRejection) flagged() bool { return r.markedBefore > 0 }

// isTime reports whether an invalid record's time could be read.
func isTime(at int64) bool { return at >= api.MinTimeMillis && at < api.MaxTimeMillis }

// oldestRowTime returns how old the events in an invalid record may be. own is the record's time, as far as it could be
// read. Without one, the partition's last event stands in, since a producer that sends in order has nothing older in its
// backlog. It returns 0 if that event came before the assignment.
func (f *Feed) oldestRowTime(p *partition, own int64) int64 {
	if isTime(own) && f.isInReach(own) { // an older one may be a placeholder
		return own
	}
	return p.lastEvent
}

// isInReach reports whether some window may reach a time.
func (f *Feed) isInReach(at int64) bool { return at >= f.now.Load()-longestReach(f.codec.Schema()) }

// dateRejections looks for the event before the assignment only once a mark needs it, since that holds the stream up.
func (f *Feed) dateRejections(ctx context.Context, p *partition, due []recentRejection) error {
	for i := range due {
		if r := &due[i]; r.undated {
			at, err := f.earlierEventTime(ctx, p)
			if err != nil {
				return err
			}
			r.since, r.undated = min(r.since, cmp.Or(at, r.since)), false
		}
	}
	return nil
}

// longestReach returns how far back a window may begin, once its start is rounded down to a bucket.
func longestReach(s *schema.Schema) (reach int64) {
	for _, entity := range s.Entities {
		reach = max(reach, entity.SeenKeep)
		for _, object := range entity.Objects {
			reach = max(reach, object.Keep+object.Bucket)
		}
	}
	return reach
}

// flagRejections marks the rejections that are doubtful or in a run. A late event is marked as missing for its own
// entities, until it is imported. Any other record could be anyone's, so its whole period is marked.
func (f *Feed) flagRejections(ctx context.Context, p *partition, rejections []Rejection) error {
	missing := map[int]*codec.Missing{}
	for _, r := range rejections {
		p.rejected = slices.DeleteFunc(p.rejected, func(old recentRejection) bool { return old.number <= r.event.number-runSpan })
		added := recentRejection{offset: r.Record.Offset, number: r.event.number, since: r.event.before.Clock}
		added.undated = r.Err.Code == api.CodeInvalid && r.rowsTime == 0
		if r.rowsTime > 0 {
			added.since = min(added.since, r.rowsTime)
		}
		if r.Err.Code == api.CodeTooLate && f.Rules() >= codec.RulesV4 { // earlier nodes take no marks from a consumer
			added.late, added.lateTime = r.event.untimely, r.ownTime
		}
		p.rejected = append(p.rejected, added)
		due := p.rejected
		if len(due) < runLength {
			if !r.doubtful {
				continue
			}
			due = due[len(due)-1:]
		}
		if err := f.dateRejections(ctx, p, due); err != nil {
			return err
		}
		if err := f.recallLateUpdates(ctx, p, due); err != nil {
			return err
		}
		if slices.ContainsFunc(due, p.isUnlogged) {
			// The marks of an earlier assignment have been logged, and perhaps repaired.
			f.logDoubt(p.number, &r, slices.DeleteFunc(slices.Clone(due), func(old recentRejection) bool { return old.flagged() && old.number < 0 }))
		}
		for i := range due {
			f.flag(p, &due[i], r.Record.Offset, missing)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return f.shards.each(ctx, func(ctx context.Context, shard int) error {
		if missing[shard] == nil {
			return nil
		}
		return submitOK(ctx, f.shards, shard, missing[shard].Command())
	})
}

// isUnlogged reports whether marking a rejection would go beyond what the log has named. The log names whole minutes to
// repair, and none for late records. What an earlier assignment has logged may be in another consumer's log.
func (p *partition) isUnlogged(r recentRejection) bool {
	return !r.flagged() && !slices.ContainsFunc(p.rejected, func(old recentRejection) bool {
		return old.flagged() && old.number >= 0 && old.since/minuteMillis <= r.since/minuteMillis && (old.late == nil || r.late != nil)
	})
}

// flag marks a rejection, before any shard has passed the offset that is being read.
func (f *Feed) flag(p *partition, r *recentRejection, reading int64, missing map[int]*codec.Missing) {
	if r.flagged() {
		return
	}
	r.markedBefore = reading + 1
	if r.late == nil {
		p.lose(reading+1, r.since)
	}
	for _, u := range r.late {
		if missing[u.Shard] == nil {
			missing[u.Shard] = new(codec.Missing)
		}
		f.codec.AddMissing(missing[u.Shard], u)
	}
}

func (f *Feed) logDoubt(number int, last *Rejection, due []recentRejection) {
	if slices.ContainsFunc(due, func(r recentRejection) bool { return r.late == nil }) {
		oldest := slices.MinFunc(due, func(a, b recentRejection) int { return cmp.Compare(a.since, b.since) })
		f.logLoss("the consumer can't read this partition's records", number, lostSince(oldest.since), "offset", last.Record.Offset, "cause", last.Err)
		return
	}
	f.Log.Error("late records are dead letters; the stream goes on, and their entities' windows are incomplete until they are imported or repaired",
		"partition", number, "offset", due[0].offset)
}
