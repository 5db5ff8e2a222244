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
