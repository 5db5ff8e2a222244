package tail

import "github.com/latelydb/lately/internal/wire/varint"

const keyBits = 1024

// Keys is a Bloom filter of the entities whose answers a successor must flag, small enough to go in every Forward. With 100 entities in it, 3%
// of the others are flagged too. A nil filter has every entity. One that is shared never changes.
type Keys [keyBits / 64]uint64

func bitsOf(keyHash uint64) [2]uint64 {
	return [2]uint64{keyHash >> 32 % keyBits, keyHash >> 48 % keyBits}
}

// Add adds an entity.
func (k *Keys) Add(keyHash uint64) {
	for _, bit := range bitsOf(keyHash) {
		k[bit/64] |= 1 << (bit % 64)
	}
}

// MayHave is true of every entity that was added.
func (k *Keys) MayHave(keyHash uint64) bool {
	for _, bit := range bitsOf(keyHash) {
		if k != nil && k[bit/64]&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}

// Union returns a filter with the entities of both.
func (k *Keys) Union(other *Keys) *Keys {
	if k == nil || other == nil {
		return nil
	}
	union := *k
	for i, word := range other {
		union[i] |= word
	}
	return &union
}

func (k *Keys) append(dst []byte) []byte {
	if dst = varint.Append(dst, varint.Flags(k != nil)); k == nil {
		return dst
	}
	return varint.Append(dst, k[:]...)
}

func readKeys(r *varint.Reader) *Keys {
	if r.AtMost(1) == 0 {
		return nil
	}
	k := new(Keys)
	for i := range k {
		k[i] = r.Uvarint()
	}
	return k
}
