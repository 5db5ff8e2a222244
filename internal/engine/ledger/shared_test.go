package ledger

import (
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestSharedSpansKeepTheirBoundsWhileOthersMerge(t *testing.T) {
	var l Ledger
	now := int64(0)
	save := func(minutes int) {
		for range minutes {
			l.SpanFor(now+1, 0, now, Edges{}).Add(1, 1, now+1) // in the minute of the last span
			now += SpanMillis
			l.SpanFor(now, 0, now, Edges{}).Add(1, 1, now)
		}
	}
	save(1000)
	l.Share(24, true)
	inherited := slices.Collect(l.AllWithShared)
	save(5000)
	spans := slices.Collect(l.AllWithShared)
	if !slices.Equal(spans[:len(inherited)], inherited) || len(spans) > len(inherited)+maxSpans {
		t.Errorf("the %d shared spans have changed, or the %d others are too many", len(inherited), len(spans)-len(inherited))
	}
	for i, s := range slices.Collect(l.All) {
		if s.Unverifiable != (i < len(inherited)) {
			t.Errorf("span %d is %+v to a reader of one shard", i, s)
		}
	}
	var loaded Ledger
	r := codec.NewReader(l.AppendTo(nil))
	if loaded.Read(&r); !r.Done() || loaded.isFull() != l.isFull() || !slices.Equal(slices.Collect(loaded.AllWithShared), spans) {
		t.Error("the ledger has changed by being saved and loaded")
	}
}
