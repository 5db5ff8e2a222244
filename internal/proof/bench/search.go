package bench

import "math"

const (
	// A search tries only loads that are a whole number of notches from its first.
	searchNotch    = 1.05
	longestStride  = 4 // notches
	maxSearchSteps = 20
)

// search tries rates until one is held and the next notch isn't. Its strides grow with the distance from the first rate, so a good
// guess needs only two steps.
func search(first float64, try func(rate float64) (held bool, err error)) error {
	const noneHeld, noneMissed = math.MinInt32, math.MaxInt32
	notch, highestHeld, lowestMissed := 0, noneHeld, noneMissed
	for step := 0; step < maxSearchSteps && highestHeld+1 < lowestMissed; step++ {
		held, err := try(first * math.Pow(searchNotch, float64(notch)))
		if err != nil {
			return err
		}
		if held {
			highestHeld = notch
		} else {
			lowestMissed = notch
		}
		switch stride := min(max(notch, -notch, 1), longestStride); {
		case highestHeld == noneHeld:
			notch -= stride
		case lowestMissed == noneMissed:
			notch += stride
		default:
			notch = (highestHeld + lowestMissed) / 2
		}
	}
	return nil
}
