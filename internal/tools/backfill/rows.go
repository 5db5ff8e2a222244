package backfill

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// fate is a set of flags that says what has happened to a row. Each of the row's updates can add flags, from its own shard.
type fate = uint32

const (
	invalid      fate = 1 << iota // it can't be read, or is in the future
	outside                       // it is not in the period, or of the entities, that the job is for
	tooOld                        // every object has expired its time
	repeated                      // an earlier row is the same
	reusesID                      // an earlier row has its ID, with another time or other values
	differs                       // the cluster remembers its ID, with another time or other values
	erased                        // one of its entities was erased after it
	fresh                         // some entity didn't have it
	doubtful                      // some entity may or may not have it
	beside                        // it lies just outside a span, perhaps only because its time is rounded
	keyless                       // it is in the period, and invalid since it has no entity's key
	perhapsSaved                  // it is selected, and invalid only by a rule that an earlier schema may have lacked
	reported                      // it has been reported as bad

	bad     = invalid | reusesID | differs
	leftOut = bad | outside | repeated
)

func causeOf(f fate) string {
	if f&reusesID != 0 {
		return "id: an earlier row has the same id and key, with another time or other values; if they are different events, give each an ID of its own with --id-from or --make-ids"
	}
	return "id: was saved before with another time or other values, or before a repair of its time; only lately repair can replace it; " +
		"if this is another event, give the rows IDs of their own with --id-from, as in --id-from id,time"
}

// rowTable has the fate of every row of a job's files, numbered across all of them.
type rowTable struct {
	fates []fate
	// skipped has a bit for each row that was spooled and is left out. Every load reads it, and unlike fates it stays in the cache.
	skipped       []uint64
	period        codec.Period // from the oldest to the newest row that is neither invalid nor outside
	extent        codec.Period // from the oldest to the newest valid row
	precision     precision    // the finest among the valid rows
	largestUpdate int          // in bytes
}

func (t *rowTable) mark(row uint32, f fate) {
	if f&leftOut != 0 {
		atomic.OrUint64(&t.skipped[row/64], 1<<(row%64))
	}
	if !t.has(row, f) { // testing first avoids a write to a cache line that other cores read
		atomic.OrUint32(&t.fates[row], f)
	}
}

// prefetchRows is how far a pass over a shard's updates looks ahead. Their rows are far apart, so each fate is a cache miss.
const prefetchRows = 16

func (t *rowTable) prefetch(row uint32) { arena.PrefetchValue(&t.fates[row], 1) }

func (t *rowTable) has(row uint32, f fate) bool { return atomic.LoadUint32(&t.fates[row])&f != 0 }

func (t *rowTable) skips(row uint32) bool {
	return atomic.LoadUint64(&t.skipped[row/64])&(1<<(row%64)) != 0
}

func (t *rowTable) any(f fate) bool {
	return slices.ContainsFunc(t.fates, func(held fate) bool { return held&f != 0 })
}

// replace clears the flags old, and sets the flags by on each row that had any of them.
func (t *rowTable) replace(old, by fate) {
	for i, f := range t.fates {
		if f&old != 0 {
			t.fates[i] = f&^old | by
		}
	}
}

func (t *rowTable) markAll(f fate) {
	for i := range t.fates {
		t.fates[i] |= f
	}
}

// Summary says what became of the rows, other than blank ones. Each is counted once.
type Summary struct {
	Saved    int // by this run; in a dry run, those that would be
	Earlier  int // the cluster had them already
	Erased   int // from before an erasure, so they count only for their other entities, if they have any
	TooOld   int // older than any object keeps
	Repeated int // copies of an earlier row
	Outside  int // not in the period, or of the entities, that the job is for
	Bad      int
}

func (t *rowTable) summary() (s Summary) {
	for _, f := range t.fates {
		switch {
		case f&bad != 0:
			s.Bad++
		case f&outside != 0:
			s.Outside++
		case f&repeated != 0:
			s.Repeated++
		case f&erased != 0:
			s.Erased++
		case f&tooOld != 0:
			s.TooOld++
		case f&fresh != 0:
			s.Saved++
		default:
			s.Earlier++
		}
	}
	return s
}

// reportBadRows reports the rows that the comparison has found bad. It reads the files again for their text, which costs
// less than keeping the text of every row.
func (j *Job) reportBadRows(ctx context.Context) error {
	if j.options.OnBadRow == nil || !slices.ContainsFunc(j.rows.fates, awaitsReport) {
		return nil
	}
	files, next := ingest.NewFiles(j.codec.Schema(), &j.options.Mapping), 0
	for _, source := range j.sources {
		reader, err := files.Open(source)
		if err != nil {
			return err
		}
		err = ingest.Read(ctx, reader, slices.Clone, func(rows []ingest.Row) error {
			for _, row := range rows[:min(len(rows), len(j.rows.fates)-next)] {
				j.reportIfBad(next, BadRow{File: source.Name, Line: row.Line, Text: row.Text, Header: reader.Header()})
				next++
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return j.reportBadRecords(ctx)
}

func awaitsReport(f fate) bool { return f&(reusesID|differs) != 0 && f&reported == 0 }

func (j *Job) reportIfBad(number int, row BadRow) {
	if f := j.rows.fates[number]; awaitsReport(f) {
		row.Cause = causeOf(f)
		j.options.OnBadRow(row)
		j.rows.fates[number] |= reported
	}
}
