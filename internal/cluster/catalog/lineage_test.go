package catalog

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/knownbug"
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

func TestARecoveredCatalogRepeatsNoVersionOrIDOfALostSchema(t *testing.T) {
	add := func(m *shardmap.Map, name string) *schema.Schema {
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
	h := start(t)
	h.accept(Command{Rules: codec.RulesV4})
	for round, name := range []string{"first", "after_restore"} {
		lost := add(h.Map(), "lost")
		h.run(Command{Adopt: InLineage(h.Map(), 1025)})
		h.refuse(Command{Schema: lost}, "changed meanwhile")
		next := add(h.Map(), name)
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

func TestKnownTwoRecoveredCatalogsGiveNoObjectIDTwice(t *testing.T) {
	bug := knownbug.Open(t, "a-recovery-reuses-a-version-of-the-schema")
	m := firstMap(t)
	m.Rules = codec.RulesV4
	if one, other := SchemaToEvolve(InLineage(m, 1025)), SchemaToEvolve(InLineage(m, 1026)); one.LastObject == other.LastObject {
		bug.Errorf("both sides number their next object from %d", one.LastObject)
	}
}

// The second recovery's survivor has the first recovery, but not the change of the schema that followed it.
func TestKnownRecoveriesInARowGiveNoObjectIDTwice(t *testing.T) {
	bug := knownbug.Open(t, "two-recoveries-in-a-row-reuse-an-objects-id")
	h := start(t)
	h.accept(Command{Rules: codec.RulesV4})
	h.run(Command{Adopt: InLineage(h.Map(), 1025)})
	lost := SchemaToEvolve(h.Map()).LastObject
	h.run(Command{Adopt: InLineage(h.Map(), 2049)})
	if next := SchemaToEvolve(h.Map()).LastObject; next <= lost {
		bug.Errorf("the lost change numbered its objects from %d, and the next does from %d", lost, next)
	}
}
