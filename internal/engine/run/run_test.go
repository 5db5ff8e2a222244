package run

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestUncheckedVarintsAgreeWithCheckedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		data := make([]byte, 32)
		for i := range random.IntN(binary.MaxVarintLen64) {
			data[i+1] = byte(random.IntN(0x80) * random.IntN(2))
			data[i] |= 0x80 | byte(random.IntN(0x80)*random.IntN(2))
		}
		r := codec.NewReader(data)
		want := r.Uvarint()
		if got, next := arena.MemOf(data).Uvarint(0); uint64(got) != want || next != len(data)-len(r.Rest()) {
			t.Fatalf("%x is read as %d, in %d bytes", data, got, next)
		}
		r = codec.NewReader(data)
		if gap, cells := r.Item(); !r.Failed() && want <= math.MaxInt64 {
			if got, at, end := itemAt(arena.MemOf(data), 0); uint64(got) != gap || end-at != len(cells) || end != len(data)-len(r.Rest()) {
				t.Fatalf("%x is read as an item after %d, from %d to %d", data, got, at, end)
			}
		}
	}
}
