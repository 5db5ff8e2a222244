package backfill

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestKnownASetStillFindsAnErasedMember(t *testing.T) {
	bug := knownbug.Open(t, "a-set-still-finds-an-erased-member")
	c := newCluster(t, 1, codec.NewestRules, mentions)
	paidThere := api.Question{Entity: "card", Key: "c1", Object: "shops", Window: time.Hour, Member: api.String("shop", "gone").Value}
	c.live(payment{id: "p1", time: noon - minute, card: "c1", shop: "gone"})
	c.wantOf(paidThere, 1)
	c.eraseEverywhere("shop", "gone")
	if c.ask(paidThere).Value != 0 {
		bug.Error("the card's set still says that it paid at the erased shop")
	}
}
