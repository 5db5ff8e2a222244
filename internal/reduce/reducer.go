package reduce

import "github.com/latelydb/lately/internal/expr"

// Row is a time, and then a value for each column.
type Row []expr.Value

// accumulator is the state of one function.
type accumulator interface {
	// add takes the rows that count, which are those whose cell at the place `of` is present.
	add(rows *Batch, of int)
	// finish returns the result, or yields the items of a list. If it returns Unknown, the items are void.
	finish(yield func(Row)) expr.Value
	// reset forgets the rows, and every string that it has of them.
	reset()
}

// Reducer reduces one entity's rows at a time:
//
//  1. Set the event's inputs in Frame, and call Begin.
//  2. From the newest rows on, put some into Rows and call Add, until that wants no more.
//  3. Call Finish, and then Reset. The strings of the event and of the rows must stay valid until then.
type Reducer struct {
	Frame expr.Frame
	Rows  Batch // needs only the first Reduction.Columns of each row
	// Oldest is set by Add, to the time of the last row that it needed.
	Oldest int64

	reduction *Reduction
	state     accumulator
	counted   int // rows so far, if the reduction selects them
	unknown   bool
}

// NewReducer returns a reducer, which can serve one goroutine at a time.
func (r *Reduction) NewReducer() *Reducer {
	frame := r.program.Load(nil)
	return &Reducer{Frame: frame, Rows: Batch{width: len(r.types) + 1}, reduction: r, state: r.newAccumulator(frame)}
}

// Begin computes all that depends only on the event.
func (r *Reducer) Begin() { r.reduction.program.Run(r.Frame) }

// Add takes Rows, and leaves it empty. It reports how many of them it needed, and whether older ones could change the result.
func (r *Reducer) Add() (needed int, wantsMore bool) {
	of, wantsMore := r.reduction.ofPlace, true
	if of == len(r.reduction.types) {
		wantsMore = r.selectRows()
	}
	if needed = len(r.Rows.cells) / r.Rows.width; needed > 0 {
		r.Oldest = r.Rows.cells[(needed-1)*r.Rows.width].Bits
	}
	r.state.add(&r.Rows, of)
	r.Rows.Clear()
	return needed, wantsMore
}

// selectRows runs the expressions of each row, and puts the `of` of those that count into their last cell. If the reduction ends
// at some row, it drops the older ones.
func (r *Reducer) selectRows() (wantsMore bool) {
	d, rows := r.reduction, &r.Rows
	inputs := r.Frame[d.time.Register:][:1+d.Columns]
	until, filter, of := &r.Frame[d.until.Register], &r.Frame[d.filter.Register], &r.Frame[d.of.Register]
	for at := 0; at < len(rows.cells); at += rows.width {
		for i := range inputs {
			rows.Load(&inputs[i], rows.cells[at+i], d.types[i])
		}
		d.program.RunRow(r.Frame)
		result, stops := Cell{}, false
		switch {
		case d.Until != "" && (until.IsTrue() || until.IsUnknown()):
			r.unknown, stops = until.IsUnknown(), true
		case d.If != "" && !filter.IsTrue():
			r.unknown = filter.IsUnknown()
		case !of.IsPresent():
			r.unknown = of.IsUnknown()
		default:
			r.counted++
			result, stops = rows.CellOf(of, d.of.Type), r.counted == d.enough
		}
		if rows.cells[at+rows.width-1] = result; stops || r.unknown {
			rows.cells = rows.cells[:at+rows.width]
			return false
		}
	}
	return true
}

// Finish returns the result, or yields the items of a list. If it returns Unknown, the items are void.
func (r *Reducer) Finish(yield func(Row)) expr.Value {
	if r.unknown {
		return expr.Unknown
	}
	return r.state.finish(yield)
}

// Reset readies the reducer for another entity.
func (r *Reducer) Reset() {
	r.reduction.program.Load(r.Frame)
	r.state.reset()
	r.counted, r.unknown = 0, false
}

func intValue(n int64) (v expr.Value) {
	v.SetInt(n)
	return v
}
