package engine

import (
	"math/rand/v2"
	"testing"
)

func TestAFlatMapAgreesWithAMap(t *testing.T) {
	const keys = 100
	random := rand.New(rand.NewPCG(1, 2))
	keyOf := func(n int) flatKey { return flatKey{uint64(n / 2), uint16(n % 2)} }
	var flat flatMap[int]
	plain := map[int]int{}
	for step := range 20_000 {
		switch key, choice := random.IntN(keys), random.IntN(500); {
		case choice == 0:
			flat.clear()
			clear(plain)
		case choice == 1:
			flat.free()
			clear(plain)
		case choice < 175:
			flat.remove(keyOf(key))
			delete(plain, key)
		default:
			flat.set(keyOf(key), step)
			plain[key] = step
		}
		for key := range keys {
			want, has := plain[key]
			if got, found := flat.get(keyOf(key)); got != want || found != has {
				t.Fatalf("after step %d, key %d gives %d, %v; want %d, %v", step, key, got, found, want, has)
			}
		}
	}
}
