package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

type countingListener struct {
	net.Listener
	writes *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.writes}, err
}

type countingConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countingConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

// testExpress needs no cluster, as long as every data call is invalid.
type testExpress struct {
	*Express
	addr                 string
	writes, open, routed atomic.Int64
}

func serveExpress(t *testing.T, h *Handler, secure *tls.Config) *testExpress {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	e := &testExpress{addr: listener.Addr().String()}
	if listener = (countingListener{listener, &e.writes}); secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	e.Express = NewExpress(&http.Server{
		ReadHeaderTimeout: 500 * time.Millisecond, IdleTimeout: time.Second,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if e.routed.Add(1); r.URL.Path == "/secure" {
				fmt.Fprint(w, r.TLS != nil)
			} else {
				h.ServeHTTP(w, r)
			}
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			e.open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateHijacked: -1, http.StateClosed: -1}[state])
		},
	})
	go e.Serve(listener) //nolint:errcheck // it ends with the test
	t.Cleanup(func() { _ = e.Close() })
	return e
}

type line struct {
	t *testing.T
	net.Conn
	in *bufio.Reader
}

// dialExpress returns a connection that has been taken over.
func dialExpress(t *testing.T, e *testExpress, secure *tls.Config) line {
	conn, err := net.Dial("tcp", e.addr)
	if err != nil {
		t.Fatal(err)
	}
	if secure != nil {
		conn = tls.Client(conn, secure)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
	l := line{t, conn, bufio.NewReader(conn)}
	l.say(call("", "first")).want(400, "first")
	return l
}

// call is a check that is refused with a message that has the word.
func call(headers, word string) string {
	return fmt.Sprintf("POST /v1/check HTTP/1.1\r\nHost: lately\r\n%sContent-Length: %d\r\n\r\n{%q:1}", headers, len(word)+6, word)
}

func (l line) say(text string) line {
	l.t.Helper()
	if _, err := io.WriteString(l, text); err != nil {
		l.t.Fatal(err)
	}
	return l
}

func (l line) want(status int, part string) line {
	l.t.Helper()
	response, err := http.ReadResponse(l.in, nil)
	if err != nil {
		l.t.Fatalf("waiting for %q: %v", part, err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != status || !strings.Contains(string(body), part) {
		l.t.Fatalf("got %d %s, %v; want %d with %q", response.StatusCode, body, err, status, part)
	}
	return l
}

func (l line) wantEnd() {
	l.t.Helper()
	if rest, err := io.ReadAll(l.in); err != nil || len(rest) > 0 {
		l.t.Fatalf("got %q, %v in place of the connection's end", rest, err)
	}
}

func TestPlainCallsBypassNetHTTPAndTakeOneWrite(t *testing.T) {
	e := serveExpress(t, New(nil, Options{}), nil)
	l := dialExpress(t, e, nil)
	l.say(call("", "longer")).want(400, "longer").say(call("Traceparent: 00-1\r\n", "traced")).want(400, "traced")
	for _, c := range call("", "dripping") {
		l.say(string(c))
		time.Sleep(time.Millisecond)
	}
	l.want(400, "dripping").say(call("Origin: https://elsewhere.example\r\n", "x")).want(403, "another origin").wantEnd()
	if routed, writes := e.routed.Load(), e.writes.Load(); routed != 1 || writes != 5 {
		t.Errorf("of 5 requests, net/http routed %d, and the replies took %d writes", routed, writes)
	}
}

func TestAConnectionGoesBackAndForth(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	trusting := certified.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trusting.ServerName = "example.com"
	for _, secure := range []bool{false, true} {
		var server, client *tls.Config
		if secure {
			server, client = certified.TLS, trusting
		}
		e := serveExpress(t, New(nil, Options{}), server)
		l := dialExpress(t, e, client)
		script := []struct {
			request string
			status  int
			part    string
		}{
			{"GET /secure HTTP/1.1\r\nHost: lately\r\n\r\n", 200, fmt.Sprint(secure)},
			{"POST /v1/check HTTP/1.1\r\nHost: lately\r\nTransfer-Encoding: chunked\r\n\r\n7\r\n{\"c\":1}\r\n0\r\n\r\n", 400, `\"c\"`},
			{call("Padding: "+strings.Repeat("x", 3*headBytes)+"\r\n", "padded"), 400, "padded"},
			{strings.ReplaceAll(call("", "bare"), "\r\n", "\n"), 400, "bare"},
			{"\r\n" + call("", "spaced"), 400, "spaced"},
		}
		// First one at a time, then all at once.
		all := ""
		for _, step := range script {
			l.say(step.request).want(step.status, step.part).say(call("", "plain")).want(400, "plain")
			all += step.request + call("", "plain")
		}
		l.say(all)
		for _, step := range script {
			l.want(step.status, step.part).want(400, "plain")
		}
		l.say(call("Expect: 100-continue\r\n", "expected")).want(100, "").want(400, "expected")
		l.say(call("", "plain")).want(400, "plain")
		if open := e.open.Load(); open != 1 {
			t.Errorf("%d connections are counted", open)
		}
		l.say(call("Connection: close\r\n", "last")).want(400, "last").wantEnd()
		await(t, func() bool { return e.open.Load() == 0 })
	}
}

func TestMalformedHeadsGetNetHTTPsRefusal(t *testing.T) {
	e := serveExpress(t, New(nil, Options{}), nil)
	for _, request := range []string{
		call("Content-Length: 3\r\n", "x"), call("Transfer-Encoding : chunked\r\n", "x"), call("Host: other\r\n", "x"),
		strings.Replace(call("", "x"), "Host: lately\r\n", "", 1), strings.Replace(call("", "x"), ": 7", ": -7", 1), "nonsense\r\n",
	} {
		dialExpress(t, e, nil).say(request).want(400, "Bad Request")
	}
}

func TestSilentConnectionsAreClosed(t *testing.T) {
	e := serveExpress(t, New(nil, Options{}), nil)
	idle, partial := dialExpress(t, e, nil), dialExpress(t, e, nil).say(plainStart)
	partial.wantEnd()
	idle.wantEnd()
	await(t, func() bool { return e.open.Load() == 0 })
}

func TestShutdownFinishesACallInProgress(t *testing.T) {
	h := New(nil, Options{})
	e := serveExpress(t, h, nil)
	idle, busy, request := dialExpress(t, e, nil), dialExpress(t, e, nil), call("", "slow")
	await(t, func() bool { return h.budget.used.Load() == 0 })
	busy.say(request[:len(request)-1])
	await(t, func() bool { return h.budget.used.Load() > 0 })
	hasty, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := e.Shutdown(hasty); err == nil {
		t.Error("Shutdown didn't wait")
	}
	idle.wantEnd()
	busy.say("}").want(400, "slow").wantEnd()
	if err := e.Shutdown(t.Context()); err != nil {
		t.Error(err)
	}
}

// FuzzHeads checks that a head which is taken for a repeat of the one before means what net/http would find in it.
func FuzzHeads(f *testing.F) {
	for _, headers := range []string{"", "content-length:7\r\n", "A: b\r\n Content-Length: 7\r\n", "A: Content-Length: 7\n"} {
		f.Add([]byte(call(headers, "x")), []byte(call(headers, "longer")))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var heads headReader
		heads.read(first)
		got, size, _ := heads.read(second)
		if got == nil {
			return
		}
		in := bufio.NewReader(bytes.NewReader(second))
		want, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		rest, _ := io.ReadAll(in)
		got.Header.Del("Content-Length")
		want.Header.Del("Content-Length")
		if size != len(second)-len(rest) || got.ContentLength != want.ContentLength || !isPlain(want) ||
			got.RequestURI != want.RequestURI || !reflect.DeepEqual(got.Header, want.Header) {
			t.Fatalf("got %d bytes of %+v, want %d of %+v", size, got, len(second)-len(rest), want)
		}
	})
}
