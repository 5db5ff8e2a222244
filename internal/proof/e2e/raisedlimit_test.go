package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

func TestASequencesLimitCanRiseOnceTheUpgradeHasEnded(t *testing.T) {
	withLimit := func(limit int) string {
		return fmt.Sprintf(`
fields: {card: string}
entities: {card: {key: card, objects: {rows: {sequence: {fields: [id], limit: %d}, keep: 1h}}}}
checks: {all: {rows: {ask: card.rows}}}`, limit)
	}
	program := released(t, devtest.FourthRelease)
	c := start(t, dev.Options{Binary: program, Schema: []byte(withLimit(2))})
	today, raised := c.using(devtest.Binary(t)), writeFile(t, "raised.yaml", withLimit(5))
	for i := range c.Addrs() {
		c.lately("record", "card=busy")
		if i > 0 {
			today.refused("the raised limit of card.rows until every node has been upgraded", "schema", "apply", "--addr", c.Addrs()[0], raised)
		}
		c.stopGracefully(i)
		c.run(i, devtest.Binary(t))
		c.awaitReady()
	}
	c.awaitNewestRules()
	today.lately("schema", "apply", raised)
	today.refused("can't change its meaning", "schema", "apply", "--allow-drop", writeFile(t, "lowered.yaml", withLimit(4)))
	for range 2 {
		today.lately("record", "card=busy")
	}
	for _, caller := range []*cluster{today, c.using(program)} {
		if got := caller.lately("check", "all", "--json", "card=busy"); strings.Count(got, `"id"`) != 4 || !strings.Contains(got, "the sequence's limit") {
			t.Errorf("got %s", got)
		}
	}
}
