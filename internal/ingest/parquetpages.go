package ingest

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/latelydb/lately/internal/wire/api"
)

// maxExcessBytes is how much of one column may be in values that are longer than any field takes. Past that the file is
// refused, since a few kilobytes of it can unpack to gigabytes.
const maxExcessBytes = 64 << 20

var errHugeValues = fmt.Errorf("has values far over the limit of %d bytes, more than %d MiB in all: export it without them", api.MaxStringBytes, maxExcessBytes>>20)

// pageFilter stands between a column chunk's bytes and the library, which has no hook for single pages. It refuses a
// page before the library would unpack a huge value, and rewrites the kinds of page that the library rejects or misreads.
type pageFilter struct {
	source   *bufio.Reader
	codec    compress.Codec
	padded   bool // its plain pages end with fastparquetPadding, which the library would take for values
	isInt32  bool
	optional bool   // its pages begin with definition levels
	excess   *int64 // of the column's pages so far

	page io.Reader // the rest of the current page
	err  error
}

// fastparquetPadding is what fastparquet appends to each data page of version 1.
var fastparquetPadding = make([]byte, 8)

// openPages returns the pages of one column of one row group.
func (r *parquetReader) openPages(group, column int, excess *int64) (parquet.Pages, *pageFilter) {
	extent, metadata := r.extents[group][column], &r.file.Metadata().RowGroups[group].Columns[column].MetaData
	hasWideValues := metadata.Type == format.ByteArray || metadata.Type == format.FixedLenByteArray || metadata.Type == format.Int96
	leaf, _ := r.file.Schema().Lookup(r.file.Schema().Columns()[column]...)
	filter := &pageFilter{
		isInt32:  metadata.Type == format.Int32 && leaf.MaxRepetitionLevel == 0,
		optional: leaf.MaxDefinitionLevel > 0,
		source:   bufio.NewReader(io.NewSectionReader(r.data, extent.start, extent.size)),
		codec:    parquet.LookupCompressionCodec(metadata.Codec),
		padded:   hasWideValues && strings.HasPrefix(r.file.Metadata().CreatedBy, "fastparquet"),
		excess:   excess,
		page:     strings.NewReader(""),
	}
	return r.file.RowGroups()[group].ColumnChunks()[column].(*parquet.FileColumnChunk).PagesFrom(filter), filter
}

// chunkExtent is where a column chunk lies in the file.
type chunkExtent struct{ start, size int64 }

// takeExtents returns the extents by row group and column. It lifts the library's own limit on each chunk's size,
// because a page that is rewritten may grow.
func takeExtents(file *parquet.File) (extents [][]chunkExtent) {
	for _, group := range file.Metadata().RowGroups {
		var row []chunkExtent
		for i := range group.Columns {
			metadata := &group.Columns[i].MetaData
			start := metadata.DataPageOffset
			if metadata.DictionaryPageOffset != 0 {
				start = metadata.DictionaryPageOffset
			}
			row = append(row, chunkExtent{start, metadata.TotalCompressedSize})
			metadata.TotalCompressedSize = math.MaxInt64 / 2
		}
		extents = append(extents, row)
	}
	return extents
}

// ReadAt ignores the offset, and may read less than it is asked. The library reads a chunk once and in order, through a
// bufio.Reader.
func (f *pageFilter) ReadAt(dst []byte, _ int64) (int, error) {
	for f.err == nil {
		n, err := f.page.Read(dst)
		if n > 0 {
			return n, nil
		}
		if errors.Is(err, io.EOF) {
			f.page, err = f.nextPage()
		}
		f.err = err
	}
	return 0, f.err
}

func (f *pageFilter) nextPage() (io.Reader, error) {
	var (
		protocol thrift.CompactProtocol
		header   format.PageHeader
	)
	if err := thrift.NewDecoder(protocol.NewReader(f.source)).Decode(&header); err != nil {
		return nil, err
	}
	v1, v2 := &header.DataPageHeader, &header.DataPageHeaderV2
	values := int64(v1.V.NumValues) + int64(v2.V.NumValues) + int64(header.DictionaryPageHeader.V.NumValues) // two are 0
	size := int64(max(header.UncompressedPageSize, header.CompressedPageSize))
	*f.excess += max(0, size-(values+1)*2*api.MaxStringBytes)
	if *f.excess > maxExcessBytes {
		return nil, errHugeValues
	}

	body := io.LimitReader(f.source, int64(header.CompressedPageSize))
	var edit func(plain []byte) ([]byte, error)
	switch {
	case v2.Valid && header.CompressedPageSize == v2.V.DefinitionLevelsByteLength+v2.V.RepetitionLevelsByteLength:
		// parquet-mr writes no bytes for a page of nulls, where Snappy needs one.
		v2.V.IsCompressed = thrift.New(false)
	case v1.Valid && v1.V.Encoding == format.Plain && f.padded:
		edit = func(plain []byte) ([]byte, error) { return bytes.TrimSuffix(plain, fastparquetPadding), nil }
	case f.isInt32 && v1.Valid && v1.V.Encoding == format.DeltaBinaryPacked && f.optional:
		edit = narrowDeltasAfterLevels
	case f.isInt32 && (v1.Valid && v1.V.Encoding == format.DeltaBinaryPacked || v2.Valid && v2.V.Encoding == format.DeltaBinaryPacked):
		edit = narrowDeltas
	}
	if edit != nil {
		packed, err := f.rewrite(&header, body, edit)
		if err != nil {
			return nil, err
		}
		body = bytes.NewReader(packed)
	}
	encoded, err := thrift.Marshal(&protocol, &header)
	return io.MultiReader(bytes.NewReader(encoded), body), err
}

// rewrite returns a page's body with its compressed part edited, and corrects its header.
func (f *pageFilter) rewrite(header *format.PageHeader, body io.Reader, edit func(plain []byte) ([]byte, error)) ([]byte, error) {
	packed, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(packed) {
		return nil, errors.New("a page's checksum is wrong")
	}
	codec, levels := f.codec, []byte(nil)
	if v2 := &header.DataPageHeaderV2; v2.Valid {
		size := v2.V.DefinitionLevelsByteLength + v2.V.RepetitionLevelsByteLength
		levels, packed = packed[:size], packed[size:]
		if v2.V.IsCompressed.Valid && !v2.V.IsCompressed.V {
			codec = &parquet.Uncompressed
		}
	}
	plain, err := codec.Decode(nil, packed)
	if err == nil {
		plain, err = edit(plain)
	}
	if err != nil {
		return nil, err
	}
	if codec.CompressionCodec() == format.Lz4 {
		codec = &parquet.Lz4Raw // the library only reads the older LZ4, and takes raw blocks for it
	}
	packed, err = codec.Encode(nil, plain)
	header.UncompressedPageSize = int32(len(levels) + len(plain))
	header.CompressedPageSize = int32(len(levels) + len(packed))
	header.CRC = 0
	return slices.Concat(levels, packed), err
}

// narrowDeltas encodes 32-bit numbers again. DuckDB computes their deltas in 64 bits, and the library reads a delta of
// 33 bits as another number, with no error.
func narrowDeltas(encoded []byte) ([]byte, error) {
	wide, err := parquet.DeltaBinaryPacked.DecodeInt64(nil, encoded)
	if err != nil {
		return nil, err
	}
	narrow := make([]int32, len(wide))
	for i, n := range wide {
		narrow[i] = int32(n)
	}
	return parquet.DeltaBinaryPacked.EncodeInt32(nil, narrow)
}

// narrowDeltasAfterLevels is narrowDeltas for a page of version 1, whose definition levels follow their length.
func narrowDeltasAfterLevels(page []byte) ([]byte, error) {
	const lengthBytes = 4
	if len(page) < lengthBytes || int64(binary.LittleEndian.Uint32(page)) > int64(len(page)-lengthBytes) {
		return nil, io.ErrUnexpectedEOF
	}
	end := lengthBytes + int(binary.LittleEndian.Uint32(page))
	if end == len(page) { // all its values are null
		return page, nil
	}
	values, err := narrowDeltas(page[end:])
	return slices.Concat(page[:end], values), err
}
