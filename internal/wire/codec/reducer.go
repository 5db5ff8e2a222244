package codec

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/reduce"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Reducer answers one question with OpReduce, from the blocks of a sequence. It copies no strings, so the question and the blocks
// must stay as they are until Release.
type Reducer struct {
	// Before is the time from which the caller must leave items out.
	Before int64

	reduction *Reduction
	rows      *reduce.Reducer
	isText    []bool // of each column that is decoded
	readsText bool   // any of those is
	// batchRows is how many rows to decode at once. It starts low if the newest may settle the result.
	batchRows int
	// lacksTime says that the items must be earlier than an event whose time is invalid.
	lacksTime bool
	gap       Gap // of the answer so far
	// holdsEvent says that the items must be earlier than an event which the shard has saved, at a time that it doesn't know. All of
	// their columns are then decoded, and not only those that the reduction reads.
	holdsEvent bool

	names      nameOffsets
	places     []itemPlace
	appendItem func(reduce.Row) // to list
	list       []byte
	items      int
	cells      []byte
}

// Begin returns a reducer for the Reduction of an Ask that Find has accepted. now stands in for the time of an event that has none.
// gap is that of the question's window.
func (d *Reduction) Begin(arguments []byte, now int64, gap Gap) *Reducer {
	r, reused := d.reducers.Get().(*Reducer)
	if !reused {
		r = &Reducer{reduction: d, rows: d.NewReducer()}
		r.appendItem = r.addToList
	}
	cells := NewReader(arguments)
	_, _, eventTime := cells.reductionHeader()
	r.Before, r.lacksTime = d.Before(arguments), d.BeforeEvent && eventTime == invalidTime
	r.isText, r.batchRows = d.isText[:min(d.Columns, len(d.isText))], schema.MaxSequenceLimit
	if r.gap, r.holdsEvent = gap, d.BeforeEvent && gap == GapOwnEvent; r.holdsEvent {
		r.gap, r.isText = GapNone, d.isText
	}
	if r.readsText = slices.Contains(r.isText, true); d.MayStopEarly() {
		r.batchRows = 2
	}
	setEventTime(r.rows.Frame, &d.Event, cmp.Or(eventTime, now))
	for _, input := range d.Event.Operands {
		register := &r.rows.Frame[input.Register]
		switch form, number, data := cells.Cell(); {
		case form == cellTooLong:
			*register = expr.Unknown
		case form == CellNumber && number != 0:
			register.SetInt(Unzigzag(number - 1))
		case input.Type.Kind == expr.String && len(data) > 0:
			register.SetText(textOf(data))
		default:
			r.rows.Rows.Load(register, bytesCell(nil, data, false), expr.Type{})
		}
	}
	r.rows.Begin()
	return r
}

// Before returns the time from which a question with these arguments leaves items out.
func (d *Reduction) Before(arguments []byte) int64 {
	if !d.BeforeEvent {
		return math.MaxInt64
	}
	header := NewReader(arguments)
	_, _, eventTime := header.reductionHeader()
	return cmp.Or(eventTime, math.MaxInt64)
}

// bytesCell decodes the bytes that a cell holds or names. None mean that the field is absent.
func bytesCell(batch *reduce.Batch, data []byte, isText bool) reduce.Cell {
	switch {
	case isText && len(data) > 0:
		return batch.TextCell(textOf(data))
	case len(data) == 8:
		return present(int64(binary.LittleEndian.Uint64(data)))
	}
	return reduce.Cell{}
}

func textOf(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// Add takes the next older block, and reports whether yet older ones could change the answer.
func (r *Reducer) Add(block *Block) (wantsMore bool) {
	r.places, _ = block.index(&r.names, r.places[:0]) // a shard's own blocks are well formed
	places, at := r.places, block.Newest
	for wantsMore = true; wantsMore && len(places) > 0; r.batchRows = min(4*r.batchRows, schema.MaxSequenceLimit) {
		older := max(len(places)-r.batchRows, 0)
		cells, width := r.rows.Rows.Grow(len(places) - older)
		at, places = r.decode(cells, width, block, places[older:], at), places[:older]
		ownRow := r.findEventsRow(cells, width)
		var needed int
		if needed, wantsMore = r.rows.Add(); ownRow < needed {
			r.gap = GapOwnEvent
		}
	}
	return wantsMore
}

// Oldest follows Add, and returns the time of the oldest item that the answer has needed.
func (r *Reducer) Oldest() int64 { return r.rows.Oldest }

// decode fills a batch's rows from some of a block's items, the newest of which has the time at. It returns the time of the item before them.
func (r *Reducer) decode(cells []reduce.Cell, width int, block *Block, places []itemPlace, at int64) int64 {
	if batch := &r.rows.Rows; r.readsText { // a word's index in Texts is its number, and the names follow
		batch.Texts = append(batch.Texts, r.reduction.sequence.Words...)
		for i := range block.Sizes {
			batch.Texts = append(batch.Texts, textOf(block.Names[r.names[i]:r.names[i+1]]))
		}
	}
	for i, next := len(places)-1, 0; i >= 0; i, next = i-1, next+width {
		cells[next], at = present(at), at-places[i].gap
	}
	for column, isText := range r.isText {
		r.decodeColumn(cells[1+column:], width, block, places, isText)
	}
	return at
}

// decodeColumn decodes the next cell of each item, and moves the item's start past it.
func (r *Reducer) decodeColumn(cells []reduce.Cell, width int, block *Block, places []itemPlace, isText bool) {
	items, words, names := block.Items, uint64(len(r.reduction.sequence.Words)), uint64(len(block.Sizes))
	for i, next := len(places)-1, 0; i >= 0; i, next = i-1, next+width {
		place := &places[i]
		head, offset := uvarintAt(items[:place.end], int(place.start)) // 0, which means absent, once the cells have ended
		place.start = uint32(offset)
		switch form, number := head&CellFormMask, head>>CellFormBits; {
		case form == CellNumber:
			cells[next] = reduce.Cell{Bits: Unzigzag(number - 1), IsPresent: number != 0 && !isText}
		case form == CellWord:
			cells[next] = reduce.Cell{Bits: int64(number), IsPresent: number < words && isText}
		case form == CellName && isText:
			cells[next] = reduce.Cell{Bits: int64(words + number), IsPresent: number < names && block.Sizes[number] > 0}
		default:
			cells[next] = r.decodeBytes(block, place, head, isText)
		}
	}
}

// decodeBytes decodes a cell whose bytes follow its head, or are those of a name.
func (r *Reducer) decodeBytes(block *Block, place *itemPlace, head uint64, isText bool) reduce.Cell {
	var data []byte
	switch form, number := head&CellFormMask, head>>CellFormBits; {
	case form == CellName && number < uint64(len(block.Sizes)):
		data = block.Names[r.names[number]:r.names[number+1]]
	case form == CellBytes && number <= uint64(place.end-place.start):
		data = block.Items[place.start:][:number]
		place.start += uint32(number)
	}
	return bytesCell(&r.rows.Rows, data, isText)
}

func present(bits int64) reduce.Cell { return reduce.Cell{Bits: bits, IsPresent: true} }

// findEventsRow returns the first of a batch's rows that may be the event's own, or a number past them.
func (r *Reducer) findEventsRow(cells []reduce.Cell, width int) int {
	for at := 0; r.holdsEvent && at < len(cells); at += width {
		if r.mayBeEventsRow(cells[at+1:]) {
			return at / width
		}
	}
	return math.MaxInt
}

// mayBeEventsRow compares the IDs of a row and of the event. Without those, it reports whether they agree wherever both have a
// value. An erasure may have blanked one of the row's, and a check that saves nothing may leave out some of the event's.
func (r *Reducer) mayBeEventsRow(columns []reduce.Cell) bool {
	for _, c := range r.reduction.EventsRow {
		switch stored, own := columns[c.Column], &r.rows.Frame[c.Value.Register]; {
		case !stored.IsPresent || !own.IsPresent():
		case r.isText[c.Column] && r.rows.Rows.Texts[stored.Bits] != own.Text(), !r.isText[c.Column] && stored.Bits != own.Int():
			return false
		case c.IsID:
			return true
		}
	}
	return true
}

// IsRetry reports whether the items must be earlier than an event which the shard has saved already.
func (r *Reducer) IsRetry() bool { return r.holdsEvent }

// MayHaveEventsRow searches a block for the row of a retry's first try, and doesn't reduce it.
func (r *Reducer) MayHaveEventsRow(block *Block) bool {
	defer r.rows.Rows.Clear()
	r.places, _ = block.index(&r.names, r.places[:0])
	cells, width := r.rows.Rows.Grow(len(r.places))
	r.decode(cells, width, block, r.places, block.Newest)
	return r.findEventsRow(cells, width) < len(r.places)
}

// SetGap makes the answer incomplete, for a reason that its rows don't show.
func (r *Reducer) SetGap(gap Gap) { r.gap = gap }

// AppendAnswer appends the answer for the blocks that were added. isCut says that it needed items that the limit has cut off.
func (r *Reducer) AppendAnswer(dst []byte, isCut bool, from int64) []byte {
	gap := r.gap.OfItems(isCut)
	r.list, r.items = r.list[:0], 0
	value, result, form := r.rows.Finish(r.appendItem), &r.reduction.Result, FormInt
	switch {
	case value.IsUnknown() || r.lacksTime:
		return AppendAnswer(dst, FormUnknown, gap, from, 0)
	case result.Columns != nil:
		dst = append(BeginItems(dst, gap, from), r.list...)
		EndItems(dst, len(dst)-len(r.list), r.items)
		return dst
	case !value.IsPresent():
		return AppendAnswer(dst, FormNone, gap, from, 0)
	case result.Type.Kind == expr.Float:
		form = FormFloat
	case result.Type.Kind == expr.Time:
		form = FormTime
	case result.Type.Kind == expr.Bool:
		form = FormBool
	}
	return AppendAnswer(dst, form, gap, from, value.Int())
}

// addToList gives each item a block of its own, since a result needn't be in the order of time.
func (r *Reducer) addToList(item reduce.Row) {
	r.cells = r.cells[:0]
	for i, column := range r.reduction.Result.Columns {
		var field api.Value
		switch v := &item[1+i]; {
		case !v.IsPresent():
		case column.Type.Kind == expr.String:
			field = api.StringValue(v.Text())
		case column.Type.Kind == expr.Float:
			field = api.FloatValue(v.Float())
		default:
			field = api.IntValue(v.Int())
		}
		r.cells = appendCell(r.cells, field)
	}
	block := Block{Newest: item[0].Int(), Items: r.cells, Bare: true}
	r.list, r.items = block.AppendTo(r.list), r.items+1
}

// Release ends the reducer's use.
func (r *Reducer) Release() {
	r.rows.Reset()
	r.reduction.reducers.Put(r)
}
