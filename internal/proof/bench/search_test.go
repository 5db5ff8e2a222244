package bench

import "testing"

func TestASearchEndsWithinANotchOfTheCapacity(t *testing.T) {
	for capacity, mostSteps := range map[float64]int{1000: 2, 960: 2, 1060: 3, 920: 3, 1200: 5, 300: 12, 8000: 16} {
		steps, found := 0, 0.0
		err := search(1000, func(rate float64) (bool, error) {
			if steps++; rate <= capacity {
				found = max(found, rate)
			}
			return rate <= capacity, nil
		})
		if err != nil || found*searchNotch <= capacity || steps > mostSteps {
			t.Errorf("for a capacity of %v it found %v in %d steps, with the error %v", capacity, found, steps, err)
		}
	}
}
