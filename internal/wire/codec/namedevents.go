package codec

import (
	"encoding/binary"
	"slices"
)

// NamedEvent is the time at which a shard has saved an event.
type NamedEvent struct {
	Name uint64 // see EventName
	Time int64
}

// EventName combines the results of IdentityOf. It stays the same if only the event's time is corrected.
func EventName(id uint64, fingerprint uint32) uint64 { return id ^ uint64(fingerprint) }

// NamedEvents is the answer to InspectSparseEvents.
type NamedEvents []NamedEvent

// MaxNamedEvents take 64 KiB.
const MaxNamedEvents = 1 << 12

// AppendTo appends nothing if there is no event.
func (all NamedEvents) AppendTo(dst []byte) []byte {
	dst = slices.Grow(dst, len(all)*(8+TimeBytes)) // each checkpoint has these, and growing by steps would make five times the garbage
	for _, e := range all {
		dst = AppendTime(binary.LittleEndian.AppendUint64(dst, e.Name), e.Time)
	}
	return dst
}

// NamedEvents reads all that is left.
func (r *Reader) NamedEvents() (all NamedEvents) {
	for r.More() {
		all = append(all, NamedEvent{r.Uint64(), r.Time()})
	}
	if len(all) > MaxNamedEvents {
		r.Fail()
	}
	return all
}

// SparseSpanEvents is how many of a span's updates a shard names. With more than that in a minute, the span covers about 97% of it.
const SparseSpanEvents = 64
