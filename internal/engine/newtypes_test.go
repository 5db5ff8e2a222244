package engine

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestANewTypeIsIncompleteUntilAllShardsHaveIt(t *testing.T) {
	r := newSightingsRig(t)
	r.evolveAlone(sightingsSchema + "  shop: {key: shop, objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}\n")
	r.now += 5 * minute
	r.want(question("shop", "s1", "n", minute), "0+")
	r.want(question("card", "c1", "shops", minute), "0")

	saved, missed := shopEvent("s1", r.now), shopEvent("s1", r.now-second)
	r.must(r.live(saved))
	r.restart()
	r.want(question("shop", "s1", "n", minute), "1+")
	r.must(codec.SchemaInForce(2))
	r.pass(2*minute + second)
	r.want(question("shop", "s1", "n", minute), "0")
	r.want(question("shop", "s1", "n", 3*minute), "1+")

	r.apply(r.chunk(api.Import{Job: "fill", Only: []string{"shop.n"}, Events: []api.Event{missed, saved}}))
	r.markFilled(time.Time{}, "shop.n")
	r.want(question("shop", "s1", "n", hour), "2")
}
