package radix

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortEqualsAStableSortOfTheChosenBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		low := random.IntN(64)
		high, keys := low+random.IntN(65-low), make([]uint64, random.IntN(500))
		for i := range keys {
			keys[i] = random.Uint64()
		}
		chosen := func(key uint64) uint64 { return key >> low & (1<<(high-low) - 1) }
		want := slices.SortedStableFunc(slices.Values(keys), func(a, b uint64) int { return cmp.Compare(chosen(a), chosen(b)) })
		if Sort(keys, low, high); !slices.Equal(keys, want) {
			t.Fatalf("%d keys are out of order by bits %d to %d", len(keys), low, high)
		}
	}
}
