package wire

import (
	"io"
	"strings"
	"testing"
)

type countedReader struct {
	io.Reader
	reads int
}

func (r *countedReader) Read(p []byte) (int, error) {
	r.reads++
	return r.Reader.Read(p)
}

func TestAHandshakesPaddingIsReadAtOnce(t *testing.T) {
	head := "HTTP/1.1 101 Switching Protocols\r\n" + headerPadding + ": " + strings.Repeat("0", PaddingBytes) + "\r\n\r\n"
	conn := &countedReader{Reader: strings.NewReader(head + "stream")}
	got, err := readHead(conn)
	if string(got) != head || err != nil || conn.reads > len(head)-PaddingBytes+1 {
		t.Errorf("%d of the head's %d bytes took %d reads: %v", len(got), len(head), conn.reads, err)
	}
	if rest, _ := io.ReadAll(conn); string(rest) != "stream" {
		t.Errorf("the stream begins with %q", rest)
	}
}
