package wire

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"testing/iotest"
	"time"
)

func TestReaderReturnsWhatWasFramed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var stream []byte
	var want [][]byte
	for i := range 2000 {
		size := random.IntN(300)
		if i%500 == 7 {
			size = random.IntN(1 << 20)
		}
		message := bytes.Repeat([]byte{byte(i)}, size)
		want = append(want, message)
		stream = AppendFrame(stream, message[:size/2], message[size/2:])
	}
	for name, wrap := range map[string]func(io.Reader) io.Reader{
		"half": iotest.HalfReader, "bytes": iotest.OneByteReader, "error with data": iotest.DataErrReader,
	} {
		r := NewReader(wrap(bytes.NewReader(stream)), 1<<20)
		for i := range want {
			if got, err := r.Next(); err != nil || !bytes.Equal(got, want[i]) {
				t.Fatalf("%s: message %d: %d bytes, %v; want %d bytes", name, i, len(got), err, len(want[i]))
			}
		}
		if _, err := r.Next(); !errors.Is(err, io.EOF) {
			t.Errorf("%s: at the end: %v", name, err)
		}
	}
}

func TestReaderBoundsMemory(t *testing.T) {
	announce := []byte{0, 0, 0, 1, 'x'}
	r := NewReader(bytes.NewReader(announce), MaxMessageBytes)
	if _, err := r.Next(); !errors.Is(err, io.ErrUnexpectedEOF) || len(r.buf) != minBufferBytes {
		t.Errorf("an announced 16 MiB gave %v and a buffer of %d", err, len(r.buf))
	}
	if _, err := NewReader(bytes.NewReader(announce), 100).Next(); !errors.Is(err, ErrTooLarge) {
		t.Errorf("past the limit: %v", err)
	}

	sources := []io.Reader{bytes.NewReader(AppendFrame(nil, make([]byte, 4<<20)))}
	for range 2 * shrinkAfterReads {
		sources = append(sources, bytes.NewReader(AppendPing(nil, 1)))
	}
	r = NewReader(io.MultiReader(sources...), MaxMessageBytes)
	for range sources {
		if _, err := r.Next(); err != nil {
			t.Fatal(err)
		}
	}
	if len(r.buf) > streamBufferBytes {
		t.Errorf("one large message left a buffer of %d", len(r.buf))
	}
}

func TestBufferedMeansAWholeMessage(t *testing.T) {
	stream := AppendPing(AppendPing(AppendPing(nil, 1), 2), 3)
	r := NewReader(bytes.NewReader(stream[:len(stream)-1]), 100)
	for i, want := range []bool{true, false} {
		if _, err := r.Next(); err != nil || r.Buffered() != want {
			t.Errorf("after message %d: %v, Buffered = %v", i, err, r.Buffered())
		}
	}
}

// The bytes are those of the examples in docs/internals/protocol.md.
func TestMessagesHaveTheirDocumentedBytes(t *testing.T) {
	for _, c := range []struct{ got, want []byte }{
		{AppendRead(nil, Read{Tag: 300, Shard: 17, Mode: Quorum, Query: []byte("q")}), []byte{6, 0, 0, 0, 1, 1, 0xac, 2, 17, 'q'}},
		{AppendWrite(nil, Write{Tag: 5, Shard: 17, ReplyWithin: 30 * time.Millisecond, Command: []byte("c")}), []byte{5, 0, 0, 0, 2, 30, 5, 17, 'c'}},
		{AppendWrite(nil, Write{Tag: 5, Shard: 17, ReplyWithin: 30 * time.Millisecond, Counted: true, Command: []byte("c")}), []byte{5, 0, 0, 0, 2, 128 + 30, 5, 17, 'c'}},
		{AppendWrite(nil, Write{Tag: 5, Shard: 17, Urgent: true, Command: []byte("c")}), []byte{5, 0, 0, 0, 2, 1, 5, 17, 'c'}},
		{AppendWrite(nil, Write{Tag: 5, Shard: 17, Command: []byte("c"), Query: []byte("q")}), []byte{7, 0, 0, 0, 2, 2, 5, 17, 1, 'q', 'c'}},
		{AppendReply(nil, Reply{Tag: 5, Status: Overloaded, Congested: true, Primary: 2}), []byte{7, 0, 0, 0, 5, 0, 5, 2, 0, 0, 1}},
		{AppendPing(nil, 6), []byte{4, 0, 0, 0, 3, 0, 6, 0}},
		{AppendReply(nil, Reply{Tag: 5, Role: RoleSecondary, RefusingWrites: true}), []byte{7, 0, 0, 0, 0, 0x82, 5, 0, 0, 0, 0}},
		{AppendReply(nil, Reply{Tag: 5, Status: NotPrimary, Primary: 2, Epoch: 3}), []byte{7, 0, 0, 0, 1, 0, 5, 2, 3, 0, 0}},
	} {
		if !bytes.Equal(c.got, c.want) {
			t.Errorf("got % x, want % x", c.got, c.want)
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(AppendRead(AppendPing(nil, 9), Read{Tag: 1 << 63, Shard: 7, Mode: Secondary, Query: []byte("query")}))
	f.Add(AppendWrite(nil, Write{Tag: 2, Shard: 1 << 24, Urgent: true, Command: []byte("command")}))
	f.Add(AppendWrite(nil, Write{Tag: 2, Command: []byte("command"), Query: []byte("query")}))
	f.Add(AppendReply(nil, Reply{1, TooStale, 2, RoleSecondary, 3, 4, 5, false, true, 6, true, 0, []byte("body")}))
	f.Add(AppendReply(nil, Reply{Role: RoleHalf, Membership: 1<<64 - 1}))
	f.Add(AppendReply(nil, Reply{Status: Overloaded, Congested: true}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := NewReader(bytes.NewReader(stream), 1<<16)
		for {
			message, err := r.Next()
			if err != nil {
				return
			}
			if reply, err := ParseReply(message); err == nil {
				again, err := ParseReply(AppendReply(nil, reply)[PrefixBytes:])
				if err != nil || !reflect.DeepEqual(again, reply) {
					t.Fatalf("%+v came back as %+v, %v", reply, again, err)
				}
			}
			if q, err := ParseRequest(message); err == nil {
				encoded, start := beginRequest(nil, q.Kind, message[1], q.Tag, q.Shard)
				encoded = EndFrame(append(encoded, q.Body...), start)
				if q.Kind == KindWrite {
					encoded = AppendWrite(nil, Write{q.Tag, q.Shard, q.Urgent, q.Body, q.Query, q.ReplyWithin, q.Counted})
				}
				again, err := ParseRequest(encoded[PrefixBytes:])
				if err != nil || !reflect.DeepEqual(again, q) {
					t.Fatalf("%+v came back as %+v, %v", q, again, err)
				}
			}
		}
	})
}

func TestHandshake(t *testing.T) {
	want := Hello{Cluster: [16]byte{1, 2}, From: 3, FromAddr: "n3:7400", To: 4, Purpose: Log, Rules: 1}
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer good" {
			http.Error(w, `{"error": {"message": "no such token"}}`, http.StatusUnauthorized)
			return
		}
		if got, err := ParseHello(r); err != nil || got != want {
			t.Errorf("hello = %+v, %v", got, err)
		}
		conn, err := Accept(w)
		if err != nil {
			t.Error(err)
			return
		}
		_, _ = conn.Write(AppendFrame(nil, []byte("first")))
		_ = conn.Close()
	})
	for _, server := range []*httptest.Server{httptest.NewServer(handler), httptest.NewTLSServer(handler)} {
		t.Cleanup(server.Close)
		addr := server.Listener.Addr().String()
		dialer := Dialer{Token: "good", Cluster: want.Cluster, From: want.From, FromAddr: want.FromAddr}
		if server.TLS != nil {
			dialer.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
		}
		conn, err := dialer.Dial(t.Context(), addr, want.To, Log)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := NewReader(conn, 100).Next(); err != nil || string(got) != "first" {
			t.Errorf("first message = %q, %v", got, err)
		}
		_ = conn.Close()

		dialer.Token = "bad"
		_, err = dialer.Dial(t.Context(), addr, want.To, Log)
		if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.StatusCode != 401 || refused.Message != "no such token" {
			t.Errorf("with a bad token: %v", err)
		}
	}
}

func TestDialToASilentNodeEndsWithItsContext(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := new(Dialer).Dial(ctx, listener.Addr().String(), 1, Client); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}
