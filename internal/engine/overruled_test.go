package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// inLineage gives the schema that a recovered catalog makes from base. It may differ only in its version.
func inLineage(t *testing.T, base *schema.Schema, lineage uint32, text string) *schema.Schema {
	skipped := *base
	skipped.Version += lineage * schema.VersionsPerLineage
	skipped.LastEntity += 1024
	skipped.LastObject += 1024
	next, _, err := schema.Evolve(&skipped, mustParse(t, text), true)
	if err != nil {
		t.Fatal(err)
	}
	next.Version = base.Version + lineage*schema.VersionsPerLineage + 1
	return next
}

func TestAShardTakesASchemaThatOverrulesItsOwn(t *testing.T) {
	const (
		count    = "      a: {counter: {}, keep: 1h, bucket: 1s}\n"
		another  = "      b: {counter: {}, keep: 1h, bucket: 1s}\n"
		set      = "      a: {distinct: {of: x}, keep: 1h, bucket: 1s}\n"
		sequence = "      b: {sequence: {fields: [x], limit: 5000}, keep: 1h}\n"
		events   = 3000 // so many that the objects become trees
	)
	for name, c := range map[string]struct{ common, losing, lasting, later string }{
		"a counter under another's ID":    {losing: another, lasting: count},
		"a set under a sequence's ID":     {losing: sequence, lasting: set},
		"a counter that it has dropped":   {common: count, lasting: count},
		"a set that it has dropped":       {common: set, lasting: set},
		"an ID that is only later reused": {losing: sequence, later: set},
	} {
		for _, copyWas := range []string{"left alone", "swept", "restarted", "in a snapshot"} {
			t.Run(name+", "+copyWas, func(t *testing.T) {
				r := newRig(t, counters("n 1h")+c.common)
				r.must(codec.SetRules(codec.RulesV4))
				base := r.codec.Schema()
				var saved []api.Event
				save := func() {
					for range events {
						id := fmt.Sprint(len(saved))
						saved = append(saved, event(id, r.now, api.String("k", "key"), api.String("x", id)))
						r.must(r.live(saved[len(saved)-1], event("of"+id, r.now, api.String("k", id), api.String("x", id))))
						r.pass(100)
					}
				}
				save()
				r.useSchema(inLineage(t, base, 1025, counters("n 1h")+c.losing))
				save()
				var begun *Snapshot
				switch copyWas {
				case "swept":
					sweepAll(r.shard)
				case "restarted":
					r.restart()
				case "in a snapshot":
					begun = r.shard.Snapshot()
				}
				r.useSchema(inLineage(t, base, 1026, counters("n 1h")+c.lasting))
				r.evolve(counters("n 1h") + c.lasting + c.later)
				if begun != nil {
					load(t, r.pool, drain(begun)).Close()
				}
				checkAccounts(t, r.shard)
				if got := r.ask(hits("a", hour-1000)); got.Value != 0 || got.Complete {
					t.Errorf("the object starts with %s", show(got))
				}
				save()
				sweepAll(r.shard)
				r.apply(r.chunk(only("fill", "a", saved...)))
				r.markFilled(time.UnixMilli(noon-hour), "e.a")
				r.restart()
				checkAccounts(t, r.shard)
				r.want(hits("a", hour-1000), fmt.Sprint(len(saved)))
				r.want(hits("n", hour-1000), fmt.Sprint(len(saved)))
			})
		}
	}
}

func TestATypeThatAnOverruledSchemaDroppedReturnsIncomplete(t *testing.T) {
	text := counters("n 1h") + "  other: {key: x, seen: {keep: 1h}}\n"
	r := newRig(t, text)
	r.must(codec.SetRules(codec.RulesV4))
	base := r.codec.Schema()
	r.must(r.live(hit("1", r.now)))
	r.evolve(counters("n 1h"))
	r.useSchema(inLineage(t, base, 1025, text))
	r.restart()
	if got := r.ask(api.Question{Entity: "other", Key: "x", Seen: api.SeenFirst}); got.Complete {
		t.Errorf("a key that the shard has forgotten has %s", show(got))
	}
	for span := range r.shard.store.ledgers[1].All {
		if span.Unverifiable && span.First == 0 && span.Last >= r.now {
			return
		}
	}
	t.Error("its ledger would let a fill from any file pass")
}
