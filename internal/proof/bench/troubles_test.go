package bench

import (
	"fmt"
	"slices"
	"testing"
)

func TestASeedFixesTheOrderAndTheVictims(t *testing.T) {
	describe := func(s schedule) (all []string) {
		for _, trouble := range s {
			all = append(all, fmt.Sprint(trouble.name, trouble.seat, trouble.random.Uint64()))
		}
		return all
	}
	firsts, killed := map[string]bool{}, map[int]bool{}
	for seed := range uint64(200) {
		s := drawSchedule(seed, smallNodes)
		if a, b := describe(s), describe(drawSchedule(seed, smallNodes)); !slices.Equal(a, b) {
			t.Fatalf("seed %d drew %v, and then %v", seed, a, b)
		}
		names := []string{noTrouble}
		for _, trouble := range s {
			names = append(names, trouble.name)
		}
		if slices.Sort(names); !slices.Equal(names, slices.Sorted(slices.Values(troubleNames()))) {
			t.Fatalf("seed %d has the troubles %v", seed, names)
		}
		firsts[s[0].name], killed[s.victimOf("kill")] = true, true
	}
	if len(firsts) != len(troubles()) || len(killed) != smallNodes {
		t.Errorf("only %v ever came first, and only %v were killed", firsts, killed)
	}
}

func TestTheLostZoneHasAThirdOfTheCallersButNotTheJudge(t *testing.T) {
	const workers = 6
	for seed := range uint64(50) {
		s := drawSchedule(seed, sliceNodes)
		site := site{zones: zonesOfHosts(s, sliceNodes, workers), nodes: sliceNodes + 1}
		lost := s.victimOf(lostZone) % zones
		var lostWorkers []int
		for worker := range workers {
			if site.zones[site.hostOfWorker(worker)] == lost {
				lostWorkers = append(lostWorkers, worker)
			}
		}
		if len(lostWorkers) != workers/zones || lostWorkers[0] == 0 || site.zones[0] == lost {
			t.Errorf("seed %d loses zone %d, with the workers %v, of %v", seed, lost, lostWorkers, site.zones)
		}
		if joins, leaves := site.zones[site.hostOfNode(sliceNodes)], site.zones[site.hostOfNode(s.victimOf(growth))]; joins != leaves {
			t.Errorf("seed %d adds a node to zone %d, and drains one of zone %d", seed, joins, leaves)
		}
	}
}
