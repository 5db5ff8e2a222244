// Package radix sorts many integers by some of their bits, in time proportional to their number.
package radix

const digitBits = 11

// Sort orders keys by their bits from low up to high, which it excludes. Keys that are equal in those keep their order.
func Sort(keys []uint64, low, high int) {
	from, to := keys, make([]uint64, len(keys))
	for shift := low; shift < high; shift += digitBits {
		mask := uint64(1)<<min(digitBits, high-shift) - 1
		var places [1 << digitBits]int
		for _, key := range from {
			places[key>>shift&mask]++
		}
		before := 0
		for digit, count := range places[:mask+1] {
			places[digit], before = before, before+count
		}
		for _, key := range from {
			place := &places[key>>shift&mask]
			to[*place] = key
			*place++
		}
		from, to = to, from
	}
	copy(keys, from)
}
