package eventloop

import (
	"bytes"
	"io"
	"testing"

	"github.com/latelydb/lately/internal/pause"
)

func TestATransferPausesBeforeEachPiece(t *testing.T) {
	const pieces = 5
	data, pauses := bytes.Repeat([]byte("abc"), pieces*pause.PieceBytes/3), 0
	var sent bytes.Buffer
	if n, err := (pacedWriter{&sent, func() { pauses++ }}).Write(data); n != len(data) || err != nil || pauses != pieces {
		t.Errorf("wrote %d of %d bytes, with %d pauses: %v", n, len(data), pauses, err)
	}
	got := make([]byte, len(data))
	if _, err := io.ReadFull(pacedReader{&sent, func() { pauses++ }}, got); err != nil || !bytes.Equal(got, data) || pauses != 2*pieces {
		t.Errorf("after %d pauses in all, the bytes were read with the error %v", pauses, err)
	}
}
