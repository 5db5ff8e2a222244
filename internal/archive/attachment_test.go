package archive

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/checkpoint"
)

// putWithFiles archives a checkpoint whose attachments each hold their own number, and returns those that it had to send.
func putWithFiles(t *testing.T, timeline Timeline, stamp int64, meanwhile func(), files ...uint64) (c Checkpoint, sent []uint64) {
	c, _, err := timeline.PutChanges(t.Context(), func(out io.Writer, wants func(uint64) bool) error {
		base := replica.Base{Position: replica.Position{Index: replica.Index(stamp)}, Stamp: stamp}
		w, _ := checkpoint.NewStreamWriter(out, timeline.Cluster, 0, 1, base.Append(nil))
		err := w.CommitBefore(files)
		for _, id := range files {
			if wants(id) {
				w, _ = checkpoint.NewStreamWriter(out, timeline.Cluster, 0, id, nil)
				sent, err = append(sent, id), errors.Join(err, w.Page([]byte{byte(id)}), w.Commit())
			}
		}
		meanwhile()
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return c, sent
}

func expectFiles(t *testing.T, timeline Timeline, c Checkpoint, want ...byte) {
	t.Helper()
	stream, _, err := timeline.OpenCheckpoint(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	var got, page []byte
	pages, err := checkpoint.NewStreamReader(stream, timeline.Cluster)
	for ; err == nil; got = append(got, page...) {
		page, err = pages.Next()
	}
	if !errors.Is(err, io.EOF) || !bytes.Equal(got, want) {
		t.Fatalf("the checkpoint has the files %v, and ends with %v", got, err)
	}
}

func TestADataFileIsArchivedOnceAndKeptWhileACheckpointNamesIt(t *testing.T) {
	b, err := bucket.Open(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	timeline := Timeline{archive: New(b, Key{1}, "the archive")}
	putWithFiles(t, timeline, 10, func() {}, 1, 2)
	// Another primary's checkpoint, with files of its own, lands in between. It becomes the oldest that is kept.
	last, sent := putWithFiles(t, timeline, 30, func() { putWithFiles(t, timeline, 20, func() {}, 9) }, 1, 3)
	if !slices.Equal(sent, []uint64{3}) {
		t.Fatalf("the files %v were sent", sent)
	}
	all, _ := timeline.Checkpoints(t.Context(), 0)
	if err := timeline.deleteCheckpointsBefore(t.Context(), all[1], all); err != nil {
		t.Fatal(err)
	}
	expectFiles(t, timeline, last, 1, 3)
	if names, _ := timeline.archive.names(t.Context(), timeline.fileFolder(0)); len(names) != 5 {
		t.Fatalf("two checkpoints and the files 1, 3 and 9 should be left, and not %v", names)
	}
	if _, sent := putWithFiles(t, timeline, 20+maxReuseMs, func() {}, 1, 3); !slices.Equal(sent, []uint64{1}) {
		t.Fatalf("a day later, the files %v were sent", sent)
	}
}
