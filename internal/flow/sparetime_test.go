package flow

import (
	"math"
	"testing"
	"time"
)

func TestBulkWorkKeepsAProcessWithinItsCores(t *testing.T) {
	const step = 500 * time.Microsecond
	for _, c := range []struct {
		cores               int
		loops, bulk, wanted float64 // in cores
	}{
		{1, 0, 1, 0.95}, {1, 0.6, 4, 0.35}, {2, 1.2, 4, 0.7}, {2, 2, 4, 0}, {8, 1, 4, 4},
	} {
		var s SpareTime
		var used, byBulk time.Duration
		for now := time.Minute; now < time.Minute+10*time.Second; now += step {
			s.Measure(now, used+byBulk, c.cores)
			if used += time.Duration(c.loops * float64(step)); !s.IsShort() {
				byBulk += time.Duration(c.bulk * float64(step))
			}
		}
		if got := byBulk.Seconds() / 10; math.Abs(got-c.wanted) > 0.01 {
			t.Errorf("%+v: bulk work got %.3f cores", c, got)
		}
	}
}

// shareOfBulkWork runs pieces of 100 µs for ten seconds. Each time that one gives way, it loses the core for so long.
func shareOfBulkWork(f BulkFloor, lose func(piece int) time.Duration) (share float64, insisted int) {
	const piece = 100 * time.Microsecond
	var worked, all time.Duration
	for i := 0; all < 10*time.Second; i++ {
		if worked, all = worked+piece, all+piece; f.Worked(piece) {
			f.GaveWay(lose(i))
			all += lose(i)
		} else {
			insisted++
		}
	}
	return worked.Seconds() / all.Seconds(), insisted
}

func TestBulkWorkGetsItsShareOfAFullCore(t *testing.T) {
	for _, owed := range []float64{MoveShare, BulkShare, UpkeepShare} {
		if share, _ := shareOfBulkWork(BulkFloor{Share: owed}, func(int) time.Duration { return 3 * time.Millisecond }); math.Abs(share-owed) > 0.01 {
			t.Errorf("work that is owed %v of the time got %.3f", owed, share)
		}
	}
}

func TestBulkWorkAlwaysGivesWayToBurstsOfChecks(t *testing.T) {
	burstInEachHundred := func(piece int) time.Duration { return time.Duration(piece%100/99) * 20 * time.Millisecond }
	if _, insisted := shareOfBulkWork(BulkFloor{Share: BulkShare}, burstInEachHundred); insisted > 0 {
		t.Errorf("%d pieces didn't give way", insisted)
	}
}
