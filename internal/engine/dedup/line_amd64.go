package dedup

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2 //nolint:unused // the assembly reads it

// scanLine is scanLinePortable, eight words at a time if the processor can.
//
//go:noescape
func scanLine(line *Line, tag, mask, start, length uint32) lineScan
