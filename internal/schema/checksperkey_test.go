package schema_test

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
)

func TestChecksPerKeyIsPrintedAndChangesWithoutADrop(t *testing.T) {
	parse := func(setting string) (*schema.Schema, error) {
		return schema.Parse([]byte("fields: {m: string}\nentities: {merchant: {key: m, seen: {keep: 1d}" + setting + "}}"))
	}
	if _, err := parse(", checks_per_key: 0"); err == nil || !strings.Contains(err.Error(), "checks_per_key") {
		t.Errorf("a rate of 0 got %v", err)
	}
	plain, _ := parse("")
	declared, _ := parse(", checks_per_key: 5000")
	printed, err := schema.Parse(declared.YAML())
	if err != nil || printed.Entities[0].ChecksPerKey != 5000 {
		t.Fatalf("%s: %v", declared.YAML(), err)
	}
	next, changes, err := schema.Evolve(declared, plain, false)
	if err != nil || next.Entities[0].ChecksPerKey != 0 || len(changes) != 1 || changes[0].String() != "~ entity merchant: checks_per_key 5000 -> default" {
		t.Errorf("the changes are %v: %v", changes, err)
	}
}
