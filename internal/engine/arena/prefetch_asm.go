//go:build amd64 || arm64

package arena

// prefetch hints at the cache lines of one or more bytes. It never faults.
//
//go:noescape
func prefetch(address uintptr, bytes int)

// prefetchEach hints at the lines of one or more addresses, and at those some bytes further.
//
//go:noescape
func prefetchEach(addresses *uintptr, count, further int)
