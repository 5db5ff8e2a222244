package pagefile

// The Bloom filter is blocked: all the bits of a hash lie in one cache line.
const (
	lineBytes  = 64
	bitsPerKey = 10
	probes     = 7
)

func appendFilter(dst []byte, hashes []uint64) []byte {
	start, lines := len(dst), len(hashes)*bitsPerKey/(8*lineBytes)+1
	dst = append(dst, make([]byte, lines*lineBytes)...)
	for _, hash := range hashes {
		at, bits := place(hash, lines)
		for range probes {
			dst[start+at+int(bits>>58)] |= 1 << (bits >> 55 & 7)
			bits <<= 9
		}
	}
	return dst
}

// place mixes the hash, since a file's hashes share their high bits, and a shard's may share their low ones.
func place(hash uint64, lines int) (lineAt int, bits uint64) {
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	return int(hash>>32*uint64(lines)>>32) * lineBytes, (hash ^ hash>>29) * 0xbf58476d1ce4e5b9
}

// MayHave is true of every hash in the file.
func (x *Index) MayHave(hash uint64) bool {
	at, bits := place(hash, x.lines)
	line := x.from(at)
	for range probes {
		if line[bits>>58]&(1<<(bits>>55&7)) == 0 {
			return false
		}
		bits <<= 9
	}
	return x.pages > 0
}
