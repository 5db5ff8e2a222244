package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func create(t *testing.T, files FS, path string, data []byte) File {
	t.Helper()
	bulk, err := files.Create(path)
	must(t, err)
	_, err = bulk.Write(data)
	must(t, errors.Join(err, bulk.Finish()))
	file, err := files.Open(path)
	must(t, err)
	return file
}

func TestMemAndOSAgree(t *testing.T) {
	for name, files := range map[string]FS{"Mem": NewMem(1), "OS": OS} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir() + "/a/b"
			must(t, files.MkdirAll(dir))
			file := create(t, files, dir+"/x", bytes.Repeat([]byte("abc"), writebackBytes))
			must(t, file.Truncate(4))
			_, err := file.WriteAt([]byte("z"), 5)
			must(t, errors.Join(err, file.Sync(), file.Evict()))
			got := make([]byte, 10)
			if n, err := file.ReadAt(got, 1); !errors.Is(err, io.EOF) || string(got[:n]) != "bca\x00z" {
				t.Errorf("ReadAt = %q, %v", got[:n], err)
			}
			must(t, errors.Join(file.Close(), files.Rename(dir+"/x", dir+"/y"), files.SyncDir(dir)))
			if file.Sync() == nil {
				t.Error("a closed file was synced")
			}
			if names, err := files.List(dir); err != nil || !slices.Equal(names, []string{"y"}) {
				t.Errorf("List = %v, %v", names, err)
			}
			if free, err := files.Free(dir); err != nil || free <= 0 {
				t.Errorf("Free = %d, %v", free, err)
			}
			must(t, files.Remove(dir+"/y"))
			if _, err := files.Open(dir + "/y"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("Open after Remove = %v", err)
			}
		})
	}
}

// The crash tests of other packages are only as good as this.
func TestPowerCutLosesAnythingThatWasNotSynced(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		files := NewMem(seed)
		file := create(t, files, "/d/synced", bytes.Repeat([]byte("o"), 2*tearBytes))
		must(t, files.SyncDir("/d"))
		_, err := file.WriteAt(bytes.Repeat([]byte("n"), 2*tearBytes), 0)
		must(t, err)
		create(t, files, "/d/unnamed", []byte("x"))
		files.PowerCut()
		data := files.Contents("/d/synced")
		seen[string([]byte{data[0], data[tearBytes]})] = true
		seen["name kept: "+string(files.Contents("/d/unnamed"))] = true
		if err := file.Sync(); !errors.Is(err, ErrCrashed) {
			t.Fatalf("Sync after the power cut = %v", err)
		}
	}
	for _, outcome := range []string{"oo", "no", "on", "nn", "name kept: x", "name kept: "} {
		if !seen[outcome] {
			t.Errorf("no seed gave %q", outcome)
		}
	}
}
