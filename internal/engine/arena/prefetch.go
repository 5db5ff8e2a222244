package arena

import "unsafe"

// Prefetch starts to load one or more bytes from ref on.
func (p *Pool) Prefetch(ref Ref, bytes int) { prefetch(p.address(ref), bytes) }

// PrefetchValue is Prefetch for memory of the Go heap.
func PrefetchValue[T any](value *T, bytes int) { prefetch(unsafe.Pointer(value), bytes) }

// Hints gathers cache lines to ask for in one go. A prefetch that misses the TLB holds the processor up until the page
// is found, so scattered ones cost several times less back to back, where those walks overlap, than among other work.
type Hints struct {
	count     int
	addresses [512]uintptr // never dereferenced
}

// Add notes the line that holds ref. Past its capacity it drops earlier ones.
func (h *Hints) Add(p *Pool, ref Ref) {
	h.addresses[uint(h.count)%uint(len(h.addresses))] = uintptr(p.regions[ref/regionBytes%maxRegions]) + uintptr(ref%regionBytes)
	h.count++
}

// HintValue is Hints.Add for memory of the Go heap.
func HintValue[T any](h *Hints, value *T) {
	h.addresses[uint(h.count)%uint(len(h.addresses))] = uintptr(unsafe.Pointer(value))
	h.count++
}

// HintAfter is HintValue for the n-th value that follows one in memory.
func HintAfter[T any](h *Hints, value *T, n uintptr) {
	h.addresses[uint(h.count)%uint(len(h.addresses))] = uintptr(unsafe.Pointer(value)) + n*unsafe.Sizeof(*value)
	h.count++
}

// Flush starts to load the lines.
func (h *Hints) Flush() {
	if h.count > 0 {
		prefetchEach(&h.addresses[0], min(h.count, len(h.addresses)), 0)
		h.count = 0
	}
}

// PrefetchAll starts to load the line of each value, and the one that is some bytes further. A value may be nil.
func PrefetchAll[T any](values []*T, further int) {
	if len(values) > 0 {
		prefetchEach((*uintptr)(unsafe.Pointer(&values[0])), len(values), further)
	}
}
