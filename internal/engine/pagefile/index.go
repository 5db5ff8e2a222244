package pagefile

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
)

// Index is a file's footer.
type Index struct {
	id           uint64
	pages, lines int
	chunks       [][]byte
	refs         []arena.Ref // of the chunks, after MoveTo
}

// No line of the filter, and no number, spans two chunks.
const chunkBytes = 4096

// ParseIndex reads a footer, which is all of a file from an offset on. The index refers to those bytes until MoveTo.
func ParseIndex(id uint64, offset int64, footer []byte) (*Index, error) {
	data, err := payload(id, offset, footer)
	if err != nil || len(data) < 8 {
		return nil, ErrDamaged
	}
	pages := int(binary.LittleEndian.Uint32(data[len(data)-4:]))
	filterBytes := len(data) - 8 - 12*pages
	if filterBytes <= 0 || filterBytes%lineBytes != 0 {
		return nil, ErrDamaged
	}
	x := &Index{id: id, pages: pages, lines: filterBytes / lineBytes, chunks: slices.Collect(slices.Chunk(data, chunkBytes))}
	for i := range pages {
		if x.Offset(i+1) <= x.Offset(i) || i > 0 && x.First(i) <= x.First(i-1) {
			return nil, ErrDamaged
		}
	}
	if x.Offset(pages) != offset {
		return nil, ErrDamaged
	}
	return x, nil
}

// MoveTo copies the index into a heap, so that it counts toward the node's memory.
func (x *Index) MoveTo(heap *block.Heap) {
	for i, chunk := range x.chunks {
		x.refs = append(x.refs, heap.Alloc(arena.ClassOf(len(chunk))))
		x.chunks[i] = heap.Pool.Bytes(x.refs[i], len(chunk))
		copy(x.chunks[i], chunk)
	}
}

// Free gives back what MoveTo took. x may be nil.
func (x *Index) Free(heap *block.Heap) {
	for i := 0; x != nil && i < len(x.refs); i++ {
		heap.Free(x.refs[i], arena.ClassOf(len(x.chunks[i])))
		x.chunks[i] = nil
	}
}

func (x *Index) from(offset int) []byte { return x.chunks[offset/chunkBytes][offset%chunkBytes:] }

// Pages returns how many pages precede the footer.
func (x *Index) Pages() int { return x.pages }

// Offset returns where a page starts. Page number Pages() is the footer.
func (x *Index) Offset(page int) int64 {
	return int64(binary.LittleEndian.Uint32(x.from(x.lines*lineBytes+8*x.pages+4*page))) * SectorBytes
}

// First returns the first hash of a page.
func (x *Index) First(page int) uint64 {
	return binary.LittleEndian.Uint64(x.from(x.lines*lineBytes + 8*page))
}

// Seek returns the only page that can have a hash. No earlier page has a later hash.
func (x *Index) Seek(hash uint64) (page int) {
	return max(sort.Search(x.pages, func(i int) bool { return x.First(i) > hash })-1, 0)
}
