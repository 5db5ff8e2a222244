package flow

import (
	"math"
	"testing"
	"time"
)

// pacedWork runs pieces of 100 µs on one goroutine, as fast as its pace allows.
type pacedWork struct {
	pace   BulkPace
	now    Instant
	checks CheckDelays
}

// run makes an answer late after each paceInterval in which the work has had more than the spare share. It returns the work's share
// of the time, and the share of those intervals.
func (w *pacedWork) run(length time.Duration, spare float64) (share, lateShare float64) {
	const piece = 100 * time.Microsecond
	var worked, inInterval time.Duration
	late, intervalEnd := w.checks.Late, w.now+paceInterval
	for end := w.now + length; w.now < end; worked, inInterval = worked+piece, inInterval+piece {
		w.now += piece
		if w.now = max(w.now, w.pace.Spend(w.now, piece, w.checks)); w.now >= intervalEnd {
			if float64(inInterval) > spare*float64(paceInterval) {
				w.checks.Late++
			}
			intervalEnd, inInterval = intervalEnd+paceInterval, 0
		}
	}
	return worked.Seconds() / length.Seconds(), float64(w.checks.Late-late) * paceInterval.Seconds() / length.Seconds()
}

func newPacedWork(hasChecks bool) *pacedWork {
	return &pacedWork{pace: BulkPace{Floor: MoveShare}, now: time.Minute, checks: CheckDelays{HasChecks: hasChecks}}
}

func TestBulkWorkTakesMostOfWhatChecksCanSpareAndSeldomMore(t *testing.T) {
	for _, spare := range []float64{0.2, 0.5, 0.8} {
		w := newPacedWork(true)
		w.run(3*time.Second, spare)
		if share, late := w.run(10*time.Second, spare); share < spare/2 || share > spare || late > 0.03 {
			t.Errorf("checks could spare %v; the work got %.3f, and %.1f%% of the intervals had a late answer", spare, share, 100*late)
		}
	}
}

func TestBulkWorkKeepsItsFloorHoweverLateChecksAre(t *testing.T) {
	if share, _ := newPacedWork(true).run(10*time.Second, 0); math.Abs(share-MoveShare) > 0.002 {
		t.Errorf("the work got %.3f", share)
	}
}

func TestBulkWorkIsNotPacedWithoutChecks(t *testing.T) {
	if share, _ := newPacedWork(false).run(time.Second, 0); share < 0.999 {
		t.Errorf("the work got %.3f", share)
	}
}

func TestBulkWorkThatChecksJoinSlowsDownOnlyIfTheyAreLate(t *testing.T) {
	for spare, want := range map[float64][2]float64{2: {0.99, 1.01}, 0: {0, 0.1}} {
		w := newPacedWork(false)
		w.run(time.Second, 2)
		w.checks.HasChecks = true
		if share, _ := w.run(time.Second, spare); share < want[0] || share > want[1] {
			t.Errorf("checks could spare %v, and the work got %.3f", spare, share)
		}
	}
}

func TestBulkWorkBeginsNearItsFloorAfterARestOrATrickle(t *testing.T) {
	rested, trickled := newPacedWork(true), newPacedWork(true)
	if rested.run(5*time.Second, 2); rested.pace.share < 0.9 {
		t.Fatalf("beside prompt checks, the work's share grew to only %.3f", rested.pace.share)
	}
	rested.now += 2 * DecayTime
	for range 1000 {
		trickled.now += paceInterval
		trickled.pace.Spend(trickled.now, BulkPiece, trickled.checks)
	}
	for name, w := range map[string]*pacedWork{"rest": rested, "trickle": trickled} {
		if share, _ := w.run(100*time.Millisecond, 2); share > 1.5*MoveShare {
			t.Errorf("after a %s, the work began with %.3f", name, share)
		}
	}
}
