// Package pagefile is the format of the immutable files that hold a shard's objects on disk. It does no I/O.
//
// A file maps keys to values, in the order of a 64-bit hash that the caller supplies. It is a run of pages, each padded to whole sectors:
//
//	page:   CRC-32C u32 | length u32 | { key | value }...
//	footer: CRC-32C u32 | length u32 | Bloom filter | { first hash u64 }... | { first sector u32 }... | footer's sector u32 | pages u32
//
// The footer stays in memory, so a lookup takes one read, and 99 of 100 lookups of an absent key take none.
package pagefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"

	"github.com/latelydb/lately/internal/wire/varint"
)

const (
	// SectorBytes divides the offset and the size of every page.
	SectorBytes = 512
	// blockBytes divides the size of a file.
	blockBytes = 4096
	// A page passes pageBytes only if a single hash's entries do.
	pageBytes   = 4096
	headerBytes = 8
)

// ChecksumResidue is the CRC-32C of any bytes that end with the CRC-32C of the rest. A file's last four bytes continue from it, so
// a stream that has this checksum still has it after a whole file.
const ChecksumResidue = 0x48674bc7

// ErrDamaged says that some bytes are not those that were written to their place in their file.
var ErrDamaged = errors.New("a page is cut short or damaged")

// checksum covers the page's address too, so that a read from the wrong place fails.
func checksum(id uint64, offset int64, data []byte) uint32 {
	return crc32.Update(uint32(id>>32)^uint32(id)*0x9e3779b1^uint32(offset), castagnoli, data)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func payload(id uint64, offset int64, page []byte) ([]byte, error) {
	if len(page) < headerBytes {
		return nil, ErrDamaged
	}
	end := headerBytes + int64(binary.LittleEndian.Uint32(page[4:]))
	if end > int64(len(page)) || checksum(id, offset, page[4:end]) != binary.LittleEndian.Uint32(page) {
		return nil, ErrDamaged
	}
	return page[headerBytes:end], nil
}

// Page is the entries of a page whose checksum was right.
type Page []byte

// Open checks the bytes that were read for a page.
func (x *Index) Open(page int, data []byte) (Page, error) { return payload(x.id, x.Offset(page), data) }

// All yields the page's keys and values.
func (p Page) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for r := varint.NewReader(p); r.More(); {
			if !yield(r.Bytes(), r.Bytes()) {
				return
			}
		}
	}
}

// Find returns a key's value.
func (p Page) Find(wanted []byte) (value []byte, found bool) {
	for key, value := range p.All() {
		if bytes.Equal(key, wanted) {
			return value, true
		}
	}
	return nil, false
}
