//go:build unix && !linux

package socket

import "golang.org/x/sys/unix"

func read(fd int, p []byte) (int, error)  { return unix.Read(fd, p) }
func write(fd int, p []byte) (int, error) { return unix.Write(fd, p) }
func turnOffQuickAck(int)                 {}
