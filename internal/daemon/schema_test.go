package daemon_test

import (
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
