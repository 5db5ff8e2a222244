package replay

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/reduce"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// shards is how many parts the entities are replayed in. A core holds the state of only one at a time.
const shards = 256

// definition is what the options mean for the schema.
type definition struct {
	codec *codec.Codec
	check *codec.NamedCheck
	// laterFields are those of an event that its check reads once it has answers.
	laterFields []schema.FieldID

	// input is the schema by which files are read. It also declares the labels and the columns of times.
	input      *schema.Schema
	mapping    ingest.Mapping
	conditions []condition
	labels     []schema.Field
	arrival    schema.FieldID // 0 if there is none
	sent       schema.FieldID // 0 if there is none, or if it is the event's own time

	kinds   kinds
	objects []askedObject

	columns []column
}

// condition holds for an event whose field has one of the values.
type condition struct {
	field  schema.FieldID
	values []api.Value
}

func define(o *Options) (*definition, error) {
	served := withOnlyAskedObjects(o.Schema, o.Check)
	input := *served
	input.Fields = slices.Clone(input.Fields)
	d := &definition{codec: codec.New(served, [16]byte{}, shards), input: &input, mapping: o.Mapping, kinds: kindsOf(o.Schema)}
	d.mapping.WholeSchema = o.Schema
	var unknown *api.Error
	d.check, unknown = d.codec.Check(o.Check)
	if unknown != nil {
		return nil, errors.New(unknown.Message)
	}
	var err error
	if d.arrival, err = d.addTimeColumn(o.Arrival); err != nil {
		return nil, fmt.Errorf("--arrival: %w", err)
	}
	if d.sent, err = d.addTimeColumn(o.Sent); err != nil {
		return nil, fmt.Errorf("--sent: %w", err)
	}
	if o.Sent != "" && (d.arrival == 0 || d.sent == d.arrival) {
		return nil, errors.New("--sent has no effect unless --arrival names another column")
	}
	for _, label := range o.Labels {
		if err := d.addLabel(label); err != nil {
			return nil, fmt.Errorf("--label: %w", err)
		}
	}
	for _, text := range o.On {
		if err := d.addCondition(text); err != nil {
			return nil, fmt.Errorf("--on: %w", err)
		}
	}
	d.listObjects()
	d.listLaterFields()
	d.mapping.AlsoNeeded = d.neededFields()
	return d, d.listColumns()
}

func (d *definition) listLaterFields() {
	d.laterFields = slices.Clone(d.check.Event.Fields)
	for _, hop := range d.check.Hops {
		value := &d.check.Values[hop.Value]
		d.laterFields = slices.Concat(d.laterFields, hop.Reduction.Event.Fields, d.input.Entity(value.Entity).Key)
		if value.Member != "" {
			d.laterFields = append(d.laterFields, d.input.AnyField(value.Member).ID)
		}
	}
	slices.Sort(d.laterFields)
	d.laterFields = slices.Compact(d.laterFields)
}

// neededFields returns a function that lists the fields which the check and the options take from an event.
func (d *definition) neededFields() func(schema.Row) []schema.FieldID {
	fields := []schema.FieldID{d.arrival, d.sent}
	for _, c := range d.conditions {
		fields = append(fields, c.field)
	}
	ofAnyEvent := slices.Clone(fields)
	fields = append(fields, d.laterFields...)
	for i := range d.check.Values {
		value := &d.check.Values[i]
		if value.Asks() && value.Over == nil {
			fields = append(fields, d.input.KeyFields(value)...)
		}
		if value.Reduce != nil {
			fields = append(fields, d.check.Reductions[i].Event.Fields...)
		}
		if value.Member != "" {
			fields = append(fields, d.input.AnyField(value.Member).ID)
		}
	}
	for _, label := range d.labels {
		fields = append(fields, label.ID)
	}
	fields, ofAnyEvent = d.input.Sources(fields...), d.input.Sources(ofAnyEvent...)
	return func(values schema.Row) []schema.FieldID {
		if d.getsRow(values) {
			return fields
		}
		return ofAnyEvent
	}
}

// withOnlyAskedObjects drops the objects that can't affect the check. Every entity type stays, since each can refuse
// an event.
func withOnlyAskedObjects(s *schema.Schema, checkName string) *schema.Schema {
	check := s.Check(checkName)
	if check == nil {
		return s
	}
	smaller := *s
	smaller.Checks, smaller.Entities = []schema.Check{*check}, slices.Clone(s.Entities)
	for i := range smaller.Entities {
		entity := &smaller.Entities[i]
		entity.Objects = slices.DeleteFunc(slices.Clone(entity.Objects), func(o schema.Object) bool {
			return !slices.ContainsFunc(check.Values, func(v schema.CheckValue) bool { return v.Entity == entity.Name && v.AskedObject() == o.Name })
		})
	}
	return &smaller
}

// declare returns the input's field of a name, which it adds if the schema has none.
func (d *definition) declare(name string, t schema.Type) (field schema.Field, added bool) {
	if field := d.input.AnyField(name); field != nil {
		return *field, false
	}
	d.input.LastField++
	field = schema.Field{ID: d.input.LastField, Name: name, Type: t}
	d.input.Fields = append(d.input.Fields, field)
	d.mapping.Copies = append(slices.Clip(d.mapping.Copies), name)
	return field, true
}

// addTimeColumn declares a column that is written as the event's time is. It returns 0 for no column, and for that time itself.
func (d *definition) addTimeColumn(name string) (schema.FieldID, error) {
	if name == "" || name == "time" {
		return 0, nil
	}
	field, _ := d.declare(name, schema.Int)
	if field.Type != schema.Int && field.Type != schema.Time {
		return 0, fmt.Errorf("the schema declares %s as a %s, and only a time, an int or an undeclared column can hold the time", name, field.Type)
	}
	d.mapping.TimeFields = append(slices.Clip(d.mapping.TimeFields), name)
	return field.ID, nil
}

func (d *definition) addLabel(text string) error {
	name, typeName, hasType := strings.Cut(text, ":")
	t := schema.String
	if hasType {
		t = schema.Type(typeName)
	}
	if name == "" || !slices.Contains([]schema.Type{schema.String, schema.Int, schema.Float, schema.Bool}, t) {
		return fmt.Errorf("%s is not COLUMN or COLUMN:TYPE, where the type is string, int, float or bool", api.Quote(text))
	}
	field, added := d.declare(name, t)
	switch {
	case !added && hasType && field.Type != t:
		return fmt.Errorf("%s is a %s, and can't be a %s too", name, field.Type, t)
	case added && t == schema.String:
		d.mapping.Verbatim = append(slices.Clip(d.mapping.Verbatim), name)
	}
	d.labels = append(d.labels, field)
	return nil
}

func (d *definition) addCondition(text string) error {
	name, list, _ := strings.Cut(text, "=")
	field := d.input.AnyField(name)
	if name == "id" {
		field = d.input.FieldByID(schema.EventID)
	}
	if field == nil || list == "" {
		return fmt.Errorf("%s is not FIELD=VALUE, for id, a field of the schema or a label", api.Quote(text))
	}
	i := slices.IndexFunc(d.conditions, func(c condition) bool { return c.field == field.ID })
	if i < 0 {
		i, d.conditions = len(d.conditions), append(d.conditions, condition{field: field.ID})
	}
	for item := range strings.SplitSeq(list, ",") {
		value, err := field.Type.Convert(api.StringValue(item))
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		d.conditions[i].values = append(d.conditions[i].values, value)
	}
	return nil
}

// getsRow reports whether the check was made for an event.
func (d *definition) getsRow(values schema.Row) bool {
	for _, c := range d.conditions {
		if !slices.Contains(c.values, values[c.field]) {
			return false
		}
	}
	return true
}

// column is a column of the output.
type column struct {
	name string
	kind schema.Type // or one of those below
	item []column    // of a list
}

const (
	timeKind             = schema.Time
	listKind schema.Type = "list"
)

// The last two columns.
const (
	statusColumn     = "lately_status"
	incompleteColumn = "lately_incomplete"
)

func (d *definition) listColumns() error {
	d.columns = []column{{name: "id", kind: schema.String}, {name: "time", kind: timeKind}}
	for i, name := range d.check.Names {
		d.columns = append(d.columns, columnOf(name, d.check.Results[i]))
	}
	for _, label := range d.labels {
		if label.ID == d.arrival || label.ID == d.sent {
			label.Type = timeKind
		}
		d.columns = append(d.columns, column{name: label.Name, kind: label.Type.OfMember()}) // a list is written as its text
	}
	d.columns = append(d.columns, column{name: statusColumn, kind: schema.String}, column{name: incompleteColumn, kind: schema.String})
	for i, c := range d.columns {
		// Tools that read the output mostly ignore case.
		if slices.ContainsFunc(d.columns[:i], func(other column) bool { return strings.EqualFold(other.name, c.name) }) {
			return fmt.Errorf("two columns of the output would be named %s", api.Quote(c.name))
		}
	}
	return nil
}

func columnOf(name string, result reduce.Result) column {
	if result.Columns == nil {
		return column{name: name, kind: schema.TypeOf(result.Type)}
	}
	c := column{name: name, kind: listKind, item: []column{{name: "time", kind: timeKind}}}
	for _, field := range result.Columns {
		c.item = append(c.item, column{name: field.Name, kind: schema.TypeOf(field.Type)})
	}
	return c
}
