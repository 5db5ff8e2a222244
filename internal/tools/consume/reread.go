package consume

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Reread gives the events that a topic has of one period, as the rows of a file. It decodes records as a consumer does, but joins no
// group and moves no offset. Where a consumer would save a record and flag what it lacks, Reread fails. journal/reading-a-topic-again.md
// has the reasons.
type Reread struct {
	Topic     string
	Format    Format
	Tombstone string // as in ingest.Mapping
	// Connect describes the topic, and returns the means to read it. Brokers makes one.
	Connect func(context.Context) (*Topic, Fetcher, error)
}

// Fetcher reads a topic's committed records, and the markers of its transactions.
type Fetcher interface {
	// Start names the partitions to read, with their first offsets.
	Start(offsets map[int32]int64) error
	// Poll returns the next records, by partition. It fails if there are none for long.
	Poll(context.Context) (map[int32][]*kgo.Record, error)
	// Stop ends the reading of a partition.
	Stop(partition int32)
	Close()
}

// Expired is the error of a topic whose brokers may have deleted records of the period.
type Expired struct {
	WholeFrom int64 // the topic has all events from this time on
}

func (e *Expired) Error() string {
	return "the brokers have deleted records that may be of that period, and the topic is whole only from " + formatTime(e.WholeFrom)
}

// Read calls take with the period's rows, whose Line is their offset, and returns how many records it has read for them. An invalid
// record is a row with an Err, unless its time is another period's. take runs for several partitions at once, but in order for each.
// Nothing should be saved until Read has returned no error.
func (r *Reread) Read(ctx context.Context, c *codec.Codec, mapping *ingest.Mapping, period codec.Period, take func(partition int, rows []ingest.Row) error) (records int, _ error) {
	topic, fetcher, err := r.Connect(ctx)
	if err != nil {
		return 0, err
	}
	defer fetcher.Close()
	starts, err := startsOf(ctx, topic, period)
	if err != nil {
		return 0, err
	}
	readers, err := r.newReaders(c, *mapping)
	if err != nil {
		return 0, err
	}
	scans := make([]scan, len(topic.Partitions))
	for number := range starts {
		scans[number] = scan{period: period, end: topic.Partitions[number].End}
	}
	if err := fetcher.Start(starts); err != nil {
		return 0, err
	}
	for len(starts) > 0 {
		fetched, err := fetcher.Poll(ctx)
		if err != nil {
			return 0, err
		}
		var group errgroup.Group
		for number, some := range fetched {
			reader := <-readers
			group.Go(func() error {
				defer func() { readers <- reader }()
				rows, err := scans[number].rows(ctx, reader, some)
				if err != nil || len(rows) == 0 {
					return err
				}
				return take(int(number), rows)
			})
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
		for number := range fetched {
			if scans[number].isDone {
				fetcher.Stop(number)
				delete(starts, number)
			}
		}
	}
	reader := <-readers
	for i := range scans {
		if err := scans[i].judgeNulls(ctx, reader); err != nil {
			return 0, err
		}
		records += scans[i].records
	}
	return records, nil
}

// newReaders returns one for each core.
func (r *Reread) newReaders(c *codec.Codec, mapping ingest.Mapping) (chan *Reader, error) {
	mapping.Tombstone = r.Tombstone
	readers, companions := make(chan *Reader, runtime.GOMAXPROCS(0)), new(ingest.Companions)
	for range cap(readers) {
		reader, err := NewReader(c, &mapping, r.Format)
		if err != nil {
			return nil, err
		}
		reader.decoder.Share(companions)
		readers <- reader
	}
	return readers, nil
}

// startsOf returns the first offset that can hold an event of the period, for each partition that has one. Only an earlier record
// that is left shows that the brokers have deleted none from there on.
func startsOf(ctx context.Context, topic *Topic, period codec.Period) (map[int32]int64, error) {
	offsets, err := topic.OffsetsFrom(ctx, time.UnixMilli(period.From-maxEarliness))
	if err = errors.Join(err, topic.firstError()); err != nil {
		return nil, err
	}
	for number, p := range topic.Partitions {
		if offsets[number] <= p.First && p.First > 0 {
			if err := topic.dateFirstRecords(ctx); err != nil {
				return nil, err
			}
			break
		}
	}
	starts, expired := map[int32]int64{}, new(Expired)
	for number, p := range topic.Partitions {
		switch {
		case offsets[number] > p.First || p.First == 0:
		case p.FirstTime < 0:
			return nil, fmt.Errorf("the brokers have deleted all records of partition %d, so nothing shows that none was of that period. Give files instead", number)
		default:
			expired.WholeFrom = max(expired.WholeFrom, toWholeMinute(codec.Period{To: p.FirstTime + maxEarliness + 1}).To)
		}
		if offsets[number] < p.End {
			starts[int32(number)] = offsets[number]
		}
	}
	if expired.WholeFrom > 0 {
		return nil, expired
	}
	return starts, nil
}

// scan is the reading of one partition.
type scan struct {
	period codec.Period
	end    int64

	records    int
	pastPeriod int // the last so many records are stamped too late to hold an event of the period
	isDone     bool
	hasDeletes bool          // see doubtTombstone
	withNulls  []*kgo.Record // their nulls are ambiguous, unless further records show otherwise
}

// maxWithNulls bounds scan.withNulls.
const maxWithNulls = trialRecords / 10

// rows decodes the partition's next records. A producer's clock may be ahead, so the scan ends only after a long run of late timestamps.
func (s *scan) rows(ctx context.Context, r *Reader, records []*kgo.Record) (rows []ingest.Row, _ error) {
	for _, record := range records {
		if s.isDone = s.isDone || record.Offset >= s.end; s.isDone {
			break
		}
		if !record.Attrs.IsControl() {
			if s.records, s.pastPeriod = s.records+1, s.pastPeriod+1; record.Timestamp.UnixMilli() < s.period.To+maxLateness {
				s.pastPeriod = 0
			}
			row, err := s.row(ctx, r, record)
			if err == nil && len(s.withNulls) >= maxWithNulls {
				err = s.judgeNulls(ctx, r)
			}
			if err != nil {
				return nil, err
			}
			if row != nil {
				rows = append(rows, *row)
			}
		}
		s.isDone = record.Offset+1 >= s.end || s.pastPeriod >= recordsPerJump
	}
	return rows, nil
}

// row returns nil for a record that is no event, or one of another period.
func (s *scan) row(ctx context.Context, r *Reader, record *kgo.Record) (*ingest.Row, error) {
	event, invalid := r.event(ctx, record)
	if err := halts(record, invalid); err != nil {
		return nil, err
	}
	s.hasDeletes = s.hasDeletes || r.wasDecoded && r.decoder.WasDelete()
	skip, isSkipped := errors.AsType[skipped](invalid)
	switch {
	case isTime(r.time) && !s.period.Contains(r.time):
		return nil, nil
	case !isTime(r.time) && record.Timestamp.UnixMilli() >= s.period.To+maxLateness:
		return nil, nil
	case r.wasDecoded && len(r.decoder.Removals()) > 0:
		return nil, stopAt(record, "this change removes a table's row, which only a consumer does. Load the table with --replace instead")
	case isSkipped && skip.inDoubt:
		return nil, refuseLacks(record, r.decoder.Lacks())
	case isSkipped && skip == errTombstone && !s.hasDeletes:
		return nil, refuseLacks(record, r.decoder.TombstoneLacks())
	case isSkipped:
		return nil, nil
	case invalid == nil:
		if err := s.checkValid(r, record); err != nil {
			return nil, err
		}
		// A late record holds a true event, but the time of one that is early is wrong.
		if untimely := timeliness(&event, record, 0, 0); untimely != nil && untimely.Code == api.CodeTooEarly {
			invalid = errors.New(untimely.Message)
		}
	}
	event.Fields = slices.Clone(event.Fields)
	return &ingest.Row{Line: int(record.Offset), Text: string(record.Value), Event: event, Values: slices.Clone(r.decoder.Values()), Err: invalid}, nil
}

// checkValid refuses the last record if a consumer would need the shards to judge it, or would flag what it lacks.
func (s *scan) checkValid(r *Reader, record *kgo.Record) error {
	if len(r.unconfirmed) > 0 {
		return stopAt(record, r.unconfirmed[0].String())
	}
	if r.decoder.MayReturn() {
		return stopAt(record, "this update may give its row an ID that it had before, and would then pass for a resend. Give files that have each row's changes from its insert on")
	}
	lacks := r.decoder.Lacks()
	if slices.ContainsFunc(lacks, ingest.Lack.IsNull) {
		s.withNulls = append(s.withNulls, record)
		return nil
	}
	return refuseLacks(record, lacks)
}

// judgeNulls refuses the records whose nulls are still ambiguous.
func (s *scan) judgeNulls(ctx context.Context, r *Reader) error {
	for _, record := range s.withNulls {
		if _, err := r.event(ctx, record); err != nil {
			return err
		}
		if err := refuseLacks(record, r.decoder.Lacks()); err != nil {
			return err
		}
	}
	s.withNulls = nil
	return nil
}

func refuseLacks(record *kgo.Record, lacks []ingest.Lack) error {
	var names []string
	for _, lack := range lacks {
		if lack.Ambiguity() != "" {
			return stopAt(record, lack.Ambiguity())
		}
		names = append(names, lack.Name+lack.Kind)
	}
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) == 0 {
		return nil
	}
	return stopAt(record, "the record lacks a value that an object needs. Read the topic with its consumers' mapping. If records may rightly lack it, give "+ingest.AbsentFlag(names))
}

func stopAt(record *kgo.Record, cause string) error {
	return stop("offset %d of partition %d: %s.", record.Offset, record.Partition, cause)
}
