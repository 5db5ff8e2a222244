package consume

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// rule is the alerts' check and its condition, in one version of the schema.
type rule struct {
	*codec.NamedCheck
	condition int              // among the values
	inputs    []int            // the values that the condition depends on
	fields    []schema.FieldID // those of the event that it may depend on
	// types are the entity types that the check reads, and servedTypes those of them that it reads for more than a shadow value.
	types, servedTypes []schema.EntityID
}

// find returns the rule in a version of the schema.
func (a *Alerts) find(c *codec.Codec) (*rule, error) {
	check, unknown := c.Check(a.Check)
	if unknown != nil {
		return nil, stop("--check: %s", unknown.Message)
	}
	var conditions []string
	for i, value := range check.Values {
		if result := check.Results[i]; result.Columns == nil && result.Type.Kind == expr.Bool {
			conditions = append(conditions, value.Name)
		}
	}
	switch {
	case conditions == nil:
		return nil, stop("--if: the check %s has no value that is a bool; add one, as in {expr: \"attempts >= 5\"}", a.Check)
	case !slices.Contains(conditions, a.Condition):
		return nil, stop("--if: must name a bool of the check %s, and %s is none of %v", a.Check, api.Quote(a.Condition), conditions)
	}
	r := &rule{NamedCheck: check, condition: slices.Index(check.Names, a.Condition)}
	r.addInput(r.condition)
	r.fields = c.Schema().Sources(r.fields...)
	for i, value := range check.Values {
		if !value.Asks() {
			continue
		}
		entity := c.Schema().Entity(value.Entity).ID
		if r.types = append(r.types, entity); r.isServed(i) {
			r.servedTypes = append(r.servedTypes, entity)
		}
	}
	return r, nil
}

// addInput adds a value, with all the values and fields that it reads.
func (r *rule) addInput(number int) {
	if slices.Contains(r.inputs, number) {
		return
	}
	r.inputs = append(r.inputs, number)
	for _, e := range r.Expressions {
		if e.Value == number {
			r.fields = append(r.fields, r.Event.Fields...)
			for _, read := range e.Reads {
				r.addInput(read)
			}
		}
	}
	for _, hop := range r.Hops {
		if hop.Value == number {
			r.addInput(hop.List)
		}
	}
	r.fields = append(r.fields, r.askedFields(number)...)
}

// askedFields returns the fields of the event that a value's question takes.
func (r *rule) askedFields(number int) (fields []schema.FieldID) {
	s, value := r.Codec().Schema(), &r.Values[number]
	if i := slices.IndexFunc(r.Hops, func(hop schema.Hop) bool { return hop.Value == number }); i >= 0 {
		fields = append(r.askedFields(r.Hops[i].List), r.Hops[i].Reduction.Event.Fields...)
	} else if value.Asks() {
		fields = slices.Clone(s.KeyFields(value))
	}
	if value.Member != "" {
		fields = append(fields, s.AnyField(value.Member).ID)
	}
	if reduction := r.Reductions[number]; reduction != nil {
		fields = append(fields, reduction.Event.Fields...)
	}
	return fields
}

// dependsOnLacked reports whether a checked record's condition could be another, if the record had the fields that it lacks.
func (r *rule) dependsOnLacked(c *candidate) bool {
	isLacked := func(field schema.FieldID) bool {
		return slices.ContainsFunc(r.Codec().Schema().Sources(field), func(source schema.FieldID) bool { return slices.Contains(c.lacked, source) })
	}
	answers := make([]api.Answer, len(r.Values))
	for value := range answers {
		if answer := r.answer(&c.checked, value); answer == nil || slices.ContainsFunc(r.askedFields(value), isLacked) {
			answers[value].Reason = api.ReasonUnknown
		} else {
			answers[value] = *answer
		}
	}
	return r.IsUnknownWithout(r.condition, isLacked, &c.decoded, answers)
}

// isServed is also true of a shadow value that the condition depends on.
func (r *rule) isServed(value int) bool {
	return !r.Values[value].Shadow || slices.Contains(r.inputs, value)
}

// refuseShortKeep returns an error if the start of one of the condition's windows has expired by the time of any check.
func (r *rule) refuseShortKeep() error {
	for _, number := range r.inputs {
		if r.HasRoomForLateness(number) {
			continue
		}
		value, cure := &r.Values[number], "Raise that keep, or shorten the window"
		if value.Window == 0 {
			cure = "Give the value a window"
		}
		return stop("--if: %s reads all that %s keeps, so a record that is checked a moment late would lack the oldest events. %s, so that the keep is %s longer than the window and any ago",
			value.Name, value.Entity+"."+cmp.Or(value.AskedObject(), "seen"), cure, api.FormatDuration(api.MaxLateness))
	}
	return nil
}

// answer returns a value of a check's result, or nil if that has none.
func (r *rule) answer(checked *api.CheckResult, value int) *api.Answer {
	for ; checked != nil; checked = checked.Shadow {
		if i := slices.Index(checked.Names, r.Names[value]); i >= 0 {
			return &checked.Answers[i]
		}
	}
	return nil
}

// members returns the keys of the entities that the served hops of a check's result went over, or the others.
func (r *rule) members(checked *api.CheckResult, ofServed bool) (keys []string) {
	for i, hop := range r.Hops {
		if list := r.answer(checked, hop.List); list != nil && r.isServed(hop.Value) == ofServed {
			keys = r.AppendMemberKeys(keys, i, list)
		}
	}
	return keys
}
