// Package poison overwrites memory that goes back to a pool, in builds with the race detector. A use of that memory after its
// release then gives garbage or a report of a race, where it would otherwise give plausible old contents. Other builds do nothing.
package poison

// pattern is no valid kind of command, and a run of it is no valid varint.
const pattern = 0xdb

// Bytes overwrites a buffer up to its capacity.
func Bytes(buffer []byte) {
	if !Enabled || cap(buffer) == 0 {
		return
	}
	buffer = buffer[:cap(buffer)]
	buffer[0] = pattern
	for done := 1; done < len(buffer); done *= 2 {
		copy(buffer[done:], buffer[:done])
	}
}
