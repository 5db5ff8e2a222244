package arena

import (
	"math/bits"
	"slices"
)

// bitset is a set of slab or chunk numbers that finds its lowest member quickly.
type bitset struct {
	words   []uint64
	summary []uint64 // has a bit for each word that isn't 0
}

func (b *bitset) add(n int) {
	for n/64 >= len(b.words) {
		if len(b.words)%64 == 0 {
			b.summary = append(b.summary, 0)
		}
		b.words = append(b.words, 0)
	}
	b.words[n/64] |= 1 << (n % 64)
	b.summary[n/64/64] |= 1 << (n / 64 % 64)
}

func (b *bitset) remove(n int) {
	b.words[n/64] &^= 1 << (n % 64)
	if b.words[n/64] == 0 {
		b.summary[n/64/64] &^= 1 << (n / 64 % 64)
	}
}

// lowest returns 0, which is no slab's or chunk's number, for an empty set.
func (b *bitset) lowest() int {
	for i, filled := range b.summary {
		if filled != 0 {
			word := i*64 + bits.TrailingZeros64(filled)
			return word*64 + bits.TrailingZeros64(b.words[word])
		}
	}
	return 0
}

// highest returns 0 for an empty set.
func (b *bitset) highest() int {
	for i, word := range slices.Backward(b.words) {
		if word != 0 {
			return i*64 + bits.Len64(word) - 1
		}
	}
	return 0
}

// after returns a number that the k lowest members are below, and no other.
func (b *bitset) after(k int) int {
	for i, word := range b.words {
		if n := bits.OnesCount64(word); n <= k {
			k -= n
			continue
		}
		for range k {
			word &= word - 1
		}
		return i*64 + bits.TrailingZeros64(word)
	}
	return len(b.words) * 64
}
