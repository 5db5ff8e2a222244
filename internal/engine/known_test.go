package engine

import (
	"bytes"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
)

// Each rig is one shard of a cluster, and only the first has heard of the change.
func TestKnownANewTypeIsIncompleteWhileAnotherShardLags(t *testing.T) {
	bug := knownbug.Open(t, "a-new-type-misses-events")
	current, lagging := newSightingsRig(t), newSightingsRig(t)
	current.evolve(sightingsSchema + "  shop: {key: shop, objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}\n")
	current.pass(5 * minute)
	lagging.pass(5 * minute)
	lagging.payAtShop("s1", lagging.now)
	if got := current.ask(question("shop", "s1", "n", minute)); got.Complete && got.Value != 1 {
		bug.Errorf("the shop has %d of 1 acknowledged event, complete", got.Value)
	}
}

func TestKnownABackupAfterADropHoldsNoErasedKey(t *testing.T) {
	bug := knownbug.Open(t, "a-backup-after-a-drop-holds-an-erased-key")
	const card = "4000123412341234"
	r := newSightingsRig(t)
	r.evolve(sightingsSchema + "  pair: {key: [card, shop], seen: {keep: 1h}}\n")
	r.must(r.live(event("e1", r.now, api.String("card", card), api.String("shop", "s1"))))
	r.evolve(sightingsSchema)
	r.erase("card", card)
	if bytes.Contains(bytes.Join(drain(r.shard.Snapshot()), nil), []byte(card)) {
		bug.Error("the snapshot holds the erased key")
	}
}
