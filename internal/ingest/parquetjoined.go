package ingest

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
)

// parquetSeam is where one file's closing magic meets the next one's opening magic.
const parquetSeam = "PAR1PAR1"

// refuseJoined finds Parquet files that were concatenated. Only the last footer is read, and its offsets count from the first file's
// start, so they may fit that file's pages. The last file is longer than its chunks, which bounds how far in its seam can be.
func refuseJoined(source Source, extents [][]chunkExtent) error {
	var chunksEnd int64
	for _, extent := range slices.Concat(extents...) {
		chunksEnd = max(chunksEnd, extent.start+extent.size)
	}
	block := make([]byte, blockBytes)
	for at := int64(0); at < source.Size-chunksEnd; {
		n, err := source.Data.ReadAt(block, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		seam := bytes.Index(block[:n], []byte(parquetSeam))
		if seam < 0 {
			at += int64(len(block) - len(parquetSeam))
			continue
		}
		at += int64(seam + len(parquetSeam)/2)
		// Statistics may hold those bytes as a value.
		if _, err := parquet.OpenFile(source.Data, at, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true)); err == nil {
			return errors.New("it is several Parquet files joined together, and only one of them could be read: name each file by itself")
		}
	}
	return nil
}
