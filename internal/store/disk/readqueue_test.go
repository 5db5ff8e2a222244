package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/latelydb/lately/internal/wire/socket"
)

// There are more reads than the kernel's queue holds, so goroutines run some. The descriptor -1 makes the kernel refuse them all.
func TestQueuedReadsGiveTheirBytesOrReportAShortFile(t *testing.T) {
	contents, path := make([]byte, 300_000), filepath.Join(t.TempDir(), "file")
	_, _ = rand.Read(contents)
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := OS.OpenDirect(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	poller, err := socket.NewPoller[int]()
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	for _, eventFD := range []int{-1, poller.WakeFD()} {
		queue, reads := NewReadQueue(eventFD, func() {}), make([]*Read, 1000)
		for i := range reads {
			reads[i] = &Read{Owner: i}
			reads[i].Prepare(file, int64(299*i), 1+17*i)
		}
		queue.Submit(reads)
		var finished []*Read
		for len(finished) < len(reads) {
			finished = queue.Collect(finished)
			runtime.Gosched()
		}
		queue.Close()
		for _, r := range finished {
			i := r.Owner.(int)
			if end := 316*i + 1; end > len(contents) {
				if !errors.Is(r.Err, ErrDamaged) || r.Data != nil {
					t.Fatalf("read %d passes the file's end, and gave %d bytes and %v", i, len(r.Data), r.Err)
				}
			} else if r.Err != nil || !bytes.Equal(r.Data, contents[299*i:end]) {
				t.Fatalf("read %d gave the wrong bytes, or %v", i, r.Err)
			}
			r.Release()
		}
	}
}
