//go:build !amd64 && !arm64

package arena

func prefetch(uintptr, int) {}

func prefetchEach(*uintptr, int, int) {}
