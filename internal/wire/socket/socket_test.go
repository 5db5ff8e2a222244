package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T) (near, far net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err = (Listener{listener}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return Direct(near), far
}

func TestAWriteLargerThanTheSocketsBuffersArrivesWhole(t *testing.T) {
	near, far := pair(t)
	want := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	go func() {
		if n, err := near.Write(want); n != len(want) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
		_ = near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes of %d: %v", len(got), len(want), err)
	}
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	near, far := pair(t)
	if err := LimitUnacknowledged(near, time.Minute); err != nil {
		t.Fatal(err)
	}
	// One byte is left unread at the far end, even if the deadline passes before the large write begins.
	if _, err := near.Write([]byte{1, 2}); err != nil {
		t.Fatal(err)
	}
	if _, err := far.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	tooLarge := make([]byte, 64<<20)
	_ = near.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := near.Write(tooLarge); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write that nobody takes: %v", err)
	}
	_, err := near.Read(make([]byte, 1))
	if failure, ok := errors.AsType[*net.OpError](err); !ok || failure.Op != "read" || !failure.Timeout() {
		t.Errorf("a read past its deadline: %v", err)
	}

	_ = near.SetDeadline(time.Time{})
	_ = far.Close() // with bytes unread, which resets the connection
	if n, err := near.Read(make([]byte, 1)); n != 0 || err == nil || errors.Is(err, io.EOF) {
		t.Errorf("a read after a reset: %d bytes, %v", n, err)
	}
	if _, err := far.Write([]byte{1}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write after Close: %v", err)
	}
}
