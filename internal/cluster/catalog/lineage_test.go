package catalog

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestCatalogsOfDifferentLineagesGiveNoNodeIDTwice(t *testing.T) {
	given := map[shardmap.NodeID]bool{}
	for _, lineage := range []uint64{0, 1025, 1026, 2049} {
		h := start(t)
		h.accept(Command{Rules: codec.RulesV4})
		h.run(Command{Adopt: InLineage(h.Map(), lineage)})
		for _, name := range []string{"first", "second"} {
			h.accept(join(name))
			n, _ := h.Map().NodeNamed(name)
			if given[n.ID] {
				t.Errorf("lineage %d gave the ID %d again", lineage, n.ID)
			}
			given[n.ID] = true
		}
	}
}

// withType gives the schema that follows the map's, and adds an entity type with one object.
func withType(t *testing.T, m *shardmap.Map, name string) *schema.Schema {
	text := "  " + name + ": {key: " + m.Schema.Fields[0].Name + ", objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}\n"
	wanted, err := schema.Parse([]byte(strings.Replace(string(m.Schema.YAML()), "entities:\n", "entities:\n"+text, 1)))
	if err != nil {
		t.Fatal(err)
	}
	next, _, err := schema.Evolve(SchemaToEvolve(m), wanted, false)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestARecoveredCatalogRepeatsNoVersionOrIDOfALostSchema(t *testing.T) {
	h := start(t)
	h.accept(Command{Rules: codec.RulesV4})
	for round, name := range []string{"first", "after_restore"} {
		lost := withType(t, h.Map(), "lost")
		h.run(Command{Adopt: InLineage(h.Map(), 1025)})
		h.refuse(Command{Schema: lost}, "changed meanwhile")
		next := withType(t, h.Map(), name)
		h.accept(Command{Schema: next})
		if added := next.Entity(name); next.Version <= lost.Version || added.ID <= lost.LastEntity || added.Objects[0].ID <= lost.LastObject {
			t.Errorf("round %d: version %d has %+v, and the lost version %d had %+v", round, next.Version, added, lost.Version, lost.Entity("lost"))
		}
		if again := SchemaToEvolve(h.Map()); again != h.Map().Schema {
			t.Errorf("round %d: the next change skips to version %d", round, again.Version)
		}
		restored := firstMap(t) // a restored cluster is in lineage 0, with the schema's version as it was
		restored.Schema, restored.Rules = next, codec.RulesV4
		h = harness{t, New()}
		h.accept(Command{Adopt: restored})
	}
}

// Each lineage makes the first change after its recovery, knowing nothing of the others'. 1025 and 1026 are on two sides of a cut, and
// 2049 follows them from a survivor that missed their changes.
func TestNoLineageTakesAnothersObjectForItsOwn(t *testing.T) {
	m := firstMap(t)
	m.Rules = codec.RulesV4
	var schemas []*schema.Schema
	for _, lineage := range []uint64{0, 1025, 1026, 2049} {
		schemas = append(schemas, withType(t, InLineage(m, lineage), "added"))
	}
	for _, own := range schemas {
		added, common := &own.Entity("added").Objects[0], &own.Entity(m.Schema.Entities[0].Name).Objects[0]
		for _, asked := range schemas {
			if answers := asked.Entity("added").Objects[0].ID == added.ID && own.Agrees(asked.Version, added); answers != (asked == own) {
				t.Errorf("version %d answers about the object that version %d added: %t", own.Version, asked.Version, answers)
			}
			if !own.Agrees(asked.Version, common) {
				t.Errorf("version %d refuses version %d an object that both have", own.Version, asked.Version)
			}
		}
	}
}

// Both recoveries go through node 1, and the second starts from a disk that missed the first.
func TestKnownARecoveryThatMissedAnotherRepeatsNoVersion(t *testing.T) {
	bug := knownbug.Open(t, "a-recovery-reuses-a-version-of-the-schema")
	m := firstMap(t)
	m.Rules = codec.RulesV4
	recovered := func() *shardmap.Map { return InLineage(m, (replica.Epoch(1).BeforeRecoveryBy(1) + 1).Lineage()) }
	if lost, next := withType(t, recovered(), "lost"), withType(t, recovered(), "next"); lost.Version == next.Version {
		bug.Errorf("two schemas have the version %d", next.Version)
	}
}
