package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

func largeShopRig(t testing.TB, groups int) *rig {
	return firstRig(t, strings.Replace(shopsSchema, "by: card}", fmt.Sprintf("by: card, max_members: %d}", groups), 1))
}

// salesTo returns a sale to each of so many cards, all at one time.
func (r *rig) salesTo(count int, card func(i int) int) (sales []api.Event) {
	for i := range count {
		sales = append(sales, sale(fmt.Sprint(r.index, "-", i), r.now, fmt.Sprint(card(i)), "FR", 1))
	}
	return sales
}

func TestABatchReadsALargeCountersGroupsOnlyAFewTimes(t *testing.T) {
	const groups = 10_000
	r := largeShopRig(t, groups)
	for _, batch := range []struct {
		name string
		card func(i int) int
	}{
		{"new groups", func(i int) int { return i }},
		{"the coldest groups", func(i int) int { return i }},
		{"scattered groups", func(i int) int { return i * 7919 % groups }},
		{"groups that find no room", func(i int) int { return groups + i }},
	} {
		before := r.applier.indexes.groupsRead
		r.must(r.live(r.salesTo(api.MaxEvents, batch.card)...))
		if read := (r.applier.indexes.groupsRead - before) / api.MaxEvents; read > groups/50 {
			t.Errorf("for %s, each update has read %d groups", batch.name, read)
		}
	}
	r.wantValues("cards", sale("own", r.now, "c", "FR", 1), nil, "30000+")
}

// An entry with one update builds no index.
func TestIndexedGroupsEqualThoseThatAreSearched(t *testing.T) {
	for seed := range uint64(4) {
		random, together, apart := rand.New(rand.NewPCG(seed, 61)), largeShopRig(t, 600), largeShopRig(t, 600)
		for round := range 12 {
			passed, cards := random.Int64N(12*day), 300+random.IntN(900)
			together.pass(passed)
			apart.pass(passed)
			sales := together.salesTo(800, func(int) int { return random.IntN(cards) })
			for i := range sales {
				sales[i] = sale(sales[i].ID, together.now-random.Int64N(1+int64(round%3)*2000), sales[i].Fields[1].Value.String(), "FR", 1)
				apart.must(apart.live(sales[i]))
			}
			together.must(together.live(sales...))
			ask := question("shop", "s", "cards", 30*day)
			if got, want := show(together.ask(ask)), show(apart.ask(ask)); got != want {
				t.Fatalf("seed %d, round %d: the batch has left\n%.300s\nand its single updates\n%.300s", seed, round, got, want)
			}
		}
		if indexed, searched := together.applier.indexes.groupsRead, apart.applier.indexes.groupsRead; indexed > searched/2 {
			t.Errorf("the batches have read %d groups, and the single updates %d", indexed, searched)
		}
	}
}

// BenchmarkBurstsOfNewGroups measures one update of a full counter, in entries of several sizes.
func BenchmarkBurstsOfNewGroups(b *testing.B) {
	const groups = 10_000
	for _, updates := range []int{1, 4, 240, api.MaxEvents} {
		b.Run(fmt.Sprint(updates), func(b *testing.B) {
			r := largeShopRig(b, groups)
			r.must(r.live(r.salesTo(groups, func(i int) int { return i })...))
			for b.Loop() {
				b.StopTimer()
				batch := r.live(r.salesTo(updates, func(i int) int { return groups + i })...)
				b.StartTimer()
				r.must(batch)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*updates), "ns/update")
		})
	}
}
