package health

import (
	"fmt"
	"strings"

	"github.com/latelydb/lately/internal/wire/codec"
)

// schemaNotes says why a schema that an earlier release applied must be applied again. It waits for the end of an upgrade, since
// a node of that release would read the file as before.
func (s *Survey) schemaNotes() (notes []string) {
	if s.m.Schema == nil || s.m.Rules < codec.NewestRules {
		return nil
	}
	if zones := s.m.Schema.OutdatedZones(); zones != nil {
		notes = append(notes, fmt.Sprintf("The schema has outdated rules for %s, so local hours and days may be wrong. Apply it again: lately schema apply FILE",
			strings.Join(zones, ", ")))
	}
	if err := s.m.Schema.MisleadingExpression(); err != nil {
		notes = append(notes, fmt.Sprintf("An expression may not mean what it seems to. Correct the schema and apply it. %v.", err))
	}
	return notes
}
