//go:build !amd64 && !arm64

package prefetch

func Range(uintptr, int) {}

func Each(*uintptr, int, int) {}

func RangeToWrite(uintptr, int) {}
