package backfill

import (
	"context"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAFillsChunkReachesNoObjectThatLacksNothing(t *testing.T) {
	const shops = "      shops: {distinct: {of: shop}, keep: 24h, bucket: 1s}\n"
	c := newCluster(t, 1, codec.NewestRules, cardsHead+shops)
	c.pass(hour)
	c.evolve(cardsHead + shops + "      fresh: {distinct: {of: shop}, keep: 24h, bucket: 1s}\n")
	c.pass(hour)

	encoder, _ := c.codec.NewHistoryEncoder([]string{"card.shops", "card.fresh"})
	updates, _, _, _ := encoder.Append(nil, nil, new(payment{id: "forged", time: noon, card: "k", shop: "s0"}.event()))
	build := func(header codec.ChunkHeader) []byte {
		var b codec.Builder
		b.ResetImport(c.codec, header)
		b.Add(updates[0].Data)
		return b.AppendTo(nil)
	}
	if codec.IsOfAFill(build(codec.ChunkHeader{Only: true})) || codec.IsOfAFill(build(codec.ChunkHeader{Mode: codec.Backdating})) ||
		codec.IsOfAFill(build(codec.ChunkHeader{Mode: codec.Filling, Only: true, Erased: codec.ErasedKeys{LookedAt: 1, Blockings: []codec.Blocking{{}}}})) {
		t.Error("the extend right allows a chunk that can reach other objects")
	}
	command := build(codec.ChunkHeader{Mode: codec.Filling, Only: true})
	if _, err := c.Submit(context.Background(), updates[0].Shard, command); err != nil || !codec.IsOfAFill(command) {
		t.Fatalf("a fill's chunk is refused: %v", err)
	}
	c.want("k", "shops", 4*hour, 0)
	c.want("k", "fresh", 4*hour, "1?")
}
