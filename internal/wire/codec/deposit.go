package codec

import (
	"encoding/binary"
	"iter"
)

// AppendDeposit adds a command, with the ID of its sender, to a run of deposits. The command may lie in dst's spare capacity, at or
// behind the place that it gets.
func AppendDeposit(dst []byte, sender uint64, command []byte) []byte {
	return AppendCommand(binary.LittleEndian.AppendUint64(dst, sender), command)
}

// Deposits yields the senders and commands of a run. A malformed rest comes as one empty command.
func Deposits(run []byte) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for r := NewReader(run); r.More(); {
			if !yield(r.Uint64(), r.Bytes()) {
				return
			}
		}
	}
}
