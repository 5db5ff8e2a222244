package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// input is a value as a record has it.
type input struct {
	api.Value
	origin origin
	// narrowBits is the precision of the float that a number was stored as, if that has fewer than 64 bits; else 0.
	narrowBits     uint8
	quoted         bool // it is a CSV cell in quotes
	isCut          bool // it is a time that had digits past its millisecond
	unlikeAvro     bool // a stream spells this value of a Parquet file differently; see spelling.go
	stated         defaultClaim
	unlikeExport   bool // the database's export spells it otherwise
	isNullGeometry bool
	mayBeNull      bool // it is its column's default, which the converter writes for a null too
}

// defaultClaim is what a record's schema says of a value and its column's default.
type defaultClaim uint8

const (
	unstated defaultClaim = iota
	isDefault
	isNoDefault
)

// origin says how far a value's text can be trusted to be what was meant.
type origin uint8

const (
	typed          origin = iota // from a format that has types and a null
	csvCell                      // from one in which everything is text
	semicolonCell                // the same, where a point in a number may well separate thousands
	utcTimestamp                 // Unix milliseconds
	localTimestamp               // the same, of a clock in an unknown zone
)

// builder makes events of the inputs in a plan's slots. It is for one goroutine.
type builder struct {
	*plan
	inputs           []input
	clues            []clue            // of the current record
	change           Change            // likewise
	envelope         envelope          // likewise
	isMarked         bool              // likewise: a connector has said what kind of change it is
	idChange         idChange          // likewise, if it is an update
	changedParts     []int             // likewise: the indexes in idSlots of the parts that it changes
	hidesEarlierID   bool              // the update changes its ID, and doesn't show from what
	keptSlots        []int             // the fields that an update of the ID is known to leave as they were
	schemaDoubts     []*schemaDoubt    // likewise
	raised           []raisedAmbiguity // likewise
	unset            valueSet          // likewise: the fields whose 0 may be Protobuf's unset number
	zeroed           valueSet          // likewise: those of them that are no bool or enum
	unreadable       valueSet          // likewise, after build: the fields that have an error
	lacksIDOrTime    bool              // likewise: one of those has an error
	deprecated       valueSet          // likewise: the unset fields that Protobuf's schema calls so
	unavailable      valueSet          // likewise; see unavailable.go
	partlyNull       valueSet          // likewise; see nullparents.go
	undeclared       []undeclaredValue // likewise
	present          valueSet          // scratch for learnCompanions
	unexplained      valueSet          // likewise, after findLacks: the values that are expected and not present, and ambiguousNulls
	ambiguousNulls   valueSet          // likewise
	lacks            []Lack            // likewise
	ambiguous        []Lack            // likewise: the objects that depend on what is raised
	tables           tableEffects      // likewise
	hasConnectSchema bool              // likewise
	// plainIDColumn is the last column of an ID whose name showed it to be no place in a log, which saves looking at that name again.
	plainIDColumn string
	// earlierHolders has the laterHolder of each such column that the current record gives in the row before.
	earlierHolders []string
	// namesOwnColumns says that records name their own columns, so that one which Maxwell's old leaves out is known to be unchanged.
	namesOwnColumns bool
	times           timeParser
	fieldTimes      []timeParser
	// written is the last record's time as its clock showed it, whatever zone the mapping gave it; 0 if unreadable.
	written int64
}

func newBuilder(p *plan) *builder {
	return &builder{
		plan: p, inputs: make([]input, len(p.slots)), times: timeParser{timeRules: p.times},
		unset: p.newValueSet(), zeroed: p.newValueSet(), unreadable: p.newValueSet(), unexplained: p.newValueSet(), ambiguousNulls: p.newValueSet(),
		deprecated: p.newValueSet(), unavailable: p.newValueSet(), partlyNull: p.newValueSet(), present: p.newValueSet(),
	}
}

// placeholderID stands in until a row's ID has been made.
const placeholderID = "-"

// build fills event and values from the inputs. The event's Fields are appended to fields. After
// an error both still have what could be read.
func (b *builder) build(event *api.Event, fields []api.Field, values schema.Row) error {
	var firstErr error
	onlyNewFields := true // no error is of a field that the first version of the schema had
	note := func(name string, isNew bool, err error) {
		if err == nil {
			return
		}
		onlyNewFields = onlyNewFields && isNew
		if firstErr == nil {
			firstErr = fmt.Errorf("%s: %w", name, err)
		}
	}
	b.effects.anyRecord.mark()
	b.raiseCutFractions()
	if b.idChange != idStaysInDoubt && b.idChange != idSeemsToStay {
		b.raiseUnavailable()
	}
	var err error
	event.ID, err = b.id()
	note("id", false, err)
	event.Time, err = b.time()
	note("time", false, err)
	b.lacksIDOrTime = firstErr != nil

	clear(values)
	clear(b.unreadable)
	values[schema.EventID] = api.StringValue(event.ID)
	first := len(fields)
	for i := range b.schema.Fields {
		s, in := &b.slots[i], &b.inputs[i]
		value := &values[s.field.ID]
		switch {
		case in.IsAbsent() && s.constant.IsAbsent():
			continue
		case in.IsAbsent():
			*value = s.constant
		case s.takesAsIs(in):
			*value = api.StringValue(in.Text())
		default:
			*value, err = b.value(s, in)
			note(s.name, s.field.AddedIn > 1, err)
			if err != nil {
				b.unreadable.add(i)
			}
		}
		if !value.IsAbsent() {
			fields = append(fields, api.Field{})
			last := &fields[len(fields)-1] // filled in place, which saves a slow copy
			last.Name, last.Value = s.name, b.forEveryType(s, in, *value)
		}
	}
	b.schema.Derive(values, event.Time)
	fields = b.appendDropped(fields)
	event.Fields = fields[first:len(fields):len(fields)]
	if firstErr != nil && onlyNewFields {
		return NewRuleError{firstErr}
	}
	if firstErr != nil {
		return firstErr
	}
	invalid := b.schema.CheckRow(values)
	if invalid == nil && slices.ContainsFunc(values, schema.IsTooLong) {
		_, _, invalid = b.schema.BindCheckEvent(make(schema.Row, len(values)), event) // some entity must be left
	}
	switch {
	case invalid == nil:
		return nil
	case !slices.ContainsFunc(b.schema.Entities, func(e schema.Entity) bool { return e.HasKey(values) }):
		return KeylessError(b.explainUnavailable(invalid.Message))
	case b.schema.Version > 1 && !b.schema.MeetsRequirements(values):
		return NewRuleError{errors.New(b.explainUnavailable(invalid.Message))}
	}
	return errors.New(b.explainUnavailable(invalid.Message))
}

// KeylessError is the error of a record that can be read, and has no entity's key.
type KeylessError string

func (e KeylessError) Error() string { return string(e) }

// NewRuleError is the error of a record that an earlier version of the schema may have accepted: it lacks a required
// field, or a value is unfit or ambiguous for a field that was declared after the first version.
type NewRuleError struct{ error }

func (e NewRuleError) Unwrap() error { return e.error }

// doubt returns the error of a record whose value for this slot is ambiguous.
func (s *slot) doubt(err error) error {
	if s.field != nil && s.field.AddedIn > 1 {
		return NewRuleError{err}
	}
	return err
}

// firstFault returns the first of a record's errors that isn't nil. It is a NewRuleError only if the other is one too, or nil.
func firstFault(first, second error) error {
	if first == nil {
		return second
	}
	newRule, isNew := errors.AsType[NewRuleError](first)
	if _, bothNew := errors.AsType[NewRuleError](second); isNew && second != nil && !bothNew {
		return newRule.error
	}
	return first
}

var (
	errMissing = errors.New("is missing")

	idPartEscaper = strings.NewReplacer(`\`, `\\`, "/", `\/`)
)

func (b *builder) id() (string, error) {
	if len(b.idSlots) == 0 {
		return placeholderID, nil
	}
	if slices.ContainsFunc(b.idSlots, b.unavailable.has) {
		return "", errUnavailable
	}
	if i := b.idSlots[0]; len(b.idSlots) == 1 && b.slots[i].takesAsIs(&b.inputs[i]) {
		return b.inputs[i].Text(), nil
	}
	id, empty := "", true
	for n, i := range b.idSlots {
		value, err := b.value(&b.slots[i], &b.inputs[i])
		switch {
		case err != nil:
			return "", err
		case len(b.idSlots) == 1:
			id = value.Text()
		case n == 0:
			id = idPartEscaper.Replace(value.Text())
		default:
			id += "/" + idPartEscaper.Replace(value.Text())
		}
		empty = empty && value.IsAbsent()
	}
	if empty {
		return "", errMissing
	}
	_, err := schema.String.Convert(api.StringValue(id)) // the parts may be too long together
	return id, err
}

func (b *builder) time() (time.Time, error) {
	if b.isOfSnapshot() {
		return b.SnapshotAsOf, nil
	}
	in := &b.inputs[b.timeSlots[0]]
	if b.dateSlot != noSlot && !b.inputs[b.dateSlot].IsAbsent() && isTimeOfDay(in.Text()) {
		in = joinTime(&b.inputs[b.dateSlot], in)
	}
	for _, i := range b.timeSlots[1:] {
		if b.inputs[i].IsAbsent() {
			b.written = 0
			return time.Time{}, fmt.Errorf("its part %s is missing", api.Quote(b.slots[i].columns[0]))
		}
		in = joinTime(in, &b.inputs[i])
	}
	at, written, err := b.times.parse(in)
	b.written = written
	return time.UnixMilli(at).UTC(), err
}

func joinTime(first, second *input) *input {
	return &input{Value: api.StringValue(first.text() + " " + second.text())}
}

// text writes any input as text.
func (in *input) text() string {
	switch in.origin {
	case utcTimestamp:
		return time.UnixMilli(in.Int()).UTC().Format(time.RFC3339Nano)
	case localTimestamp:
		return time.UnixMilli(in.Int()).UTC().Format(localLayout)
	default:
		return in.String()
	}
}
