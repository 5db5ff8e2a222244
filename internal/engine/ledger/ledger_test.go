package ledger

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The releases sort, and copies of two versions must merge the same spans.
func TestSelectingAgreesWithSorting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		values, distinct := make([]float64, 1+random.IntN(maxSpans)), 1+random.IntN(300)
		for i := range values {
			values[i] = float64(random.IntN(distinct)) / 7
			if random.IntN(distinct) == 1 {
				values[i] = math.Inf(1)
			}
		}
		sorted, n := slices.Sorted(slices.Values(values)), random.IntN(len(values))
		if got := nthSmallest(values, n); got != sorted[n] {
			t.Fatalf("value %d of %v is given as %v", n, sorted, got)
		}
	}
}

func TestAGuessNeverChangesWhatASearchFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	const period = 400 * SpanMillis
	var l Ledger
	for range 2000 {
		l.SpanFor(random.Int64N(period), uint32(random.IntN(2)), period, Edges{})
		near := l.at(random.IntN(l.count))
		for _, time := range []int64{near.First - 1, near.First, near.Last, near.Last + 1} {
			for guess := range maxSpans {
				if got, want := l.searchAfter(guess, time), l.search(time); got != want {
					t.Fatalf("with the guess %d, time %d is at span %d, want %d", guess, time, got, want)
				}
			}
		}
	}
}
