package schema

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// YAML returns the schema as a file. Applying that file to the same cluster changes nothing.
func (s *Schema) YAML() []byte {
	out := fmt.Appendf(nil, "# version %d\n", s.Version)
	if s.RememberIDs != api.MinRememberIDs.Milliseconds() {
		out = fmt.Appendf(out, "remember_ids: %s\n\n", formatMillis(s.RememberIDs))
	}
	out = append(out, "fields:\n"...)
	for _, field := range s.AllFields() {
		out = fmt.Appendf(out, "  %s: %s\n", field.Name, s.formatField(field.Name))
	}
	if len(s.Require) > 0 {
		out = append(out, "\nrequire:\n"...)
		for _, rule := range s.requirements() {
			out = fmt.Appendf(out, "  - %s\n", rule)
		}
	}
	out = append(out, "\nentities:\n"...)
	for _, entity := range s.Entities {
		out = fmt.Appendf(out, "  %s:\n    key: %s\n", entity.Name, s.formatKey(&entity))
		if entity.ChecksPerKey != 0 {
			out = fmt.Appendf(out, "    checks_per_key: %d\n", entity.ChecksPerKey)
		}
		if entity.SeenKeep != 0 {
			out = fmt.Appendf(out, "    seen: %s\n", s.formatSeen(&entity))
		}
		if len(entity.Objects) > 0 {
			out = append(out, "    objects:\n"...)
		}
		for _, object := range entity.Objects {
			out = fmt.Appendf(out, "      %s: %s\n", object.Name, s.formatObject(&object))
		}
	}
	return s.appendChecks(out)
}

func (s *Schema) requirements() []string {
	rules := make([]string, len(s.Require))
	for i, rule := range s.Require {
		rules[i] = fmt.Sprintf("{fields: [%s]%s}", s.formatFields(rule.Fields), s.formatWhere(rule.Where))
	}
	return rules
}

func (s *Schema) formatFields(ids []FieldID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = formatString(s.FieldByID(id).Name)
	}
	return strings.Join(names, ", ")
}

func (s *Schema) formatKey(e *Entity) string {
	if len(e.Key) == 1 {
		return s.formatFields(e.Key)
	}
	return "[" + s.formatFields(e.Key) + "]"
}

func (s *Schema) formatSeen(e *Entity) string {
	return "{keep: " + formatMillis(e.SeenKeep) + s.formatWhere(e.SeenWhere) + formatStore(e.SeenOnDisk) + "}"
}

func formatRate(checksPerKey int) string {
	if checksPerKey == 0 {
		return "default"
	}
	return strconv.Itoa(checksPerKey)
}

func formatStore(onDisk bool) string {
	if onDisk {
		return ", store: disk"
	}
	return ""
}

func (s *Schema) formatObject(o *Object) string {
	if o.Table != nil {
		return s.formatTable(o)
	}
	var kind string
	switch o.Kind {
	case Count, Sum, Min, Max, Mean, Stddev:
		kind = s.formatCounter(o)
	case Distinct:
		kind = "distinct: {of: " + s.formatFields([]FieldID{o.Input})
		if o.MaxMembers != DefaultMaxMembers {
			kind += fmt.Sprintf(", max_members: %d", o.MaxMembers)
		}
		if o.FirstSeen {
			kind += ", first_seen: true"
		}
		if o.List > 0 {
			kind += fmt.Sprintf(", list: %d", o.List)
		}
		kind += "}"
	case Sequence:
		kind = fmt.Sprintf("sequence: {fields: [%s], limit: %d}", s.formatFields(o.Fields), o.Limit)
	}
	text := "{" + kind + s.formatWhere(o.Where) + ", keep: " + formatMillis(o.Keep)
	if o.Bucket != 0 {
		text += ", bucket: " + formatMillis(o.Bucket)
	}
	return text + formatStore(o.OnDisk) + "}"
}

func (s *Schema) formatWhere(where Where) string { return s.formatConditions("where", where) }

// formatConditions returns ", SETTING: {...}", or nothing. It sorts fields and values, so that conditions which differ only
// in their order give the same text.
func (s *Schema) formatConditions(setting string, where Where) string {
	if len(where) == 0 {
		return ""
	}
	var entries []string
	for len(where) > 0 {
		first, test := where[0], ""
		if first.Op == In {
			test, where = s.formatOperands(first), where[1:]
		} else {
			var tests []string
			for ; len(where) > 0 && where[0].Field == first.Field; where = where[1:] {
				tests = append(tests, s.formatTest(where[0]))
			}
			test = "{" + strings.Join(tests, ", ") + "}"
		}
		entries = append(entries, s.FieldByID(first.Field).Name+": "+test)
	}
	slices.Sort(entries)
	return ", " + setting + ": {" + strings.Join(entries, ", ") + "}"
}

func (s *Schema) formatTest(c Condition) string {
	if c.Op == Exists || c.Op == Absent {
		return "exists: " + strconv.FormatBool(c.Op == Exists)
	}
	return string(c.Op) + ": " + s.formatOperands(c)
}

func (s *Schema) formatOperands(c Condition) string {
	var texts []string
	for _, v := range c.Strings {
		texts = append(texts, formatString(v))
	}
	for _, v := range c.Ints {
		texts = append(texts, api.DecimalValue(v, s.FieldByID(c.Field).Type.Places()).String())
	}
	for _, v := range c.Floats {
		texts = append(texts, strconv.FormatFloat(v, 'g', -1, 64))
	}
	for _, v := range c.Bools {
		texts = append(texts, strconv.FormatBool(v))
	}
	slices.Sort(texts)
	texts = slices.Compact(texts)
	if len(texts) == 1 {
		return texts[0]
	}
	return "[" + strings.Join(texts, ", ") + "]"
}

// formatString quotes text unless YAML reads it back the same without. Go's escapes are a subset of YAML's.
func formatString(text string) string {
	if namePattern.MatchString(text) && !strings.EqualFold(text, "null") {
		return text
	}
	return strconv.Quote(text)
}
