package ship

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
)

// lose deletes the objects whose names have a part.
func (w *world) lose(part string) {
	must(0, w.bucket.Delete(w.t.Context(), slices.DeleteFunc(w.bucket.names(""), func(name string) bool { return !strings.Contains(name, part) })))
}

// One of the three nodes leads the catalog.
func TestANodeWithoutTheArchivesMountIsBehindAndSpoilsNothing(t *testing.T) {
	for stray := range 3 {
		t.Run(fmt.Sprint(stray), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, 3, time.Hour, 1<<20)
				w.work(7 * time.Second)
				before := time.Now().Add(-time.Second).UnixMilli()
				w.elsewhere[stray] = newMemoryBucket()
				w.restart(stray)
				w.work(40 * time.Second)
				if age, written := w.age(), w.elsewhere[stray].names(""); age < 30*time.Second || len(written) > 0 {
					t.Fatalf("the archive is said to be %v behind, and the bare mount point has %d objects", age, len(written))
				}
				w.wantRestore(before)
				clear(w.elsewhere)
				w.restart(stray)
				w.heal()
				w.wantRestore(follow.Newest)
			})
		})
	}
}

func TestAMoveToAnotherArchiveIsBehindUntilItsLastNode(t *testing.T) {
	for last := range 3 {
		for _, oldKey := range []archive.Key{{}, {1}} {
			t.Run(fmt.Sprint(last, oldKey[0]), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w, old := newWorld(t, 1, 3, time.Hour, 1<<20), newMemoryBucket()
					for node := range w.nodes {
						w.elsewhere[node], w.keys[node] = old, oldKey
						w.restart(node)
					}
					w.lose("")
					for _, node := range []int{(last + 1) % 3, (last + 2) % 3, last} {
						if w.work(40 * time.Second); (w.age() > 30*time.Second) != (len(w.elsewhere) < 3) {
							t.Errorf("%d nodes have the old archive, which is said to be %v behind", len(w.elsewhere), w.age())
						}
						delete(w.elsewhere, node)
						delete(w.keys, node)
						w.restart(node)
					}
					if w.heal(); w.age() > time.Second {
						t.Errorf("after the move, the archive stays %v behind", w.age())
					}
					w.wantRestore(follow.Newest)
				})
			})
		}
	}
}

func TestNodesReplaceWhatTheArchiveLoses(t *testing.T) {
	for _, part := range []string{"/catalog/", "/checkpoints/00004/", "/files/00001/", "/log/00002/"} {
		t.Run(part, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, 6, DefaultRetention, 1<<20)
				w.work(12 * time.Second)
				w.lose(part)
				w.work(5 * time.Second)
				w.heal()
				w.wantRestore(follow.Newest)
			})
		})
	}
}
