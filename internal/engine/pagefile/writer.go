package pagefile

import (
	"encoding/binary"
	"hash/crc32"
)

// Writer makes a file, a page at a time.
type Writer struct {
	id              uint64
	size            int64
	firsts, sectors []byte // as in the footer
	hashes          []uint64
	page            []byte
	sum             uint32 // of the bytes so far
}

// Reset starts the file with an ID.
func (w *Writer) Reset(id uint64) {
	*w = Writer{id: id, firsts: w.firsts[:0], sectors: append(w.sectors[:0], 0, 0, 0, 0), hashes: w.hashes[:0], page: w.page[:0], sum: ChecksumResidue}
}

// Size returns how many bytes the writer has given out.
func (w *Writer) Size() int64 { return w.size }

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
		w.firsts = binary.LittleEndian.AppendUint64(w.firsts, hash)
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
	binary.LittleEndian.PutUint32(dst[start:], checksum(w.id, offset, dst[start+4:]))
	end := offset + int64(len(dst)-start)
	padding := -(end + spared) & (unit - 1)
	w.size = end + padding + spared
	w.sectors, w.page = binary.LittleEndian.AppendUint32(w.sectors, uint32(w.size/SectorBytes)), w.page[:0]
	dst = append(dst, make([]byte, padding)...)
	w.sum = crc32.Update(w.sum, castagnoli, dst[start:])
	return dst
}

// Finish appends the last page and the footer, and returns where in the file that starts.
func (w *Writer) Finish(dst []byte) (_ []byte, footerAt int64) {
	if len(w.page) > 0 {
		dst = w.endPage(dst, SectorBytes, 0)
	}
	footerAt, w.page = w.size, append(append(appendFilter(w.page, w.hashes), w.firsts...), w.sectors...)
	w.page = binary.LittleEndian.AppendUint32(w.page, uint32(len(w.firsts)/8))
	dst = w.endPage(dst, blockBytes, crc32.Size)
	return binary.LittleEndian.AppendUint32(dst, w.sum), footerAt
}
