package ingest

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/schema"
)

// idMaker gives IDs to the rows of files that have none. An ID is a fingerprint of the row's time and key, and the
// row's number among those with that fingerprint. So it stays the same if other rows are added, removed or moved, and
// if another value of the row, or the file's time zone, is corrected. Equal rows are separate events, in one file
// or in several.
//
// Clusters remember these IDs, so the way in which they are made must never change.
type idMaker struct {
	keys [][]*schema.Field   // of the entity types, oldest first, so that a new type changes no ID
	seen map[uint64]sameRows // by half of their fingerprint

	file           uint32 // the number of the file that is being read
	inEarlierFiles int    // rows whose fingerprint first came in an earlier file
}

// sameRows are the rows so far that share a fingerprint.
type sameRows struct{ count, firstFile uint32 }

func newIDMaker(s *schema.Schema) *idMaker {
	m := &idMaker{seen: map[uint64]sameRows{}}
	for _, entity := range slices.SortedFunc(slices.Values(s.Entities), func(a, b schema.Entity) int { return cmp.Compare(a.ID, b.ID) }) {
		var key []*schema.Field
		for _, id := range entity.Key {
			key = append(key, s.FieldByID(id))
		}
		m.keys = append(m.keys, key)
	}
	return m
}

// fingerprint is safe for concurrent use. It takes the values of a bad row too, which keeps its number for when it
// has been corrected.
func (m *idMaker) fingerprint(written int64, values schema.Row) xxh3.Uint128 {
	var room [128]byte
	text := binary.LittleEndian.AppendUint64(room[:0], uint64(written))
	for _, key := range m.keys {
		if withKey, ok := appendKey(text, key, values); ok {
			return xxh3.Hash128(withKey)
		}
	}
	return xxh3.Uint128{}
}

func appendKey(dst []byte, key []*schema.Field, values schema.Row) ([]byte, bool) {
	for _, field := range key {
		value := values[field.ID]
		if value.IsAbsent() {
			return nil, false
		}
		for _, text := range [...]string{field.Name, value.String()} {
			dst = append(binary.AppendUvarint(dst, uint64(len(text))), text...)
		}
	}
	return dst, true
}

// number must be given the rows in the files' order.
func (m *idMaker) number(fingerprint xxh3.Uint128) uint32 {
	rows, found := m.seen[fingerprint.Lo]
	if !found {
		rows.firstFile = m.file
	} else if rows.firstFile != m.file && fingerprint != (xxh3.Uint128{}) {
		m.inEarlierFiles++
	}
	rows.count++
	m.seen[fingerprint.Lo] = rows
	return rows.count
}

func formatID(fingerprint xxh3.Uint128, number uint32) string {
	var room [48]byte
	digits := fingerprint.Bytes()
	return string(strconv.AppendUint(append(hex.AppendEncode(room[:0], digits[:]), '-'), uint64(number), 10))
}
