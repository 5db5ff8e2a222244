// Package pagefile is the format of the immutable files that hold a shard's objects on disk. It does no I/O.
//
// A file maps keys to values, in the order of a 64-bit hash that the caller supplies. It is a run of pages, each padded to whole sectors:
//
//	page:   CRC-32C u32 | length u32 | { key | value }...
//	footer: CRC-32C u32 | length u32 | count | { first hash u64 | sectors }... | Bloom filter
//
// The footer stays in memory, so a lookup takes one read, and 99 of 100 lookups of an absent key take none.
package pagefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"sort"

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

// Index is a file's footer.
type Index struct {
	id      uint64
	firsts  []uint64 // the first hash of each page
	sectors []uint32 // where each page starts, and then the footer
	filter  filter
}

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

// ParseIndex reads a footer, which is all of a file from an offset on. It keeps no reference to it.
func ParseIndex(id uint64, offset int64, footer []byte) (*Index, error) {
	data, err := payload(id, offset, footer)
	if err != nil {
		return nil, err
	}
	r := varint.NewReader(data)
	pages := r.Int(len(data) / 9)
	x := &Index{id: id, firsts: make([]uint64, pages), sectors: make([]uint32, pages+1)}
	for i := range pages {
		x.firsts[i] = r.Uint64()
		x.sectors[i+1] = x.sectors[i] + uint32(r.Int(int(offset/SectorBytes)-int(x.sectors[i])))
		if x.sectors[i+1] == x.sectors[i] || i > 0 && x.firsts[i] <= x.firsts[i-1] {
			return nil, ErrDamaged
		}
	}
	x.filter = bytes.Clone(r.Rest())
	if r.Failed() || x.Offset(pages) != offset || len(x.filter) == 0 || len(x.filter)%lineBytes != 0 {
		return nil, ErrDamaged
	}
	return x, nil
}

// Pages returns how many pages precede the footer.
func (x *Index) Pages() int { return len(x.firsts) }

// Offset returns where a page starts. Page number Pages() is the footer.
func (x *Index) Offset(page int) int64 { return int64(x.sectors[page]) * SectorBytes }

// First returns the first hash of a page.
func (x *Index) First(page int) uint64 { return x.firsts[page] }

// Seek returns the only page that can have a hash. No earlier page has a later hash.
func (x *Index) Seek(hash uint64) (page int) {
	return max(sort.Search(len(x.firsts), func(i int) bool { return x.firsts[i] > hash })-1, 0)
}

// MayHave is true of every hash in the file.
func (x *Index) MayHave(hash uint64) bool { return len(x.firsts) > 0 && x.filter.mayHave(hash) }

// Bytes returns how much memory the index takes.
func (x *Index) Bytes() int { return 8*cap(x.firsts) + 4*cap(x.sectors) + cap(x.filter) }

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
