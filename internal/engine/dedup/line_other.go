//go:build !amd64

package dedup

func scanLine(line *Line, tag, mask, start, length uint32) lineScan {
	return scanLinePortable(line, tag, mask, start, length)
}
