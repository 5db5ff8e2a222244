package daemon_test

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestTheCatalogConfirmsANewType(t *testing.T) {
	const cards = "fields: {card: string, shop: string}\nentities:\n  card: {key: card, seen: {keep: 1h}}\n"
	c := start(t, dev.Options{Nodes: 5, Schema: []byte(cards)})
	c.awaitSettled(5)
	m := c.currentMap()
	// Without these two nodes a shard has no majority. The catalog has five copies, and keeps its own.
	down := []string{m.Name(m.Shards[0].Have[0]), m.Name(m.Shards[0].Have[1])}
	c.kill(down...)
	change := admin.SchemaRequest{YAML: cards + "  shop: {key: shop, seen: {keep: 1h}}\n"}
	for ctx := c.ctx(); c.currentMap().Schema.Version == 1; {
		if _, err := c.Admin().ApplySchema(ctx, change); codeOf(err) != api.CodeUnavailable || ctx.Err() != nil {
			t.Fatalf("a change that a shard can't take gave %v", err)
		}
	}
	if got := c.currentMap().SchemaInForce; got != 0 {
		t.Fatalf("version %d is in force while a shard lacks it", got)
	}

	c.restart(down...)
	c.await("the new type to be in force", func(*admin.Status) bool { return c.currentMap().SchemaInForce == 2 })
	c.awaitSettled(5)
	_, err := c.Admin().ApplySchema(c.ctx(), change) // it waits until every shard has logged that
	c.must(err)
}

func TestAStaleFileUndoesNoOtherChange(t *testing.T) {
	c := start(t, dev.Options{Nodes: 1, Schema: []byte(`
fields: {card: string}
entities: {card: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}}
checks: {checkout: {n: {ask: card.tries, window: 1h}}}`)})
	check := func(name string) string { return "  " + name + ":\n    n: {ask: card.tries, window: 1m}\n" }
	apply := func(request admin.SchemaRequest, refusal string) {
		t.Helper()
		if _, err := c.Admin().ApplySchema(c.ctx(), request); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Fatalf("got %v, want %q, for\n%s", err, refusal, request.YAML)
		}
	}
	printed := string(c.currentMap().Schema.YAML())
	apply(admin.SchemaRequest{YAML: printed + check("payout")}, "")

	stale, unnumbered := printed+check("login"), strings.TrimPrefix(printed, "# version 1\n")
	apply(admin.SchemaRequest{YAML: stale, AllowDrop: true}, "based on version 1")
	apply(admin.SchemaRequest{YAML: "\uFEFF" + strings.ReplaceAll(stale, "\n", "\r\n"), AllowDrop: true}, "based on version 1")
	apply(admin.SchemaRequest{YAML: strings.Replace(stale, "# version 1", "  #version 1, from production", 1), AllowDrop: true}, "based on version 1")
	apply(admin.SchemaRequest{YAML: printed + strings.Replace(check("payout"), "1m", "5m", 1)}, "based on version 1")
	apply(admin.SchemaRequest{YAML: unnumbered + check("login")}, "--allow-drop")
	apply(admin.SchemaRequest{YAML: unnumbered + strings.Replace(check("payout"), "n:", "m:", 1)}, "--allow-drop")

	apply(admin.SchemaRequest{YAML: stale + check("payout")}, "") // it only adds
	apply(admin.SchemaRequest{YAML: printed, AllowDrop: true, IfVersion: 3}, "")

	withWindow := func(window string) string { return strings.Replace(unnumbered, "window: 1h", "window: "+window, 1) }
	apply(admin.SchemaRequest{YAML: withWindow("5m")}, "")
	apply(admin.SchemaRequest{YAML: "require: [card]\n" + withWindow("6m")}, "")
	apply(admin.SchemaRequest{YAML: "require: [card]\n" + withWindow("1h") + check("login")}, "put back what version 4 had")
	apply(admin.SchemaRequest{YAML: withWindow("6m")}, "put back what version 5 had")
	apply(admin.SchemaRequest{YAML: "# version 6\n" + withWindow("1h")}, "")
	apply(admin.SchemaRequest{YAML: strings.Replace(unnumbered, "bucket: 1m", "bucket: 1m, store: disk", 1)}, "")
	apply(admin.SchemaRequest{YAML: unnumbered}, "") // it goes back, and changes no answer
}
