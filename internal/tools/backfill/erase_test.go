package backfill

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/schema"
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

// payees has cards in the field shop too.
const payees = `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  card: {key: card, objects: {sent: {sequence: {fields: [amount, shop], limit: 3}, keep: 24h}}}
  route: {key: [device, shop], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
checks:
  transfer: {payee: {ask: card.sent, key: shop}}
`

func TestAnErasureReachesWhereverTheKeyIsHeld(t *testing.T) {
	t.Parallel()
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
	if reached := c.eraseEverywhere("shop", gone, alsoGone); reached.Entities != 502 {
		t.Errorf("reached %+v", reached)
	}

	check := func(visits int) {
		t.Helper()
		for shard := range c.copies {
			c.failOver(shard)
			stored := c.storedAfterPurge(c.copies[shard][0])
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
	c := newCluster(t, 1, codec.NewestRules, payees)
	c.live(payment{id: "1", time: c.now, card: "c0", device: "d", shop: "gone", amount: 1}, payment{id: "2", time: c.now, card: "c0", device: "d", shop: "stays", amount: 2})
	c.eraseEverywhere("card", "gone")
	c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "sent", Last: 3}, "2stays 1")
	for payee, want := range map[string]int{"gone": 0, "stays": 1} {
		c.wantOf(api.Question{Entity: "route", KeyParts: []string{"d", payee}, Object: "n", Window: api.Day}, want)
	}
}

func TestARepairBringsNoErasedKeyIntoTheFieldOfARemovedCheck(t *testing.T) {
	t.Parallel()
	withoutCheck, _, _ := strings.Cut(payees, "checks:")
	c := newCluster(t, 1, codec.NewestRules, payees)
	export := []payment{{id: "1", time: c.now, card: "c0", device: "d", shop: "gone", amount: 1}}
	c.live(export...)
	c.pass(minute)
	c.evolve(withoutCheck)
	c.eraseBy(erasure.Request{Entity: "card", Keys: []erasure.Key{{Parts: []string{"gone"}, AsOf: noon + second, In: erasure.ParsePlaces("card,shop")}}})
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantNowhere("gone")

	c.fillBlocklists()
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantNowhere("gone")
}

// firstLead is how far past the newest event an erasure puts its cutoff, if no event interferes.
const firstLead = 100

// eraser waits by moving the clock.
func (c *cluster) eraser() *erasure.Eraser { return c.eraserOn(c) }

func (c *cluster) eraserOn(shards erasure.Cluster) *erasure.Eraser {
	return &erasure.Eraser{Cluster: shards, Serial: true, WaitsForRoom: true, Sleep: c.sleep}
}

func requestNow(entity string, keys ...string) erasure.Request {
	request := requestFor(entity, 0, keys...)
	request.Now = true
	return request
}

func requestFor(entity string, asOf int64, keys ...string) erasure.Request {
	request := erasure.Request{Entity: entity}
	for _, key := range keys {
		request.Keys = append(request.Keys, erasure.Key{Parts: []string{key}, AsOf: asOf})
	}
	return request
}

func (c *cluster) eraseBy(request erasure.Request) erasure.Report {
	c.t.Helper()
	report, err := c.eraser().Erase(c.t.Context(), request)
	c.must(err)
	return report
}

// eraseEverywhere does what the command does without flags.
func (c *cluster) eraseEverywhere(entity string, keys ...string) erasure.Report {
	c.t.Helper()
	return c.eraseBy(requestFor(entity, 0, keys...))
}

// fillBlocklists leaves no room until the present has settled.
func (c *cluster) fillBlocklists() { c.blockOthers(codec.MaxBlocked) }

// blockOthers puts so many values on the blocklists, which are no key's.
func (c *cluster) blockOthers(count int) {
	for from := 0; from < count; from += codec.MaxMentions {
		filler := codec.Blocking{Version: c.codec.Schema().Version, Reference: codec.Reference{Entity: 1, Fields: []schema.FieldID{1}}, UpTo: c.now}
		for hash := range min(codec.MaxMentions, count-from) {
			filler.Hashes = append(filler.Hashes, uint64(from+hash))
		}
		c.everywhere(filler.Command())
	}
}

// eraseLongAgo erases a key, and then has later erasures push it off the blocklists.
func (c *cluster) eraseLongAgo(entity, key string) {
	c.t.Helper()
	c.eraseEverywhere(entity, key)
	c.pass(6 * minute)
	c.fillBlocklists()
}

// wantNowhere checks that no checkpoint holds some text.
func (c *cluster) wantNowhere(text string) {
	c.t.Helper()
	for shard := range c.copies {
		c.failOver(shard)
		if bytes.Contains(c.storedAfterPurge(c.copies[shard][0]), []byte(text)) {
			c.t.Errorf("shard %d holds %q", shard, text)
		}
	}
}

func TestAnEarlierEventCannotBringAnErasedKeyBack(t *testing.T) {
	late := payment{id: "late", time: noon - minute, card: "c0", shop: "shop-that-left", amount: 2}
	for name, send := range map[string]func(*cluster){
		"live":  func(c *cluster) { c.live(late) },
		"chunk": func(c *cluster) { c.pass(hour); c.chunk(api.Import{Job: "j"}, late) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, mentions)
			c.live(payment{id: "first", time: noon - 3*minute, card: "c0", shop: late.shop, amount: 1})
			c.eraseEverywhere("shop", late.shop)
			c.wantNowhere(late.shop) // which also reloads each blocklist from a checkpoint
			send(c)
			c.wantNowhere(late.shop)
			c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "short", Last: 3}, "2 1")

			c.pass(second)
			c.wantOutcomes(c.live(payment{id: "new", time: c.now, card: "c0", shop: late.shop, amount: 3}), codec.Saved, codec.Saved, codec.Saved)
			c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "short", Last: 1}, "3"+late.shop)
			c.wantOf(api.Question{Entity: "visit", KeyParts: []string{"c0", late.shop}, Object: "n", Window: api.Day}, 1)
		})
	}
}

// These keys have left the blocklists, so the jobs alone must keep them out.
func TestAJobForOtherEntitiesCannotBringAnErasedKeyBack(t *testing.T) {
	t.Parallel()
	const gone = "key-that-left"
	file := []payment{{id: "e", time: noon - hour, card: "c0", shop: gone, amount: 1}}
	t.Run("repair of an entity", func(t *testing.T) {
		c := newCluster(t, 1, codec.NewestRules, mentions)
		c.load(file, Import{})
		c.eraseLongAgo("shop", gone)
		for entity, key := range map[string][]string{"card": {"c0"}, "visit": {"c0", gone}} {
			_, err := c.job(file).Repair(t.Context(), Repair{Entity: entity, Keys: [][]string{key}, To: time.UnixMilli(noon - 30*minute)})
			c.must(err)
		}
		c.wantNowhere(gone)
	})
	t.Run("fill", func(t *testing.T) {
		c := newCluster(t, 1, codec.NewestRules, mentions)
		c.load(file, Import{})
		c.eraseLongAgo("shop", gone)
		c.evolve(mentions + "      added: {sequence: {fields: [amount, shop], limit: 3}, keep: 24h}\n")
		c.pass(20 * minute)
		_, err := c.job(file).Fill(t.Context(), Fill{Objects: []string{"card.added"}})
		c.must(err)
		c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "added", Last: 3}, "1")
		c.wantNowhere(gone)
	})
	t.Run("import after an earlier release's erasure", func(t *testing.T) {
		c := newCluster(t, 1, codec.RulesV2, payees)
		c.erase("card", gone)
		c.everywhere(codec.SetRules(codec.NewestRules))
		c.load(file, Import{})
		c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "sent", Last: 3}, "1")
		c.wantNowhere(gone)
	})
	t.Run("import that names it as a payee", func(t *testing.T) {
		c := newCluster(t, 1, codec.NewestRules, payees)
		c.eraseLongAgo("card", gone)
		c.load(file, Import{})
		c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "sent", Last: 3}, "1")
		c.wantNowhere(gone)
	})
}

func TestUnderRulesV3EventsThatAreStampedAheadBlockNoLaterOnes(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV3, cards())
	var others, ahead, next []payment
	for i := range 6000 {
		others = append(others, payment{id: fmt.Sprint("other", i), time: noon + 50*second, card: fmt.Sprint("other", i)})
	}
	for i := range 100 {
		card := fmt.Sprint("c", i)
		ahead = append(ahead, payment{id: "ahead", time: noon + 40*second, card: card})
		next = append(next, payment{id: "next", time: noon + second, card: card})
	}
	ahead = ahead[:50] // the other cards have no such event of their own
	c.live(slices.Concat(others, ahead)...)
	for _, p := range next {
		c.erase("card", p.card)
	}
	c.pass(second)
	c.wantOutcomes(c.live(next[:99]...), slices.Repeat([]codec.Outcome{codec.Saved}, 99)...)
	c.loadChunk(next[99:])
	c.wantOutcomes(c.live(next...), slices.Repeat([]codec.Outcome{codec.Duplicate}, 100)...)
	c.wantOutcomes(c.live(ahead...), slices.Repeat([]codec.Outcome{codec.Erased}, 50)...)
	c.erase("card", "c1") // again, which takes its new event too

	c.pass(hour) // the IDs are forgotten
	for card, want := range map[string]int{"c0": 1, "c1": 0, "c98": 1, "c99": 1} {
		c.want(card, "n", day, want)
	}

	c.upgrade() // such erasures have no exact cutoff, so the repair flags their cards
	c.repair(codec.Period{From: noon - hour, To: noon + 5*minute}, slices.Concat(others, ahead, next))
	for card, want := range map[string]any{"c0": "1?", "c1": "0?", "c98": 1, "c99": 1} {
		c.want(card, "n", day, want)
	}
}

func TestAnErasureWaitsWhileTheBlocklistsAreFull(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.fillBlocklists()
	eraser := c.eraser()
	eraser.Sleep = func(context.Context, time.Duration) bool {
		c.live(payment{id: "late", time: noon - second, card: "c0", shop: "first-to-leave", amount: 1})
		c.pass(minute)
		return true
	}
	_, err := eraser.Erase(t.Context(), requestFor("shop", 0, "first-to-leave"))
	c.must(err)
	c.wantOf(api.Question{Entity: "card", Key: "c0", Object: "short", Last: 3}, "1")
	c.wantNowhere("first-to-leave")

	// The old entries have settled by now, so they make room.
	began := c.now
	c.eraseEverywhere("shop", "next-to-leave")
	c.live(payment{id: "later", time: began - second, card: "c0", shop: "next-to-leave"})
	c.wantNowhere("next-to-leave")
	if c.now != began+firstLead+1 {
		t.Errorf("the second erasure waited for %d ms", c.now-began)
	}
}

func TestAnErasureTellsWhichKeysMatch(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.live(payment{id: "1", time: c.now, card: "c1", shop: "s1"}, payment{id: "2", time: c.now, card: "c2", shop: "s1"})
	c.eraseEverywhere("card", "c2")
	for range 2 { // a rerun says the same
		var got []string
		for _, r := range c.eraseEverywhere("card", "C1", "c1", "c2", "s1", "c1", "C1").Results {
			got = append(got, fmt.Sprint(r.Parts[0], " ", r.Matched))
		}
		if want := []string{"C1 false", "c1 true", "c2 true", "s1 false"}; !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAnErasureFindsItsItemInAFileBehindALaterOneInMemory(t *testing.T) {
	for seed := range uint64(40) { // most seeds merge the later item before the search
		c := newCluster(t, seed, codec.NewestRules, `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  shop: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
  card: {key: card, objects: {paid: {sequence: {fields: [amount, shop], limit: 9}, keep: 24h, store: disk}}}
`)
		c.live(payment{id: "erased", time: noon, card: "c1", shop: "gone", amount: 1})
		c.pass(hour)
		for _, copies := range c.copies {
			c.merge(copies[0], true)
		}
		if c.disks.written == 0 {
			t.Fatal("the first item is in no file")
		}
		c.live(payment{id: "later", time: c.now, card: "c1", shop: "gone", amount: 2})
		c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: []string{"gone"}, AsOf: noon + minute}}})
		c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "paid", Last: 9}, "2gone 1")
	}
}

func TestAnErasedRowAmongForgottenEventsIsNotSkipped(t *testing.T) {
	c, first := start(t), series("a", 10, 2, noon-hour)
	first[0].card = "c2"
	second := []payment{{id: "b", time: noon - hour - 3, card: "c1"}}
	c.load(first, Import{})
	c.eraseEverywhere("card", "c1")
	c.pass(20 * minute)
	c.importRefused("give --disjoint", second, Import{})
	for range 2 {
		c.load(second, Import{Disjoint: true})
	}
	c.evolve(cards("      added: {counter: {}, keep: 24h, bucket: 1m}\n"))
	c.pass(20 * minute)
	c.must(c.fill(slices.Concat(second, first), Fill{Objects: []string{"card.added"}}))
	c.want("c1", "added", day, 0)
	c.want("c2", "added", day, 1)
}

func TestAFillAcceptsErasedRowsThatWereImportedAmongOtherEvents(t *testing.T) {
	c := start(t)
	var first, second []payment
	for i := range int64(60) {
		card := fmt.Sprint("c", i%6)
		first = append(first, payment{id: fmt.Sprint("a", i), time: noon - hour + 2*i, card: card})
		second = append(second, payment{id: fmt.Sprint("b", i), time: noon - hour + 2*i + 1, card: card})
	}
	c.load(first, Import{})
	c.eraseEverywhere("card", "c1")
	c.load(second, Import{Disjoint: true})
	c.load(slices.Concat(first, second), Import{}) // enters no row twice
	c.evolve(cards("      added: {counter: {}, keep: 24h, bucket: 1m}\n"))
	c.pass(20 * minute)
	c.must(c.fill(slices.Concat(first, second), Fill{Objects: []string{"card.added"}}))
	for card, want := range map[string]int{"c1": 0, "c2": 20} {
		c.want(card, "n", day, want)
		c.want(card, "added", day, want)
	}
}
