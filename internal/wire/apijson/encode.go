package apijson

import (
	"io"
	"time"

	"github.com/go-faster/jx"

	"github.com/latelydb/lately/internal/wire/api"
)

// spillBytes is how much of a reply gathers before it is sent on. A large reply never sits in memory whole.
const spillBytes = 64 << 10

// Encoder writes a reply.
type Encoder struct {
	w      jx.Writer
	spill  io.Writer
	spills int
	err    error

	typedNumbers bool

	day      int64  // of the last time written, in days since the Unix epoch
	dateText []byte // that day, as `"2027-01-05T`

	served     api.Served // of the last answer, which the next often shares
	servedText []byte

	lists   []writtenList // those of the reply's that are still in the buffer
	columns columns
}

// writtenList is where an answer's items lie in the buffer.
type writtenList struct {
	of         *api.Answer
	start, end int
}

// Reset starts a new reply. If it grows large, its first parts go to spill; with a nil spill, all of it is kept.
func (e *Encoder) Reset(spill io.Writer) {
	e.w.Buf, e.spill, e.err = e.w.Buf[:0], spill, nil
	e.typedNumbers, e.lists = false, e.lists[:0]
	e.columns.room, e.columns.data = 0, e.columns.data[:0]
}

// UseTypedNumbers makes this reply write a whole decimal or float as 100.0, so that a JSON parser gives all of a field's
// values one type. It also writes a value that is a string as {"string": ...}, so that none passes for a time.
func (e *Encoder) UseTypedNumbers() { e.typedNumbers = true }

// Bytes returns the part of the reply that has not been spilled.
func (e *Encoder) Bytes() []byte { return e.w.Buf }

// element starts a list's element, and reports whether anyone is still reading.
func (e *Encoder) element(index int) bool {
	if len(e.w.Buf) >= spillBytes && e.spill != nil && e.err == nil {
		_, e.err = e.spill.Write(e.w.Buf)
		e.w.Buf, e.lists, e.spills = e.w.Buf[:0], e.lists[:0], e.spills+1
	}
	if index > 0 {
		e.raw(",")
	}
	return e.err == nil
}

func (e *Encoder) raw(text string) { e.w.Buf = append(e.w.Buf, text...) }

func (e *Encoder) text(prefix, text string) {
	e.raw(prefix)
	e.quoted(text)
}

func (e *Encoder) quoted(text string) { e.w.Buf = appendQuoted(e.w.Buf, text) }

func (e *Encoder) number(prefix string, n uint64) {
	e.raw(prefix)
	e.w.UInt64(n)
}

// Failure writes the reply to a failed request. result is that of a check's event, or nil.
func (e *Encoder) Failure(err *api.Error, result *api.Result) { e.failure(`{"error":`, err, result) }

func (e *Encoder) failure(prefix string, err *api.Error, result *api.Result) {
	e.error(prefix, err)
	if result != nil {
		e.result(`,"result":`, result)
	}
	e.raw("}\n")
}

// Results writes the reply to a batch of events. err is nil if all of them are saved.
func (e *Encoder) Results(results []api.Result, err *api.Error) {
	e.raw(`{"results":[`)
	for i := 0; i < len(results) && e.element(i); i++ {
		e.result("", &results[i])
	}
	e.raw("]")
	if err != nil {
		e.error(`,"error":`, err)
	}
	e.raw("}\n")
}

// Answers writes the reply to a check.
func (e *Encoder) Answers(questions []api.Question, checked api.CheckResult) {
	e.raw(`{"answers":[`)
	for i := 0; i < len(checked.Answers) && e.element(i); i++ {
		e.answer(&questions[i], &checked.Answers[i])
	}
	e.raw("]")
	e.trust(&checked)
	e.endCheck(checked.Result)
}

// endCheck ends a reply that has answers. The check's event may be unknown beside them.
func (e *Encoder) endCheck(result *api.Result) {
	if result != nil {
		e.result(`,"result":`, result)
	}
	if result != nil && result.Err != nil {
		e.error(`,"error":`, result.Err)
	}
	e.raw("}\n")
}

func (e *Encoder) error(prefix string, err *api.Error) {
	e.raw(prefix)
	e.text(`{"code":`, string(err.Code))
	e.text(`,"message":`, err.Message)
	e.raw(`,"retryable":`)
	e.w.Bool(err.Retryable)
	e.names(`,"entities":[`, err.Entities)
	e.raw("}")
}

func (e *Encoder) result(prefix string, result *api.Result) {
	e.raw(prefix)
	e.text(`{"id":`, result.ID)
	e.text(`,"status":`, result.Status.String())
	if result.Err != nil {
		e.error(`,"error":`, result.Err)
	}
	e.names(`,"saved_for":[`, result.SavedFor)
	e.names(`,"too_long":[`, result.TooLong)
	e.names(`,"not_saved_for":[`, result.NotSavedFor)
	if result.MayCount {
		e.raw(`,"may_count":true`)
	}
	e.raw("}")
}

// names writes a list, unless it is empty.
func (e *Encoder) names(prefix string, names []string) {
	for _, name := range names {
		e.text(prefix, name)
		prefix = ","
	}
	if len(names) > 0 {
		e.raw("]")
	}
}

func (e *Encoder) answer(question *api.Question, answer *api.Answer) {
	if answer.Err != nil {
		e.error(`{"error":`, answer.Err)
		e.raw("}")
		return
	}
	switch {
	case answer.Kind == api.AnswerItems:
		e.raw(`{"items":`)
	case question.Seen != "":
		e.raw(`{"time":`)
	default:
		e.raw(`{"value":`)
	}
	e.value(answer)
	e.window(answer)
	if answer.Complete {
		e.raw(`,"complete":true`)
	} else {
		e.text(`,"complete":false,"reason":`, answer.Reason)
	}
	e.server(&answer.Served)
}

func (e *Encoder) window(answer *api.Answer) {
	if !answer.From.IsZero() {
		e.time(`,"from":`, answer.From)
	}
	if !answer.Until.IsZero() {
		e.time(`,"until":`, answer.Until)
	}
}

func (e *Encoder) value(answer *api.Answer) {
	switch answer.Kind {
	case api.AnswerInt:
		e.w.Int64(answer.Value)
	case api.AnswerFloat, api.AnswerDecimal, api.AnswerBool:
		e.scalar(answer.Scalar())
	case api.AnswerString:
		e.stringValue(answer.Text)
	case api.AnswerItems:
		e.list(answer)
	case api.AnswerTime:
		e.time("", answer.Time)
	case api.AnswerNone:
		e.raw("null")
	}
}

func (e *Encoder) stringValue(text string) {
	if !e.typedNumbers {
		e.quoted(text)
		return
	}
	e.text(`{"string":`, text)
	e.raw("}")
}

func (e *Encoder) scalar(v api.Value) { e.w.Buf = appendScalar(e.w.Buf, &v, e.typedNumbers) }

// server ends an answer.
func (e *Encoder) server(served *api.Served) {
	if *served == e.served && e.servedText != nil {
		e.w.Buf = append(e.w.Buf, e.servedText...)
		return
	}
	start := len(e.w.Buf)
	e.text(`,"served":{"role":`, served.Role)
	e.text(`,"node":`, served.Node)
	e.number(`,"shard":`, uint64(served.Shard))
	e.number(`,"epoch":`, served.Epoch)
	e.number(`,"position":`, served.Position)
	e.staleness(served.Staleness)
	e.streamLag(served.StreamLag)
	if served.RefusingWrites {
		e.raw(`,"refusing_writes":true`)
	}
	if served.MayMissConcurrent {
		e.raw(`,"may_miss_concurrent":true`)
	}
	e.raw("}}")
	e.served, e.servedText = *served, append(e.servedText[:0], e.w.Buf[start:]...)
}

func (e *Encoder) streamLag(lag time.Duration) {
	if lag > 0 {
		e.number(`,"stream_lag_ms":`, uint64(lag.Milliseconds()))
	}
}

// staleness is rounded up, since an answer is promised to have every write that is older.
func (e *Encoder) staleness(d time.Duration) {
	e.number(`,"staleness_ms":`, uint64((d+time.Millisecond-1)/time.Millisecond))
}

// list writes an answer's items, which are most of a reply's cost. So a decision copies them from the reply before it.
func (e *Encoder) list(answer *api.Answer) {
	for _, written := range e.lists {
		if written.of == answer {
			e.w.Buf = append(e.w.Buf, e.w.Buf[written.start:written.end]...)
			return
		}
	}
	if e.asColumns(answer.Items) {
		return
	}
	start, spills := len(e.w.Buf), e.spills
	if e.Items(answer.Items); e.spills == spills {
		e.lists = append(e.lists, writtenList{answer, start, len(e.w.Buf)})
	}
}

// Items writes a list of items as a reply has it.
func (e *Encoder) Items(items api.Items) {
	e.raw("[")
	index := 0
	items.Scan(func(item api.Item) bool {
		if !e.element(index) {
			return false
		}
		index++
		e.time(`{"time":`, item.Time)
		for i := range item.Fields {
			e.field(&item.Fields[i])
		}
		e.raw("}")
		return true
	})
	e.raw("]")
}

// field writes a member that follows another.
func (e *Encoder) field(field *api.Field) {
	// A declared field's name has no character that needs escaping.
	e.w.Buf = appendScalar(append(append(append(e.w.Buf, `,"`...), field.Name...), `":`...), &field.Value, e.typedNumbers)
}

// time writes RFC 3339 in UTC, with three decimals unless they are zero. The times of a reply mostly share their
// date, so that is formatted once.
func (e *Encoder) time(prefix string, t time.Time) {
	const dayMillis = 86_400_000
	day, ms := t.UnixMilli()/dayMillis, t.UnixMilli()%dayMillis
	if ms < 0 {
		day, ms = day-1, ms+dayMillis
	}
	if day != e.day || e.dateText == nil {
		e.day, e.dateText = day, append(t.UTC().AppendFormat(append(e.dateText[:0], '"'), time.DateOnly), 'T')
	}
	seconds, fraction := uint32(ms)/1000, uint32(ms)%1000
	hour, minute, second, tens := twoDigits[seconds/3600], twoDigits[seconds/60%60], twoDigits[seconds%60], twoDigits[fraction/10]
	out := append(append(append(e.w.Buf, prefix...), e.dateText...), hour[0], hour[1], ':', minute[0], minute[1], ':', second[0], second[1],
		'.', tens[0], tens[1], '0'+byte(fraction%10), 'Z', '"')
	if fraction == 0 {
		out = append(out[:len(out)-len(`.000Z"`)], 'Z', '"')
	}
	e.w.Buf = out
}

var twoDigits = func() (table [100][2]byte) {
	for n := range table {
		table[n] = [2]byte{'0' + byte(n/10), '0' + byte(n%10)}
	}
	return table
}()
