package quota

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/latelydb/lately/internal/store/disk"
)

func TestEveryWayOfWritingMeetsTheLimit(t *testing.T) {
	const block = disk.BlockBytes
	dir := t.TempDir()
	want := func(err, wantErr error, wantFree int64) {
		t.Helper()
		if free, _ := disk.OS.Free(dir); !errors.Is(err, wantErr) || free != wantFree {
			t.Fatalf("got %v and %d free bytes, want %v and %d", err, free, wantErr, wantFree)
		}
	}
	want(os.WriteFile(filepath.Join(dir, Marker), fmt.Append(nil, 5*block), 0o600), nil, 4*block)

	allocated := filepath.Join(dir, "allocated")
	want(disk.OS.Allocate(allocated, 4*block+1), disk.ErrFull, 4*block)
	want(disk.OS.Allocate(allocated, block), nil, 3*block)

	bulk, err := disk.OS.Create(filepath.Join(dir, "bulk"))
	want(err, nil, 3*block)
	_, err = bulk.Write(make([]byte, 4*block))
	want(err, disk.ErrFull, 3*block)
	_, err = bulk.Write([]byte{1})
	want(errors.Join(err, bulk.Finish()), nil, 2*block)

	file, err := disk.OS.Open(allocated)
	want(err, nil, 2*block)
	defer file.Close()
	written, err := file.WriteAt(make([]byte, 4*block), 0)
	want(err, disk.ErrFull, 0)
	if written != 3*block {
		t.Errorf("%d bytes were written, and 3 blocks fit", written)
	}
	_, err = file.WriteAt(make([]byte, 3*block), 0)
	want(err, nil, 0)
	want(disk.OS.Remove(allocated), nil, 3*block)
}
