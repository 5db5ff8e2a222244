package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Logins may rightly lack a card while payments may not. So --absent card_id:type=login excuses one kind of record, and each
// lack is reported with the kind of its record.

// MaxKinds is how many kinds of record are reported apart. The lacks of further kinds are reported under the field's name alone.
const MaxKinds = 16

// absence says that records with a text in one field may lack the value of a slot.
type absence struct {
	slot     int
	field    schema.FieldID
	text     string
	setting  string // as the mapping has it
	onlyNull bool   // it is from Mapping.Nullable, so the records must have the column
}

// cutKind splits card_id:type=login.
func cutKind(setting string) (name, field, text string, found bool) {
	name, kind, _ := strings.Cut(setting, ":")
	field, text, found = strings.Cut(kind, "=")
	return name, field, text, found
}

// namesKind reports whether an element of Absent or Nullable is limited to one kind of record.
func (p *plan) namesKind(setting string) bool {
	_, _, _, found := cutKind(setting)
	return found && !slices.Contains(p.IDFrom, setting)
}

// addKinds reads the absences. It takes a record's kind from the string field that the most conditions test, other than a key or a member.
func (p *plan) addKinds() error {
	for i, setting := range slices.Concat(p.Absent, p.Nullable) {
		if !p.namesKind(setting) {
			continue
		}
		flag, onlyNull := "--absent", i >= len(p.Absent)
		if onlyNull {
			flag = "--nullable"
		}
		name, field, text, _ := cutKind(setting)
		if !p.knowsField(name) || !p.knowsField(field) || text == "" {
			return fmt.Errorf("%s: %s must name two fields of the schema and a value, as card_id:type=login", flag, api.Quote(setting))
		}
		if lacked, kind := p.schema.Field(name), p.schema.Field(field); lacked != nil && kind != nil {
			p.absences = append(p.absences, absence{p.slotOf(lacked.ID), kind.ID, text, setting, onlyNull})
		}
	}
	most := 0
	for _, s := range p.slots[:len(p.schema.Fields)] {
		tests := 0
		for condition := range p.conditions {
			if condition.Field == s.field.ID && len(condition.Strings) > 0 {
				tests++
			}
		}
		if tests > most && !s.isKeyOrMember {
			p.kindField, most = s.field, tests
		}
	}
	if p.kindField != nil && p.Set[p.kindField.Name] != "" { // all records are of one kind
		p.kindField = nil
	}
	return nil
}

// excuses reports whether a record is of a kind that may lack a slot's value, or with isNull have a null for it.
func (p *plan) excuses(slot int, row schema.Row, isNull bool) bool {
	return slices.ContainsFunc(p.absences, func(a absence) bool {
		return a.slot == slot && (isNull || !a.onlyNull) && !row[a.field].IsAbsent() && row[a.field].String() == a.text
	})
}

// kindOf returns a record's kind, or "" if it has none that a flag can name as it is.
func (p *plan) kindOf(row schema.Row) string {
	const maxKindBytes = 64
	if p.kindField == nil {
		return ""
	}
	isOdd := func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '_' && r != '-' && r != '.'
	}
	if text := row[p.kindField.ID].Text(); len(text) <= maxKindBytes && !strings.ContainsFunc(text, isOdd) {
		return text
	}
	return ""
}

// kindSuffix returns what limits a field in --absent to a kind of record, as :type=login.
func (p *plan) kindSuffix(kind string) string {
	if kind == "" {
		return ""
	}
	return ":" + p.kindField.Name + "=" + kind
}
