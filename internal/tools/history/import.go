package history

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Import says how to import files.
type Import struct {
	Before    time.Time // rows from this time on are left out; zero means none
	UniqueIDs bool      // the shards need not remember the IDs of old events
	Disjoint  bool      // the operator states that the cluster has none of these events, though it has others of their period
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
	held       bool         // the shards certainly have some of the files' other updates
	recognised bool         // an earlier job's note has one of the undecided updates
}

// Import saves those events of the files that the cluster doesn't have. If it can't tell, it changes nothing.
func (j *Job) Import(ctx context.Context, options Import) (report Report, err error) {
	defer func() { report.Summary = j.end() }()
	book, err := j.prepare(ctx, selection{period: periodBefore(options.Before)})
	if err != nil {
		return report, err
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
	if err := j.saveNote(ctx, n, false); err != nil {
		return report, err
	}
	j.enter(Sending, int64(j.codec.Shards()))
	err = j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		defer j.done.Add(1)
		return s.sendImport(ctx, n, options.UniqueIDs)
	})
	if err != nil {
		return report, err
	}
	if err := j.reportBadRows(ctx); err != nil {
		return report, err
	}
	if err := j.saveNote(ctx, n, true); err != nil {
		return report, err
	}
	losses, backup, err := j.finish(ctx)
	report.Advice = append(losses, backup...)
	return report, err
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
	var own undecided
	for i, v := range verdicts {
		u := &sorted[i]
		s.job.rows.prefetch(sorted[min(i+prefetchRows, len(sorted)-1)].row)
		if v == isHeld && !s.job.rows.has(u.row, differs) {
			own.held = own.held || !s.job.rows.has(u.row, erased|bad)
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
			s.job.rows.mark(u.row, doubtful)
		}
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	found.period = found.period.Hull(own.period)
	found.changed = found.changed.Hull(own.changed)
	found.held = found.held || own.held
	found.recognised = found.recognised || own.recognised
	return nil
}

// chooseNote refuses the import, or returns its note. That is an earlier import's note if this one resumes it.
func (j *Job) chooseNote(book *notebook, found *undecided, options Import) (*note, error) {
	same := book.same()
	if same != nil && same.Done && (j.hasLoss(codec.GapLoss) || j.hasLoss(codec.GapUndone)) {
		same = nil // a restore or a recovery may have kept the note and lost its events
	}
	unverified := func() (*note, error) {
		j.rows.replace(doubtful, fresh)
		return book.finish(noteUnverifiedImport), nil
	}
	switch {
	case same != nil && (same.Done || same.kind == noteUnverifiedImport || found.period.Empty()):
		return same, nil
	case !book.moved.Empty() && !j.options.Force:
		return nil, j.refuseMoved(book, j.rows.period)
	case found.period.Empty():
		return book.finish(noteImport), nil
	case j.options.Force:
		return unverified()
	case !found.changed.Empty():
		return nil, j.refuseChanged(found.changed)
	case options.Disjoint && (same != nil || found.held || found.recognised):
		return nil, j.refuseDisjoint(found.period)
	case options.Disjoint:
		return unverified()
	default:
		return nil, j.refuseUnknown(found.period)
	}
}

func (s *shard) sendImport(ctx context.Context, n *note, uniqueIDs bool) error {
	for {
		sorted, err := s.load(ctx)
		if err != nil || len(sorted) == 0 {
			return err
		}
		sortByTime(sorted)
		oldest := sorted[0].time
		chunks, err := s.importChunks(ctx, sorted, n, uniqueIDs)
		if err != nil {
			return err
		}
		switch err := s.sendUnloaded(ctx, chunks); {
		case err == nil:
			return s.backdateFrom(ctx, oldest, s.load)
		case !errors.Is(err, errOvertaken) || n.kind == noteUnverifiedImport:
			return err
		}
	}
}

// importChunks encodes the updates that the shard may lack.
func (s *shard) importChunks(ctx context.Context, sorted []update, n *note, uniqueIDs bool) ([]chunk, error) {
	header := codec.ChunkHeader{Job: xxh3.HashString(n.Name), Unique: uniqueIDs, Backdates: true}
	if n.kind == noteUnverifiedImport {
		// Its updates share spans with other events, so the ledger can't show which were sent. The shard remembers its chunks' numbers instead.
		header.Mode, header.Disjoint = codec.Numbered, true
		return slices.Collect(s.chunks(sorted, &header, func() { header.Number++ })), nil
	}
	ledger, err := s.ledger(ctx)
	if err != nil {
		return nil, err
	}
	unsent, err := s.findNew(ctx, ledger, sorted, n.Done)
	if err != nil {
		return nil, err
	}
	header.Mode, header.Basis = codec.Checked, ledger.Basis
	return slices.Collect(s.chunks(unsent, &header, func() {
		if uniqueIDs {
			header.Basis.Revision++
		}
	})), nil
}

// findNew returns the updates to send. It compares again, since the shard may have changed since the first comparison.
// endedBefore says that an import of exactly these events has finished, so that the shard has the undecided ones.
func (s *shard) findNew(ctx context.Context, ledger *codec.Ledger, sorted []update, endedBefore bool) ([]update, error) {
	verdicts, err := s.classify(ctx, ledger, sorted)
	if err != nil {
		return nil, err
	}
	if !endedBefore && slices.ContainsFunc(verdicts, func(v verdict) bool { return v != isNew && v != isHeld }) {
		return nil, s.job.refuseMidway()
	}
	order := sendingOrder(ledger, sorted)
	if slices.IsSorted(order) && !slices.ContainsFunc(verdicts, func(v verdict) bool { return v != isNew }) {
		return sorted, nil // the usual case, which needs no copy
	}
	unsent := make([]update, 0, len(sorted))
	for _, i := range order {
		if verdicts[i] == isNew {
			unsent = append(unsent, sorted[i])
		}
	}
	return unsent, nil
}

// sendingOrder orders the updates by time, except in a span that matched the files' first rows. That span's updates stay in
// the files' order, so that it still matches a prefix of the files if the import is killed.
func sendingOrder(ledger *codec.Ledger, sorted []update) (indexes []int) {
	indexes = make([]int, len(sorted))
	for i := range indexes {
		indexes[i] = i
	}
	for _, overlaps := range findOverlaps(ledger, sorted) {
		for _, o := range overlaps {
			if !o.inFileOrder {
				continue
			}
			for n, place := range slices.Sorted(slices.Values(o.indexes)) {
				indexes[place] = o.indexes[n]
			}
		}
	}
	return indexes
}
