package replay

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/latelydb/lately/internal/wire/api"
)

// Definition levels: how much of the path to a value exists.
const (
	levelNull    = 0
	levelPresent = 1 // a plain value, or a list that is empty
	levelItem    = 2 // an item that lacks the field; one that has it is one more
)

// pageBytes is small enough for the open pages of a row to stay in a core's cache.
const pageBytes = 64 << 10

// leaf gathers one row group's values of a column, or of a member of a list, in pages of Parquet's plain encoding.
type leaf struct {
	name     string
	path     []string
	physical format.Type

	// Of the open page:
	values      []byte // a bool has a byte here, and a bit in the page
	definitions []byte
	repetitions []byte // in a list: 0 where a row begins, and otherwise 1
	nulls       int64

	// Of the row group:
	pages       []byte
	metadata    format.ColumnMetaData
	least, most int64 // of integers and times
}

func newLeaf(c column, path ...string) leaf {
	return leaf{name: c.name, path: path, physical: elementOf(c).Type.V, least: math.MaxInt64, most: math.MinInt64}
}

func (l *leaf) isInList() bool { return len(l.path) > 1 }

// add takes the definition level that an absent value has. That of any other is one more.
func (l *leaf) add(v api.Value, absentLevel byte) {
	if v.IsAbsent() {
		l.addNull(absentLevel)
		return
	}
	l.definitions = append(l.definitions, absentLevel+1)
	switch l.physical {
	case format.ByteArray:
		l.values = append(binary.LittleEndian.AppendUint32(l.values, uint32(len(v.Text()))), v.Text()...)
	case format.Double:
		l.values = binary.LittleEndian.AppendUint64(l.values, math.Float64bits(v.Float()))
	case format.Boolean:
		l.values = append(l.values, byte(v.Int()))
	case format.FixedLenByteArray:
		l.values = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l.values, uint64(v.Int()>>63)), uint64(v.Int()))
	default:
		l.values = binary.LittleEndian.AppendUint64(l.values, uint64(v.Int()))
		l.least, l.most = min(l.least, v.Int()), max(l.most, v.Int())
	}
}

func (l *leaf) addNull(level byte) {
	l.definitions = append(l.definitions, level)
	l.nulls++
}

// endList makes one row's list of what has been added since the last.
func (l *leaf) endList() {
	levels := append(l.repetitions, 0)
	for len(levels) < len(l.definitions) {
		levels = append(levels, 1)
	}
	l.repetitions = levels
}

func (l *leaf) pageSize() int { return len(l.values) + len(l.definitions) }

// pageEncoder holds the buffers that a writer's leaves share.
type pageEncoder struct{ levels, plain, packed []byte }

func (e *pageEncoder) addLevels(levels []byte, bitWidth int) (err error) {
	e.levels, err = (&rle.Encoding{BitWidth: bitWidth}).EncodeLevels(e.levels, levels)
	e.plain = append(binary.LittleEndian.AppendUint32(e.plain, uint32(len(e.levels))), e.levels...)
	return err
}

func (e *pageEncoder) addBits(bools []byte) {
	for i, bit := range bools {
		if i%8 == 0 {
			e.plain = append(e.plain, 0)
		}
		e.plain[len(e.plain)-1] |= bit << (i % 8)
	}
}

// encode returns the compressed body of a leaf's open page.
func (e *pageEncoder) encode(l *leaf) (body []byte, plainSize int, err error) {
	e.plain = e.plain[:0]
	definitionBits := 1
	if l.isInList() {
		definitionBits = 2
		if err := e.addLevels(l.repetitions, 1); err != nil {
			return nil, 0, err
		}
	}
	if err := e.addLevels(l.definitions, definitionBits); err != nil {
		return nil, 0, err
	}
	if l.physical == format.Boolean {
		e.addBits(l.values)
	} else {
		e.plain = append(e.plain, l.values...)
	}
	e.packed = s2.EncodeSnappy(e.packed[:cap(e.packed)], e.plain)
	return e.packed, len(e.plain), nil
}

func (l *leaf) endPage(e *pageEncoder) error {
	body, plainSize, err := e.encode(l)
	if err != nil {
		return err
	}
	header, err := thrift.Marshal(new(thrift.CompactProtocol), &format.PageHeader{
		Type: format.DataPage, UncompressedPageSize: int32(plainSize), CompressedPageSize: int32(len(body)), CRC: int32(crc32.ChecksumIEEE(body)),
		DataPageHeader: thrift.New(format.DataPageHeader{
			NumValues: int32(len(l.definitions)), Statistics: format.Statistics{NullCount: l.nulls},
			Encoding: format.Plain, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
		}),
	})
	if err != nil {
		return err
	}
	l.pages = append(append(l.pages, header...), body...)
	l.metadata.NumValues += int64(len(l.definitions))
	l.metadata.Statistics.NullCount += l.nulls
	l.metadata.TotalUncompressedSize += int64(len(header) + plainSize)
	l.values, l.definitions, l.repetitions, l.nulls = l.values[:0], l.definitions[:0], l.repetitions[:0], 0
	return nil
}

// takeChunk ends the row group. The pages are valid until the next one ends.
func (l *leaf) takeChunk() (pages []byte, metadata format.ColumnMetaData) {
	pages, metadata = l.pages, l.metadata
	metadata.Type, metadata.PathInSchema, metadata.TotalCompressedSize = l.physical, l.path, int64(len(pages))
	metadata.Codec, metadata.Encoding = format.Snappy, []format.Encoding{format.Plain, format.RLE}
	if l.least <= l.most {
		metadata.Statistics.MinValue = binary.LittleEndian.AppendUint64(nil, uint64(l.least))
		metadata.Statistics.MaxValue = binary.LittleEndian.AppendUint64(nil, uint64(l.most))
	}
	l.pages, l.metadata, l.least, l.most = pages[:0], format.ColumnMetaData{}, math.MaxInt64, math.MinInt64
	return pages, metadata
}
