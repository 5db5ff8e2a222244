//go:build amd64 || arm64

package prefetch

// Range hints at the cache lines of one or more bytes. It never faults.
//
//go:noescape
func Range(address uintptr, bytes int)

// Each hints at the lines of one or more addresses, and at those some bytes further.
//
//go:noescape
func Each(addresses *uintptr, count, further int)

// RangeToWrite is Range for bytes that are about to be changed. It also takes their lines from other cores' caches, which a store
// would otherwise wait for after the line has come.
//
//go:noescape
func RangeToWrite(address uintptr, bytes int)
