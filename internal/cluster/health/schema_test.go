package health

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/zoneinfo"
)

func notesOnSchema(s *schema.Schema) string {
	return strings.Join(NewSurvey(&shardmap.Map{Schema: s, Rules: codec.NewestRules}, nil, time.Now()).schemaNotes(), "\n")
}

func storedSchemaDeriving(t *testing.T, expression string) *schema.Schema {
	t.Helper()
	s, err := schema.ParseStored([]byte(`{fields: {card: int, f: {derive: "` + expression + `"}}, entities: {card: {key: card, seen: {keep: 1d}}}}`))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestTheStatusNamesAnOutdatedZoneUntilTheSchemaIsAppliedAgain(t *testing.T) {
	const hour = "hour(time, 'America/Edmonton')"
	stored := storedSchemaDeriving(t, hour)
	stored.Zones["America/Edmonton"], _ = zoneinfo.Rules("America/Denver")
	if notes := notesOnSchema(stored); !strings.Contains(notes, "outdated rules for America/Edmonton") {
		t.Errorf("got %q", notes)
	}
	if next, _, err := schema.Evolve(stored, storedSchemaDeriving(t, hour), false); err != nil || notesOnSchema(next) != "" {
		t.Errorf("applying it again did not end the note: %v", err)
	}
}

func TestTheStatusNamesAStoredCommentUntilItIsRemoved(t *testing.T) {
	stored := storedSchemaDeriving(t, "card > 5 // large")
	if notes := notesOnSchema(stored); !strings.Contains(notes, "fields.f.derive: has //") {
		t.Errorf("got %q", notes)
	}
	if next, _, err := schema.Evolve(stored, storedSchemaDeriving(t, "card > 5"), false); err != nil || notesOnSchema(next) != "" {
		t.Errorf("removing the comment did not end the note: %v", err)
	}
}
