package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/reduce"
	"github.com/latelydb/lately/internal/wire/api"
)

// Limits on `over`.
const (
	MaxHops    = 8       // values of one check
	MaxMembers = MaxList // keys that one value asks about
)

// Over makes a value ask its question of each key in a list, which is another of the check's values, and reduce the answers.
type Over struct {
	List   string            `json:"list"`
	Reduce reduce.Definition `json:"reduce"`
}

// answerColumn is the name under which the reduction of an Over reads a member's answer.
const answerColumn = "value"

// Hop is a compiled value with an Over.
type Hop struct {
	Value, List int
	Key         []string // the fields of the list's items that hold a member's key
	// Columns are those of the list. The Reduction takes a row for each member, with its answer and then these.
	Columns []reduce.Column
	// RowColumns is not nil if the members' tables are asked. The answer is then whether a member has a row, and its fields follow the Columns.
	RowColumns []reduce.Column
	Reduction  *Reduction
	// Cap is the length at which the list of a set may lack members, or 0 for any other list.
	Cap int
	// OfGroups says that the list comes from a counter's groups, whose items have no times of their own.
	OfGroups bool
}

// compileHop follows the questions of all values, and replaces the result of one member with that of the reduction.
func (c *checkCompiler) compileHop(i int) {
	value := &c.check.Values[i]
	hop := Hop{Value: i, List: slices.IndexFunc(c.check.Values, func(v CheckValue) bool { return v.Name == value.Over.List })}
	if err := c.findMembers(&hop); err != nil {
		c.fail(i, "over", err)
		return
	}
	definition := value.Over.Reduce
	if definition.Of == "" && definition.NeedsOf() {
		definition.Of = answerColumn
	}
	hop.Reduction = new(Reduction)
	answer := reduce.Column{Name: answerColumn, Type: c.Results[i].Type}
	if hop.RowColumns = c.Results[i].Columns; hop.RowColumns != nil {
		answer.Type = Bool.inExpressions()
		hop.Columns = slices.DeleteFunc(slices.Clone(hop.Columns), func(listed reduce.Column) bool { return hasColumn(hop.RowColumns, listed.Name) })
	}
	columns := slices.Concat([]reduce.Column{answer}, hop.Columns, hop.RowColumns)
	if mistake := hop.Reduction.compile(c.schema, &definition, columns); mistake != nil {
		c.fail(i, mistake.Setting, mistake.Cause)
		return
	}
	if items := hop.Reduction.Result.Columns; len(items) > 1 && hasColumn(items[1:], answerColumn) {
		c.fail(i, "reduce", fmt.Errorf("each item would have two fields named %s: the member's answer, and that of %s", answerColumn, value.Over.List))
		return
	}
	c.Results[i], c.Hops = hop.Reduction.Result, append(c.Hops, hop)
}

// findMembers sets what a hop takes from its list.
func (c *checkCompiler) findMembers(hop *Hop) error {
	value := &c.check.Values[hop.Value]
	switch {
	case hop.List < 0:
		return fmt.Errorf("the check has no value %s; add one that gives the list, as in {ask: card.accounts, window: 30d, last: 20}", api.Quote(value.Over.List))
	case c.check.Values[hop.List].Over != nil:
		return fmt.Errorf("%s has an over itself, and a check makes only two round trips", value.Over.List)
	case c.Results[hop.List].Columns == nil:
		return fmt.Errorf("%s is not a list; a set gives one if it has list, and is asked with last", value.Over.List)
	case c.Results[hop.Value].Columns != nil && c.schema.askedObject(value).Table == nil:
		return errors.New("needs a question that gives each member a single value, and this one gives a list")
	case len(c.Hops) == MaxHops:
		return fmt.Errorf("can be in at most %d values of a check", MaxHops)
	}
	list := &c.check.Values[hop.List]
	if hop.Columns = c.Results[hop.List].Columns; c.schema.askedObject(list).Kind == Distinct {
		hop.Cap = list.Last
	}
	hop.OfGroups = c.schema.askedObject(list).Grouping == GroupedBy
	if hop.Key = value.Key; hop.Key == nil {
		hop.Key = c.schema.keyNames(c.schema.Entity(value.Entity))
	}
	for _, name := range hop.Key {
		if !hasColumn(hop.Columns, name) {
			return fmt.Errorf("the items of %s have no field %s; name the fields that hold a key of %s with `key`", list.Name, name, value.Entity)
		}
	}
	return nil
}

func hasColumn(columns []reduce.Column, name string) bool {
	return slices.ContainsFunc(columns, func(column reduce.Column) bool { return column.Name == name })
}
