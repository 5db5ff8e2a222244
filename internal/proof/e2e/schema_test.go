package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/dev"
)

// edited writes the example schema with some text replaced.
func edited(t *testing.T, pairs ...string) string {
	return writeFile(t, "schema.yaml", strings.NewReplacer(pairs...).Replace(string(examples.Tallowmere)))
}

func withNewObject(t *testing.T) string {
	return edited(t, "      attempts:", "      large: {counter: {}, where: {amount: {gte: 1}}, keep: 24h, bucket: 1m}\n      attempts:")
}

func TestSchemaChangeWithAnOldClientAndAReturningCopy(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	c.record(payment("before", "c0", 1, time.Now()))
	away := c.primaryOf("c0")
	must(t, c.Kill(away))
	c.want("c0", "attempts", 1, true)

	first, path := writeFile(t, "first.yaml", c.lately("schema")), withNewObject(t)
	if out := c.lately("schema", "apply", "--dry-run", path); !strings.Contains(out, "+ object card.large") || strings.Contains(c.lately("schema"), "large") {
		t.Fatalf("a dry run printed %q, or changed the schema", out)
	}
	c.lately("schema", "apply", path)
	// c.client was dialed before the change, and nobody tells it.
	c.record(payment("old client", "c0", 1, time.Now()))
	c.want("c0", "large", 1, false)

	// With another node gone, every write needs the copy that missed the change.
	c.restart(away)
	must(t, c.Kill((away+1)%3))
	c.record(payment("returned", "c0", 1, time.Now()))
	c.restart((away + 1) % 3)
	must(t, c.Kill((away+2)%3))
	c.want("c0", "large", 2, false)
	c.want("c0", "attempts", 3, true)

	c.refused("--allow-drop", "schema", "apply", edited(t))
	c.refused("based on version 1", "schema", "apply", "--allow-drop", first)
	c.refused("card.spend", "schema", "apply", "--allow-drop", edited(t, "{type: payment, outcome: ok}", "{type: payment}"))
	if out := c.lately("schema", "apply", writeFile(t, "shown.yaml", c.lately("schema", "show"))); !strings.Contains(out, "No difference") {
		t.Errorf("applying what schema show prints gave %q", out)
	}
}

func TestImportOnlyFillsANewObjectAndDoublesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	history := historyOf(1000, 1)
	c.lately("import", writeFile(t, "history.csv", history))
	early := payment("early", "c0", 1, time.Now())
	c.record(early)
	c.lately("schema", "apply", withNewObject(t))
	// This one is stamped before the change and arrives after it.
	late := payment("late", "c0", 1, time.Now().Add(-time.Minute))
	c.record(late)
	c.want("c0", "large", 1, false)

	history += fmt.Sprintf("early,%d,,,,payment,ok,1,c0\nlate,%d,,,,payment,ok,1,c0\n", early.Time.UnixMilli(), late.Time.UnixMilli())
	c.refused("1 row is bad", "import", "--only", "card.large", writeFile(t, "bad.csv", history+"nonsense\n"))
	c.want("c0", "large", 1, false)
	for range 2 {
		c.lately("import", "--only", "card.large", writeFile(t, "export.csv", history))
		c.want("c0", "large", 1002, true)
		c.want("c0", "attempts", 1002, true)
	}
}

func TestImportOnlyFillsARaisedKeep(t *testing.T) {
	t.Parallel()
	const attempts = "{counter: {}, where: {type: payment}, keep: 1h"
	short := strings.Replace(string(examples.Tallowmere), attempts, strings.Replace(attempts, "1h", "10m", 1), 1)
	c := start(t, dev.Options{Schema: []byte(short)})
	path := writeFile(t, "history.csv", historyOf(100, 1)+fmt.Sprintf("recent,%d,,,,payment,ok,1,c0\n", time.Now().Add(-7*time.Minute).UnixMilli()))
	c.lately("import", "--unique-ids", path)
	c.lately("schema", "apply", edited(t))
	c.want("c0", "attempts", 1, false)
	c.lately("import", "--only", "card.attempts", path)
	c.want("c0", "attempts", 101, true)
}

func TestEverySecondaryHasANewDefinitionOnceItsApplyHasReturned(t *testing.T) {
	t.Parallel()
	const versioned = `
fields: {card: int}
entities: {card: {key: card, seen: {keep: 1h}}}
checks: {pay: {first: {ask: card, seen: first}, version: {expr: %d}}}`
	c := start(t, dev.Options{Schema: fmt.Appendf(nil, versioned, 1)})
	var clients []*lately.Client // each learns of a version by itself
	for range 8 {
		clients = append(clients, dial(t, c.Addrs()))
	}
	for version := int64(2); version < 8; version++ {
		_, err := c.Admin().ApplySchema(t.Context(), admin.SchemaRequest{YAML: fmt.Sprintf(versioned, version)})
		must(t, err)
		for card, client := range clients {
			keys := lately.Event{Fields: []lately.Field{lately.Int("card", int64(card))}}
			var result lately.CheckResult
			eventually(t, "a secondary answers", time.Minute, func() bool {
				result, err = client.Check(t.Context(), lately.Check{Name: "pay", Event: &keys, Save: lately.SaveNo, Read: lately.ReadSecondary})
				return err == nil
			})
			if got := result.Answers[1].Value; got != version {
				t.Fatalf("after version %d was applied, a check used version %d", version, got)
			}
		}
	}
}
