package replay

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// table is an output file.
type table interface {
	// newWriter may be called on any goroutine.
	newWriter() (groupWriter, error)
	close() error
}

// groupWriter encodes groups of rows, one after another, while other writers encode others.
type groupWriter interface {
	add(row []cell) error
	// finish does what is left of the encoding.
	finish() error
	// commit appends the group to the file. Only one writer at a time may call it.
	commit() error
	close()
}

// cell is a value of the output. The zero cell is null.
type cell struct {
	value api.Value
	items *api.Items // of a list
}

// formats lists the constructors of tables by the ending of the file's name.
var formats = map[string]func(out io.Writer, columns []column, tempDir string) table{".parquet": newParquetTable, ".csv": newCSVTable}

// join is the third stage.
func (r *Replay) join(ctx context.Context, byRow *shuffle, output table) error {
	// A group is committed once its turn is closed.
	turns := make([]chan struct{}, len(byRow.segments)+1)
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	var next atomic.Int64
	done := r.track("writing", int64(r.summary.Rows))
	r.summary.Statuses = map[string]int{}

	group, ctx := errgroup.WithContext(ctx)
	for range min(r.workers, len(byRow.segments)) {
		group.Go(func() error {
			out, err := output.newWriter()
			if err != nil {
				return err
			}
			defer out.close()
			j := newJoiner(r, byRow.newMerger(), out)
			for {
				number := int(next.Add(1)) - 1
				if number >= len(byRow.segments) {
					return nil
				}
				if err := j.joinGroup(ctx, number); err != nil {
					return err
				}
				select {
				case <-turns[number]:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
				done.Add(int64(j.rows))
				if err := j.commit(); err != nil {
					return err
				}
				close(turns[number+1])
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return output.close()
}

// joiner puts rows together, on one core.
type joiner struct {
	*Replay
	in      *merger
	out     groupWriter
	queries []codec.Query // by shape
	plan    codec.Plan

	// Of the current row:
	at         position
	arrival    int64
	hasMembers bool // their answers follow those of the values
	cells      []cell
	event      schema.Row // with only the laterFields
	answers    []api.Answer
	doubted    []int // the values that the event itself makes incomplete
	updates    int
	outcomes   []codec.Outcome // those other than Saved

	// Of the current group:
	rows, incomplete int
	statuses         map[string]int
}

func newJoiner(r *Replay, in *merger, out groupWriter) *joiner {
	return &joiner{
		Replay: r, in: in, out: out, queries: slices.Clone(r.shapes.queries), statuses: map[string]int{},
		cells: make([]cell, len(r.columns)), answers: make([]api.Answer, len(r.check.Names)), event: make(schema.Row, r.input.RowLen()),
	}
}

func (j *joiner) joinGroup(ctx context.Context, number int) error {
	j.incomplete = 0
	clear(j.statuses)
	if err := j.readGroup(ctx, number, j.writeRow); err != nil {
		return err
	}
	return j.out.finish()
}

// readGroup calls visit whenever it has put a row together.
func (j *joiner) readGroup(ctx context.Context, number int, visit func() error) error {
	j.rows = 0
	endRow := func() error {
		if j.rows == 0 {
			return nil
		}
		j.planMembers()
		return visit()
	}
	err := j.in.read(number, func(key sortKey, payload []byte) error {
		switch partOf(key) {
		case partEvent:
			if err := cmp.Or(endRow(), ctx.Err()); err != nil {
				return err
			}
			j.beginRow(position(key.major), payload)
		case partOutcome:
			j.outcomes = append(j.outcomes, codec.Outcome(payload[0]))
		case partAnswer:
			shape, shapeBytes := binary.Uvarint(payload)
			if err := j.queries[shape].Decode(payload[shapeBytes:], j.answers); err != nil {
				return err
			}
		case partMember:
			j.planMembers()
			number, numberBytes := binary.Uvarint(payload)
			if err := j.plan.MemberQueries()[number].Decode(payload[numberBytes:], j.answers); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return endRow()
}

func (j *joiner) commit() error {
	if j.rows == 0 {
		return nil
	}
	j.summary.Incomplete += j.incomplete
	for status, count := range j.statuses {
		j.summary.Statuses[status] += count
	}
	return j.out.commit()
}

// A row's columns are its ID, its time, the check's values, the labels, its status, and its incomplete values.
const firstValueColumn = 2

func (j *joiner) beginRow(at position, event []byte) {
	j.at, j.answers, j.hasMembers = at, j.answers[:len(j.check.Names)], false
	in := codec.NewReader(event)
	j.cells[0].value, j.cells[1].value = api.StringValue(string(in.Bytes())), api.IntValue(in.Time())
	j.updates, j.outcomes = int(in.Byte()), j.outcomes[:0]
	j.arrival = j.cells[1].value.Int() + in.Varint()
	for i := range j.labels {
		j.cells[firstValueColumn+len(j.answers)+i].value = readLabel(&in)
	}
	for _, field := range j.laterFields {
		j.event[field] = readLabel(&in)
	}
	for i := range j.answers {
		answer := &j.answers[i] // it stays so if the event lacks its key
		*answer = api.Answer{Kind: api.AnswerNone, Complete: true}
	}
	for j.doubted = j.doubted[:0]; in.More(); {
		j.doubted = append(j.doubted, int(in.Uvarint()))
	}
	j.rows++
}

func (j *joiner) writeRow() error {
	status, answered := j.status()
	for _, value := range j.doubted {
		j.answers[value].Complete = false
	}
	eventTime := j.cells[1].value.Int()
	isPast := j.AskFirst && j.arrival-eventTime > api.MaxLateness.Milliseconds()
	for i := range j.answers {
		answer, value := &j.answers[i], j.check.ValueOfAnswer(&j.plan, i)
		isOfAnotherTime := eventTime < answer.From.UnixMilli() || isPast && !answer.From.IsZero() && !j.check.Values[value].EndsAtEvent() // as a live check says
		answer.Complete = answer.Complete && !isOfAnotherTime && !j.reachesBeforeStart(value, answer)
	}
	j.check.ComputeRow(&j.plan, j.event, time.UnixMilli(eventTime), j.answers)
	var incomplete []string
	for i := range j.check.Names {
		answer, c := &j.answers[i], &j.cells[firstValueColumn+i]
		*c = cell{}
		switch {
		case !answered:
			continue
		case answer.Err != nil: // of a shadow value
		case answer.Kind == api.AnswerItems:
			c.items = &answer.Items
		default:
			c.value = answer.Scalar()
		}
		if !answer.Complete {
			incomplete = append(incomplete, j.check.Names[i])
		}
	}
	j.statuses[status]++
	if len(incomplete) > 0 {
		j.incomplete++
	}
	j.cells[len(j.cells)-2].value, j.cells[len(j.cells)-1].value = api.StringValue(status), api.StringValue(strings.Join(incomplete, " "))
	return j.out.add(j.cells)
}

// reachesBeforeStart reports whether events from before the input could have changed an answer, be it null.
func (j *joiner) reachesBeforeStart(index int, answer *api.Answer) bool {
	value, start := &j.check.Values[index], j.valueStarts[index]
	if value.Reduce != nil || j.asksTable[index] {
		return false // its shard has judged that
	}
	// A question about the newest events looks back only as far as those that it has found.
	if value.Seen == api.SeenLast && answer.Kind == api.AnswerTime {
		return answer.Time.UnixMilli() < start
	}
	if value.Last > 0 && answer.Kind == api.AnswerItems && answer.Items.Len() == value.Last {
		for item := range answer.Items.Scan {
			if item.Time.UnixMilli() < start {
				return true
			}
		}
		return false
	}
	if value.Seen == api.SeenFirst && answer.Kind == api.AnswerTime {
		// A sighting within keep before this one would have led to it.
		_, slot, _ := j.codec.FindObject(value.Entity + "." + value.AskedObject()) // the schema has checked it
		from := answer.Time.UnixMilli() - slot.Keep
		return from-from%max(slot.Bucket, 1) < start || answer.From.UnixMilli() < start
	}
	return !answer.From.IsZero() && answer.From.UnixMilli() < start
}

// status returns what the live check would have said of the event, or the code of the error that would have failed it.
func (j *joiner) status() (status string, answered bool) {
	status = api.Saved.String()
	if len(j.outcomes) == j.updates {
		status = api.Duplicate.String()
	}
	if i := slices.IndexFunc(j.outcomes, func(o codec.Outcome) bool { return !o.OK() }); i >= 0 {
		status = string(j.outcomes[i].Err().Code)
		if !j.AskFirst {
			return status, false
		}
	}
	for i := range j.answers {
		if err := j.answers[i].Err; err != nil && !j.check.IsShadow(&j.plan, i) {
			return string(err.Code), false
		}
	}
	return status, true
}
