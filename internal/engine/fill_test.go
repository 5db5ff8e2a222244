package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// A counter is dropped, added, resized and filled at random, amid live and imported events. It must never count more
// than happened, nor less when it says that it is complete.
func TestFillingNeverDoublesOrFallsShort(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := *firstSeed; seed < *firstSeed+3**seeds; seed++ {
		random, r := rand.New(rand.NewPCG(seed, 2)), newRig(t, counters("other 1h"))
		var (
			history        []api.Event
			keep           int64
			completeChecks int
		)
		for step := range 400 {
			r.pass(random.Int64N(1 << random.IntN(19)))
			switch n := random.IntN(20); {
			case n < 10:
				first, spread := len(history), []int64{5 * minute, 3 * hour}[n/8]
				for range 1 + random.IntN(20) {
					history = append(history, hit(fmt.Sprint(len(history)), r.now+minute-random.Int64N(spread)))
				}
				if n < 8 {
					r.must(r.live(history[first:]...))
				} else {
					r.must(r.chunk(api.Import{Job: fmt.Sprint(step), UniqueIDs: n == 8, Events: history[first:]}))
				}
			case n == 10:
				keep = 0
				r.evolve(counters("other 1h"))
			case n < 14:
				keep = []int64{2 * minute, 20 * minute, 2 * hour}[random.IntN(3)]
				r.evolve(counters("other 1h", fmt.Sprintf("n %dms", keep)))
			case n < 17 && keep > 0 && len(history) > 0:
				part := history[random.IntN(len(history))*(n-14)/2:]
				r.apply(r.chunk(only(fmt.Sprint(step), "n", part...)))
				if n == 14 {
					r.markFilled(time.Time{}, "e.n")
				}
			case n == 17:
				r.restart()
			default:
				sweepAll(r.shard)
			}
			if keep == 0 {
				continue
			}
			answer, happened := r.ask(hits("n", min(keep, 1+random.Int64N(2*keep)))), int64(0)
			for _, e := range history {
				happened += int64(oneIf(!e.Time.Before(answer.From)))
			}
			completeChecks += int(oneIf(answer.Complete))
			if answer.Value > happened || (answer.Complete && answer.Value < happened) {
				t.Fatalf("seed %d, step %d: got %s of %d", seed, step, show(answer), happened)
			}
		}
		if completeChecks < 20 {
			t.Errorf("seed %d: only %d answers were complete", seed, completeChecks)
		}
	}
}
