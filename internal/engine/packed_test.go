package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/api"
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

func TestKeysOfEveryLengthAreToldApartByEveryByte(t *testing.T) {
	r := newRig(t, counters("n 1h"))
	for _, length := range []int{1, 3, 4, 6, 7, 8, 15, 16, 22, 23, 24, 32, 126, 127, 128, 300} {
		plain := []byte(strings.Repeat("a", length))
		r.must(r.live(event("e", noon, api.String("k", string(plain)))))
		r.want(question("e", string(plain), "n", hour), "1")
		st, key := r.shard.store, append([]byte{1}, plain...)
		hash := st.index.Hash(key)
		record := st.Pool.Mem(st.index.Find(key, hash).Ref())
		for i := range key {
			key[i] ^= 0x10
			if block.HasKey(record, key) || block.HasKey(record, key[:i]) || st.index.Hash(key) == hash {
				t.Fatalf("byte %d of %d makes no difference", i, len(key))
			}
			key[i] ^= 0x10
		}
	}
}
