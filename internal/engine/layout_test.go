package engine

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/engine/hashing"
)

// A field that lies past the prefetched bytes costs every small entry, or every read, a cache miss.
func TestPrefetchCoversBusyFields(t *testing.T) {
	const paths = `mu store index restore loader unforeseen reached device historyStarts first.Heap first.stamp first.allCompleteFrom first.overflows first.rules
		first.parsedSchema first.index.KeyHasher first.index.pool first.index.Directory first.index.depth
		first.trees.pages changes pool first.binder first.newest first.scratch first.snapshot first.usage
		first.streaming first.backlogged first.maySplit first.ledgers first.wroteAt first.erasedUpTo first.changedAt
		first.repairing first.ids.periods first.ids.oldestStamp first.ids.forgotten first.ids.Head first.ids.Tail
		first.ids.index first.ids.Rebuilds first.ids.pages first.ids.lastPage first.ids.next.lines`
	for path := range strings.FieldsSeq(paths) {
		field := reflect.ValueOf(new(Shard)).Elem()
		start := field.UnsafeAddr()
		for name := range strings.SplitSeq(path, ".") {
			field = field.FieldByName(name)
		}
		if end := field.UnsafeAddr() - start + field.Type().Size(); end > shardHotBytes {
			t.Errorf("%s ends at byte %d, and only %d are prefetched", path, end, shardHotBytes)
		}
	}
}

func TestBothHashesAgreeWithEachAlone(t *testing.T) {
	st, random := NewShard(NewPool(), testSecret, 0, 1).store, rand.NewChaCha8([32]byte{})
	for length := range 100 {
		key := make([]byte, length)
		_, _ = random.Read(key) // it never fails
		if hash, bound := hashing.Both(&st.index.KeyHasher, &st.binder, key); hash != st.index.Hash(key) || bound != st.boundHash(key) {
			t.Errorf("they differ for a key of %d bytes", length)
		}
	}
}
