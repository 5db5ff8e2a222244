package backfill

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Fill names the objects to fill. Each lacks the events from before it was added, or from beyond its earlier keep.
type Fill struct {
	Objects []string  // as "card.merchants", or "card" for an entity type's own first and last times
	Before  time.Time // the files' rows from this time on are left out, and the topics' earlier ones; zero means none
	// Since is the operator's statement that the files have every event from then on. The fill relies on it where a
	// ledger has no count, and is still refused where a ledger shows that events are missing.
	Since time.Time
}

// target is an object that is being filled.
type target struct {
	name   string
	entity *codec.EntityLayout
	*codec.Slot
	lacksBefore int64 // it lacks events before this time, on some shard

	mu sync.Mutex
	// provenSince is the time from which the files have every event that the shards have saved.
	provenSince int64
	// unproven is the latest span that the files don't match, if there is one.
	unproven overlap
}

func (t *target) ref() codec.ObjectRef { return codec.ObjectRef{Entity: t.entity.ID, Object: t.ID} }

// Fill gives objects the events that they lack. It changes nothing unless the files are shown to have every event that
// the cluster has saved within the objects' keep, or from Since on. An object remembers the IDs that a fill gives it, so
// after a fill from a wrong file it would skip the right rows as duplicates.
func (j *Job) Fill(ctx context.Context, options Fill) (report Report, err error) {
	defer func() { report.Summary = j.end() }()
	j.ledgers, err = j.readLedgers(ctx)
	if err != nil {
		return report, err
	}
	targets, err := j.findTargets(options.Objects, &report)
	if err != nil || len(targets) == 0 {
		return report, err
	}
	if err := j.refuseLoadedTables(ctx, targets); err != nil {
		return report, err
	}
	selected := selection{period: periodBefore(options.Before), inTopics: j.fillFromTopics(targets, options), fills: true}
	for _, t := range targets {
		selected.only = append(selected.only, t.name)
		j.options.Mapping.Objects = append(j.options.Mapping.Objects, t.ID)
	}
	book, err := j.prepare(ctx, selected)
	if err != nil {
		return report, err
	}
	if err := cmp.Or(j.refuseAbsent(targets), j.lack); err != nil {
		return report, err
	}
	j.shared.compare = j.findFillOverlaps
	var census *fillCensus
	reset := func() {
		for _, t := range targets {
			t.provenSince = millisOf(options.Since)
		}
		census = j.newFillCensus(book, targets)
	}
	err = j.survey(ctx, book, reset, func(ctx context.Context, s *shard, sorted []update) error {
		for i := range sorted {
			book.recognise(&sorted[i], codec.Period{})
		}
		census.add(sorted)
		return s.prove(ctx, sorted, targets, options.Since)
	})
	if err != nil {
		return report, err
	}
	if !j.options.Force {
		j.disproveByEarlierFills(book, census, targets, millisOf(options.Since))
	}
	if j.options.OnlyExtends && len(j.erasures.keys) > 0 {
		return report, refuse("the files have events of keys that were erased, and keeping those out of other entities needs the admin right. Leave them out of the export, or have an admin run this")
	}
	if err := j.refuseUnderRepair(j.rows.period); err != nil {
		return report, err
	}
	if err := j.refuseBeforeImportEnds(book, targets); err != nil {
		return report, err
	}
	if err := j.refuseUnproven(targets, options); err != nil {
		return report, err
	}
	if !book.moved.Empty() && !j.options.Force {
		return report, j.refuseMoved(book, j.rows.period)
	}
	if j.options.DryRun {
		j.rows.markAll(fresh)
		return report, nil
	}
	if err := j.saveNote(ctx, book.finish(noteFill), false); err != nil {
		return report, err
	}
	if err := j.saveCounts(ctx, census); err != nil {
		return report, err
	}
	if err := j.spreadMarks(ctx, targets); err != nil {
		return report, err
	}
	if err := j.eachLoadedShard(ctx, Sending, func(ctx context.Context, s *shard, updates []update) error {
		return s.sendFill(ctx, updates, targets)
	}); err != nil {
		return report, err
	}
	if err := j.eachShard(ctx, failIfRecovered); err != nil {
		return report, err
	}
	losses, backup, err := j.finish(ctx)
	if err != nil {
		return report, err
	}
	report.Advice = slices.Concat(report.Advice, j.describeFilled(targets, len(losses) > 0), losses, backup)
	return report, nil
}

func millisOf(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(t.UnixMilli(), 0)
}

// findTargets returns the named objects that lack events, and adds a line to the report for each of the others.
func (j *Job) findTargets(names []string, report *Report) (targets []*target, _ error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		entity, slot, err := j.codec.FindObject(name)
		if err != nil {
			return nil, err
		}
		t := &target{name: name, entity: entity, Slot: slot}
		for _, ledger := range j.ledgers {
			t.lacksBefore = max(t.lacksBefore, ledger.Lacking[t.ref()])
		}
		if t.lacksBefore > j.neededFrom(t) || t.FirstSeen && t.lacksBefore > 0 {
			if j.options.OnlyExtends && !j.codec.Schema().IsOnTrial(entity.ID, slot.ID) {
				return nil, api.Errorf(api.CodeForbidden, "%s is not on trial, so others may rely on it, and filling it needs the admin right. "+
					"Have an admin run this, or add an object of your own and fill that", name)
			}
			targets = append(targets, t)
		} else {
			report.Advice = append(report.Advice, name+" lacks nothing that a fill could give it, and was left alone. lately repair corrects what it holds.")
		}
	}
	if len(targets) == 0 {
		report.Advice = append(report.Advice, j.describeLosses(j.ledgers)...)
	}
	return targets, nil
}

// neededFrom returns the start of the target's longest window.
func (j *Job) neededFrom(t *target) int64 { return horizon(&t.Object, j.ledgers[0].Now) }

// fillFromTopics returns the period whose events a fill takes from topics. A span can be compared only as a whole.
func (j *Job) fillFromTopics(targets []*target, options Fill) codec.Period {
	p := codec.Period{From: max(millisOf(options.Before), millisOf(options.Since)), To: api.MaxTimeMillis}
	if p.From > 0 {
		return p
	}
	needed := int64(api.MaxTimeMillis)
	for _, t := range targets {
		if needed = min(needed, j.neededFrom(t)); t.FirstSeen {
			return p
		}
	}
	p.From = needed
	for _, ledger := range j.ledgers {
		for _, spans := range ledger.Spans {
			_, covering := sumSpans(spans, codec.Period{From: needed, To: needed + 1})
			p = p.Hull(covering)
		}
	}
	return p
}

// prove compares the files with the events that a shard saved before each target was added. It raises the target's
// provenSince past every span that they don't match.
func (s *shard) prove(ctx context.Context, sorted []update, targets []*target, since time.Time) error {
	if s.job.options.Force {
		return nil
	}
	ledger, err := s.ledger(ctx)
	if err != nil {
		return err
	}
	overlaps := s.job.findFillOverlaps(ledger, sorted)
	noteLackedFills(overlaps, ledger, sorted)
	atChange, err := s.overlapsAtLastChange(ctx, sorted)
	if err != nil {
		return err
	}
	for _, t := range targets {
		lacksBefore := ledger.Lacking[t.ref()]
		if t.entity.AddedIn > 1 && ledger.DroppedUpTo > 0 && since.IsZero() {
			t.disprove(&overlap{Span: codec.Span{Last: ledger.DroppedUpTo, Unverifiable: true}}, min(ledger.DroppedUpTo+1, lacksBefore))
		}
		for _, bystander := range s.job.codec.Schema().Entities {
			// An entity type that was added has no ledger of earlier events, so the other types' ledgers are checked too.
			if bystander.ID != t.entity.ID && t.entity.AddedIn == 1 {
				continue
			}
			uncounted := uncountedBefore(&bystander, ledger)
			for _, o := range overlaps[bystander.ID] {
				lenient := !since.IsZero() || o.First < uncounted
				// The object has itself received the events that have entered a span since the change. After a raised keep,
				// the span also goes on past the times that the object lacks.
				if !o.lacksFilled && slices.ContainsFunc(atChange[bystander.ID], func(earlier overlap) bool {
					return earlier.First <= o.First && min(o.Last, lacksBefore-1) <= earlier.Last && s.job.accountsForChange(&earlier, t, lenient)
				}) {
					continue
				}
				// The files can't be expected to have all of a span that starts before Since.
				straddles := !o.Unverifiable && o.First < millisOf(since) && len(o.indexes) > 0
				if o.First < lacksBefore && !straddles && !s.job.accountsFor(&o, t, lenient) {
					t.disprove(&o, min(o.Last+1, lacksBefore))
				}
			}
		}
	}
	return nil
}

// overlapsAtLastChange compares the files with the shard's recent spans as they were at the last schema change. It leaves
// out the updates that the shard has saved since. It reuses the memory of sorted, which is of no use afterwards.
func (s *shard) overlapsAtLastChange(ctx context.Context, sorted []update) (map[schema.EntityID][]overlap, error) {
	change, err := s.lastChange(ctx, codec.Inspection{Cursor: []byte(codec.WithLateIDs)}, 0)
	if err != nil {
		return nil, err
	}
	ledger := &codec.Ledger{Spans: map[schema.EntityID][]codec.Span{}}
	for entity, span := range change.Recent {
		ledger.Spans[entity] = []codec.Span{span}
	}
	recent := slices.DeleteFunc(sorted, func(u update) bool {
		span, known := change.Recent[codec.EntityOf(u.key())]
		return !known || u.time < span.First || u.time > span.Last
	})
	var inDoubt []int
	for i := range recent {
		if !change.HasLateIDs || change.LateIDs.MayHave(recent[i].id()) {
			inDoubt = append(inDoubt, i)
		}
	}
	for indexes := range slices.Chunk(inDoubt, codec.MaxInspectedUpdates) {
		asked, err := s.lastChange(ctx, codec.Inspection{Batch: s.idsOf(updatesAt(recent, indexes))}, len(indexes))
		if err != nil {
			return nil, err
		}
		for n, i := range indexes {
			if asked.SavedSince[n] {
				recent[i].data = nil
			}
		}
	}
	return s.job.findFillOverlaps(ledger, slices.DeleteFunc(recent, func(u update) bool { return u.data == nil })), nil
}

func (s *shard) lastChange(ctx context.Context, q codec.Inspection, updates int) (*codec.LastChange, error) {
	q.Kind = codec.InspectLastChange
	answer, err := s.inspect(ctx, q)
	if err != nil {
		return nil, err
	}
	return codec.ParseLastChange(answer, updates)
}

// accountsFor reports whether the files have all the events of a span. If lenient, it also accepts a span that has no
// count, one whose values differ, and one for which the files have more events.
func (j *Job) accountsFor(o *overlap, t *target, lenient bool) bool {
	switch {
	case o.Unverifiable:
		return lenient && j.rows.period.To > min(o.Last, t.lacksBefore)
	case o.Count == 0:
		return !o.lacksFilled
	case o.sameEvents():
		return lenient || o.sameValues() || o.sameEarlierValues
	default:
		return lenient && uint64(len(o.indexes)) > o.Count
	}
}

// accountsForChange is accountsFor, for a span as it was at the last schema change. Unless lenient, the files may have no
// further rows there, since those could be late events with wrong values, which a set would accept.
func (j *Job) accountsForChange(o *overlap, t *target, lenient bool) bool {
	return !o.Unverifiable && (lenient || uint64(len(o.indexes)) == o.Count) && j.accountsFor(o, t, lenient)
}

// disprove raises provenSince to before, because the files may lack events of the span o.
func (t *target) disprove(o *overlap, before int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Of the siblings that share a span, only one may show that the files lack events.
	if before > t.provenSince || before == t.provenSince && uint64(len(o.indexes)) < o.Count {
		t.provenSince = before
		t.unproven = *o
	}
}

func (s *shard) sendFill(ctx context.Context, updates []update, targets []*target) error {
	reader := engine.NewUpdateReader(s.job.codec.Schema())
	proven := slices.MinFunc(targets, func(a, b *target) int { return cmp.Compare(a.provenSince, b.provenSince) }).provenSince
	var lacksBefore int64
	for _, t := range targets {
		lacksBefore = max(lacksBefore, s.job.ledgers[s.number].Lacking[t.ref()])
	}
	for i := range updates {
		updates[i].data = updates[i].withoutEarlier()
	}
	updates = slices.DeleteFunc(updates, func(u update) bool {
		if u.time < proven {
			s.job.rows.mark(u.row, outside)
			return true
		}
		if u.time >= lacksBefore { // the objects have had these events, and the rows were not compared with the ledger
			return true
		}
		key, body, _ := codec.SplitUpdate(u.data)
		unused := true
		reader.Affected(key, body, func(*codec.Slot) { unused = false })
		return unused
	})
	sortByTime(updates)
	oldest := int64(math.MaxInt64)
	if len(updates) > 0 {
		oldest = updates[0].time
	}
	groupByEntity(updates)
	if err := s.send(ctx, updates, s.fenced(&codec.ChunkHeader{Mode: codec.Filling, Only: true, Backdates: true}), func() {}); err != nil {
		return err
	}
	if err := s.backdateFrom(ctx, oldest, func(context.Context) ([]update, error) { return updates, nil }); err != nil {
		return err
	}
	for _, t := range targets {
		command, refusal := s.job.codec.MarkFilled([]string{t.name}, time.UnixMilli(t.provenSince))
		if refusal != nil {
			return refusal
		}
		if err := s.end(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) describeFilled(targets []*target, losses bool) (lines []string) {
	var whole []string
	for _, t := range targets {
		if t.provenSince <= j.neededFrom(t) {
			whole = append(whole, t.name)
		} else if t.provenSince < t.lacksBefore {
			lines = append(lines, fmt.Sprintf("%s is filled for windows that start at %s or later.", t.name, formatTime(t.provenSince)))
		}
	}
	switch {
	case len(whole) == 0:
		return lines
	case losses:
		return append(lines, fmt.Sprintf("Filled %s. Some of its windows stay incomplete, for the reasons below.", strings.Join(whole, ", ")))
	default:
		return append(lines, fmt.Sprintf("Marked %s complete.", strings.Join(whole, ", ")))
	}
}
