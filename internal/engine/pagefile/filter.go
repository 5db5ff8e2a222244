package pagefile

// filter is a blocked Bloom filter: all the bits of a hash lie in one cache line.
type filter []byte

const (
	lineBytes  = 64
	bitsPerKey = 10
	probes     = 7
)

func newFilter(hashes []uint64) filter {
	f := make(filter, (len(hashes)*bitsPerKey/(8*lineBytes)+1)*lineBytes)
	for _, hash := range hashes {
		line, bits := f.place(hash)
		for range probes {
			line[bits>>58] |= 1 << (bits >> 55 & 7)
			bits <<= 9
		}
	}
	return f
}

// place mixes the hash, since a file's hashes share their high bits, and a shard's may share their low ones.
func (f filter) place(hash uint64) (line []byte, bits uint64) {
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	at := hash >> 32 * uint64(len(f)/lineBytes) >> 32
	return f[at*lineBytes:][:lineBytes], (hash ^ hash>>29) * 0xbf58476d1ce4e5b9
}

func (f filter) mayHave(hash uint64) bool {
	line, bits := f.place(hash)
	for range probes {
		if line[bits>>58]&(1<<(bits>>55&7)) == 0 {
			return false
		}
		bits <<= 9
	}
	return true
}
