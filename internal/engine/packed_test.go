package engine

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const itemsSchema = "{fields: {k: string, n: int, s: string}, entities: {e: {key: k, objects: " +
	"{log: {sequence: {fields: [n, s], limit: 8}, keep: 7000d}}}}}"

func TestAFirstItemMayHaveNoFields(t *testing.T) {
	r := newRig(t, itemsSchema)
	r.must(r.live(event("a", noon, api.String("k", "key"))))
	r.want(hits("log", hour), fmt.Sprint("1 items\n", noon))
}

func TestItemsKeepNumbersAndGapsOfEveryLength(t *testing.T) {
	r := newRig(t, itemsSchema)
	var items []string
	for i := range 3 * 64 {
		n := int64(-1)<<(i/3) + int64(i%3) - 1
		r.pass(1 << (i % 37))
		r.must(r.live(event(fmt.Sprint(i), r.now, api.String("k", "key"), api.Int("n", n), api.String("s", "text"))))
		items = append([]string{fmt.Sprintf("\n%d n=%d s=text", r.now, n)}, items[:min(len(items), 7)]...)
		r.want(api.Question{Entity: "e", Key: "key", Object: "log", Last: 8}, fmt.Sprint(len(items), " items", strings.Join(items, "")))
	}
}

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
		if got, next := smallUvarint(arena.MemOf(data), 0); uint64(got) != want || next != len(data)-len(r.Rest()) {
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

func TestKeysOfEveryLengthAreToldApartByEveryByte(t *testing.T) {
	r := newRig(t, counters("n 1h"))
	for _, length := range []int{1, 3, 4, 6, 7, 8, 15, 16, 22, 23, 24, 32, 126, 127, 128, 300} {
		plain := []byte(strings.Repeat("a", length))
		r.must(r.live(event("e", noon, api.String("k", string(plain)))))
		r.want(question("e", string(plain), "n", hour), "1")
		st, key := r.shard.store, append([]byte{1}, plain...)
		hash := st.hash(key)
		record := st.pool.Mem(st.find(key, hash).ref())
		for i := range key {
			key[i] ^= 0x10
			if hasKey(record, key) || hasKey(record, key[:i]) || st.hash(key) == hash {
				t.Fatalf("byte %d of %d makes no difference", i, len(key))
			}
			key[i] ^= 0x10
		}
	}
}
