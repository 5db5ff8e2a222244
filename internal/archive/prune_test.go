package archive

import (
	"errors"
	"testing"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestADoublingKeepsNoTimelineBeyondTheRetention(t *testing.T) {
	ctx := t.Context()
	b, err := bucket.Open(ctx, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	a, m := New(b, Key{1}, "a"), new(shardmap.Map)
	var newest Timeline
	for generation, shards := range []int{2, 2, 4} {
		began := int64(1000 * (generation + 1))
		m.Shards, newest = make([]shardmap.Shard, shards), Timeline{archive: a, Lineage: shardmap.Lineage{Generation: generation, ID: uint64(generation)}}
		_, err = newest.PutCatalog(ctx, &Catalog{Map: m}, 1, began)
		for shard := range shards {
			err = errors.Join(err, a.putJSON(ctx, newest.nameOf(Checkpoint{Shard: shard, Stamp: began, ID: 1}), manifest{}))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		horizon int64
		kept    int
	}{{1500, 3}, {2500, 2}, {3500, 1}} {
		err := newest.Prune(ctx, len(m.Shards), test.horizon)
		if kept, unlisted := a.Timelines(ctx); errors.Join(err, unlisted) != nil || len(kept) != test.kept {
			t.Errorf("with the horizon %d, the archive keeps %d timelines, want %d: %v", test.horizon, len(kept), test.kept, errors.Join(err, unlisted))
		}
	}
}
