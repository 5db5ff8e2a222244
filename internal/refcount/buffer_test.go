package refcount

import (
	"bytes"
	"testing"
)

func TestBytesLastUntilTheLastUserReleasesThem(t *testing.T) {
	for _, size := range []int{1, 1 << minClass, 1<<minClass + 1, 5000, 1 << maxClass} {
		want := bytes.Repeat([]byte{7}, size)
		b := Clone(want)
		view := b.Bytes
		b.Retain()
		b.Release()
		New(size).Release() // this would take and zero a buffer that was recycled too early
		if !bytes.Equal(view, want) {
			t.Fatalf("%d bytes changed while they had a user", size)
		}
		b.Release()
		if !bytes.Equal(view, make([]byte, size)) {
			t.Fatalf("%d bytes were not zeroed by their last user", size)
		}
	}
}

func TestBuffersOfAnySizeHaveTheirLength(t *testing.T) {
	for _, size := range []int{0, 300, 257, 512, 1<<maxClass + 1} {
		b := New(size)
		if len(b.Bytes) != size {
			t.Errorf("asked for %d bytes, got %d", size, len(b.Bytes))
		}
		b.Release()
	}
}

func TestUseOfARecycledBufferPanics(t *testing.T) {
	for name, use := range map[string]func(*Buffer){"Retain": (*Buffer).Retain, "Release": (*Buffer).Release} {
		t.Run(name, func(t *testing.T) {
			b := New(1<<maxClass + 1) // too large for a pool, so no other test gets it
			b.Release()
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			use(b)
		})
	}
}
