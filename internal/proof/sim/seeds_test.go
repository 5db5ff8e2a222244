package sim

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds      = flag.Uint64("seeds", defaultSeeds, "how many seeds TestSeeds runs")
	firstSeed  = flag.Uint64("first", 1, "the first of those seeds")
	stories    = flag.Uint64("story-seeds", storySeeds, "how many seeds each scripted test runs")
	firstStory = flag.Uint64("first-story", 0, "the first of those seeds")
	replay     = flag.Uint64("seed", 0, "a seed for TestReplay to trace")
	failures   = flag.Int("failures", 5, "how many failed seeds TestSeeds reports before it stops")
	traceFlag  = flag.Bool("steps", false, "print every step of the scripted tests")
)

func TestSeeds(t *testing.T) { runSeeds(t, *firstSeed, *seeds) }

func TestSeedsWithDatagrams(t *testing.T) { runSeeds(t, FirstDatagramSeed+*firstSeed, *seeds/2) }

func TestSeedsWithRealClients(t *testing.T) { runSeeds(t, FirstRealClientsSeed+*firstSeed, *seeds/2) }

func TestSeedsOnDisk(t *testing.T) {
	for _, kind := range []uint64{0, FirstDatagramSeed, FirstRealClientsSeed} {
		runSeeds(t, FirstDiskSeed+kind+*firstSeed, *seeds/6)
	}
}

func TestSeedsWithLongLoads(t *testing.T) {
	for _, kind := range []uint64{0, FirstRealClientsSeed, FirstDiskSeed} {
		runSeeds(t, FirstLongLoadSeed+kind+*firstSeed, *seeds/12)
	}
}

func runSeeds(t *testing.T, first, count uint64) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow")
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // the heap is tiny and all garbage
	var (
		next, failed atomic.Uint64
		workers      sync.WaitGroup
		mu           sync.Mutex
		total        = Stats{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1) - 1; n < count && failed.Load() < uint64(*failures); n = next.Add(1) - 1 {
				stats, err := Run(first+n, nil)
				if err != nil {
					failed.Add(1)
					t.Errorf("%v\n\tgo test ./internal/proof/sim -run Replay -seed %d -v", err, first+n)
				}
				mu.Lock()
				total["seeds"]++
				for name, count := range stats {
					total[name] += count
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	var report strings.Builder
	for _, name := range slices.Sorted(maps.Keys(total)) {
		fmt.Fprintf(&report, "\n%12d %s", total[name], name)
	}
	t.Log(report.String())
}

func TestReplay(t *testing.T) {
	if *replay == 0 {
		t.Skip("give a seed with -seed")
	}
	if _, err := Run(*replay, os.Stdout); err != nil {
		t.Fatal(err)
	}
}

func TestSeedReplaysAlike(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := uint64(1); seed <= 2*storySeeds; seed++ {
		first, second := sha256.New(), sha256.New()
		_, firstErr := Run(seed, first)
		traced, secondErr := Run(seed, second)
		silent, silentErr := Run(seed, nil)
		if !slices.Equal(first.Sum(nil), second.Sum(nil)) || !maps.Equal(traced, silent) {
			t.Errorf("seed %d ran in two ways (%v)", seed, errors.Join(firstErr, secondErr, silentErr))
		}
	}
}
