// Package bloom is a Bloom filter of 64-bit hashes, with a fixed size and layout, so that nodes can store and exchange it.
package bloom

// Bytes is the size of a filter that isn't empty. With 20,000 hashes in it, 1 in 200 others is taken for one of them.
const Bytes = 32 << 10

const probes = 4

// Filter is a set that may claim hashes that were never added. It has either Bytes bytes, or none while it is empty.
type Filter []byte

// Valid reports whether the filter has one of its two lengths.
func (f Filter) Valid() bool { return len(f) == 0 || len(f) == Bytes }

// bit returns the place of one of a hash's bits, by double hashing.
func bit(hash uint64, probe int) (index uint32, mask byte) {
	n := (uint32(hash>>32) + uint32(probe)*uint32(hash|1)) % (8 * Bytes)
	return n / 8, 1 << (n % 8)
}

// Add adds a hash.
func (f *Filter) Add(hash uint64) {
	if len(*f) == 0 {
		*f = make(Filter, Bytes)
	}
	for probe := range probes {
		index, mask := bit(hash, probe)
		(*f)[index] |= mask
	}
}

// MayHave is true of every hash that was added.
func (f Filter) MayHave(hash uint64) bool {
	if len(f) == 0 {
		return false
	}
	for probe := range probes {
		if index, mask := bit(hash, probe); f[index]&mask == 0 {
			return false
		}
	}
	return true
}

// Merge adds all the hashes of another filter.
func (f *Filter) Merge(other Filter) {
	if len(*f) < len(other) {
		*f = make(Filter, Bytes)
	}
	for i, bits := range other {
		(*f)[i] |= bits
	}
}
