package backfill

import (
	"context"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAFillsChunkReachesNoObjectThatLacksNothing(t *testing.T) {
	const shops = "      shops: {distinct: {of: shop}, keep: 24h, bucket: 1s}\n"
	c := newCluster(t, 1, codec.NewestRules, cardsHead+shops)
	c.pass(hour)
	c.evolve(cardsHead + shops + "      fresh: {distinct: {of: shop}, keep: 24h, bucket: 1s}\n")
	c.pass(hour)

	encoder, _ := c.codec.NewHistoryEncoder([]string{"card.shops", "card.fresh"})
	for shop, at := range map[string]int64{"before": noon, "since": noon + hour + hour/2} {
		updates, _, _, _ := encoder.Append(nil, nil, new(payment{id: shop, time: at, card: "k", shop: shop}.event()))
		var b codec.Builder
		b.ResetImport(c.codec, codec.ChunkHeader{Mode: codec.Filling, Only: true})
		b.Add(updates[0].Data)
		if _, err := c.Submit(context.Background(), updates[0].Shard, b.AppendTo(nil)); err != nil {
			t.Fatalf("a fill's chunk is refused: %v", err)
		}
	}
	c.want("k", "shops", 4*hour, 0)
	c.want("k", "fresh", 4*hour, "1?")
}

func TestNodesTellAFillsNoteFromAllOthers(t *testing.T) {
	for kind := range noteDisplaced + 1 {
		n := note{kind: kind, derivedIDs: true}
		if n.finish(""); admin.IsNoteOfFill(&n.Job) != (kind == noteFill) {
			t.Errorf("a note of kind %d is mistaken", kind)
		}
	}
}
