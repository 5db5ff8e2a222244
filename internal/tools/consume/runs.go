package consume

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// One late record is rejected as a live event would be, and one that can't be read may be junk. This file makes answers
// incomplete when there are so many that they are probably sound events.

// runLength rejections within runSpan records of a partition are a run: a producer has been down, or has changed its format.
// Records that are no events don't count towards the span, or a table's updates would hide the loss of all its inserts.
const runLength, runSpan = 10, 100

// letter is what a partition keeps of a rejection, in case it turns out to be part of a run.
type letter struct {
	number, offset int64
	period         codec.Period // in which its event is missing
	isMarked       bool

	isLate bool // it is a valid event, which is missing only for its own entities
	late   []codec.Update

	hasNoTime bool // its time can't be read
	isUndated bool // its period must go back to the last event before the assignment
}

// letters are a partition's recent rejections of one kind. They may be added in any order, and more than once.
type letters struct {
	list []*letter // by number
	// floodEnd is a number before which a tally had too many to keep. Any further one that near is taken to be in a run.
	floodEnd int64

	// What the log has named of the present run.
	loggedFrom int64
	loggedLate bool
}

// add returns the letters that are to be marked now. isDue says that the added one is, even outside a run.
func (s *letters) add(added *letter, isDue bool) (due []*letter) {
	i, found := slices.BinarySearchFunc(s.list, added.number, func(l *letter, number int64) int { return cmp.Compare(l.number, number) })
	if found {
		isDue = isDue || s.list[i].isMarked
		s.list[i] = added
	} else {
		s.list = slices.Insert(s.list, i, added)
	}
	mark := func(run []*letter) {
		for _, l := range run {
			if !l.isMarked {
				l.isMarked, due = true, append(due, l)
			}
		}
	}
	for first := max(i-runLength+1, 0); first <= i && first+runLength <= len(s.list); first++ {
		if run := s.list[first : first+runLength]; run[runLength-1].number-run[0].number < runSpan {
			mark(run)
		}
	}
	if isDue || added.number < s.floodEnd {
		mark(s.list[i : i+1])
	}
	return due
}

// forget drops the letters that can't be in a run with a record of this number or a later one.
func (s *letters) forget(next int64) {
	for len(s.list) > 0 && s.list[0].number <= next-runSpan {
		s.list = s.list[1:]
	}
	if len(s.list) == 0 {
		*s = letters{}
	}
}

// letterOf describes a rejection by the consumer. ownTime is the record's time, as far as it could be read.
func (f *Feed) letterOf(p *partition, e *event, code api.Code, ownTime int64) *letter {
	l := &letter{number: e.number, offset: e.Offset, isLate: code == api.CodeTooLate, hasNoTime: !isTime(ownTime)}
	since := e.before.Clock
	switch {
	case isTime(ownTime) && ownTime >= f.now.Load()-f.codec.Schema().LongestWindow(): // an older one may be a placeholder
		since = min(since, ownTime)
	case code != api.CodeInvalid:
	case p.lastEvent == 0:
		l.isUndated = true
	default: // a producer that sends in order has nothing older in its backlog
		since = min(since, p.lastEvent)
	}
	if l.period = lostSince(since); l.isLate {
		l.late = f.redate(e.untimely, e.Record, l.period)
	}
	return l
}

// redate gives a late event's updates their record's timestamp, if their own time is before all windows, and so may be a placeholder.
// If the timestamp is as far before its letter's period, the present stands in, since every window that has the event has that too.
func (f *Feed) redate(updates []codec.Update, record *kgo.Record, period codec.Period) []codec.Update {
	sent, reach := f.sentAt(record), f.codec.Schema().LongestWindow()+maxLateness
	if sent < period.From-reach {
		sent = f.now.Load()
	}
	updates = slices.Clone(updates)
	for i, u := range updates {
		if _, _, time := codec.SplitUpdate(u.Data); time < sent-reach {
			updates[i].Data = append(codec.AppendTime(nil, sent), u.Data[codec.TimeBytes:]...)
		}
	}
	return updates
}

// isTime reports whether an invalid record's time could be read.
func isTime(at int64) bool { return at >= api.MinTimeMillis && at < api.MaxTimeMillis }

// countRejections marks those of the consumer's own rejections that are doubtful or in a run. r is the Reader that has found them.
func (f *Feed) countRejections(ctx context.Context, r *Reader, p *partition, rejections []Rejection) error {
	if len(rejections) == 0 {
		return nil
	}
	if err := f.shards.each(ctx, func(ctx context.Context, shard int) error { return f.markMissing(ctx, shard, &r.missed[shard]) }); err != nil {
		return err
	}
	return f.updateTally(ctx, p, func(t *tally) error {
		var due []*letter
		t.rejected.forget(rejections[0].tallied.number)
		for _, rejection := range rejections {
			if !rejection.isMarked || rejection.doubtful {
				due = append(due, t.rejected.add(rejection.tallied, rejection.doubtful)...)
			}
		}
		t.rejected.forget(p.counting.events)
		if err := f.recall(ctx, r, p, due); err != nil {
			return err
		}
		last := rejections[len(rejections)-1]
		f.logRun(p, &t.rejected, due, "the consumer can't read this partition's records", "offset", last.Record.Offset, "cause", last.Err)
		return f.mark(ctx, p, due)
	})
}

// mark makes answers incomplete for some letters. A late event is marked as missing for its own entities, until it is imported.
// Any other record's period is marked on all shards.
func (f *Feed) mark(ctx context.Context, p *partition, due []*letter) error {
	if len(due) == 0 {
		return nil
	}
	var everywhere, withoutTime codec.Period
	missing := make([]codec.Missing, len(f.senders))
	for _, l := range due {
		for _, u := range l.late {
			f.codec.AddMissing(&missing[u.Shard], u)
		}
		if len(l.late) == 0 {
			everywhere = everywhere.Hull(l.period)
		}
		if l.hasNoTime {
			withoutTime = withoutTime.Hull(codec.Period{From: l.period.From, To: f.now.Load()})
		}
	}
	if !withoutTime.Empty() {
		if err := f.noteLacks(ctx, lackPeriods{{value: codec.UnreadableTime}: withoutTime}); err != nil {
			return err
		}
	}
	return f.shards.each(ctx, func(ctx context.Context, shard int) (err error) {
		if !everywhere.Empty() {
			err = f.shards.advance(ctx, shard, f.stream, codec.OnlyLoss(p.number, everywhere))
		}
		if err == nil {
			err = f.markMissing(ctx, shard, &missing[shard])
		}
		return err
	})
}

// logRun names what is about to be marked, unless the log has named it for the same run.
func (f *Feed) logRun(p *partition, run *letters, due []*letter, cause string, details ...any) {
	var lost codec.Period
	for _, l := range due {
		switch {
		case len(l.late) == 0:
			lost = lost.Hull(codec.Period{From: l.period.From, To: api.MaxTimeMillis})
		case !run.loggedLate:
			run.loggedLate = true
			f.Log.Error("late records are dead letters; the stream goes on, and their entities' windows are incomplete until they are imported or repaired",
				"partition", p.number, "offset", l.offset)
		}
	}
	if lost.Empty() || run.loggedFrom != 0 && run.loggedFrom/minuteMillis <= lost.From/minuteMillis {
		return
	}
	run.loggedFrom = lost.From
	if slices.ContainsFunc(due, func(l *letter) bool { return l.hasNoTime }) {
		details = append(details, "note", "some have no readable time, so all earlier windows are incomplete too; begin the repair earlier if their events may be older")
	}
	f.logLoss(cause, p.number, lost, details...)
}
