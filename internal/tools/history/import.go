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
	UniqueIDs bool      // the cluster needn't remember the IDs
	Disjoint  bool      // the cluster has none of these events, though it has others of their period
}

// Report says how a job ended.
type Report struct {
	Summary
	// Advice says what is still incomplete or inexact, and how to cure it.
	Advice []string
}

// doubts sums up the updates of an import that the cluster can't tell to be new or held.
type doubts struct {
	mu         sync.Mutex
	period     codec.Period
	changed    codec.Period // the part in which it has the same events with other values
	held       bool         // it has some of the other updates
	recognised bool         // an earlier job had one of the doubtful ones
}

// Import saves those events of the files that the cluster doesn't have. If it can't tell, it changes nothing.
func (j *Job) Import(ctx context.Context, options Import) (report Report, err error) {
	defer func() { report.Summary = j.end() }()
	book, err := j.prepare(ctx, selection{period: periodBefore(options.Before)})
	if err != nil {
		return report, err
	}
	var found *doubts
	err = j.survey(ctx, book, func() { found = new(doubts) }, func(ctx context.Context, s *shard, sorted []update) error {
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
	err = j.eachLoadedShard(ctx, Sending, func(ctx context.Context, s *shard, updates []update) error {
		sortByTime(updates)
		if err := s.sendImport(ctx, updates, n, options.UniqueIDs); err != nil {
			return err
		}
		return s.backdate(ctx, updates)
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

func (s *shard) surveyImport(ctx context.Context, sorted []update, book *notebook, found *doubts) error {
	if len(sorted) == 0 {
		return nil
	}
	ledger, err := s.ledger(ctx)
	if err != nil {
		return err
	}
	verdicts, err := s.judge(ctx, ledger, sorted)
	if err != nil {
		return err
	}
	var own doubts
	for i, v := range verdicts {
		u := &sorted[i]
		if v == isHeld && !s.job.rows.has(u.row, differs) {
			own.held = own.held || !s.job.rows.has(u.row, erased|bad)
			continue
		}
		sameTime, moment := book.recognise(u, codec.Period{}), codec.Period{From: u.time, To: u.time + 1}
		if v == isRounded {
			moment = s.job.rows.precision.unrounded(u.time)
		}
		switch v {
		case isHeld: // its row is bad, and the refusal needs only to know of an earlier time
		case isNew:
			s.job.rows.mark(u.row, fresh)
		case isChanged:
			own.changed = own.changed.Hull(moment)
			fallthrough
		default:
			own.period, own.recognised = own.period.Hull(moment), own.recognised || sameTime
			s.job.rows.mark(u.row, doubtful)
		}
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	found.period, found.changed = found.period.Hull(own.period), found.changed.Hull(own.changed)
	found.held, found.recognised = found.held || own.held, found.recognised || own.recognised
	return nil
}

// chooseNote decides whether the import may go ahead, and returns the note under which it does.
func (j *Job) chooseNote(book *notebook, found *doubts, options Import) (*note, error) {
	same := book.same()
	if same != nil && same.Done && (j.hasLoss(codec.GapLoss) || j.hasLoss(codec.GapUndone)) {
		same = nil // its note may have outlasted its events
	}
	vouched := func() (*note, error) {
		j.rows.replace(doubtful, fresh)
		return book.finish(noteVouchedImport), nil
	}
	switch {
	case same != nil && (same.Done || same.kind == noteVouchedImport || found.period.Empty()):
		return same, nil
	case !book.moved.Empty() && !j.options.Force:
		return nil, j.refuseMoved(book, j.rows.period)
	case found.period.Empty():
		return book.finish(noteImport), nil
	case j.options.Force:
		return vouched()
	case !found.changed.Empty():
		return nil, j.refuseChanged(found.changed)
	case options.Disjoint && (same != nil || found.held || found.recognised):
		return nil, j.refuseDisjoint(found.period)
	case options.Disjoint:
		return vouched()
	default:
		return nil, j.refuseUnknown(found.period)
	}
}

func (s *shard) sendImport(ctx context.Context, sorted []update, n *note, uniqueIDs bool) error {
	header := codec.ChunkHeader{Job: xxh3.HashString(n.Name), Unique: uniqueIDs, Backdates: true}
	if n.kind == noteVouchedImport {
		// The ledger can't show how far such an import has come, so the shard keeps the numbers of its chunks.
		header.Mode, header.Disjoint = codec.Numbered, true
		return s.send(ctx, sorted, &header, func() { header.Number++ })
	}
	header.Mode = codec.Checked
	for len(sorted) > 0 {
		ledger, err := s.ledger(ctx)
		if err != nil {
			return err
		}
		unsent, err := s.findNew(ctx, ledger, sorted, n.Done)
		if err != nil {
			return err
		}
		header.Basis = ledger.Basis
		err = s.send(ctx, unsent, &header, func() {
			if uniqueIDs {
				header.Basis.Revision++
			}
		})
		if !errors.Is(err, errOvertaken) {
			return err
		}
	}
	return nil
}

// findNew compares again, since the shard may have changed. If an import of just these events has ended before, the
// shard has those of which its ledger can't tell.
func (s *shard) findNew(ctx context.Context, ledger *codec.Ledger, sorted []update, endedBefore bool) ([]update, error) {
	verdicts, err := s.judge(ctx, ledger, sorted)
	if err != nil {
		return nil, err
	}
	if !endedBefore && slices.ContainsFunc(verdicts, func(v verdict) bool { return v != isNew && v != isHeld }) {
		return nil, s.job.refuseMidway()
	}
	unsent := make([]update, 0, len(sorted))
	for _, i := range sendingOrder(ledger, sorted) {
		if verdicts[i] == isNew {
			unsent = append(unsent, sorted[i])
		}
	}
	return unsent, nil
}

// sendingOrder is the order of time, except within a span that holds the files' first rows. That gets the others in the
// files' order, so that it still holds their first rows if the import is killed.
func sendingOrder(ledger *codec.Ledger, sorted []update) (indexes []int) {
	for i := range sorted {
		indexes = append(indexes, i)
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
