package socket

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
)

// eachStream runs a test on a plain connection and on one with TLS.
func eachStream(t *testing.T, test func(t *testing.T, client net.Conn, stream *Stream)) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	for _, name := range []string{"plain", "TLS"} {
		t.Run(name, func(t *testing.T) {
			client, server := pair(t)
			if name == "TLS" {
				near, far := tls.Client(client, &tls.Config{InsecureSkipVerify: true}), tls.Server(server, web.TLS)
				go near.Handshake() //nolint:errcheck // the other end reports a failure
				if err := far.Handshake(); err != nil {
					t.Fatal(err)
				}
				client, server = near, far
			}
			stream, err := Detach(server)
			if err != nil {
				t.Fatal(err)
			}
			defer stream.Close()
			test(t, client, stream)
		})
	}
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestAStreamIsReadInBoundedTurnsAndLosesNothing(t *testing.T) {
	testBoundedTurns(t, 64<<10, 128<<10)
}

// TLS hands over a record of up to 16 KiB in the turn that completes it.
func TestALimitShortensAStreamsTurns(t *testing.T) { testBoundedTurns(t, 1000, 1000+16<<10) }

func testBoundedTurns(t *testing.T, limit int, most int64) {
	eachStream(t, func(t *testing.T, client net.Conn, stream *Stream) {
		if err := stream.Await(time.Now().Add(time.Millisecond)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("waiting on a silent stream: %v", err)
		}
		poller, err := NewPoller[int]()
		if err != nil {
			t.Fatal(err)
		}
		defer poller.Close()
		if err := poller.Add(stream, 7); err != nil {
			t.Fatal(err)
		}
		want := randomBytes(4 << 20)
		go func() {
			_, _ = client.Write(want)
			_ = client.Close()
		}()
		var got bytes.Buffer
		for err := error(ErrNotReady); errors.Is(err, ErrNotReady); {
			for stream.Drained() && len(poller.Wait(nil, make(Events, 1), time.Minute)) == 0 {
			}
			stream.Allow(limit)
			var turn int64
			turn, err = io.CopyBuffer(struct{ io.Writer }{&got}, stream, make([]byte, 4096))
			if turn > most {
				t.Fatalf("one turn read %d bytes", turn)
			}
		}
		if !bytes.Equal(got.Bytes(), want) {
			t.Errorf("read %d bytes of %d", got.Len(), len(want))
		}
	})
}

func TestAWriteToAStreamNeverWaitsForItsReader(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	eachStream(t, func(t *testing.T, client net.Conn, stream *Stream) {
		want := randomBytes(24 << 20)
		for _, half := range [][]byte{want[:12<<20], want[12<<20:]} {
			if n, err := stream.Write(half); n != len(half) || err != nil || stream.Unsent() == 0 {
				t.Fatalf("wrote %d bytes, of which %d are unsent: %v", n, stream.Unsent(), err)
			}
		}
		got := make([]byte, len(want))
		if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("the bytes arrived wrong: %v", err)
		}
		stream.AwaitSent()

		_, _ = stream.Write(want)
		stream.Shutdown()
		stream.AwaitSent()
		if err := stream.Await(time.Now().Add(time.Minute)); err != nil {
			t.Fatal(err)
		}
		stream.Allow(len(got))
		if _, err := stream.Read(got); err == nil || errors.Is(err, ErrNotReady) {
			t.Errorf("a read after Shutdown: %v", err)
		}
	})
}
