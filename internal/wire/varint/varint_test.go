package varint_test

import (
	"math"
	"testing"

	"github.com/latelydb/lately/internal/wire/varint"
)

func TestEveryCutOfAnEncodingIsRefused(t *testing.T) {
	whole := append(varint.Append(nil, math.MaxUint64, varint.Flags(false, true), 3), "abc"...)
	for size := range len(whole) + 1 {
		var first, second bool
		r := varint.NewReader(whole[:size])
		number := r.Uvarint()
		r.Flags(&first, &second)
		text := string(r.Take(uint64(r.Count())))
		if size < len(whole) {
			if r.Err() == nil {
				t.Errorf("took the first %d of %d bytes", size, len(whole))
			}
		} else if r.Err() != nil || number != math.MaxUint64 || first || !second || text != "abc" {
			t.Errorf("got %d, %v, %v, %q, %v", number, first, second, text, r.Err())
		}
	}
}

func TestUnreadAndOversizedInputIsRefused(t *testing.T) {
	unread := varint.NewReader([]byte{1, 2})
	unread.Uvarint()
	if unread.Err() == nil {
		t.Error("a trailing byte went unnoticed")
	}
	huge := varint.NewReader(varint.Append(nil, 1<<40, 0))
	if count := huge.Count(); count != 0 || huge.Err() == nil {
		t.Errorf("a list of %d items fit in one byte", count)
	}
}
