package backfill

import (
	"testing"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The payee has no record, and only the payer's has its key. An erasure removes that evidence, with or without the payer.
func TestAKeyThatOnlyAnotherEntityHoldsIsFoundWhereverItsErasureIsKilled(t *testing.T) {
	for name, keys := range map[string][]string{"alone": {"payee", "mistyped"}, "after its holder": {"payer", "payee", "mistyped"}} {
		t.Run(name, func(t *testing.T) {
			for lives, wasKilled := 1, true; wasKilled; lives++ {
				c := newCluster(t, 1, codec.NewestRules, payees)
				c.live(payment{id: "1", time: noon, card: "payer", shop: "payee", amount: 1})
				c.lives = lives
				report, err := c.eraser().FinishOrRenew(t.Context(), requestFor("card", 0, keys...))
				if c.lives, wasKilled = 0, err != nil; wasKilled {
					report, err = c.eraser().FinishOrRenew(t.Context(), requestFor("card", 0, keys...))
					c.must(err)
				}
				wantAllMatchedBut(t, "mistyped", report, lives)
			}
		})
	}
}

func wantAllMatchedBut(t *testing.T, missing string, report erasure.Report, lives int) {
	t.Helper()
	for _, result := range report.Results {
		if key := result.Parts[0]; result.Matched != (key != missing) {
			t.Errorf("with a kill at command %d, the report says that %s has matched: %v", lives, key, result.Matched)
		}
	}
}
