package backfill

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// In onlySets, nothing but sets holds a shop. With a tenant, the field amount is its number.
const onlySets = `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  shop: {key: [TENANT shop], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
  card:
    key: [TENANT card]
    objects:
      shops: {distinct: {of: shop}, keep: 24h, bucket: 1m, store: STORE}
      known: {distinct: {of: shop, first_seen: true}, keep: 24h, bucket: 1m, store: STORE}
`

// setWorld is a cluster with a model of its sets.
type setWorld struct {
	*cluster
	tenant  []string
	events  []payment
	sent    int
	cutoffs map[string]int64 // by shop
}

func eachSetWorld(t *testing.T, test func(w *setWorld)) {
	for _, store := range []string{"memory", "disk"} {
		for field, tenant := range map[string][]string{"": nil, "amount,": {"7"}} {
			t.Run(field+store, func(t *testing.T) {
				t.Parallel()
				text := strings.NewReplacer("TENANT", field, "STORE", store).Replace(onlySets)
				test(&setWorld{cluster: newCluster(t, 1, codec.NewestRules, text), tenant: tenant, cutoffs: map[string]int64{}})
			})
		}
	}
}

func (w *setWorld) keyOf(name string) []string { return append(slices.Clone(w.tenant), name) }

// happen adds an event to the model.
func (w *setWorld) happen(card, shop string, at int64) payment {
	w.sent++
	p := payment{id: fmt.Sprint("p", w.sent), time: at, card: card, shop: shop, amount: 7}
	w.events = append(w.events, p)
	return p
}

func (w *setWorld) eraseShop(shop string) {
	request := requestOf("shop", w.keyOf(shop)...)
	request.Now = true
	w.cutoffs[shop] = w.eraseBy(request).Results[0].Time
}

// askMember gives a time as the answer's Value.
func (w *setWorld) askMember(card, set, shop string, seen api.Seen) api.Answer {
	answer := w.ask(api.Question{Entity: "card", KeyParts: w.keyOf(card), Object: set, Window: 20 * time.Hour, Member: api.StringValue(shop), Seen: seen})
	if !answer.Time.IsZero() {
		answer.Value = answer.Time.UnixMilli()
	}
	return answer
}

// wantModel wants a card's sets to count all of its shops, and to show only a shop's sightings since its erasure.
func (w *setWorld) wantModel(card, shop string) {
	w.t.Helper()
	var times []int64
	shops := map[string]bool{}
	for _, p := range w.events {
		if p.card == card {
			shops[p.shop] = true
		}
		if p.card == card && p.shop == shop && p.time > w.cutoffs[shop] {
			times = append(times, p.time)
		}
	}
	var first, last int64
	if len(times) > 0 {
		first, last = slices.Min(times), slices.Max(times)
	}
	want := func(what string, got api.Answer, value int64) {
		w.t.Helper()
		if got.Value != value || !got.Complete {
			w.t.Fatalf("%s of %s and %s is %d (%s), want %d; the cutoff is %d", what, card, shop, got.Value, got.Reason, value, w.cutoffs[shop])
		}
	}
	for set, unit := range map[string]int64{"shops": minute, "known": 1} {
		want(set, w.ask(api.Question{Entity: "card", KeyParts: w.keyOf(card), Object: set, Window: 20 * time.Hour}), int64(len(shops)))
		want(set+".member", w.askMember(card, set, shop, ""), int64(min(len(times), 1)))
		want(set+".last", w.askMember(card, set, shop, api.SeenLast), last-last%unit)
	}
	want("known.first", w.askMember(card, "known", shop, api.SeenFirst), first)
}

// repairBy has the model's events replace a period's.
func (w *setWorld) repairBy(p codec.Period) {
	w.t.Helper()
	w.pass(7 * minute)
	_, err := w.jobOn(csvOf(w.events), Options{Force: true}).Repair(w.t.Context(), repairOf(p))
	w.must(err)
}

func (w *setWorld) allSoFar() codec.Period {
	return codec.Period{To: w.now - w.now%minute + minute}
}

func TestNoQuestionFindsAnErasedMemberOnceTheBlocklistHasEvictedIt(t *testing.T) {
	eachSetWorld(t, func(w *setWorld) {
		for i := range 3000 { // so that the search takes several pages
			w.happen("large", fmt.Sprint("s", i), noon-minute)
		}
		w.happen("large", "gone", noon)
		w.happen("small", "gone", noon-minute)
		for events := range slices.Chunk(w.events, 500) {
			w.live(events...)
		}
		for _, copies := range w.copies {
			w.merge(copies[0], true)
		}
		w.wantModel("large", "gone")
		w.eraseShop("gone")
		for _, step := range []func(){func() {}, w.evictErasures, w.failOverAll, func() { w.repairBy(w.allSoFar()) }} {
			step()
			w.wantModel("large", "gone")
			w.wantModel("large", "s1")
			w.wantModel("small", "gone")
		}
	})
}

func TestHistoryBringsNoErasedMemberBack(t *testing.T) {
	t.Parallel()
	for name, bring := range map[string]func(*setWorld, payment){
		"import": func(w *setWorld, p payment) { w.load([]payment{p}, Import{}) },
		"chunk":  func(w *setWorld, p payment) { w.chunk(api.Import{Job: "j"}, p) },
		"repair": func(w *setWorld, _ payment) { w.repairBy(w.allSoFar()) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSetWorld(t, func(w *setWorld) {
				w.eraseShop("gone")
				w.evictErasures()
				bring(w, w.happen("c", "gone", noon-hour))
				w.wantModel("c", "gone")
				w.evictErasures()
				w.wantModel("c", "gone")
			})
		})
	}
}

func TestAMemberThatReturnsCountsOnceAndShowsOnlyItsLaterSightings(t *testing.T) {
	eachSetWorld(t, func(w *setWorld) {
		random := rand.New(rand.NewPCG(1, 2))
		for step := 1; step <= 400; step++ {
			card, shop := fmt.Sprint("c", random.IntN(3)), fmt.Sprint("s", random.IntN(3))
			switch n := random.IntN(10); {
			case step%150 == 0:
				w.evictErasures()
			case step%70 == 0:
				w.repairBy(w.allSoFar())
			case step%40 == 0:
				w.failOverAll()
			case n == 0:
				w.eraseShop(shop)
			case n < 4:
				w.pass(random.Int64N(30 * second))
			default:
				w.live(w.happen(card, shop, w.now-random.Int64N(20*second)))
			}
			for i := range 9 {
				w.wantModel(fmt.Sprint("c", i/3), fmt.Sprint("s", i%3))
			}
		}
	})
}

func TestARepairThatRemovesAMembersReturnMovesItsFirstSighting(t *testing.T) {
	eachSetWorld(t, func(w *setWorld) {
		w.live(w.happen("c", "gone", noon-minute))
		w.eraseShop("gone")
		for range 3 {
			w.pass(2 * minute)
			w.live(w.happen("c", "gone", w.now))
		}
		w.events = slices.Delete(w.events, 1, 2)
		w.pass(7 * minute)
		_, err := w.jobOn(csvOf(w.events), Options{Force: true}).Repair(w.t.Context(), repairOf(codec.Period{From: noon + minute, To: noon + 3*minute}))
		if !strings.Contains(fmt.Sprint(err), "may have displaced true ones") {
			w.t.Fatalf("the repair ended with %v", err)
		}
		if first := w.askMember("c", "known", "gone", api.SeenFirst); first.Complete || first.Value < w.events[1].time {
			w.t.Fatalf("after a repair that can't know the next sighting, the first is %+v", first)
		}
		w.repairBy(w.allSoFar())
		w.wantModel("c", "gone")
	})
}

func TestARepeatFlagsAReturnThatCameBeforeItUntilARepair(t *testing.T) {
	eachSetWorld(t, func(w *setWorld) {
		w.live(w.happen("c", "gone", noon), w.happen("other", "gone", noon-minute))
		w.cutoffs["gone"] = noon + 100 // of an erasure that a restore has undone
		for range 2 {
			w.pass(second)
			w.live(w.happen("c", "gone", w.now))
		}
		w.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: w.keyOf("gone"), AsOf: w.cutoffs["gone"]}}})
		w.wantModel("other", "gone")
		first, member := w.askMember("c", "known", "gone", api.SeenFirst), w.askMember("c", "shops", "gone", "")
		if first.Complete || first.Value <= w.cutoffs["gone"] || member.Complete {
			w.t.Fatalf("the first sighting is %+v, and the membership %+v", first, member)
		}
		w.repairBy(w.allSoFar())
		w.wantModel("c", "gone")
	})
}

func TestARestoreOfALaterBackupFindsNoErasedMember(t *testing.T) {
	eachSetWorld(t, func(w *setWorld) {
		w.live(w.happen("c", "gone", noon), w.happen("c", "kept", noon))
		w.eraseShop("gone")
		w.evictErasures()
		w.restore(w.backUp())
		for _, set := range []string{"shops", "known"} {
			if gone, kept := w.askMember("c", set, "gone", ""), w.askMember("c", set, "kept", ""); gone.Value != 0 || kept.Value != 1 {
				w.t.Errorf("%s gives %d for the erased shop, and %d for the other", set, gone.Value, kept.Value)
			}
		}
	})
}
