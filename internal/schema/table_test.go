package schema

import (
	"errors"
	"strings"
	"testing"
)

func schemaWithTable(object, value string) []byte {
	return []byte("fields: {type: string, card: string, reason: string, gone: bool}\nentities:\n  card:\n    key: card\n    objects:\n      t: " + object +
		"\nchecks:\n  c:\n    v: " + value + "\n")
}

const blocklistObject = "{table: {fields: [reason], delete: {type: unblock}}, where: {type: [block, unblock]}}"

func TestATablePrintsAsItWasWritten(t *testing.T) {
	for _, object := range []string{"{table: {}}", "{table: {fields: [reason]}, keep: 30d, store: disk}", blocklistObject, "{table: {delete: {gone: true}}, where: {type: card}}"} {
		s, err := Parse(schemaWithTable(object, "{ask: card.t}"))
		if err != nil {
			t.Fatalf("%s: %v", object, err)
		}
		if !strings.Contains(string(s.YAML()), "t: "+object+"\n") {
			t.Errorf("%s is printed as\n%s", object, s.YAML())
		}
	}
}

func TestAMistakeInATableNamesItsLine(t *testing.T) {
	for _, c := range []struct{ object, value, want string }{
		{"{table: [reason]}", "", "line 6: entities.card.objects.t.table: must be a mapping"},
		{"{table: {fields: [id]}}", "", "line 6: entities.card.objects.t.table.fields: a loaded row has no event's id"},
		{"{table: {fields: [reson]}}", "", `line 6: entities.card.objects.t.table.fields: "reson" is not declared`},
		{"{table: {limit: 2}}", "", "the choices are fields, delete"},
		{"{table: {}, bucket: 1d}", "", "a table keeps exact times"},
		{"{table: {delete: {}}, where: {type: block}}", "", "delete: needs a condition"},
		{"{table: {delete: {type: unblock}}}", "", "without `where` it takes none"},
		{"{table: {delete: {type: unblock}}, where: {type: block}}", "", `leaves out type: "unblock"`},
		{blocklistObject, "{ask: card.t, last: 1}", "line 9: checks.c.v: last: t is a table"},
		{blocklistObject, "{ask: card.t, window: 1d, ago: 1d}", "a table keeps no earlier rows"},
		{blocklistObject, "{ask: card.t, reduce: count}", "line 9: checks.c.v.reduce: goes with a table only if the value has `over`"},
	} {
		if c.value == "" {
			c.value = "{ask: card.t}"
		}
		if _, err := Parse(schemaWithTable(c.object, c.value)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %s: got %v, want %q", c.object, c.value, err, c.want)
		}
	}
}

func TestATableKeepsItsMeaning(t *testing.T) {
	old, _ := Parse(schemaWithTable(blocklistObject, "{ask: card.t}"))
	for _, object := range []string{
		strings.Replace(blocklistObject, "delete: {type: unblock}", "delete: {gone: true}", 1),
		"{sequence: {fields: [reason], limit: 1}, where: {type: [block, unblock]}, keep: 7320d}",
	} {
		wanted, _ := Parse(schemaWithTable(object, "{ask: card.t}"))
		if _, _, err := Evolve(old, wanted, true); !errors.Is(err, ErrChangesMeaning) {
			t.Errorf("a change to %s gives %v", object, err)
		}
	}
	// The conditions follow their fields' IDs.
	wanted, _ := Parse([]byte(strings.Replace(string(schemaWithTable(blocklistObject, "{ask: card.t}")), "{type: string", "{first: int, type: string", 1)))
	next, changes, err := Evolve(old, wanted, false)
	if err != nil || len(changes) != 1 || next.Entities[0].Objects[0].Table.Delete[0].Field != old.Field("type").ID {
		t.Errorf("a new field gives %v and %v", changes, err)
	}
}
