package replay

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// groupRows is about how many output rows one core joins at a time, and so the size of a Parquet row group.
const groupRows = 1 << 15

// splitter turns one batch of events into the records of shards. Each batch makes its own, on the core that uses it:
// made together, their small buffers would share cache lines.
type splitter struct {
	*Replay
	out         *shuffleWriter
	encoder     *codec.Encoder
	knownShapes []codec.Query
	first       firstArrivals // of this batch

	builder                codec.Builder
	plan                   codec.Plan
	answers                []api.Answer
	updates                []codec.Update
	data, command, payload []byte
}

// splitBatch is what is left to do for a batch, in the input's order.
type splitBatch struct {
	events int
	first  firstArrivals
	bad    []badRow
	rows   []byte // the index and the partEvent of each event that gets a row
	err    error
}

type badRow struct {
	line  int
	cause error
}

// split is the first stage.
func (r *Replay) split(ctx context.Context, byShard, byRow *shuffle) error {
	idle := make(chan *shuffleWriter, r.workers)
	for range r.workers {
		idle <- byShard.newWriter()
	}
	rows := byRow.newWriter()
	if err := r.readSources(ctx, idle, rows); err != nil {
		return err
	}
	switch {
	case r.summary.Bad > 0 && !r.SkipBad:
		return errors.New("without the bad rows, values would be too low: correct them, or leave them out with --skip-bad-rows")
	case r.summary.Events == 0:
		return errors.New("there are no events")
	case r.summary.Rows == 0:
		return fmt.Errorf("no event matches --on %s", strings.Join(r.On, " and "))
	}
	var group errgroup.Group
	group.Go(rows.flush)
	for range r.workers {
		group.Go((<-idle).flush)
	}
	return group.Wait()
}

func (r *Replay) readSources(ctx context.Context, idle chan *shuffleWriter, rows *shuffleWriter) error {
	var before, total int64
	for _, source := range r.Sources {
		total += source.Size
	}
	unseen := slices.Clone(r.labels)
	if r.sent != 0 {
		unseen = append(unseen, *r.input.Field(r.Sent))
	}
	files := ingest.NewFiles(r.input, &r.mapping)
	for _, source := range r.Sources {
		reader, err := files.Open(source)
		if err != nil {
			return fmt.Errorf("%s: %w", source.Name, err)
		}
		start, firstBatch, ofFile := before, len(r.groupOf), r.newFirstArrivals()
		progress := func() Progress { return Progress{"reading", start + reader.BytesRead(), total} }
		r.stage.Store(&progress)
		err = ingest.Read(ctx, reader, func(batch []ingest.Row) splitBatch {
			s := &splitter{Replay: r, first: r.newFirstArrivals(), out: <-idle, encoder: r.codec.NewEncoder(), answers: make([]api.Answer, len(r.check.Names))}
			defer func() { idle <- s.out }()
			return s.splitRows(batch, firstBatch)
		}, func(batch splitBatch) error {
			ofFile.merge(batch.first)
			return r.take(source.Name, batch, rows)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", source.Name, err)
		}
		before += source.Size
		r.first.mergeFile(ofFile)
		for _, note := range reader.Notes() {
			if r.OnNote != nil {
				r.OnNote(source.Name, note)
			}
		}
		unseen = slices.DeleteFunc(unseen, func(label schema.Field) bool { return !slices.Contains(reader.Absent(), label.Name) })
	}
	if len(unseen) > 0 && r.summary.Events > 0 {
		return fmt.Errorf("no file has the column %s, which --label or --sent names", api.Quote(unseen[0].Name))
	}
	notes, err := files.Check()
	for _, note := range notes {
		if r.OnNote != nil {
			r.OnNote(r.Sources[len(r.Sources)-1].Name, note)
		}
	}
	return err
}

// take accounts for the next batch, and gives its rows to a group.
func (r *Replay) take(source string, batch splitBatch, rows *shuffleWriter) error {
	number, group := len(r.groupOf), r.summary.Rows/r.groupRows
	r.groupOf = append(r.groupOf, group)
	r.summary.Events += batch.events
	r.summary.Bad += len(batch.bad)
	for _, bad := range batch.bad {
		if r.OnBadRow != nil {
			r.OnBadRow(source, bad.line, bad.cause)
		}
	}
	for in := codec.NewReader(batch.rows); in.More(); r.summary.Rows++ {
		rows.add(group, rowKey(positionOf(number, int(in.Uvarint())), partEvent, 0), in.Bytes())
	}
	return errors.Join(batch.err, rows.err)
}

func (s *splitter) splitRows(rows []ingest.Row, firstBatch int) (batch splitBatch) {
	for i := range rows {
		row := &rows[i]
		getsRow, err := false, row.Err
		if err == nil {
			getsRow = s.getsRow(row.Values)
			err = s.splitEvent(row, positionOf(firstBatch+row.Batch, i), getsRow)
		}
		if err != nil {
			batch.bad = append(batch.bad, badRow{row.Line, err})
			continue
		}
		batch.events++
		if getsRow {
			batch.rows = codec.AppendBytes(binary.AppendUvarint(batch.rows, uint64(i)), s.describe(row))
		}
	}
	batch.first, batch.err = s.first, s.out.err
	return batch
}

func (s *splitter) arrivalOf(row *ingest.Row) int64 {
	if s.arrival == 0 {
		return row.Event.Time.UnixMilli()
	}
	return row.Values[s.arrival].Int()
}

func (s *splitter) splitEvent(row *ingest.Row, at position, getsRow bool) error {
	if s.arrival != 0 && row.Values[s.arrival].IsAbsent() {
		return fmt.Errorf("%s: is missing, and --arrival needs it of every event", s.Arrival)
	}
	arrival := s.arrivalOf(row)
	for _, label := range s.labels {
		if value := row.Values[label.ID]; schema.IsTooLong(value) {
			return fmt.Errorf("%s: has %d bytes, and a label may have %d", label.Name, len(value.Text()), api.MaxStringBytes)
		}
	}
	s.updates, s.data = s.encoder.AppendBound(s.updates[:0], s.data[:0], row.Values, row.Event.Time.UnixMilli())
	update := stepUpdate
	if getsRow {
		update = stepUpdateOfRow
	}
	imported := s.countsDespiteDelay(row, arrival)
	missed, isRejected := s.rejectedByStream(row)
	s.first.add(s.definition, row.Values, arrival)
	for i, u := range s.updates {
		header := updateHeader{index: byte(i), imported: imported, isEarly: isRejected && !missed.IsLate}
		if s.Sent != "" {
			header.name = nameOf(u.Data)
		}
		if imported {
			s.builder.ResetImport(s.codec, codec.ChunkHeader{Mode: codec.Checked, Basis: codec.Basis{NextID: math.MaxInt64}})
		} else {
			s.builder.ResetLive(s.codec)
		}
		s.builder.Add(u.Data)
		s.command = s.builder.AppendTo(s.command[:0])
		s.payload = codec.AppendCommand(header.appendTo(s.payload[:0]), s.command)
		s.out.add(u.Shard, shardKey(arrival, at, update), s.payload)
		if isRejected {
			s.out.add(u.Shard, shardKey(arrival, at, stepCommand), markEntry(missed, u.Data))
		}
	}
	if !getsRow {
		return nil
	}
	s.planRow(&s.plan, row)
	for i := range s.plan.Queries {
		query, ask := &s.plan.Queries[i], stepAsk
		if s.AskFirst || query.ExcludesEvent {
			ask = stepAskFirst
		}
		s.payload = append(binary.AppendUvarint(s.payload[:0], uint64(s.shapeOf(row, i))), query.Data...)
		s.out.add(query.Shard, shardKey(arrival, at, ask), s.payload)
	}
	return nil
}

// countsDespiteDelay reports whether an event was too late to be saved live, but was on time for its stream or import.
func (s *splitter) countsDespiteDelay(row *ingest.Row, arrival int64) bool {
	deadline := row.Event.Time.Add(api.MaxLateness).UnixMilli()
	switch {
	case s.Sent == "" || arrival <= deadline:
		return false
	case s.sent == 0:
		return true
	}
	sent := row.Values[s.sent]
	return !sent.IsAbsent() && sent.Int() <= deadline
}

// rejectedByStream reports whether an event is too far from the time at which it reached its stream. It then returns what the consumer
// tells its entities that they lack, without their keys.
func (s *splitter) rejectedByStream(row *ingest.Row) (missed codec.RejectedUpdate, isRejected bool) {
	if s.sent == 0 || row.Values[s.sent].IsAbsent() {
		return missed, false
	}
	at, sent := row.Event.Time.UnixMilli(), row.Values[s.sent].Int()
	timely := codec.Period{From: sent - api.MaxLateness.Milliseconds(), To: sent + api.MaxEarliness.Milliseconds()}
	missed.Period, missed.IsLate = codec.Period{From: at, To: at + 1}, at < timely.From
	if at > timely.To { // its producer's clock is wrong, so it may have happened at any timely moment
		if missed.Period = timely; at < s.arrivalOf(row)+api.MaxEarliness.Milliseconds() {
			missed.To = at + 1
		}
	}
	return missed, missed.IsLate || at > timely.To
}

// markEntry returns the log entry by which a stream marks the entity of an update that it has rejected.
func markEntry(missed codec.RejectedUpdate, update []byte) []byte {
	key, body, _ := codec.SplitUpdate(update)
	missed.Key, missed.ID, missed.Objects = key, body[:codec.IDBytes], []codec.MissingObject{codec.AllObjects}
	command := codec.Rejected{Stream: "replay", Updates: []codec.RejectedUpdate{missed}}
	return codec.AppendCommand(nil, command.Command())
}

// planRow plans the check of the event that has just been split.
func (s *splitter) planRow(plan *codec.Plan, row *ingest.Row) {
	clear(s.answers)
	s.check.PlanRow(plan, row.Values, row.Event.Time, s.answers)
	if s.AskFirst {
		s.encoder.SaveNo(plan, row.Event.ID, row.Event.Time.UnixMilli())
	} else {
		s.codec.SaveFirst(plan, s.updates)
	}
}

// shapeOf returns the number of the shape of one of the plan's queries.
func (s *splitter) shapeOf(row *ingest.Row, query int) int {
	if shape := indexOfShape(s.knownShapes, &s.plan.Queries[query]); shape >= 0 {
		return shape
	}
	var kept codec.Plan // s.plan will be written over
	s.planRow(&kept, row)
	s.knownShapes = s.shapes.add(&kept.Queries[query])
	return indexOfShape(s.knownShapes, &kept.Queries[query])
}

// describe returns the partEvent of the event that has just been split.
func (s *splitter) describe(row *ingest.Row) []byte {
	s.payload = codec.AppendBytes(s.payload[:0], []byte(row.Event.ID))
	s.payload = append(codec.AppendTime(s.payload, row.Event.Time.UnixMilli()), byte(len(s.updates)))
	s.payload = binary.AppendVarint(s.payload, s.arrivalOf(row)-row.Event.Time.UnixMilli())
	for _, label := range s.labels {
		s.payload = appendLabel(s.payload, row.Values[label.ID])
	}
	for _, field := range s.laterFields {
		s.payload = appendLabel(s.payload, row.Values[field])
	}
	var omitted api.Result
	if !s.AskFirst && slices.ContainsFunc(row.Values, schema.IsTooLong) {
		s.codec.Schema().ExplainLongFields(&row.Event, &omitted)
	}
	for i := range s.answers {
		isUnfit := s.answers[i].Reason != "" // its key, member or time can't be asked about
		if isUnfit || omitted.NotSavedFor != nil && s.check.Values[i].LacksEvent(&omitted) {
			s.payload = binary.AppendUvarint(s.payload, uint64(i))
		}
	}
	return s.payload
}
