package consume

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A record that lacks a needed value is saved for what it has. Before that, the shards note that the objects which needed
// the value are incomplete. The notes depend on no count, so it doesn't matter which consumer reads the record.

type lackKey struct {
	value     codec.NeededValue
	object    codec.ObjectRef
	entity    lackingEntity
	isCarried bool // see codec.StreamLacks.AreCarried
}

// lackPeriods spans the times of the events that have lacked each value.
type lackPeriods map[lackKey]codec.Period

func (l lackPeriods) add(key lackKey, period codec.Period) { l[key] = l[key].Hull(period) }

// foundLacks has the lacks of the records between two rejections. A feed without a dead-letter topic stops at a rejection,
// unless that turns out to be a resend, so it learns only afterwards which of these it must report.
type foundLacks struct {
	rejections int   // before those records
	offset     int64 // of the first
	periods    map[foundLack]codec.Period
}

type foundLack struct {
	ingest.Lack
	entity    lackingEntity
	isCarried bool
}

// fitsDeclaration reports whether the stream has a declaration, which nothing that could be read of the last record contradicts.
func (r *Reader) fitsDeclaration() bool {
	return len(r.mapping.Carries) > 0 && (!r.wasDecoded || !r.decoder.ContradictsCarries())
}

// addLacks follows encode.
func (r *Reader) addLacks(lacks []ingest.Lack, record *kgo.Record, rejections int) {
	at := min(r.time, record.Timestamp.UnixMilli()+maxEarliness)
	if !isTime(r.time) { // of an update that is skipped
		at = record.Timestamp.UnixMilli()
	}
	r.addLacksIn(codec.Period{From: at, To: at + 1}, lacks, record, rejections)
}

func (r *Reader) addLacksIn(period codec.Period, lacks []ingest.Lack, record *kgo.Record, rejections int) {
	for _, lack := range lacks {
		if len(r.lacks) == 0 || r.lacks[len(r.lacks)-1].rejections != rejections {
			r.lacks = append(r.lacks, foundLacks{rejections, record.Offset, map[foundLack]codec.Period{}})
		}
		periods := r.lacks[len(r.lacks)-1].periods
		for _, entity := range r.entitiesOf(lack) {
			found := foundLack{lack, entity, r.fitsDeclaration()}
			periods[found] = periods[found].Hull(r.periodOfLack(lack, period, record))
		}
	}
}

func toWholeMinute(p codec.Period) codec.Period {
	return codec.Period{From: p.From, To: (p.To + minuteMillis - 1) / minuteMillis * minuteMillis}
}

// addUndated is for an object that lacks the event of a record with no readable time. That event may be of any age.
func (r *Reader) addUndated(period codec.Period, lack ingest.Lack, entities ...lackingEntity) {
	if r.undated == nil {
		r.undated = map[foundLack]codec.Period{}
	}
	for _, entity := range entities {
		if !r.listsEntities {
			entity = lackingEntity{}
		}
		found := foundLack{lack, entity, r.fitsDeclaration()}
		r.undated[found] = r.undated[found].Hull(toWholeMinute(period))
	}
}

// noteFoundLacks names each lack after its kind of record, where it can, and reports it to the shards.
func (f *Feed) noteFoundLacks(ctx context.Context, found []foundLacks, undated map[foundLack]codec.Period) error {
	periods := lackPeriods{}
	add := func(prefix string, lack *foundLack, period codec.Period) {
		if f.lacks.admitsKind(lack.Kind) {
			lack.Name += lack.Kind
		}
		value := codec.NeededValue{Name: prefix + lack.Name, Source: lack.Source}
		periods.add(lackKey{value, codec.ObjectRef{Entity: lack.Entity, Object: lack.Object}, lack.entity, lack.isCarried}, period)
	}
	for _, some := range found {
		for lack, period := range some.periods {
			add("", &lack, period)
			f.logLack(lack.Lack, period.From/minuteMillis*minuteMillis)
		}
	}
	for lack, period := range undated {
		add(codec.UndatedPrefix, &lack, period)
	}
	return f.noteLacks(ctx, periods)
}

// admitsKind bounds the kinds of record that get notes of their own, since a shard has room for only so many.
func (n *lackNotes) admitsKind(kind string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.kinds) < ingest.MaxKinds && !slices.Contains(n.kinds, kind) {
		n.kinds = append(n.kinds, kind)
	}
	return slices.Contains(n.kinds, kind)
}

// lackNotes is what a feed has told the shards. Its lock is held while it tells them more.
type lackNotes struct {
	mu    sync.Mutex
	noted lackPeriods // the latest unbroken period of each
	kinds []string
	// isFull says that noted has no room for more entities.
	isFull atomic.Bool

	// For the log:
	names    []string
	since    int64 // in whole minutes
	isLogDue bool
}

// noteLacks returns once the shards have noted the lacks: each entity's own, or all of them.
func (f *Feed) noteLacks(ctx context.Context, found lackPeriods) error {
	n := &f.lacks
	n.mu.Lock()
	defer n.mu.Unlock()
	unsent := lackPeriods{}
	for key, period := range found {
		if !n.noted[key].Covers(period) && !n.noted[lackKey{value: key.value, object: key.object, isCarried: key.isCarried}].Covers(period) {
			unsent.add(key, period)
		}
	}
	if len(unsent) == 0 {
		return nil
	}
	for _, areCarried := range [...]bool{false, true} {
		if err := f.sendLacks(ctx, unsent, areCarried); err != nil {
			return err
		}
	}
	taken := codec.Period{To: f.now.Load() + 2*maxEarliness} // a shard notes no time far ahead of its own
	for key, period := range unsent {
		if !n.noted[key].Overlaps(period) {
			delete(n.noted, key)
		}
		n.noted.add(key, period.Intersect(taken))
	}
	n.isFull.Store(len(n.noted) >= maxListedLacks)
	return nil
}

// sendLacks sends those of the lacks whose records fit the stream's declaration, or the others.
func (f *Feed) sendLacks(ctx context.Context, found lackPeriods, areCarried bool) error {
	ofAll, byShard := found.split(areCarried)
	return f.shards.each(ctx, func(ctx context.Context, shard int) error {
		for some := range slices.Chunk(slices.Concat(ofAll, byShard[shard]), codec.MaxLacks) {
			lacks := codec.StreamLacks{Stream: f.settings.Name, Noted: some, AreCarried: areCarried}
			if err := submitOK(ctx, f.shards, shard, lacks.Command()); err != nil {
				return err
			}
		}
		return nil
	})
}

// ExplainLacks ends the flags of the lacks that a Reader's mapping explains.
func (f *Feed) ExplainLacks(ctx context.Context, r *Reader) error {
	lacks := codec.StreamLacks{Stream: f.settings.Name}
	for _, value := range append(r.decoder.Explained(), r.format.Registry.Confirmed()...) {
		lacks.Explained = append(lacks.Explained, codec.NeededValue(value))
	}
	if len(lacks.Explained) == 0 {
		return nil
	}
	command := lacks.Command()
	return f.shards.each(ctx, func(ctx context.Context, shard int) error { return submitOK(ctx, f.shards, shard, command) })
}

// logLack logs an ambiguity once, and leaves a lacked value to logLacks.
func (f *Feed) logLack(lack ingest.Lack, since int64) {
	if lack.Ambiguity() != "" {
		if _, logged := f.skipsLogged.LoadOrStore(lack.Value, true); !logged {
			f.Log.Error("records are ambiguous; the stream goes on, and the objects that depend on them are incomplete: "+lack.Cures(), "from", formatTime(since))
		}
		return
	}
	n, name := &f.lacks, lack.Name
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.names) == 0 || since < n.since {
		n.since, n.isLogDue = since, true
	}
	if i, found := slices.BinarySearch(n.names, name); !found {
		n.names, n.isLogDue = slices.Insert(n.names, i, name), true
	}
}

// logLacks names all the values that records have lacked, if there is a further one or an earlier time.
func (f *Feed) logLacks() {
	n := &f.lacks
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.isLogDue {
		return
	}
	n.isLogDue = false
	from, to := RepairPeriod(codec.Period{From: n.since, To: api.MaxTimeMillis})
	f.Log.Error("records lack "+strings.Join(n.names, ", ")+"; the stream goes on, and the objects that need those values are incomplete from this time, up to the last such record. "+
		ingest.AdviceOnLacks(n.names), "from", from, "to", to)
}
