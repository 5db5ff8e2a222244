package consume

import (
	"context"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A producer never hears that its record was rejected. So before a shard passes one, the consumer marks the entities that lack its event.

// addMissed finds the marks of the record that r has just rejected, and leaves them in r. rejections is how many came before it.
// A late record may yet prove to be a resend, so markRejections marks its own entities.
func (f *Feed) addMissed(ctx context.Context, r *Reader, p *partition, rejection *Rejection, cause error, rejections int) (err error) {
	e := rejection.event
	period := f.periodOf(e, r.time)
	if rejection.Err.Code == api.CodeTooEarly {
		for _, u := range e.untimely {
			r.addRejected(u, rejectedUpdate(u.Data, period, codec.AllObjects))
		}
	}
	if rejection.Err.Code == api.CodeInvalid {
		if rejection.lost, err = f.lostPeriod(ctx, r, p, e, r.time); err != nil || rejection.doubtful {
			return err
		}
		period.From = min(period.From, rejection.lost.From)
	}
	if f.isInWindows(r.time) && r.time < f.sentAt(e.Record)+maxEarliness && rejection.Err.Code != api.CodeTooEarly {
		period = codec.Period{From: r.time, To: r.time + 1}
	}
	if rejection.Err.Code != api.CodeInvalid { // it may be for further entities, under a name that the mapping lacks
		r.addLacksIn(period, r.decoder.Lacks(), e.Record, rejections)
		return nil
	}
	_, isKeyless := errors.AsType[ingest.KeylessError](cause)
	targets, lacks := r.missedObjects(isKeyless)
	r.addLacksIn(period, lacks, e.Record, rejections)
	var lookups []codec.Update
	if r.wasDecoded {
		lookups = r.encoder.AppendLookups(nil, &r.last)
		r.addMissedByLaterObjects(lookups, lacks, period)
	}
	undated := !isTime(r.time) && f.Rules() >= codec.RulesV7
	for _, u := range lookups {
		lacking := rejectedUpdate(u.Data, period, codec.LaterObjects(u.Entity))
		for _, target := range targets {
			if target.Entity == u.Entity {
				lacking.Objects, lacking.IsUndated = append(lacking.Objects, codec.OnlyObject(target.Object)), undated
			}
		}
		rejection.isUndated = rejection.isUndated || lacking.IsUndated
		r.addRejected(u, lacking)
	}
	for i := 0; undated && i < len(lacks); i++ {
		r.addUndated(period, lacks[i], r.entitiesOf(lacks[i])...)
	}
	if r.isJunk() {
		return f.doubtFlood(ctx, r, p, rejection)
	}
	rejection.isMarked = f.Rules() >= codec.RulesV7
	return nil
}

// sentAt returns a record's timestamp, or about the present if that is in the future.
func (f *Feed) sentAt(record *kgo.Record) int64 {
	return min(record.Timestamp.UnixMilli(), f.now.Load()+heartbeatInterval.Milliseconds())
}

// periodOf returns when a record's event may have happened, if its own time is wrong, or if its timestamp is too old.
func (f *Feed) periodOf(e *event, ownTime int64) codec.Period {
	now, sent := f.now.Load(), f.sentAt(e.Record)
	period := codec.Period{From: max(sent-maxLateness, 0), To: sent + maxEarliness}
	if !isTime(sent) || sent < min(now-f.codec.Schema().LongestWindow(), lostSince(e.before.Clock).From) { // a placeholder
		period = codec.Period{From: lostSince(e.before.Clock).From, To: now + maxEarliness}
	}
	if ownTime >= max(sent+maxEarliness, now-f.codec.Schema().LongestWindow()) && ownTime < now+maxEarliness {
		period = period.Hull(codec.Period{From: ownTime, To: ownTime + 1})
	}
	return period
}

// addMissedByLaterObjects leaves the marks of unknown entities that an object inherits when it is filled. That inherits lacks too.
func (r *Reader) addMissedByLaterObjects(lookups []codec.Update, lacks []ingest.Lack, period codec.Period) {
	if len(lookups) == 0 && !r.decoder.IsJunk() { // a fill asks every shard, so one is enough
		r.missed[0].AddSpan(codec.MissingSpan{Entity: codec.AllEntities, Object: codec.LaterTypes, Period: period})
	}
	for _, entity := range r.decoder.UnknownKeys() {
		if !slices.ContainsFunc(lacks, func(l ingest.Lack) bool { return l.Entity == entity }) {
			for shard := range r.missed {
				r.missed[shard].AddSpan(codec.MissingSpan{Entity: codec.AllEntities, Object: codec.LaterObjects(entity), Period: period})
			}
		}
	}
}

// missedObjects is ingest.Decoder.Missed for the last record, which may not have reached the decoder.
func (r *Reader) missedObjects(isKeyless bool) ([]ingest.Target, []ingest.Lack) {
	switch {
	case !r.wasDecoded:
		return nil, r.decoder.MissedUnread()
	case isKeyless:
		return nil, r.decoder.Lacks()
	}
	targets, lacks := r.decoder.Missed()
	return targets, append(lacks, r.decoder.RowLacks()...)
}

// rejectedUpdate describes what an update's entity lacks. No save ends that until it gets an ID.
func rejectedUpdate(update []byte, period codec.Period, object codec.MissingObject) codec.RejectedUpdate {
	key, _, _ := codec.SplitUpdate(update)
	return codec.RejectedUpdate{Key: key, Period: period, Objects: []codec.MissingObject{object}}
}

func idOf(update []byte) []byte {
	_, body, _ := codec.SplitUpdate(update)
	return body[:codec.IDBytes]
}

func atOwnTime(update []byte) codec.Period {
	_, _, time := codec.SplitUpdate(update)
	return codec.Period{From: time, To: time + 1}
}

// addRejected leaves in r what an entity lacks of the last record. It names the event, so that a correction ends the mark, unless the ID
// is unreadable or may be that of the row's earlier event.
func (r *Reader) addRejected(u codec.Update, lacking codec.RejectedUpdate) {
	if r.last.ID != "" && !r.decoder.IsUpdate() {
		lacking.ID = idOf(u.Data)
	}
	r.rejected[u.Shard] = append(r.rejected[u.Shard], lacking)
}

// markConflicts follows a shard's answer to a stretch, and goes before that shard passes the updates that it has rejected. Only
// a shard can tell that a record reuses an ID for other values, or that it and its timestamp are both too early.
func (f *Feed) markConflicts(ctx context.Context, sent sentStretch, shard int, outcomes []codec.Outcome) error {
	var missing []codec.RejectedUpdate
	for i, u := range sent.updates {
		switch {
		case outcomes[i] == codec.IDConflict && !u.mayRepeatID:
			missing = append(missing, rejectedUpdate(u.data, atOwnTime(u.data), codec.AllObjects))
		case outcomes[i] == codec.TooEarly: // its producer's clock is wrong, so it happened when its record came
			early := rejectedUpdate(u.data, lostSince(u.before.Clock), codec.AllObjects)
			if u.step == nil && !u.mayRepeatID {
				early.ID = idOf(u.data)
			}
			missing = append(missing, early)
		}
	}
	if len(missing) > 0 {
		const cause = "records reuse IDs for other values, or their producer's clock is fast"
		if _, logged := f.skipsLogged.LoadOrStore(cause, true); !logged {
			f.Log.Error(cause+"; the stream goes on, and their entities' windows are incomplete until a repair", "partition", sent.partition.number)
		}
	}
	return f.markMissing(ctx, shard, missing, new(codec.Missing))
}

// markMissing tells a shard what its entities lack. missing has the marks of unknown ones, and before RulesV7 takes the others too.
func (f *Feed) markMissing(ctx context.Context, shard int, rejected []codec.RejectedUpdate, missing *codec.Missing) error {
	if f.Rules() < codec.RulesV7 {
		for i := range rejected {
			f.codec.AddRejected(missing, &rejected[i])
		}
		rejected = nil
	}
	for some := range slices.Chunk(rejected, codec.MaxRejectedUpdates) {
		command := codec.Rejected{Stream: f.settings.Name, Updates: some}
		if err := submitOK(ctx, f.shards, shard, command.Command()); err != nil {
			return err
		}
	}
	if missing.IsEmpty() {
		return nil
	}
	return submitOK(ctx, f.shards, shard, missing.Command())
}
