package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
)

// stallingBucket waits before each request, now and then for longer than a whole run takes.
type stallingBucket struct {
	bucket.Bucket
	random *rand.Rand
}

func (b stallingBucket) stall() {
	time.Sleep(time.Duration(b.random.Int64N(1000)) * time.Microsecond << (b.random.IntN(8) / 7 * 6))
}

func (b stallingBucket) Put(ctx context.Context, name string, data []byte) error {
	b.stall()
	return b.Bucket.Put(ctx, name, data)
}

func (b stallingBucket) Get(ctx context.Context, name string) ([]byte, error) {
	b.stall()
	return b.Bucket.Get(ctx, name)
}

func (b stallingBucket) List(ctx context.Context, folder, after string) ([]bucket.Object, bool, error) {
	b.stall()
	return b.Bucket.List(ctx, folder, after)
}

func (b stallingBucket) Delete(ctx context.Context, names []string) error {
	b.stall()
	return b.Bucket.Delete(ctx, names)
}

func TestOfOverlappingBackupsAtMostOneSucceedsAndThatIsWhole(t *testing.T) {
	successes := 0
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			dir, ctx := t.TempDir(), t.Context()
			var succeeded [3]string // each run's only file, which is also the text of its manifest
			var runs sync.WaitGroup
			for i := range succeeded {
				runs.Go(func() {
					a := New(stallingBucket{bucket.Directory(dir), rand.New(rand.NewPCG(seed, uint64(i)))}, Key{}, dir)
					file := fmt.Sprint(a.BackupOf([16]byte{1}).fileFolder(0), i)
					if run, err := a.BeginBackup(ctx, [16]byte{1}, ""); err == nil && a.put(ctx, file, nil) == nil && run.Finish(ctx, []byte(file)) == nil {
						succeeded[i] = file
					}
				})
			}
			runs.Wait()
			for _, file := range succeeded {
				if file == "" {
					continue
				}
				successes++
				manifest, _ := Keyless(dir).ReadBackup(ctx)
				if _, err := Keyless(dir).get(ctx, file); err != nil || string(manifest) != file {
					t.Errorf("seed %d: the run with %s succeeded; its file gives %v, and the manifest names %s", seed, file, err, manifest)
				}
			}
		})
	}
	if successes < 30 {
		t.Errorf("only %d of 60 races gave a backup", successes)
	}
}
