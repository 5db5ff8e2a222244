package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/reduce"
	"github.com/latelydb/lately/internal/wire/api"
)

// Grouping says that a counter keeps separate buckets for each value of a field. Its Fields are then that field, and its Input if it
// has one, and its Limit is the most groups that one entity holds. It needs rules of version 7.
type Grouping string

const (
	// GroupedBy is the Grouping of a counter whose questions get a row for each group.
	GroupedBy Grouping = "by"
	// GroupedAt is that of a counter whose field is a Time. It counts an event in the bucket of that time, or of its own if that is
	// earlier or the field is absent. Questions get one total, as of any counter.
	GroupedAt Grouping = "at"
)

// Limits on a counter with a Grouping. They bound the time of a write, and that of a read under its shard's lock.
const (
	DefaultMaxGroups = 1000
	MaxGroupBuckets  = 1000      // of one group
	MaxGroupTotals   = 1_000_000 // groups times buckets
)

// HasGroupings reports whether any counter has a Grouping.
func (s *Schema) HasGroupings() bool {
	return slices.ContainsFunc(s.Entities, func(e Entity) bool {
		return slices.ContainsFunc(e.Objects, func(o Object) bool { return o.Grouping != "" })
	})
}

// NeededField returns a field besides Input without which the object takes no event. If there is none it returns EventID.
func (o *Object) NeededField() FieldID {
	if o.Grouping == GroupedBy {
		return o.Fields[0]
	}
	return EventID
}

func (o *Object) hasGroup(row Row) bool {
	return o.Grouping != GroupedBy || !row[o.Fields[0]].IsAbsent()
}

// GroupBuckets returns how many buckets a group's events can span, including those that are stamped ahead.
func (o *Object) GroupBuckets() int64 {
	return (o.Keep + api.MaxEarliness.Milliseconds()) / max(o.Bucket, 1)
}

// TotalColumn describes a group's total as a field of its row. It is named for the counter's kind.
func (s *Schema) TotalColumn(o *Object) Field {
	total := Field{Name: string(o.Kind), Type: Int}
	if input := s.FieldByID(o.Input); o.Kind != Count && input != nil {
		total.Type = input.Type
	}
	return total
}

// groupColumns returns the columns of the rows of a counter that is GroupedBy.
func (s *Schema) groupColumns(o *Object) []reduce.Column {
	total := s.TotalColumn(o)
	return append(s.columns(o.Fields[0]), reduce.Column{Name: total.Name, Type: total.Type.inExpressions()})
}

// parseGrouping follows the counter's kind and input.
func (s *Schema) parseGrouping(object *Object, options map[string]setting) {
	if by, at := options[string(GroupedBy)], options[string(GroupedAt)]; by.given() && at.given() {
		at.failf("can't go with by: give the counter to an entity type whose key also has %s, and leave by out", by.text())
	}
	grouping := oneOf(options, string(GroupedBy), string(GroupedAt))
	if object.Grouping = Grouping(grouping.name); object.Grouping != GroupedBy {
		refuseAny(options, []string{"max_members"}, "goes only with by, whose groups it bounds")
	}
	if object.Grouping == "" {
		return
	}
	field := s.single(grouping, grouping.text())
	object.Fields, object.Limit = []FieldID{field.ID}, DefaultMaxGroups
	if object.Kind != Count {
		object.Fields = append(object.Fields, object.Input)
	}
	if options["max_members"].given() {
		object.Limit = options["max_members"].count(MaxSequenceLimit)
	}
	switch {
	case object.Parts() > 0:
		grouping.failf("can't go with %s; keep a sum and a count, and divide them in an expr", object.Kind)
	case object.Grouping == GroupedAt && field.Type != Time:
		grouping.failf("needs a time field, and %s is %s; if that has Unix milliseconds, derive one as \"timestamp(%[1]s)\"", field.Name, field.Type.described())
	case object.Grouping == GroupedBy && field.Name == string(object.Kind):
		grouping.failf("each row would have two fields named %s", field.Name)
	}
}

// boundGroups follows the object's keep and bucket.
func (o *Object) boundGroups(bucket setting) {
	switch buckets := o.GroupBuckets(); {
	case o.Grouping == "":
	case buckets > MaxGroupBuckets:
		bucket.failf("cuts keep and the minute ahead into %d buckets, and the limit of a counter with %s is %d: use longer ones", buckets, o.Grouping, MaxGroupBuckets)
	case o.Grouping == GroupedAt:
		// A group stays for a keep after its last event, which may come a keep after its bucket. Each keep may start inside a bucket.
		o.Limit = 2 * (int(buckets) + 2)
	case buckets*int64(o.Limit) > MaxGroupTotals:
		bucket.failf("makes %d buckets for each of %d groups, and the limit is %d in all: use longer ones, or lower max_members", buckets, o.Limit, MaxGroupTotals)
	}
}

func (s *Schema) formatCounter(o *Object) string {
	settings := ""
	if o.Kind != Count {
		settings = fmt.Sprintf(", %s: %s", o.Kind, s.formatFields([]FieldID{o.Input}))
	}
	if o.Grouping != "" {
		settings += fmt.Sprintf(", %s: %s", o.Grouping, s.formatFields(o.Fields[:1]))
	}
	if o.Grouping == GroupedBy && o.Limit != DefaultMaxGroups {
		settings += fmt.Sprintf(", max_members: %d", o.Limit)
	}
	return "counter: {" + settings[min(len(", "), len(settings)):] + "}"
}

// checkGroupOptions refuses the options that count rows from the newest on.
func (o *Object) checkGroupOptions(q *api.Question) error {
	if o.Grouping == GroupedBy && q.Last != 0 {
		return fmt.Errorf("last: the groups of %s have no order in time; in a named check, use {reduce: largest, of: %s, top: %d}", o.Name, o.Kind, q.Last)
	}
	return nil
}

// checkTimeless refuses a reduction that needs rows with times of their own.
func checkTimeless(d *reduce.Definition) *reduce.Mistake {
	timeless := errors.New("needs the rows of a sequence, since a counter's groups have no times of their own")
	switch {
	case d.Function == reduce.Latest || d.Function == reduce.First:
		return &reduce.Mistake{Setting: "reduce", Cause: timeless}
	case d.Until != "":
		return &reduce.Mistake{Setting: "until", Cause: timeless}
	case d.HalfLife != 0:
		return &reduce.Mistake{Setting: "half_life", Cause: timeless}
	case d.BeforeEvent:
		return &reduce.Mistake{Setting: "before_event", Cause: fmt.Errorf("%w; use exclude_event", timeless)}
	}
	return nil
}

// findUnweighted refuses a quantile of the groups' own values that leaves out their totals.
func (s *Schema) findUnweighted(value *CheckValue) error {
	d, counter := value.Reduce, s.askedObject(value)
	if d == nil || d.Function != reduce.Quantile || d.Weight != "" || counter.Grouping != GroupedBy {
		return nil
	}
	if columns := s.groupColumns(counter); expr.Names(d.Of, columns[0].Name) && !expr.Names(d.Of, columns[1].Name) {
		return fmt.Errorf("would count each value of %s once, however many events had it; add `weight: %s`", columns[0].Name, columns[1].Name)
	}
	return nil
}

// goesOverGroups reports whether a value's list is a counter's groups, or a reduction of them.
func (s *Schema) goesOverGroups(check *Check, value *CheckValue) bool {
	return value.Over != nil && slices.ContainsFunc(check.Values, func(list CheckValue) bool {
		object := s.askedObject(&list)
		return list.Name == value.Over.List && object != nil && object.Grouping == GroupedBy
	})
}
