package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestASnapshotAfterADropHoldsNoErasedKey(t *testing.T) {
	const card = "4000123412341234"
	const kept = `
fields: {card: string, shop: string}
entities:
  card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}
  shop:
    key: shop
    objects:
      n: {counter: {}, keep: 1h, bucket: 1m}
`
	r := newRig(t, kept+`      cards: {sequence: {fields: [card], limit: 2000}, keep: 1h}
  pair: {key: [card, shop], seen: {keep: 1h}}
`)
	r.must(r.live(event("few", r.now, api.String("card", card), api.String("shop", "small"))))
	for i := range 1000 { // so many that the sequence becomes a tree
		r.must(r.live(event(fmt.Sprint(i), r.now, api.String("card", card), api.String("shop", "large"))))
	}
	holdsCard := func(pages [][]byte) bool { return bytes.Contains(bytes.Join(pages, nil), []byte(card)) }
	r.erase("card", card)

	begun := r.shard.Snapshot()
	r.evolve(kept)
	if !holdsCard(drain(begun)) {
		t.Error("a snapshot from before the drop lacks what was dropped")
	}
	if holdsCard(drain(r.shard.Snapshot())) {
		t.Error("a snapshot from after the drop holds the erased key")
	}
	r.restart()
	if got := r.ask(api.Question{Entity: "shop", Key: "large", Object: "n", Window: duration(hour)}); got.Value != 1000 {
		t.Errorf("the object that stays has %+v", got)
	}
}

func TestASnapshotHoldsNoErasedKeyOfATypeThatIsAddedAgain(t *testing.T) {
	const card = "4000123412341234"
	const withPairs = sightingsSchema + "  pair: {key: [card, shop], seen: {keep: 1h}, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}\n"
	r := newSightingsRig(t)
	r.evolve(withPairs)
	r.must(r.live(event("e1", r.now, api.String("card", card), api.String("shop", "s1"))))
	r.evolve(sightingsSchema)
	r.erase("card", card)
	r.evolve(withPairs)
	r.must(r.live(event("e2", r.now, api.String("card", "another"), api.String("shop", "s1"))))
	r.evolve(withPairs + "  shop: {key: shop, seen: {keep: 1h}}\n")
	if bytes.Contains(bytes.Join(drain(r.shard.Snapshot()), nil), []byte(card)) {
		t.Error("the snapshot holds the erased key")
	}
	r.restart()
	if got := r.ask(api.Question{Entity: "pair", KeyParts: []string{"another", "s1"}, Seen: api.SeenLast}); got.Time.UnixMilli() != r.now {
		t.Errorf("a pair of the new type has %+v", got)
	}
}
