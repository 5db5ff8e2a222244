package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/archive/bucket/s3test"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestPruningLeavesNoVersionOfADeletedObject(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), s3test.Start(t)
	open := func() Timeline {
		b, err := bucket.Open(ctx, server.Location("a"))
		if err != nil {
			t.Fatal(err)
		}
		return New(b, Key{1}, "a").TimelineOf(new(shardmap.Map))
	}
	earlier, timeline, writer := open(), open(), LogWriter{Node: 1}
	// An earlier process has hidden a segment, and a stranger an object that is no part of the archive.
	hidden := []string{segmentName(timeline.nodeFolder(writer), 1), "photos/1"}
	err := server.KeepVersions(ctx)
	_, noCatalog := timeline.PutCatalog(ctx, &Catalog{Map: new(shardmap.Map)}, 1, 1)
	err = errors.Join(err, noCatalog, earlier.archive.put(ctx, hidden[0], nil), earlier.archive.put(ctx, hidden[1], nil), earlier.archive.delete(ctx, hidden))
	// The second segment is newer than the horizon by the server's clock, so only the record of its deletion finds it.
	for _, horizon := range []int64{time.Now().Add(time.Hour).UnixMilli(), 9_000_000} {
		err = errors.Join(err, timeline.PutSegment(ctx, writer, 5_000_000, nil), timeline.Prune(ctx, 0, horizon))
		left, unlisted := server.Versions(ctx, "a/")
		isSegment := func(key string) bool { return strings.Contains(key, "/log/") }
		if err := errors.Join(err, unlisted); err != nil || slices.ContainsFunc(left, isSegment) || !slices.Contains(left, "a/photos/1") || len(left) != 3 {
			t.Fatalf("the bucket has %v, and should have only the catalog's two objects and the stranger's: %v", left, err)
		}
	}
}
