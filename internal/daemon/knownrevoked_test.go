package daemon_test

import (
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestKnownARevokedTokenFlagsACardThatItNeverWroteTo(t *testing.T) {
	bug := knownbug.Open(t, "a-revoked-token-can-flag-answers")
	c, _, tokens := startSecure(t)
	revoked, neverSent := c.dial(tokens["write"]), c.nextRound()[0]
	c.succeeds("token", "revoke", "write")
	c.awaitToken(tokens["write"], api.CodeUnauthenticated)

	updates, _, _, _ := revoked.Codec().NewEncoder().AppendCheckEvent(nil, nil, &neverSent)
	for _, update := range updates {
		var missing codec.Missing
		revoked.Codec().AddMissing(&missing, update)
		if _, err := revoked.Submit(c.ctx(), update.Shard, missing.Command(codec.NewestRules)); err == nil {
			bug.Errorf("shard %d took the mark", update.Shard)
		}
	}
}
