package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/store/checkpoint"
)

type discardingBucket struct{ bucket.Bucket }

func (discardingBucket) Put(context.Context, string, []byte) error { return nil }

// BenchmarkPutCheckpoint stores 8 MiB, which is one of 192 shards on a node of 1.6 GiB.
func BenchmarkPutCheckpoint(b *testing.B) {
	var stream bytes.Buffer
	pages, err := checkpoint.NewStreamWriter(&stream, [16]byte{}, 0, 1, nil)
	for err == nil && stream.Len() < 8<<20 {
		err = pages.Page(make([]byte, 64<<10))
	}
	timeline := New(discardingBucket{}, Key{1}, "").BackupOf([16]byte{})
	b.SetBytes(int64(stream.Len()))
	b.ReportAllocs()
	for err == nil && b.Loop() {
		_, _, err = timeline.PutCheckpoint(b.Context(), func(out io.Writer) (all error) {
			for piece := range slices.Chunk(stream.Bytes(), 64<<10) {
				_, err := out.Write(piece)
				all = errors.Join(all, err)
			}
			return all
		})
	}
	if err != nil {
		b.Fatal(err)
	}
}
