package consume

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A partition has a row's changes in the order of the database's log, but their times may be in another: MySQL stamps a statement when
// it begins, and a snapshot's row is stamped after it was read. A table goes by time. So a change that is stamped before the last one of
// its key gets that one's time, and wins as the later save.

// changeLog is what a partition's records have shown of a database's log.
type changeLog struct {
	isRecalled bool
	// latest has the time of the last change of each key, by its hash. Keys that share an element only raise a time more often.
	latest *[4096]int64
	floor  int64 // the latest time among the changes before the partition's assignment

	keys *recentKeys // see movedrows.go

	last   ingest.LogEntry
	lastAt int64 // when it was made, which is long before it was sent if the connector is behind
}

// recalledChanges is how far back a consumer looks when it takes a partition over.
const recalledChanges = 1000

// followLog takes the record that r has just encoded or skipped. isSaved says that its updates are to be queued.
func (f *Feed) followLog(ctx context.Context, r *Reader, p *partition, record *kgo.Record, isSaved bool, rejections int) error {
	if !r.wasDecoded {
		return nil
	}
	log, entry, isOrdered := &p.changes, r.decoder.LogEntry(), isSaved && r.decoder.IsOrdered()
	if !log.isRecalled && (isOrdered || entry.DependsOnEarlier() && log.last == (ingest.LogEntry{})) {
		if err := f.recallChanges(ctx, r, p, record.Offset); err != nil {
			return err
		}
	}
	if entry.BreaksFrom(log.last) {
		missed := codec.Period{From: lostSince(log.lastAt).From, To: f.sentAt(record) + 1}
		r.addLacksIn(missed, r.decoder.MissedChangeLacks(), record, rejections)
	}
	if entry.MayBeMovedBy(log.last) {
		r.decoder.DoubtMove()
	}
	log.note(entry, r, record)
	if isOrdered {
		log.order(r)
	}
	return f.watchMoves(ctx, r, p, record, entry)
}

func (l *changeLog) note(entry ingest.LogEntry, r *Reader, record *kgo.Record) {
	if entry == (ingest.LogEntry{}) {
		return
	}
	l.last, l.lastAt = entry, record.Timestamp.UnixMilli()
	if made := r.decoder.LoggedAt(); isTime(made) {
		l.lastAt = min(l.lastAt, made)
	}
}

func (f *Feed) recallChanges(ctx context.Context, r *Reader, p *partition, end int64) error {
	searcher, err := r.forSearch()
	if err != nil {
		return err
	}
	log := &p.changes
	log.isRecalled, log.latest = true, new([len(log.latest)]int64)
	return f.ReadAgain(ctx, p.number, max(0, end-recalledChanges), end, func(record *kgo.Record) (more bool) {
		if record.Attrs.IsControl() {
			return true
		}
		event, err := searcher.event(ctx, record)
		if !searcher.wasDecoded {
			return true
		}
		log.note(searcher.decoder.LogEntry(), searcher, record)
		p.hasDeletes = p.hasDeletes || searcher.decoder.WasDelete()
		if (err == nil || searcher.onlyRemoves(err)) && searcher.decoder.IsOrdered() && timeliness(&event, record, 0, 0) == nil {
			log.floor = max(log.floor, min(searcher.time, f.now.Load()+maxEarliness))
		}
		return true
	})
}

// order raises the time of the updates that r has just made.
func (l *changeLog) order(r *Reader) {
	var latest []*int64
	at := max(r.time, l.floor)
	for _, u := range r.updates {
		if slices.ContainsFunc(r.codec.Schema().EntityByID(u.Entity).Objects, func(o schema.Object) bool { return o.Table != nil }) {
			key, _, _ := codec.SplitUpdate(u.Data)
			ofKey := &l.latest[r.codec.EntityHash(key)%uint64(len(l.latest))]
			latest, at = append(latest, ofKey), max(at, *ofKey)
		}
	}
	for _, ofKey := range latest {
		*ofKey = at
	}
	for _, u := range r.updates {
		copy(u.Data, codec.AppendTime(nil, at))
	}
	r.last.Time = time.UnixMilli(at).UTC()
}

// onlyRemoves takes the error of the last record, and reports whether that is no event, but removes rows from tables.
func (r *Reader) onlyRemoves(err error) bool {
	_, isSkipped := errors.AsType[skipped](err)
	return isSkipped && r.wasDecoded && len(r.decoder.Removals()) > 0
}

// encodeRemovals appends the last record's removals to r.updates.
func (r *Reader) encodeRemovals() {
	for _, removal := range r.decoder.Removals() {
		r.updates, r.bytes = r.encoder.AppendRemoval(r.updates, r.bytes, codec.ObjectRef(removal.Target), removal.Row, r.time)
	}
}

// noteUntimely follows the encoding of a record that is too late or too early, whose event has made the first so many of r.updates.
// If only tables take that, it flags none of its entities' other objects.
func (r *Reader) noteUntimely(e *event, ofEvent int) {
	keep := func(table ingest.Target, updates []codec.Update) {
		for _, u := range updates {
			if key, _, _ := codec.SplitUpdate(u.Data); u.Entity == table.Entity {
				e.keptRows = append(e.keptRows, foundLack{r.decoder.UntimelyLack(table), lackingEntity{true, u.Shard, r.codec.EntityHash(key)}, r.fitsDeclaration()})
			}
		}
	}
	for _, removal := range r.decoder.Removals() {
		keep(removal.Target, r.updates[ofEvent:])
	}
	onlyTables := r.decoder.OnlyTables()
	for _, table := range onlyTables {
		keep(table, r.updates[:ofEvent])
	}
	if len(onlyTables) == 0 {
		e.untimely = slices.Clone(r.updates[:ofEvent])
	}
}

// doubtKeptRows flags the rows that late or early records would have changed. An import would remove none, and keep no order.
func (f *Feed) doubtKeptRows(ctx context.Context, rejections []Rejection) error {
	found := foundLacks{periods: map[foundLack]codec.Period{}}
	for _, rejection := range rejections {
		for _, lack := range rejection.event.keptRows {
			sent := f.sentAt(rejection.Record)
			found.periods[lack] = found.periods[lack].Hull(codec.Period{From: sent, To: sent + 1})
		}
	}
	return f.noteFoundLacks(ctx, []foundLacks{found}, nil)
}

// periodOfLack widens the period in which the last record lacks something. It ends at a whole minute, so that a stream whose every record
// lacks a value needs one note a minute. A table's doubt ends at a whole second, so that the next load can end it. It reaches the
// record's timestamp, since a change may have its row's old time, which is before the last load. It reaches the change's own time too,
// since the database's clock may be ahead of the connector's.
func (r *Reader) periodOfLack(lack ingest.Lack, period codec.Period, record *kgo.Record) codec.Period {
	if !lack.IsOfTable() {
		return toWholeMinute(period)
	}
	if r.wasDecoded && r.decoder.WasChange() {
		sent := record.Timestamp.UnixMilli()
		period.To = max(period.To, sent+1, min(r.decoder.ChangeTime(), sent+maxEarliness)+1)
	}
	if lack.Ambiguity() == "" {
		return toWholeMinute(period)
	}
	const second = 1000
	return codec.Period{From: period.From, To: (period.To + second - 1) / second * second}
}
