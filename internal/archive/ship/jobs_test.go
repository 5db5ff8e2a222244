package ship

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnImportArchivesOnlyItsOwnRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const noteBytes, firstJobs, imports = 4 << 10, 100, 10
		w := newWorld(t, 1, 1, 8*time.Second, 1<<20)
		w.stopAll()
		addJob := func(number int) {
			w.jobs = append(w.jobs, catalog.Job{Name: fmt.Sprint(number), Note: make([]byte, noteBytes)})
		}
		for number := range firstJobs {
			addJob(number)
		}
		w.m.Rules, w.m.ArchiveRetention = codec.RulesV7, shardmap.Retention{InForce: w.retention}
		w.startAll()
		wantJobs := func() {
			t.Helper()
			synctest.Wait()
			newest, err := archive.New(w.bucket, archive.Key{}, "").TimelineOf(w.m).NewestCatalog(t.Context())
			if err != nil || !reflect.DeepEqual(newest.Jobs, w.jobs) {
				t.Fatalf("the archive's %d jobs differ from the catalog's %d: %v", len(newest.Jobs), len(w.jobs), err)
			}
		}
		for number := range imports { // this outlasts the retention
			w.locked(func() {
				w.jobs[len(w.jobs)-1].Done, w.jobs[10+number].Note, w.jobs = true, nil, w.jobs[1:]
				addJob(firstJobs + number)
			})
			w.work(2 * time.Second)
			wantJobs()
		}
		for _, name := range w.bucket.Names("") {
			if size := len(must(w.bucket.Get(t.Context(), name))); strings.Contains(name, "/catalog/") && size > 2*imports*noteBytes {
				t.Fatalf("%s has %d bytes", name, size)
			}
		}
		w.lose("/jobs/")
		w.work(3 * auditInterval)
		wantJobs()
	})
}
