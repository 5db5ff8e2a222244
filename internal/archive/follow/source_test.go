package follow

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestADamagedOlderCatalogOnlyLeavesImportsUnfinished(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	a, contents := archive.Keyless(dir), &archive.Catalog{Map: &shardmap.Map{Cluster: [16]byte{1}}, Jobs: []catalog.Job{{Name: "j", Done: true}}}
	for index, at := range []int64{10_000, 20_000} {
		if _, err := a.TimelineOf(contents.Map).PutCatalog(ctx, contents, uint64(index), at); err != nil {
			t.Fatal(err)
		}
	}
	objects, _ := filepath.Glob(dir + "/*/catalog/*")
	for _, path := range objects[:2] {
		if err := os.Truncate(path, 50); err != nil {
			t.Fatal(err)
		}
	}
	source, err := OpenSource(ctx, a, Newest, func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	if settings, err := source.Settings(ctx, 20_500, ""); err != nil || settings.Jobs[0].Done {
		t.Errorf("got %+v and %v", settings, err)
	}
}
