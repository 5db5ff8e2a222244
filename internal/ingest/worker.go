package ingest

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// worker turns a chunk into rows. It reuses its memory, or the garbage collector would set the pace.
type worker struct {
	*builder
	reader *Reader

	batch  int
	rows   []Row
	survey *survey
	fatal  error // the file can't be read on

	fields       []api.Field
	values       []api.Value
	fingerprints []xxh3.Uint128 // of the rows, if their IDs are to be made
	numbers      []uint32
	uses         []*columnUse // of the undeclared columns that have a value in the current record

	cells   []cell
	watched []*columnUse       // of a table's watched columns
	beside  []*knownCompanions // of the same
	json    *jsonWalker
}

func newWorker(r *Reader) *worker {
	w := &worker{builder: newBuilder(r.plan), reader: r}
	if r.file.columns == nil {
		w.json = newJSONWalker(w.builder)
		return w
	}
	for range r.file.columns.watched {
		w.beside = append(w.beside, w.newKnownCompanions())
	}
	return w
}

// turn lets one step of each batch run in the file's order.
type turn struct{ begun, ended chan struct{} }

func firstTurn() turn {
	t := turn{make(chan struct{}), make(chan struct{})}
	close(t.begun)
	return t
}

func (t turn) following() turn { return turn{t.ended, make(chan struct{})} }

func (w *worker) work(records chunk, batch int, t turn) {
	w.batch = batch
	w.rows, w.fields, w.values, w.fingerprints = w.rows[:0], w.fields[:0], w.values[:0], w.fingerprints[:0]
	w.survey, w.fatal = newSurvey(w.plan), nil
	if c := w.reader.file.columns; c != nil {
		w.watched = w.watched[:0]
		for _, column := range c.watched {
			w.watched = append(w.watched, w.survey.ignore(w.plan, c.all[column].name))
		}
	}
	records(w)
	if w.reader.ids != nil {
		w.makeIDs(t)
	}
}

// addRecord makes a row of the inputs.
func (w *worker) addRecord(line int, text string) *Row {
	width := w.schema.RowLen()
	if cap(w.values)-len(w.values) < width {
		w.values = make([]api.Value, 0, 2*cap(w.values)+width) // earlier rows keep the old one
	}
	w.values = w.values[:len(w.values)+width]
	w.fields = slices.Grow(w.fields, len(w.schema.Fields)+len(w.schema.DroppedFields))

	w.rows = append(w.rows, Row{})
	row := &w.rows[len(w.rows)-1]
	row.Batch, row.Line, row.Text, row.Values = w.batch, line, text, w.values[len(w.values)-width:]
	row.Err = w.build(&row.Event, w.fields, row.Values)
	w.fields = w.fields[:len(w.fields)+len(row.Event.Fields)]

	w.judgeRow(row)
	w.survey.records++
	w.notePlace(line)
	// If a table has its key under another name, one refusal says more than all its bad rows.
	if _, isKeyless := errors.AsType[KeylessError](row.Err); row.Err == nil || isKeyless && w.json == nil || w.skipsBuilt(row.Err) {
		w.findRowLacks(row.Values)
		w.survey.noteLacks(w.builder, w.uses, row.Values, line)
	}
	if w.skipsBuilt(row.Err) {
		w.rows = w.rows[:len(w.rows)-1]
		w.survey.skipped++
	} else if row.Err == nil {
		w.survey.noteValid(w.builder, w.reader.keywords, row.Values, line)
		w.noteStep(row.Event.ID, line)
	}
	if w.reader.ids != nil {
		w.fingerprints = append(w.fingerprints, w.reader.ids.fingerprint(w.written, row.Values))
	}
	return row
}

// columnOf names the column that has filled a slot in the current row, if one has.
func (w *worker) columnOf(slot int) string {
	if w.json != nil {
		return w.json.columnOf(slot)
	}
	if c := w.reader.file.columns; c.source[slot] != noColumn {
		return c.all[c.source[slot]].name
	}
	return ""
}

// hasColumn reports whether the current row has a column for a slot.
func (w *worker) hasColumn(slot int) bool {
	if w.json != nil {
		return w.json.hasColumn(slot)
	}
	c := w.reader.file.columns
	return c.source[slot] != noColumn && !w.standsInForRow(slot, &c.all[c.source[slot]])
}

// addUnreadable makes a row of a record whose values couldn't be told apart.
func (w *worker) addUnreadable(line int, text string, err error) {
	w.rows = append(w.rows, Row{Batch: w.batch, Line: line, Text: text, Err: err})
	if w.reader.ids != nil {
		w.fingerprints = append(w.fingerprints, xxh3.Uint128{})
	}
}

func (w *worker) makeIDs(t turn) {
	w.numbers = w.numbers[:0]
	<-t.begun
	for _, fingerprint := range w.fingerprints {
		w.numbers = append(w.numbers, w.reader.ids.number(fingerprint))
	}
	close(t.ended)
	for i := range w.rows {
		if row := &w.rows[i]; row.Err == nil {
			row.Event.ID = formatID(w.fingerprints[i], w.numbers[i])
			row.Values[schema.EventID] = api.StringValue(row.Event.ID)
		}
	}
}
