//go:build !linux

package disk

func readDirectly(uintptr) {}

// kernelQueue takes no read, so goroutines run them all.
type kernelQueue struct{ eventFD int }

func (*kernelQueue) submit([]*Read) int       { return 0 }
func (*kernelQueue) collect(func(*Read, int)) {}
func (*kernelQueue) close()                   {}
