package checkpoint

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/store/disk"
)

const testDir = "/pages"

var (
	testCluster = [16]byte{1}
	testPages   = [][]byte{[]byte("first"), {}, bytes.Repeat([]byte("third"), 30), []byte("fifth")}
)

func writePages(w *Writer, pages [][]byte) error {
	for _, page := range pages {
		if err := w.Page(page); err != nil {
			w.Abort()
			return err
		}
	}
	return w.Commit()
}

func save(files disk.FS, dir string, serial uint64, pages [][]byte) error {
	w, err := Create(files, dir, testCluster, 7, serial, []byte("meta"))
	if err != nil {
		return err
	}
	return writePages(w, pages)
}

func readPages(r *Reader, err error) (pages [][]byte, _ error) {
	for err == nil {
		var page []byte
		page, err = r.Next()
		if err == nil {
			pages = append(pages, slices.Clone(page))
		} else if errors.Is(err, io.EOF) {
			return pages, r.Close()
		}
	}
	return pages, err
}

func stream(t testing.TB, meta []byte, ref Ref, pages [][]byte) []byte {
	var out bytes.Buffer
	w, err := NewStreamWriter(&out, testCluster, ref.Group, ref.Serial, meta)
	if err != nil {
		t.Fatal(err)
	}
	if err := writePages(w, pages); err != nil || w.Size() != int64(out.Len()) {
		t.Fatalf("wrote %d bytes, reported %d: %v", out.Len(), w.Size(), err)
	}
	return out.Bytes()
}

func TestRoundTripOnRealFiles(t *testing.T) {
	dir := t.TempDir() + "/a/b"
	want := append([][]byte{bytes.Repeat([]byte("0123456789"), 300_000)}, testPages...)
	if err := errors.Join(save(disk.OS, dir, 2, want), save(disk.OS, dir, 1, nil)); err != nil {
		t.Fatal(err)
	}
	if refs, err := List(disk.OS, dir); err != nil || !slices.Equal(refs, []Ref{{7, 1}, {7, 2}}) {
		t.Fatalf("List = %v, %v", refs, err)
	}
	r, err := Open(disk.OS, dir, testCluster, 7, 2)
	if got, err := readPages(r, err); err != nil || !slices.EqualFunc(got, want, bytes.Equal) || string(r.Meta()) != "meta" {
		t.Fatalf("read %d pages, %v", len(got), err)
	}
	if err := errors.Join(Remove(disk.OS, dir, 7, 2), Remove(disk.OS, dir, 7, 2)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(disk.OS, dir, testCluster, 7, 2); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("Open after Remove = %v", err)
	}
}

func TestCrashAtEveryStepLeavesItWholeOrAbsent(t *testing.T) {
	for seed := range uint64(30) {
		for crashAt, committed := 1, false; !committed; crashAt++ {
			files := disk.NewMem(seed)
			if err := errors.Join(save(files, testDir, 0, [][]byte{make([]byte, 999)}), Remove(files, testDir, 7, 0)); err != nil {
				t.Fatal(err)
			}
			files.CrashAt(crashAt)
			committed = save(files, testDir, 1, testPages) == nil
			files.PowerCut()
			if err := RemoveDrafts(files, testDir); err != nil {
				t.Fatal(err)
			}
			if _, err := readPages(Open(files, testDir, testCluster, 7, 0)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("seed %d, crash at %d: the removed checkpoint came back spoilt: %v", seed, crashAt, err)
			}
			got, err := readPages(Open(files, testDir, testCluster, 7, 1))
			if errors.Is(err, fs.ErrNotExist) && !committed {
				continue
			}
			if err != nil || !slices.EqualFunc(got, testPages, bytes.Equal) {
				t.Fatalf("seed %d, crash at %d: %d pages in %v, %v", seed, crashAt, len(got), files.Paths(), err)
			}
		}
	}
}

func TestRemovedBytesAreOverwrittenOrScrubbed(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(save(disk.OS, dir, 1, [][]byte{make([]byte, 1<<20)}), Remove(disk.OS, dir, 7, 1), save(disk.OS, dir, 2, nil))
	if err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(dir + "/" + Ref{7, 2}.name())
	if names, _ := disk.OS.List(dir); err != nil || len(names) != 1 || !bytes.Equal(data, stream(t, []byte("meta"), Ref{7, 2}, nil)) {
		t.Fatalf("%v holds %d bytes (%v), want only the new checkpoint", names, len(data), err)
	}
	err = errors.Join(Remove(disk.OS, dir, 7, 2), Scrub(disk.OS, dir, func(Ref) bool { return true }))
	if names, _ := disk.OS.List(dir); err != nil || len(names) > 0 {
		t.Fatalf("Scrub left %v, %v", names, err)
	}
}

func TestFullDiskOrFailedSyncLeavesNoFile(t *testing.T) {
	files := disk.NewMem(1)
	for free := range len(stream(t, []byte("meta"), Ref{}, testPages)) {
		files.SetFree(int64(free))
		if err := save(files, testDir, 1, testPages); !errors.Is(err, disk.ErrFull) || len(files.Paths()) > 0 {
			t.Fatalf("with %d bytes free: %v, leaving %v", free, err, files.Paths())
		}
	}
	files.SetFree(-1)
	files.FailSync(true)
	if err := save(files, testDir, 1, testPages); !errors.Is(err, disk.ErrSyncFailed) || len(files.Paths()) > 0 {
		t.Fatalf("%v, leaving %v", err, files.Paths())
	}
}

func TestDamageIsNeverAnEnd(t *testing.T) {
	whole := stream(t, nil, Ref{}, testPages)
	check := func(how string, at int, data []byte) {
		got, err := readPages(NewStreamReader(bytes.NewReader(data), testCluster))
		if !errors.Is(err, disk.ErrDamaged) || errors.Is(err, io.EOF) || !slices.EqualFunc(got, testPages[:len(got)], bytes.Equal) {
			t.Fatalf("%s at %d: %d pages, %v", how, at, len(got), err)
		}
	}
	for i := range whole {
		check("cut", i, whole[:i])
		flipped := slices.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		check("flipped", i, flipped)
	}
	page := bytes.Index(whole, []byte("first"))
	check("page dropped", page, slices.Delete(slices.Clone(whole), page-frameHeaderBytes, page+len("first")))
}

func TestForeignFilesAreRefused(t *testing.T) {
	files := disk.NewMem(1)
	if err := save(files, testDir, 1, testPages); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(files, testDir, [16]byte{2}, 7, 1); !errors.Is(err, disk.ErrOtherCluster) {
		t.Errorf("another cluster: %v", err)
	}
	if err := files.Rename(files.Paths()[0], testDir+"/"+Ref{8, 1}.name()); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(files, testDir, testCluster, 8, 1); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("another group's file: %v", err)
	}
	newer := disk.Format{Magic: format.Magic, Version: format.Version + 1}.AppendPreamble(nil, testCluster)
	if _, err := NewStreamReader(bytes.NewReader(newer), testCluster); !errors.Is(err, disk.ErrNewerFormat) {
		t.Errorf("a newer format: %v", err)
	}
}

// FuzzStream checks that whatever is accepted is exactly what a writer would have written.
func FuzzStream(f *testing.F) {
	f.Add(stream(f, []byte("meta"), Ref{1, 2}, testPages))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := bytes.NewReader(data)
		r, err := NewStreamReader(in, testCluster)
		pages, err := readPages(r, err)
		if err == nil && !bytes.Equal(stream(t, r.Meta(), r.Ref(), pages), data[:len(data)-in.Len()]) {
			t.Fatal("accepted bytes that no writer makes")
		}
	})
}
