//go:build unix && !linux

package socket

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Poller exists only on Linux. Elsewhere each stream's own goroutine calls Await.
type Poller[T any] struct{}

// NewPoller returns errors.ErrUnsupported.
func NewPoller[T any]() (*Poller[T], error) { return nil, errors.ErrUnsupported }

func (*Poller[T]) Add(*Stream, T) error { return errors.ErrUnsupported }
func (*Poller[T]) Remove(*Stream)       {}
func (*Poller[T]) Wait(ready []T) []T   { return ready }
func (*Poller[T]) Interrupt()           {}
func (*Poller[T]) Close() []T           { return nil }

func read(fd int, p []byte) (int, error)  { return unix.Read(fd, p) }
func write(fd int, p []byte) (int, error) { return unix.Write(fd, p) }
