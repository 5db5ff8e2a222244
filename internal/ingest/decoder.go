package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Decoder maps JSON records that come one at a time, as from a stream. It is for one goroutine.
type Decoder struct {
	json      *jsonWalker
	values    schema.Row
	wasBuilt  bool // values has what could be read of the last record
	isKeyless bool // the last record gave a KeylessError
	// isOnlyOfRows says that the last record is no event, so that only tables may lack something of it.
	isOnlyOfRows bool
	headers      Headers  // of the last record
	delivery     Delivery // likewise
}

// NewDecoder checks the mapping against the schema.
func NewDecoder(s *schema.Schema, m *Mapping) (*Decoder, error) {
	m = m.Merged()
	p, err := newPlan(s, m, newEffects(m))
	switch {
	case err != nil:
		return nil, err
	case p.MakeIDs:
		return nil, errors.New("--make-ids needs a whole file: for a stream, give --id-from")
	case p.Encoding != "":
		return nil, errors.New("--encoding is for files: JSON in a stream is UTF-8")
	}
	p.companions = new(Companions)
	return &Decoder{json: newJSONWalker(newBuilder(p)), values: make(schema.Row, s.RowLen())}, nil
}

// decode returns the record's event, which is valid for the schema. Its strings are parts of text, which is the record's JSON, and its Fields
// are appended to fields. After an error the event has the record's time, if that can be read.
func (d *Decoder) decode(text string, record *Record, fields []api.Field) (event api.Event, err error) {
	d.wasBuilt, d.isKeyless, d.isOnlyOfRows, d.headers, d.delivery = false, false, false, record.Headers, record.Delivery
	d.json.schemaDoubts, d.json.change = record.doubts, NoChange
	d.json.tables.reset()
	clear(d.json.unsetColumns)
	for _, m := range record.marks {
		if m.kind == unsetOrZero || m.kind == unsetChoice {
			d.json.unsetColumns[m.path] = true
		}
	}
	if err := d.json.read(text); err != nil {
		return event, err
	}
	err = d.json.checkRecord(record.Headers)
	switch _, isSkipped := errors.AsType[NoEventError](err); {
	case err == nil:
		d.restoreFloats(record.marks)
		d.restoreTimestamps(record.marks)
		d.raiseMarked(record.marks)
		d.json.raiseBase64()
		err = cmp.Or(d.json.findDoubt(), d.json.build(&event, fields, d.values))
		d.wasBuilt = d.json.doubt == nil
	case errors.Is(err, ErrUnreadRows):
		if at, unreadable := d.json.time(); unreadable == nil {
			event.Time = at
		}
		fallthrough
	case !isSkipped:
		return event, err
	}

	err = rowJudge{d.json.builder, &event, d.values, d.json.columnOf, record.Headers, &d.delivery, d.json}.judgeTables(err)
	switch noEvent, isSkipped := errors.AsType[NoEventError](err); {
	case isSkipped:
		if d.isOnlyOfRows = true; len(d.Removals()) == 0 {
			event = withoutTime(event)
		}
		noEvent.InDoubt = len(d.json.tables.doubts) > 0
		return event, noEvent
	case d.json.skipsBuilt(err):
		err = NoEventError{Change: Update, keepsID: true, InDoubt: true}
	case err == nil:
		err = d.checkCarried()
	}
	_, d.isKeyless = errors.AsType[KeylessError](err)
	return event, err
}

// DecodeRecord is decode for a record that may have come from Avro.
func (d *Decoder) DecodeRecord(record Record, fields []api.Field) (api.Event, error) {
	event, err := d.decode(string(record.JSON), &record, fields)
	if _, isNoEvent := errors.AsType[NoEventError](err); isNoEvent && len(d.Removals()) == 0 {
		return event, err
	}
	unfit := d.checkRules(record.ruled)
	if unfit == nil && errors.Is(err, errNotUTF8) {
		event = d.decodeAroundBadText(record, fields)
		unfit = errors.New("the record has text that is not UTF-8")
	}
	for _, m := range record.marks { // each may make a slot unreadable
		unfit = cmp.Or(unfit, d.checkMark(m))
	}
	if unfit != nil || err != nil && !d.isOnlyOfRows {
		d.isOnlyOfRows = false
		d.json.keepRows()
	}
	return event, cmp.Or(unfit, err)
}

// Values returns the last record's event, bound to the schema as Row.Values is. It is good until the next record.
func (d *Decoder) Values() schema.Row { return d.values }

// decodeAroundBadText reads the values of an invalid record that are UTF-8, since they show which entities lack its event.
func (d *Decoder) decodeAroundBadText(record Record, fields []api.Field) api.Event {
	const replacement = string(utf8.RuneError)
	event, _ := d.decode(strings.ToValidUTF8(string(record.JSON), replacement), &record, fields) // it is invalid anyway
	for i := range d.json.schema.Fields {
		if strings.Contains(d.json.inputs[i].Text(), replacement) {
			d.json.unreadable.add(i)
		}
	}
	return event
}

// restoreFloats gives each float field its large Avro float as a float. As JSON it looks like an integer, which must keep every digit.
func (d *Decoder) restoreFloats(marks []mark) {
	for _, m := range marks {
		for i, source := range d.json.sources {
			if m.kind != roundedFloat || d.json.slots[i].kind != schema.Float || source.node == nil || source.node.name != m.path {
				continue
			}
			if f, err := strconv.ParseFloat(d.json.inputs[i].String(), 64); err == nil {
				d.json.inputs[i].Value = api.FloatValue(f)
			}
		}
	}
}

// raiseMarked finds the keys, members and IDs that may be unset, cut or spelt in two ways. A zero in one of several parts of an ID tells
// events apart either way, if another part is set.
func (d *Decoder) raiseMarked(marks []mark) {
	clear(d.json.unset)
	clear(d.json.deprecated)
	clear(d.json.zeroed)
	var unsetParts []int
	for _, m := range marks {
		for i := range d.json.markValue() {
			switch s := &d.json.slots[i]; {
			case !d.json.isReadFrom(i, m.path):
			case m.kind == unsetDeprecated:
				d.json.deprecated.add(i)
			case m.kind == unsetOrZero && s.zeroIsNull: // a declared default too
				d.json.inputs[i] = input{}
			case m.kind == unsetOrZero && d.json.inputs[i].IsAbsent():
			case m.kind == unsetOrZero && !s.isCompared:
				d.json.unset.add(i)
				d.json.zeroed.add(i)
			case m.kind == unsetChoice:
				d.json.unset.add(i)
			case !s.isCompared:
			case (m.kind == unlikeParquet || m.kind == trimmedDecimal) && s.field != nil && s.needsOneSpelling() && !d.json.inputs[i].IsAbsent():
				d.json.raise(avroSpelling, i, m.path)
			case m.kind == cutToMillis:
				d.json.inputs[i].isCut = true
			case m.kind == unsetOrZero && s.part == "":
				d.json.raise(implicitZero, i, m.path)
			case m.kind == unsetOrZero:
				unsetParts = append(unsetParts, i)
			}
		}
	}
	isSet := func(slot int) bool { return !slices.Contains(unsetParts, slot) && !d.json.inputs[slot].IsAbsent() }
	if len(unsetParts) > 0 && !slices.ContainsFunc(d.json.idSlots, isSet) {
		d.json.raise(implicitZero, unsetParts[0], d.json.columnOf(unsetParts[0]))
	}
}

// checkMark returns an error if a marked value of the last record went to a slot that would misread it.
func (d *Decoder) checkMark(m mark) error {
	for i := range d.json.firstDropped {
		if !d.json.isReadFrom(i, m.path) {
			continue
		}
		s := &d.json.slots[i]
		takesText := s.kind.OfMember() == schema.String && !slices.Contains(d.json.timeSlots, i)
		switch {
		case m.kind == meaningless && i != d.json.dateSlot && !slices.Contains(d.json.Null, d.json.inputs[i].Text()):
			d.noteUnreadable(i)
			return fmt.Errorf("%s: %s can't be read: %s", s.name, api.Quote(m.path), d.json.inputs[i].Text())
		case m.kind == hexadecimal && !takesText:
			d.noteUnreadable(i)
			return fmt.Errorf("%s: %s is Avro's bytes or Protobuf's, with no scale; give it a decimal type, or have the producer write text or a number",
				s.name, api.Quote(m.path))
		case m.kind == roundedFloat && (takesText || s.kind == schema.Int) && !s.verbatim:
			d.noteUnreadable(i)
			return fmt.Errorf("%s: %s is a float that is too large to hold every whole number; have the producer write text or a long", s.name, api.Quote(m.path))
		}
	}
	return nil
}

func (d *Decoder) noteUnreadable(slot int) {
	if slot < len(d.json.schema.Fields) {
		d.json.unreadable.add(slot)
	} else {
		d.json.lacksIDOrTime = true
	}
}

// Columns lists the columns that the mapping names.
func (d *Decoder) Columns() []string {
	columns := slices.Clone(d.json.Flatten)
	for _, s := range d.json.slots {
		columns = append(columns, s.columns...)
	}
	return columns
}

// NeedsValue reports whether the mapping finds the ID or the time only in a record's value, so that an empty one is no event.
func (d *Decoder) NeedsValue() bool {
	isOutside := func(slot int) bool {
		return slices.ContainsFunc(slices.Concat(d.json.slots[slot].columns, d.json.Flatten), isOutsideValue)
	}
	return !slices.ContainsFunc(d.json.idSlots, isOutside) || !slices.ContainsFunc(d.json.timeSlots, isOutside)
}

// isOutsideValue reports whether a column is in a record's key, headers or timestamp.
func isOutsideValue(column string) bool { return strings.HasPrefix(column, "kafka:") }
