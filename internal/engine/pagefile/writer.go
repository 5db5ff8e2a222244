package pagefile

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// Writer makes a file, a page at a time.
type Writer struct {
	index  Index
	hashes []uint64
	page   []byte
	sum    uint32 // of the bytes so far
}

// NewWriter starts the file with an ID.
func NewWriter(id uint64) *Writer {
	return &Writer{index: Index{id: id, sectors: []uint32{0}}, sum: ChecksumResidue}
}

// Size returns how many bytes the writer has given out.
func (w *Writer) Size() int64 { return w.index.Offset(len(w.index.sectors) - 1) }

// Entries returns how many were added.
func (w *Writer) Entries() int { return len(w.hashes) }

// Continues reports whether the last entry has this hash. Entries with one hash must share a page.
func (w *Writer) Continues(hash uint64) bool {
	return len(w.hashes) > 0 && w.hashes[len(w.hashes)-1] == hash
}

// Add adds an entry, whose hash must be no lower than the last, and appends to dst any page that this completes.
func (w *Writer) Add(dst []byte, hash uint64, key, value []byte) []byte {
	const lengthBytes = 4
	if len(w.page) > 0 && headerBytes+len(w.page)+lengthBytes+len(key)+len(value) > pageBytes && !w.Continues(hash) {
		dst = w.endPage(dst, SectorBytes, 0)
	}
	if len(w.page) == 0 {
		w.index.firsts = append(w.index.firsts, hash)
	}
	w.hashes = append(w.hashes, hash)
	w.page = append(binary.AppendUvarint(w.page, uint64(len(key))), key...)
	w.page = append(binary.AppendUvarint(w.page, uint64(len(value))), value...)
	return dst
}

// endPage appends the page, and pads the file to a multiple of unit, less some bytes that the caller adds.
func (w *Writer) endPage(dst []byte, unit, spared int64) []byte {
	start, offset := len(dst), w.Size()
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(len(w.page))<<32), w.page...)
	binary.LittleEndian.PutUint32(dst[start:], checksum(w.index.id, offset, dst[start+4:]))
	end := offset + int64(len(dst)-start)
	padding := -(end + spared) & (unit - 1)
	w.index.sectors, w.page = append(w.index.sectors, uint32((end+padding+spared)/SectorBytes)), w.page[:0]
	dst = append(dst, make([]byte, padding)...)
	w.sum = crc32.Update(w.sum, castagnoli, dst[start:])
	return dst
}

// Finish appends the last page and the footer.
func (w *Writer) Finish(dst []byte) ([]byte, *Index) {
	if len(w.page) > 0 {
		dst = w.endPage(dst, SectorBytes, 0)
	}
	x := &Index{w.index.id, slices.Clone(w.index.firsts), slices.Clone(w.index.sectors), newFilter(w.hashes)}
	w.page = binary.AppendUvarint(w.page, uint64(x.Pages()))
	for i, first := range x.firsts {
		w.page = binary.AppendUvarint(binary.LittleEndian.AppendUint64(w.page, first), uint64(x.sectors[i+1]-x.sectors[i]))
	}
	w.page = append(w.page, x.filter...)
	dst = w.endPage(dst, blockBytes, crc32.Size)
	return binary.LittleEndian.AppendUint32(dst, w.sum), x
}
