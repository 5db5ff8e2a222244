package backfill

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func randomUpdates(random *rand.Rand, count int, times int64) (updates []update) {
	for range count {
		time, key := noon+random.Int64N(times), []byte{1, byte(random.IntN(5))}
		updates = append(updates, update{codec.AppendProbe(nil, time, key, [codec.IDBytes]byte{}), time, uint32(random.IntN(count))})
	}
	return updates
}

func TestUpdatesAreSortedByTimeThenRowThenKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, times := range []int64{1, 20, day, 1 << 60} {
		updates := randomUpdates(random, 300, times)
		want := slices.SortedFunc(slices.Values(updates), compareByTime)
		if sortByTime(updates); slices.CompareFunc(updates, want, compareByTime) != 0 {
			t.Errorf("updates of %d times are out of order", times)
		}
	}
}

func TestGroupedUpdatesKeepEachEntitysOrder(t *testing.T) {
	updates := randomUpdates(rand.New(rand.NewPCG(1, 2)), 300, hour)
	sortByTime(updates)
	groupByEntity(updates)
	groups := 1
	for i := 1; i < len(updates); i++ {
		if !slices.Equal(updates[i-1].key(), updates[i].key()) {
			groups++
		} else if compareByTime(updates[i-1], updates[i]) > 0 {
			t.Fatalf("update %d is earlier than the one before it", i)
		}
	}
	if groups != 5 {
		t.Errorf("5 entities are in %d groups", groups)
	}
}
