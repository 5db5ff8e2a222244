package backfill

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

// Import says how to import files.
type Import struct {
	Before    time.Time // rows from this time on are left out; zero means none
	UniqueIDs bool      // the shards need not remember the IDs of old events
	Disjoint  bool      // the operator states that the cluster has none of these events, though it has others of their period
	// Overlap is the operator's word that a row with a made ID is the same event as an earlier command's row with its time and key.
	Overlap bool
}

// Report says how a job ended.
type Report struct {
	Summary
	// Advice says what is still incomplete or inexact, and which command ends that.
	Advice []string
}

// undecided summarises the updates of an import that the shards may or may not have saved already.
type undecided struct {
	mu         sync.Mutex
	period     codec.Period
	changed    codec.Period // the part of period in which the shards have the same events with other values
	unnamed    unnamedPast
	held       bool        // the shards certainly have some of the files' other updates
	repeats    codec.Tally // with made IDs, those of them that no import of the files' first rows accounts for
	recognised bool        // an earlier job's note has one of the undecided updates
	repaired   bool        // so has the note of a job whose period was repaired since
}

// Import saves those events of the files that the cluster doesn't have. If it can't tell, it changes nothing.
func (j *Job) Import(ctx context.Context, options Import) (report Report, err error) {
	defer func() { report.Summary = j.end() }()
	j.options.Mapping.BesideOtherImports = true
	selected := selection{period: periodBefore(options.Before)}
	book, err := j.prepare(ctx, selected)
	if err := cmp.Or(err, j.lack); err != nil {
		return report, err
	}
	if err := j.findEarlierRuns(ctx, book, selected); err != nil {
		return report, err
	}
	j.shared.compare = func(ledger *codec.Ledger, sorted []update) map[schema.EntityID][]overlap {
		j.findMoved(book, ledger, sorted)
		return j.findOverlaps(ledger, sorted)
	}
	var found *undecided
	err = j.survey(ctx, book, func() { found = new(undecided) }, func(ctx context.Context, s *shard, sorted []update) error {
		return s.surveyImport(ctx, sorted, book, found)
	})
	if err != nil {
		return report, err
	}
	if err := j.refuseUseless(); err != nil || j.rows.period.Empty() {
		return report, err
	}
	if err := j.refuseUnderRepair(j.rows.period); err != nil {
		return report, err
	}
	if j.options.Mapping.MakeIDs && j.rows.period.To > j.settled() && !options.Disjoint && !j.options.Force {
		return report, j.refuseRecentMadeIDs()
	}
	n, err := j.chooseNote(book, found, options)
	if err != nil || j.options.DryRun {
		return report, err
	}
	if n.Done && !j.rows.any(fresh) {
		clear(j.unsent) // the shards have the undecided updates too
	}
	if earlier := book.loaded(); earlier != nil && !earlier.Done {
		if err := j.sendImport(ctx, earlier, 0, options.UniqueIDs); err != nil {
			return report, err
		}
	}
	if err := j.sendImport(ctx, n, book.loadedRows(), options.UniqueIDs); err != nil {
		return report, err
	}
	for _, earlier := range book.prefixes {
		if !earlier.Done {
			if err := j.saveNote(ctx, earlier, true); err != nil {
				return report, err
			}
		}
		if j.hasLoss(codec.GapImporting) {
			if err := j.endImport(ctx, earlier); err != nil {
				return report, err
			}
		}
	}
	losses, backup, err := j.finish(ctx)
	report.Advice = append(losses, backup...)
	return report, err
}

// sendImport carries out a note's plan, and marks the note done unless a row was left out. The shards have the files'
// first loadedRows already.
func (j *Job) sendImport(ctx context.Context, n *note, loadedRows uint32, uniqueIDs bool) error {
	if err := j.saveNote(ctx, n, false); err != nil {
		return err
	}
	if err := j.beginImport(ctx, n); err != nil {
		return err
	}
	if err := j.planAhead(ctx, n, loadedRows); err != nil {
		return err
	}
	j.enter(Sending, int64(j.codec.Shards()))
	badBefore := j.rows.summary().Bad
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		defer j.done.Add(1)
		return s.sendImport(ctx, n, loadedRows, uniqueIDs)
	})
	if err != nil {
		return err
	}
	if err := j.eachShard(ctx, failIfRecovered); errors.Is(err, job.ErrRecovered) {
		return errors.Join(err, j.beginImport(ctx, n)) // the shard may have lost the mark too
	} else if err != nil {
		return err
	}
	if err := j.reportBadRows(ctx); err != nil {
		return err
	}
	if conflicts := j.rows.summary().Bad - badBefore; conflicts > 0 {
		// Those rows are bad, and all others are loaded.
		return errors.Join(j.refuseRest("while the import ran, other events were saved under the IDs of "+words.Count(conflicts, "row")), j.endImport(ctx, n))
	}
	if err := j.saveNote(ctx, n, true); err != nil {
		return err
	}
	return j.endImport(ctx, n)
}

func periodBefore(before time.Time) codec.Period {
	if before.IsZero() {
		return codec.Period{To: math.MaxInt64}
	}
	return codec.Period{To: before.UnixMilli()}
}

func (s *shard) surveyImport(ctx context.Context, sorted []update, book *notebook, found *undecided) error {
	if len(sorted) == 0 {
		return nil
	}
	ledger, err := s.ledger(ctx)
	if err != nil {
		return err
	}
	verdicts, err := s.classify(ctx, ledger, sorted)
	if err != nil {
		return err
	}
	if err := s.followPlans(ctx, book.unfinishedImports(), sorted, verdicts); err != nil {
		return err
	}
	if err := s.findConflicts(ctx, sorted, verdicts); err != nil {
		return err
	}
	s.job.findMoved(book, ledger, sorted)
	sparse, err := s.sparseEvents(ctx)
	if err != nil {
		return err
	}
	s.job.findMovedAmongSparse(book, sparse, sorted)
	var own undecided
	if len(book.prefixes) == 0 {
		if own.unnamed, err = s.findUnnamedPast(ctx, book, ledger, sparse, sorted, verdicts); err != nil {
			return err
		}
	}
	loadedRows, prefixRows := book.loadedRows(), book.prefixRows()
	s.job.unsent[s.number] = s.findUnsent(sorted, func(i int) bool {
		return verdicts[i] == isNew || verdicts[i].isUndecided() && sorted[i].row >= loadedRows
	})
	for i, v := range verdicts {
		u := &sorted[i]
		if u.row < loadedRows && v != isNew {
			continue
		}
		s.job.rows.prefetch(sorted[min(i+prefetchRows, len(sorted)-1)].row)
		if v == isHeld && !s.job.rows.has(u.row, differs) {
			own.held = own.held || !s.job.rows.has(u.row, erased|bad)
			if s.job.options.Mapping.MakeIDs && u.row >= prefixRows && !s.job.rows.has(u.row, erased|bad) {
				u.addTo(&own.repeats)
			}
			continue
		}
		sameTime, moment := book.recognise(u, codec.Period{}), codec.Period{From: u.time, To: u.time + 1}
		if v == isRounded {
			moment = s.job.rows.precision.unrounded(u.time)
		}
		switch v {
		case isHeld: // its row conflicts with a saved event; recognise has noted whether its time has moved
		case isNew:
			s.job.rows.mark(u.row, fresh)
		case isChanged:
			own.changed = own.changed.Hull(moment)
			fallthrough
		default:
			own.period = own.period.Hull(moment)
			own.recognised = own.recognised || sameTime
			own.repaired = own.repaired || book.wasRepaired(u)
			s.job.rows.mark(u.row, doubtful)
		}
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	found.period = found.period.Hull(own.period)
	found.changed = found.changed.Hull(own.changed)
	found.unnamed.merge(own.unnamed)
	found.held = found.held || own.held
	found.repeats.Merge(own.repeats)
	found.recognised = found.recognised || own.recognised
	found.repaired = found.repaired || own.repaired
	return nil
}

// chooseNote refuses the import, or returns its note. That is an earlier import's note if this one resumes it.
func (j *Job) chooseNote(book *notebook, found *undecided, options Import) (*note, error) {
	same := book.same()
	mayBeLost := same != nil && !j.trusts(same)
	if mayBeLost {
		same = nil
	}
	for _, n := range []*note{same, book.loaded()} {
		if n != nil && !n.Done && n.kind == noteUnverifiedImport && !book.canResume(n) {
			return nil, j.refuseHalfLoaded(book)
		}
	}
	if j.leavesOutCompleteType() && (j.rows.any(fresh) || same != nil && same.sendsByNumber()) {
		return nil, j.refuseHalfLoaded(book)
	}
	for n := range book.importsInForce(codec.Period{To: math.MaxInt64}) {
		book.compareTimes(n, book.draft.content)
	}
	book.draft.plan = plan{rows: uint32(len(j.rows.fates)), version: j.version}
	unverified := func() (*note, error) {
		j.rows.replace(doubtful, fresh)
		book.draft.firstRow, book.draft.chunkUpdates = book.loadedRows(), j.chunkUpdates()
		return book.finish(noteUnverifiedImport), nil
	}
	switch {
	case same != nil && (same.Done || same.kind == noteUnverifiedImport || found.period.Empty()):
		resumed := *same
		resumed.rows = book.draft.rows // every update is the note's, wherever rows that are left out have pushed it
		return &resumed, nil
	case book.halfLoaded && j.rows.any(differs):
		return nil, j.refuseHalfLoaded(book)
	case !book.moved.Hull(book.retimed).Empty() && !j.options.Force:
		return nil, j.refuseMoved(book, j.rows.period)
	case found.period.Empty() && found.repeats.Count > 0 && !book.hasImportOf(found.repeats) && !options.Overlap && !j.options.Force:
		return nil, refusePartialOverlap()
	case found.period.Empty() && j.mayBeCorrections(found.unnamed) && !found.held && book.same() == nil && !options.Disjoint && !j.options.Force:
		return nil, j.refuseLoneRows(found.unnamed.period)
	case found.period.Empty():
		return book.finish(noteImport), nil
	case mayBeLost:
		return nil, j.refusePartlyLost(found.period)
	case j.options.Force:
		return unverified()
	case !found.changed.Empty():
		return nil, j.refuseChanged(found.changed)
	case same != nil:
		return nil, j.refuseImport(found.period, "an import of these events began and didn't end, and the cluster has since counted some of them together "+
			"with other events, so it can't tell which it lacks. Run a repair %s", withAllEvents)
	case options.Disjoint && (found.held || found.recognised) && j.mayHaveLostImports():
		return nil, j.refusePartlyLost(found.period)
	case options.Disjoint && (found.held || found.recognised):
		return nil, j.refuseDisjoint(found.period)
	case options.Disjoint && book.resemblesEarlierRelease():
		return nil, j.refuseResembling(found.period)
	case options.Disjoint && found.repaired:
		return nil, j.refuseRepaired(found.period)
	case options.Disjoint && found.period.From < book.unrecordedBefore:
		return nil, j.refuseUnrecorded(found.period)
	case options.Disjoint && j.mayBeBackSinceRestore(book, found.period):
		return nil, j.refuseRepairedSinceLoss(found.period)
	case options.Disjoint:
		return unverified()
	default:
		return nil, j.refuseUnknown(found.period)
	}
}

func (s *shard) sendImport(ctx context.Context, n *note, loadedRows uint32, uniqueIDs bool) error {
	for {
		sorted, err := s.load(ctx)
		if err != nil || len(sorted) == 0 {
			return err
		}
		sortByTime(sorted)
		oldest := sorted[0].time
		chunks, err := s.importChunks(ctx, sorted, n, loadedRows, uniqueIDs)
		if err != nil {
			return err
		}
		switch err := s.sendUnloaded(ctx, chunks); {
		case err == nil:
			return s.backdateFrom(ctx, oldest, s.load)
		case !errors.Is(err, errOvertaken) || n.sendsByNumber():
			return err
		}
	}
}

// sendsByNumber reports whether an import's chunks are numbered. Once it has ended, the shards have them all.
func (n *note) sendsByNumber() bool { return n.kind == noteUnverifiedImport && !n.Done }

// importChunks encodes the updates that the shard may lack.
func (s *shard) importChunks(ctx context.Context, sorted []update, n *note, loadedRows uint32, uniqueIDs bool) ([]chunk, error) {
	header := codec.ChunkHeader{Job: n.job(), Unique: uniqueIDs, Backdates: true}
	if n.sendsByNumber() {
		// Its updates share spans with other events, so the ledger can't show which were sent. The shard remembers its chunks' numbers instead.
		header.Mode, header.Disjoint = codec.Numbered, true
		if n.rows > 0 && (n.firstRow > 0 || int(n.rows) < len(s.job.rows.fates)) {
			sorted = slices.DeleteFunc(sorted, func(u update) bool { return u.row < n.firstRow || u.row >= n.rows })
		}
		return slices.Collect(s.chunks(sorted, int(n.chunkUpdates), s.fenced(&header), func(int) {}, func() { header.Number++ })), nil
	}
	planned, err := s.planImport(ctx, sorted, n, loadedRows)
	if err != nil {
		return nil, err
	}
	ledger, unsent, positions, order := planned.ledger, planned.unsent, planned.positions, planned.order
	header.Mode, header.Basis = codec.Checked, ledger.Basis
	number := func(count int) {
		if order != 0 {
			header.Number, positions = codec.PlannedChunk(order, positions[count-1]+1), positions[count:]
		}
	}
	encode := func(updates []update) []chunk {
		return slices.Collect(s.chunks(updates, 0, &header, number, func() {
			if uniqueIDs {
				header.Basis.Revision++
			}
		}))
	}
	// A stream's backlog keeps overtaking the comparison, but not for the times that it has passed.
	settled := 0
	if s.job.hasStreams() {
		for settled < len(unsent) && unsent[settled].time < ledger.Settled {
			settled++
		}
	}
	header.Settled = true
	chunks := encode(unsent[:settled])
	header.Settled = false
	return append(chunks, encode(unsent[settled:])...), nil
}

// job returns the Job of an import's chunks.
func (n *note) job() uint64 { return xxh3.HashString(n.Name) }

// plannedImport is what a checked import must send to a shard, as of a ledger.
type plannedImport struct {
	ledger    *codec.Ledger
	unsent    []update
	positions []int  // of those, among all the shard's updates
	order     uint32 // of the plan that the shard was given, or 0
}

// planImport finds the updates that the shard lacks, and gives it the plan if they will be sent in order of time.
func (s *shard) planImport(ctx context.Context, sorted []update, n *note, loadedRows uint32) (p plannedImport, _ error) {
	progress, err := s.progress(ctx, n.content) // before the ledger, which then has every live event from before its Settled
	if err != nil {
		return p, err
	}
	if p.ledger, err = s.ledger(ctx); err != nil {
		return p, err
	}
	if n.Done {
		loadedRows = math.MaxUint32
	}
	verdicts, err := s.compareAgain(ctx, p.ledger, n, sorted, loadedRows)
	if err != nil {
		return p, err
	}
	p.unsent, p.positions = s.job.findNew(p.ledger, sorted, verdicts)
	if len(p.unsent) > 0 && progress.Settled > 0 && slices.IsSorted(p.positions) {
		p.order, err = s.savePlan(ctx, n, p.ledger, progress.Settled, sorted, verdicts)
	}
	return p, err
}

// compareAgain returns the verdicts anew, since the shard may have changed since the first comparison.
// An import of the files' first loadedRows has finished, so the shard has those that are undecided.
func (s *shard) compareAgain(ctx context.Context, ledger *codec.Ledger, n *note, sorted []update, loadedRows uint32) ([]verdict, error) {
	verdicts, err := s.classify(ctx, ledger, sorted)
	if err != nil {
		return nil, err
	}
	if err := s.followPlans(ctx, append([]*note{n}, s.job.interrupted...), sorted, verdicts); err != nil {
		return nil, err
	}
	for i, v := range verdicts {
		if v.isUndecided() && sorted[i].row >= loadedRows {
			return nil, s.job.refuseRest("while the import ran, the cluster forgot the IDs by which it could tell the new rows from others of their period")
		}
	}
	return verdicts, nil
}

// findNew returns the updates to send, and their positions in sorted.
func (j *Job) findNew(ledger *codec.Ledger, sorted []update, verdicts []verdict) (unsent []update, positions []int) {
	positions = slices.DeleteFunc(j.sendingOrder(ledger, sorted), func(i int) bool { return verdicts[i] != isNew })
	if len(positions) == len(sorted) && slices.IsSorted(positions) {
		return sorted, positions // the usual case, which needs no copy
	}
	return updatesAt(sorted, positions), positions
}

// sendingOrder orders the updates by time, except in a span that matched another order. That span's updates stay in
// that order, so that it still matches if the import is killed.
func (j *Job) sendingOrder(ledger *codec.Ledger, sorted []update) (indexes []int) {
	indexes = make([]int, len(sorted))
	for i := range indexes {
		indexes[i] = i
	}
	for _, overlaps := range j.findOverlaps(ledger, sorted) {
		for _, o := range overlaps {
			if !o.isReordered {
				continue
			}
			for n, place := range slices.Sorted(slices.Values(o.indexes)) {
				indexes[place] = o.indexes[n]
			}
		}
	}
	return indexes
}
