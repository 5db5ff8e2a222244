package ledger

import "math"

// nthSmallest returns what sorting would put at index n, and reorders the values. None may be NaN.
func nthSmallest(values []float64, n int) float64 {
	for {
		pivot := values[len(values)/2]
		through := partition(values, pivot)
		if n >= through {
			values, n = values[through:], n-through
			continue
		}
		below := partition(values[:through], math.Nextafter(pivot, math.Inf(-1)))
		if n >= below {
			return pivot
		}
		values = values[:below]
	}
}

// partition moves the values up to a limit to the front, and counts them. It compiles without a branch on the values.
func partition(values []float64, limit float64) (count int) {
	for i, value := range values {
		values[i], values[count] = values[count], value
		step := 0
		if value <= limit {
			step = 1
		}
		count += step
	}
	return count
}
