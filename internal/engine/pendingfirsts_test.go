package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func newShortKeepRig(t *testing.T) *rig {
	r := newRig(t, shortKeepSchema)
	r.must(codec.SetRules(codec.NewestRules))
	return r
}

// The shard's last entry is from just before the earlier event expires, and the read from just after.
func TestAPendingFirstSightingBridgesNoPause(t *testing.T) {
	expiresAt := noon + 3*minute
	earlier, later := shopEvent("s1", noon+59*second), shopEvent("s1", expiresAt)
	for name, wait := range map[string]func(*rig) *waitingEvents{
		"in order": func(r *rig) *waitingEvents { return r.wait(earlier, later) },
		"reversed": func(r *rig) *waitingEvents { return r.wait(later, earlier) },
		"the earlier was counted while it was live": func(r *rig) *waitingEvents {
			waiting := r.wait(earlier)
			if got, _ := waiting.ask(firstAtShop("s1"), earlier); got != fmt.Sprint(earlier.Time.UnixMilli()) {
				t.Errorf("before the pause has ended, the first sighting is %s", got)
			}
			waiting.add(later)
			return waiting
		},
		"the later is saved": func(r *rig) *waitingEvents {
			r.must(r.live(later))
			return r.wait(earlier)
		},
	} {
		r := newShortKeepRig(t)
		r.now = expiresAt - 1
		r.payAtShop("s2", r.now)
		waiting := wait(r)
		r.now = expiresAt
		if got, _ := waiting.ask(firstAtShop("s1"), later); got != fmt.Sprint(expiresAt) {
			t.Errorf("%s: the first sighting is %s, want %d", name, got, expiresAt)
		}
		closing := shopEvent("s1", noon+2*minute)
		waiting.add(closing)
		if got, _ := waiting.ask(firstAtShop("s1"), closing); !strings.HasSuffix(got, "+") && got != fmt.Sprint(earlier.Time.UnixMilli()) {
			t.Errorf("%s: once an event has closed the pause, the first sighting is %s", name, got)
		}
	}
}

func TestPendingFirstSightingsOfAShortKeepAreRightOrIncomplete(t *testing.T) {
	compareFirstSightings(t, 0)
}

func TestFirstSightingsBesideAFastClockAreRightOrIncomplete(t *testing.T) {
	compareFirstSightings(t, maxEarliness)
}

func TestTheDoubtOfABridgedPauseEndsWithItsRun(t *testing.T) {
	r := newShortKeepRig(t)
	ask := func() string {
		got, _ := r.wait().ask(firstAtShop("s1"), shopEvent("s2", r.now))
		return got
	}
	r.now = noon
	r.payAtShop("s1", noon)
	r.now = noon + 3*minute - second
	r.payAtShop("s1", noon+3*minute+second)
	if got := ask(); got != fmt.Sprint(noon, "+") {
		t.Errorf("across the pause, the first sighting is %s", got)
	}
	r.now = noon + 6*minute
	r.payAtShop("s1", r.now)
	if got := ask(); got != fmt.Sprint(r.now) {
		t.Errorf("in the next run, the first sighting is %s", got)
	}
}

// compareFirstSightings stamps some events up to so far ahead.
func compareFirstSightings(t *testing.T, ahead int64) {
	const keep, seeds, steps = 2 * minute, 40, 100
	complete := 0
	for seed := range uint64(seeds) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newShortKeepRig(t)
		waiting, unapplied, times := r.wait(), []api.Event{}, []int64{}
		for step := range steps {
			r.now += []int64{0, 100, 20 * second, 100 * second}[random.IntN(4)]
			own := shopEvent("s1", r.now-random.Int64N([]int64{second, 200 * second}[random.IntN(2)]))
			if ahead > 0 && random.IntN(3) == 0 {
				own = shopEvent("s1", r.now+random.Int64N(ahead))
			}
			waiting.add(own)
			unapplied, times = append(unapplied, own), append(times, own.Time.UnixMilli())
			if slices.ContainsFunc(unapplied, func(e api.Event) bool { return e.Time.UnixMilli() < r.now-maxLateness }) {
				t.Fatalf("seed %d, step %d: an event has waited until it is too late", seed, step)
			}
			want := "none"
			if slices.Max(times) >= (r.now-keep)/minute*minute {
				want = fmt.Sprint(firstSighting(times, keep))
			}
			if got, _ := waiting.ask(firstAtShop("s1"), own); got == want {
				complete++
			} else if !strings.HasSuffix(got, "+") {
				t.Fatalf("seed %d, step %d: the first sighting is %s, want %s", seed, step, got, want)
			}
			isUrgent := func(e api.Event) bool { return e.Time.UnixMilli() < r.now+100*second-maxLateness }
			for len(unapplied) > 0 && (slices.ContainsFunc(unapplied, isUrgent) || random.IntN(3) == 0) {
				r.apply(r.live(unapplied[0]))
				unapplied = unapplied[1:]
			}
		}
	}
	if complete < seeds*steps/10 {
		t.Errorf("only %d answers were complete, and so compared", complete)
	}
}
