package backfill

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var unknownAmount = fmt.Sprintf("%q", strings.Repeat("9", api.MaxStringBytes+1))

// TestACorrectedRecordEndsItsOwnFlagAndNoOther sends bad records of every kind that has an ID and a key, and some of their corrections:
// before or after them, in either partition, by the live path, and more than once. Consumers restart and shards fail over meanwhile.
func TestACorrectedRecordEndsItsOwnFlagAndNoOther(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newStream(&world{cluster: newCluster(t, seed, codec.NewestRules, cards(devices))}, false, false)
			s.mayLose = true
			type truth struct{ n, spend, lackN, lackSpend int64 }
			truths, devicesLack := map[string]*truth{"c1": {}, "c2": {}, "c3": {}}, 0
			var corrections []func()
			for i := range 30 {
				p := payment{id: fmt.Sprint("p", i), time: s.now, card: fmt.Sprint("c", 1+s.random.IntN(3)), device: "d1", amount: int64(100 + i)}
				card, good, amount := truths[p.card], jsonOf(p), fmt.Sprint(`"amount":`, p.amount)
				send := func() {
					if s.chance(3) {
						s.live(p)
					} else {
						s.appendRecord(s.random.IntN(2), good, s.now)
					}
					s.catchUp()
				}
				bad := []string{
					strings.Replace(good, amount, `"amount":1.5`, 1), strings.Replace(good, fmt.Sprint(p.time), `"yesterday"`, 1),
					strings.Replace(good, fmt.Sprint(p.time), fmt.Sprint(p.time+hour), 1), strings.Replace(good, amount, `"amount":`+unknownAmount, 1),
				}
				kind := s.random.IntN(len(bad))
				isSaved, comesFirst := kind == 3, kind < 2 && s.chance(4)
				if comesFirst {
					send()
				}
				s.appendRecord(s.random.IntN(2), bad[kind], s.now)
				s.catchUp()
				lacksN := int64(1)
				if isSaved {
					lacksN, card.n = 0, card.n+1
				}
				card.lackN, card.lackSpend, devicesLack = card.lackN+lacksN, card.lackSpend+1, devicesLack+int(lacksN)
				corrected := func() {
					card.n, card.spend = card.n+lacksN, card.spend+p.amount
					card.lackN, card.lackSpend, devicesLack = card.lackN-lacksN, card.lackSpend-1, devicesLack-int(lacksN)
				}
				if comesFirst {
					corrected()
				} else if p.card != "c3" || s.chance(2) {
					corrections = append(corrections, func() { send(); send(); corrected() })
				}
				for len(corrections) > 0 && (s.chance(2) || i == 29) {
					n := s.random.IntN(len(corrections))
					corrections[n]()
					corrections = append(corrections[:n], corrections[n+1:]...)
				}
				s.failOver(s.random.IntN(len(s.copies)))
				s.passAndCatchUp(3 * second)
				spelt := func(value, lacks int64) string { return fmt.Sprint(value, strings.Repeat("?", int(min(lacks, 1)))) }
				for name, card := range truths {
					s.want(name, "n", day, spelt(card.n, card.lackN))
					s.want(name, "spend", day, spelt(card.spend, card.lackSpend))
				}
				if uses := s.ask(api.Question{Entity: "device", Key: "d1", Object: "uses", Window: api.Day}); uses.Complete != (devicesLack == 0) {
					t.Fatalf("the device lacks %d events, and its answer is %+v", devicesLack, uses)
				}
			}
		})
	}
}

func TestOnlyWhatWasUnknownCanBeCorrected(t *testing.T) {
	const more = "      shops: {distinct: {of: shop}, keep: 24h, bucket: 1m}\n" +
		"      mean: {counter: {mean: amount}, keep: 24h, bucket: 1m}\n" +
		"      last: {sequence: {fields: [amount], limit: 5}, keep: 24h}\n" +
		"      long: {sequence: {fields: [amount], limit: 5000}, keep: 24h}"
	for shop, want := range map[string][]string{"s1": {"1", "7", "7"}, "s2": {"1?", "0?", "none?"}} {
		s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, cards(more))}, false, false)
		s.mayLose = true
		p := payment{id: "p", time: s.now, card: "c1", shop: "s1", amount: 7}
		s.appendRecord(0, strings.Replace(jsonOf(p), `"amount":7`, `"amount":`+unknownAmount, 1), s.now)
		s.passAndCatchUp(2 * minute)
		if spend := s.ask(api.Question{Entity: "card", Key: "c1", Object: "spend", Window: api.Day}); spend.Cause() !=
			(api.Cause{Code: "bad_field", Source: "card.spend", From: codec.TimeOrOpen(p.time), Until: codec.TimeOrOpen(p.time + 1)}) {
			t.Errorf("the cause is %+v", spend.Cause())
		}
		p.shop, p.time = shop, s.now
		for shard := range s.copies {
			s.failOver(shard)
		}
		s.appendRecord(0, jsonOf(p), s.now)
		s.appendRecord(1, jsonOf(p), s.now)
		s.catchUp()
		if s.deadLettered[jsonOf(p)] != (shop == "s2") {
			t.Errorf("with the shop %s, the dead letters are %v", shop, s.deadLettered)
		}
		for i, object := range []string{"n", "spend", "mean"} {
			s.want("c1", object, day, want[i])
		}
		if shop == "s1" {
			s.want("c1", "spend", second, 0) // it counts at the first record's time
		}
		for object, isCompleted := range map[string]bool{"last": shop == "s1", "long": false} {
			got := s.ask(api.Question{Entity: "card", Key: "c1", Object: object, Last: 5})
			items := slices.Collect(got.Items.All())
			if got.Complete != isCompleted || len(items) != 1 || (items[0].Get("amount").Int() == 7) != isCompleted {
				t.Errorf("with the shop %s, %s has %v, and the cause %+v", shop, object, items, got.Cause())
			}
		}
	}
}

func TestAnImportOfTheCorrectedRecordEndsItsFlag(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	p := payment{id: "p", time: s.now, card: "c1"}
	s.appendInvalid(p)
	s.catchUp()
	s.passAndCatchUp(hour)
	s.want("c1", "n", day, "0?")
	s.cluster.load([]payment{p}, Import{})
	s.want("c1", "n", day, 1)
	if gaps := s.copies[s.codec.Shards()-1][0].Gaps(s.now); len(gaps) > 0 {
		t.Errorf("a shard lists %+v", gaps)
	}
}

func TestAnInvalidUpdateIsFlaggedAlthoughItsRowHasHadItsID(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping.Flatten, s.mapping.Changes, s.mapping.IDFrom = []string{"after"}, []string{"insert", "update"}, []string{"after.id", "after.shop"}
	row := func(shop, amount string) string {
		return fmt.Sprintf(`{"id":"p","time":%d,"card":"c1","shop":%q,"amount":%s}`, s.now, shop, amount)
	}
	s.appendRecord(0, `{"op":"c","after":`+row("a", "1")+"}", s.now)
	s.appendRecord(0, `{"op":"u","before":`+row("a", "1")+`,"after":`+row("b", "1")+"}", s.now)
	s.catchUp()
	s.want("c1", "n", day, 2)
	s.appendRecord(0, `{"op":"u","before":`+row("b", "1")+`,"after":`+row("a", "1.5")+"}", s.now)
	s.catchUp()
	s.want("c1", "n", day, "2?")
}
