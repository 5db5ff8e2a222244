package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

var claimSeeds = flag.Uint64("claimseeds", 100, "how many seeds TestClaimSetsAgreeWithAScan runs")

// Two sets share a pool, so each gets blocks that the other has written.
func TestClaimSetsAgreeWithAScan(t *testing.T) {
	pool := arena.NewPool()
	for seed := range *claimSeeds {
		random := rand.New(rand.NewPCG(seed, 0))
		sets, plain := [2]claimSet{{pool: pool}, {pool: pool}}, [2][]codec.Claim{}
		// With few bits, claims repeat, share buckets, and may be zero.
		mask, ever := random.Uint64()&random.Uint64()>>random.IntN(60), []codec.Claim{0}
		for range 60 {
			i := random.IntN(len(sets))
			switch set := &sets[i]; random.IntN(10) {
			case 0:
				set.clear()
				plain[i] = nil
			case 1:
				set.compact()
			case 2, 3, 4, 5:
				for range random.IntN(2 << random.IntN(14)) {
					claim := codec.Claim(random.Uint64() & mask)
					set.add(claim)
					plain[i], ever = append(plain[i], claim), append(ever, claim)
				}
			default:
				for range 8 {
					known := ever[len(ever)-1-random.IntN(len(ever))>>random.IntN(16)]
					for _, claim := range [...]codec.Claim{known, known ^ 1<<random.IntN(64)} {
						if got, want := set.contains(claim), slices.Contains(plain[i], claim); got != want {
							t.Fatalf("seed %d: contains(%#x) is %v among %d claims", seed, claim, got, set.len())
						}
					}
				}
			}
		}
		sets[0].clear()
		sets[1].clear()
		if pool.Used() != 0 {
			t.Fatalf("seed %d: %d bytes were never freed", seed, pool.Used())
		}
	}
}

func randomClaims(pool *arena.Pool, count int) *claimSet {
	set, random := &claimSet{pool: pool}, rand.New(rand.NewPCG(1, 2))
	for range count {
		set.add(codec.Claim(random.Uint64()))
	}
	return set
}

func TestASearchComparesFewClaims(t *testing.T) {
	set := randomClaims(arena.NewPool(), maxClaims)
	set.updateIndex()
	for bucket := range set.heads.Len() {
		length := 0
		for at := *set.heads.At(set.pool, bucket); at != 0; at = *set.links.At(set.pool, int(at-1)) {
			length++
		}
		if length > 8*maxChain {
			t.Fatalf("a search compares %d claims", length)
		}
	}
}

func TestOnlyManySearchesBuildTheIndex(t *testing.T) {
	set := randomClaims(arena.NewPool(), maxClaims)
	for i := range 1000 {
		set.contains(*set.claims.At(set.pool, maxClaims-1-i))
	}
	for absent := range codec.Claim(3) {
		set.contains(absent)
	}
	if set.links.Len() != 0 {
		t.Error("the searches of a failover built the index")
	}
	for absent := range codec.Claim(scansPerIndex) {
		set.contains(absent)
	}
	if set.links.Len() != maxClaims {
		t.Error("searches go on scanning")
	}
}

func TestAQuietShardsClaimsPinNoMemory(t *testing.T) {
	pool := arena.NewPool()
	var busy, quiet []*claimSet
	for range 16 {
		busy, quiet = append(busy, randomClaims(pool, 8192)), append(quiet, randomClaims(pool, 1))
	}
	for _, set := range busy {
		set.clear()
	}
	scattered := pool.Used()
	for _, set := range quiet {
		set.compact()
	}
	if pool.Used() > scattered/8 {
		t.Fatalf("compacting left %d of %d bytes", pool.Used(), scattered)
	}
}

func BenchmarkFirstSearch(b *testing.B) {
	for _, count := range []int{12_000, maxClaims} {
		b.Run(fmt.Sprint("claims=", count), func(b *testing.B) {
			set := randomClaims(arena.NewPool(), count)
			b.ReportAllocs()
			for b.Loop() {
				set.clearIndex()
				set.contains(1)
			}
		})
	}
}
