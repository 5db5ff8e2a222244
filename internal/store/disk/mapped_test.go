package disk

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMappedFileShowsLaterWritesAndGrowth(t *testing.T) {
	file := create(t, OS, t.TempDir()+"/x", []byte("abcd"))
	defer file.Close()
	must(t, file.Map(func(data []byte) error {
		if string(data) != "abcd" {
			t.Errorf("the mapping holds %q", data)
		}
		return nil
	}))
	_, err := file.WriteAt([]byte("XYZ"), 3)
	must(t, err)
	for _, want := range []string{"abcX", "abcXYZ"} {
		got := make([]byte, len(want))
		if _, err := file.ReadAt(got, 0); err != nil || string(got) != want {
			t.Errorf("read %q (%v), want %q", got, err, want)
		}
	}
}

// A page that the device can't give raises the same signal as one that was cut off behind the mapping's back.
func TestAPageThatCannotBeReadIsAnErrorAndNoCrash(t *testing.T) {
	path := t.TempDir() + "/x"
	file := create(t, OS, path, make([]byte, 1<<20))
	defer file.Close()
	must(t, file.Map(func([]byte) error { return nil }))
	must(t, os.Truncate(path, 0))
	_, readErr := file.ReadAt(make([]byte, 100), 1<<19)
	mapErr := file.Map(func(data []byte) error {
		t.Errorf("the file holds %d zeros", bytes.Count(data, []byte{0}))
		return nil
	})
	if !errors.Is(readErr, unix.EIO) || !errors.Is(mapErr, unix.EIO) {
		t.Errorf("ReadAt gave %v, and Map gave %v", readErr, mapErr)
	}
}
