package bloom

import (
	"math/rand/v2"
	"testing"
)

func TestAFilterHasWhatWasAddedAndLittleElse(t *testing.T) {
	const added = 20_000
	var halves [2]Filter
	random := rand.New(rand.NewPCG(1, 2))
	for i := range added {
		halves[i%2].Add(random.Uint64())
	}
	var whole Filter
	whole.Merge(halves[0])
	whole.Merge(nil)
	whole.Merge(halves[1])

	random = rand.New(rand.NewPCG(1, 2))
	for range added {
		if hash := random.Uint64(); !whole.MayHave(hash) || Filter(nil).MayHave(hash) {
			t.Fatalf("%x is missing, or is in an empty filter", hash)
		}
	}
	mistakes := 0
	for range added {
		if whole.MayHave(random.Uint64()) {
			mistakes++
		}
	}
	if mistakes > added/150 {
		t.Errorf("%d of %d other hashes were taken for added ones", mistakes, added)
	}
}
