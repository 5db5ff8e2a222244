package bench

import "testing"

func TestAllProcessesOfARunHoldTheSameSale(t *testing.T) {
	merchantOfSale := func(seed uint64, factor float64) (uint64, error) {
		options := defaultTraffic()
		options.Seed, options.PeakFactor, options.PeakIsSale = seed, factor, true
		err := options.settle()
		return options.peak().Merchant, err
	}
	first, err := merchantOfSale(1, 1.5)
	if second, _ := merchantOfSale(1, 1.5); err != nil || first == 0 || second != first {
		t.Errorf("two processes with one seed chose the merchants %d and %d; error: %v", first, second, err)
	}
	if _, err := merchantOfSale(1, 1); err == nil {
		t.Error("a sale that adds no traffic was accepted")
	}
}
