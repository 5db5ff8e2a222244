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
		sources = append(sources, bytes.NewReader(request(Op{})))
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
	stream := bytes.Repeat(request(Op{}), 3)
	r := NewReader(bytes.NewReader(stream[:len(stream)-1]), 100)
	for i, want := range []bool{true, false} {
		if _, err := r.Next(); err != nil || r.Buffered() != want {
			t.Errorf("after message %d: %v, Buffered = %v", i, err, r.Buffered())
		}
	}
}

// request returns the frame of a request that was sent at 7 µs.
func request(ops ...Op) []byte {
	frame, start := BeginRequest(nil, 7*time.Microsecond)
	for i := range ops {
		frame = AppendOp(frame, &ops[i])
	}
	return EndFrame(frame, start)
}

var (
	read      = Op{AnswerTag: 10, AckTag: 11, Shard: 17, Asks: true, Mode: Quorum, TimeLeft: 5 * time.Millisecond, Query: []byte("q")}
	write     = Op{AnswerTag: 10, AckTag: 11, Shard: 17, Command: []byte("c"), AckWithin: 30 * time.Millisecond}
	saveFirst = Op{AnswerTag: 10, AckTag: 11, Shard: 17, Asks: true, Query: []byte("q"), Command: []byte("c"), Urgent: true}
	saveAfter = Op{
		AnswerTag: 10, AckTag: 11, Shard: 17, Asks: true, Mode: PrimaryOnly, Query: []byte("q"),
		SavesEvent: true, Salt: 9, FromCheck: true, AckWithin: 30 * time.Millisecond,
	}
)

// opsOf decodes a message as far as it is valid.
func opsOf(message []byte) (ops []Op) {
	var r Request
	var o Op
	for err := r.Open(message); err == nil && r.More() && r.Next(&o) == nil; {
		ops = append(ops, o)
	}
	return ops
}

func TestOperationsComeBackAsTheyWereSent(t *testing.T) {
	want := []Op{read, write, saveFirst, saveAfter}
	if got := opsOf(request(want...)[PrefixBytes:]); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// The bytes are those of the examples in docs/internals/protocol.md.
func TestMessagesHaveTheirDocumentedBytes(t *testing.T) {
	for _, c := range []struct{ got, want []byte }{
		{request(read), []byte{10, 0, 0, 0, 4, 7, 1, 5, 17, 1, 0x88, 0x27, 1, 'q'}},
		{request(write), []byte{8, 0, 0, 0, 4, 7, 2, 5, 17, 30, 1, 'c'}},
		{request(saveAfter), []byte{12, 0, 0, 0, 4, 7, 0x45, 5, 17, 3, 0, 1, 'q', 30, 9, 0}},
		{request(saveFirst), []byte{12, 0, 0, 0, 4, 7, 0x0b, 5, 17, 0, 0, 1, 'q', 0, 1, 'c'}},
		{request(Op{AnswerTag: 12}), []byte{5, 0, 0, 0, 4, 7, 0, 6, 0}},
		{AppendReply(nil, Reply{Tag: 5, Status: Overloaded, Congested: true, Primary: 2}), []byte{7, 0, 0, 0, 5, 0, 5, 2, 0, 0, 1}},
		{AppendReply(nil, Reply{Tag: 5, HotKey: true, Cuts: Cuts{1: 512}}), []byte{12, 0, 0, 0, 0, 0x0c, 5, 0, 0, 0, 0, 0, 0x80, 4, 0, 0}},
		{request(Op{AnswerTag: 10, Shard: 17, Asks: true, TakesCuts: true, HotKeys: 1, Cut: 512}), []byte{10, 0, 0, 0, 4, 7, 1, 5, 17, 0x34, 0, 0x80, 4, 0}},
		{AppendReply(nil, Reply{Tag: 5, Role: RoleSecondary, RefusingWrites: true}), []byte{7, 0, 0, 0, 0, 0x82, 5, 0, 0, 0, 0}},
		{AppendReply(nil, Reply{Tag: 5, Status: NotPrimary, Primary: 2, Epoch: 3}), []byte{7, 0, 0, 0, 1, 0, 5, 2, 3, 0, 0}},
	} {
		if !bytes.Equal(c.got, c.want) {
			t.Errorf("got % x, want % x", c.got, c.want)
		}
	}
}

func TestWhatRepliesSayOfLoadSurvivesTheWire(t *testing.T) {
	for _, sent := range []Reply{
		{Status: Overloaded, Congested: true}, {Congested: true}, {Role: RoleSecondary, StalenessMs: 1},
		{Status: Overloaded, Cuts: Cuts{1, 2, 3, CutOf(1)}}, {Role: RoleQuorum, HotKey: true},
		{Position: 9, Origin: Origin{Start: 7, ID: 1 << 31}, Congested: true, Cuts: Cuts{1}},
	} {
		got, err := ParseReply(AppendReply(nil, sent)[PrefixBytes:])
		if got.Body = nil; err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v became %+v, %v", sent, got, err)
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(request(read, write, saveFirst, saveAfter, Op{}))
	f.Add(AppendReply(nil, Reply{1, TooStale, 2, RoleSecondary, 3, 4, 5, Origin{}, false, Cuts{7}, true, true, 6, true, 1 << 40, []byte("body")}))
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
			ops := opsOf(message)
			if again := opsOf(request(ops...)[PrefixBytes:]); !reflect.DeepEqual(again, ops) {
				t.Fatalf("%+v came back as %+v", ops, again)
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
