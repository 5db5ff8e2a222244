package bench

import (
	"slices"
	"testing"
)

func TestTheCapacityInWritesIsTheMostThatAnyRateSaves(t *testing.T) {
	// Batches grow with the load, so more is saved past the first refusals.
	savedAt := map[float64]float64{100: 100, 200: 150, 400: 240, 800: 230}
	var tried []float64
	capacity, err := mostSaved(100, func(rate float64) (float64, error) {
		tried = append(tried, rate)
		return savedAt[rate], nil
	})
	if capacity != 240 || err != nil || !slices.Equal(tried, []float64{100, 200, 400, 800}) {
		t.Errorf("got %v and %v, from the rates %v", capacity, err, tried)
	}
	if _, err := mostSaved(1, func(float64) (float64, error) { return 0, nil }); err == nil {
		t.Error("a cluster that saves nothing has a capacity")
	}
}
