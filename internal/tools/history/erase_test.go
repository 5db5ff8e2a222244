package history

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const mentions = `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  shop: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
  visit: {key: [card, shop], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
  card:
    key: card
    objects:
      short: {sequence: {fields: [amount, shop], limit: 3}, keep: 24h}
      long:  {sequence: {fields: [shop, amount], limit: 2000}, keep: 24h}
      shops: {distinct: {of: shop, list: 3}, keep: 24h, bucket: 1m}
`

func TestAnErasureReachesWhereverTheKeyIsHeld(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const gone, alsoGone, stays = "shop-that-left", "another-that-left", "shop-that-stays"
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.unsteady = true
	var file []payment
	for i := range 3000 { // so many that a search takes several pages, and c0's sequence is a tree
		card := fmt.Sprint("c", i%2*i)
		file = append(file, payment{id: fmt.Sprint(i), time: noon - hour + int64(i), card: card, shop: []string{gone, alsoGone, stays}[i%3], amount: int64(i)})
	}
	c.load(file[1500:], Import{})
	job := c.job(nil)
	c.must(job.Erase(t.Context(), "shop", [][]string{{gone}, {alsoGone}}))
	reached, err := job.EraseMentions(t.Context())
	c.must(err)
	if reached.Entities != 502 {
		t.Errorf("reached %+v", reached)
	}

	check := func(visits int) {
		t.Helper()
		for shard := range c.copies {
			c.failOver(shard)
			stored := slices.Concat(pagesOf(c.copies[shard][0])...)
			if bytes.Contains(stored, []byte("that-left")) || !bytes.Contains(stored, []byte(stays)) {
				t.Fatalf("shard %d holds an erased key, or has lost another", shard)
			}
		}
		c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "short", Last: 3}, "2998 2996"+stays+" 2994")
		c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "shops", Last: 3}, " "+stays+" ")
		c.want("c0", "shops", day, 3)
		for shop, want := range map[string]int{gone: 0, stays: visits} {
			c.wantOf(api.Question{Entity: "visit", KeyParts: []string{"c0", shop}, Object: "n", Window: api.Day}, want)
		}
	}
	check(250)
	c.load(file, Import{})
	check(500)
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon - 2*hour, To: noon}, file)
	check(500)

	c.live(payment{id: "new", time: c.now, card: "c0", shop: gone, amount: 1})
	c.load(append(file, payment{id: "older", time: noon - 3*hour, card: "c0", shop: gone}), Import{})
	c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "short", Last: 1}, "1"+gone)
	c.wantOf(api.Question{Entity: "visit", KeyParts: []string{"c0", gone}, Object: "n", Window: api.Day}, 1)
}

func TestAnErasureReachesTheFieldsThatAChecksKeyNames(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  card: {key: card, objects: {sent: {sequence: {fields: [amount, shop], limit: 3}, keep: 24h}}}
  route: {key: [device, shop], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
checks:
  transfer: {payee: {ask: card.sent, key: shop}}
`)
	c.live(payment{id: "1", time: c.now, card: "c0", device: "d", shop: "gone", amount: 1}, payment{id: "2", time: c.now, card: "c0", device: "d", shop: "stays", amount: 2})
	job := c.job(nil)
	c.must(job.Erase(t.Context(), "card", [][]string{{"gone"}}))
	_, err := job.EraseMentions(t.Context())
	c.must(err)
	c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "sent", Last: 3}, "2stays 1")
	for payee, want := range map[string]int{"gone": 0, "stays": 1} {
		c.wantOf(api.Question{Entity: "route", KeyParts: []string{"d", payee}, Object: "n", Window: api.Day}, want)
	}
}
