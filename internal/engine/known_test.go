package engine

import (
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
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
