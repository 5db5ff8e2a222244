package poison

import (
	"bytes"
	"testing"
)

func TestOnlyABuildWithTheRaceDetectorOverwritesABuffer(t *testing.T) {
	buffer, want := make([]byte, 13), make([]byte, 13)
	if Enabled {
		want = bytes.Repeat([]byte{pattern}, 13)
	}
	if Bytes(buffer[:0]); !bytes.Equal(buffer, want) {
		t.Errorf("the buffer holds %x, want %x", buffer, want)
	}
}
