package pressure

import "testing"

func TestOnlyASnapshotThatMayEndAShortageUsesTheReserve(t *testing.T) {
	const budget = 8 << 30
	start := ReserveStart(budget)
	small, usual, huge := Snapshot{Rows: 1000, Bytes: 1 << 20}, Snapshot{21e6, 20e6, 2 << 30}, Snapshot{100e6, 20e6, 8 << 30}
	for used, want := range map[int64][3]bool{start: {true, true, false}, start + 400<<20: {true, false, false}, budget - 1: {true, false, false}, budget: {}} {
		for i, s := range []Snapshot{small, usual, huge} {
			if got := s.MayUseReserve(None.Next(used, budget), used, budget); got != want[i] {
				t.Errorf("at %d bytes, %+v may use the reserve: %v", used, s, got)
			}
		}
	}
}

func TestANodeRefusesExactlyFromTheUseThatItReports(t *testing.T) {
	for _, budget := range []int64{4 << 20, 64 << 20, 200 << 20, 8 << 30} {
		for was := None; was <= Full; was++ {
			if from := was.RefusesFrom(budget); was.Next(from-1, budget) != None || was.Next(from, budget) == None {
				t.Errorf("a node of %d bytes at level %d reports %d", budget, was, from)
			}
		}
	}
}
