package backfill

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestNoCheckFindsAnErasedKeyInASetOfAnotherField(t *testing.T) {
	for input, value := range map[string]string{"list": `["s1", "s2"]`, "string": "s1"} {
		t.Run(input, func(t *testing.T) {
			w := &setWorld{cutoffs: map[string]int64{}, cluster: newCluster(t, 1, codec.NewestRules, fmt.Sprintf(`
fields: {card: string, shop: string, visited: %s}
entities:
  shop: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
  card: {key: card, objects: {known: {distinct: {of: visited, first_seen: true}, keep: 24h, bucket: 1m}}}
checks: {payment: {known: {ask: card.known, window: 20h, member: shop}}}`, input))}
			visit := func(card string, at int64) {
				t.Helper()
				file := fmt.Sprintf(`{"id": "%s%d", "time": %[2]d, "card": %[1]q, "visited": %[3]q}`, card, at, value)
				_, err := w.jobOn(file, Options{}).Import(t.Context(), Import{})
				w.must(err)
			}
			want := func(card, shop string, found int) {
				t.Helper()
				w.wantOf(api.Question{Entity: "card", Key: card, Object: "known", Window: 20 * time.Hour, Member: api.StringValue(shop)}, found)
			}
			visit("c1", noon-hour)
			want("c1", "s1", 1)
			w.eraseShop("s1")
			want("c1", "s1", 0)

			w.evictErasures()
			for n := range 6 { // on every shard
				card := fmt.Sprint("d", n)
				visit(card, noon-2*hour-int64(n)*minute)
				want(card, "s1", 0)
			}
			visit("c1", w.now-second)
			want("c1", "s1", 1)
			if input == "list" {
				want("d0", "s2", 1)
			}
		})
	}
}
