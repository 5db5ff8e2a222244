package front

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// echo describes a request. It sends the reply to one whose body is "parts" in two writes.
func echo(w http.ResponseWriter, r *http.Request, body []byte) {
	text := fmt.Sprintf("%s %s %q %q %q %q", r.Method, r.URL, r.Header["Authorization"], r.Header[idHeader], r.Header[numberHeader], body)
	if string(body) == "parts" {
		_, _ = io.WriteString(w, "first ")
	} else {
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	}
	_, _ = io.WriteString(w, text)
}

func newHTTPServer() *http.Server {
	return &http.Server{
		ReadHeaderTimeout: time.Minute, ReadTimeout: time.Minute, IdleTimeout: time.Minute,
		ErrorLog: log.New(io.Discard, "", 0), ConnState: func(net.Conn, http.ConnState) {},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			echo(w, r, body)
		}),
	}
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

// serve returns the address of a front, and a function that stops it and waits for that.
func serve(t *testing.T, behind *http.Server, handle func(*Call)) (addr string, stop func() error) {
	s := &Server{HTTP: behind, WriteTimeout: time.Minute, Takes: func(path string) bool { return strings.HasPrefix(path, "/check") }, Handle: handle}
	listener, ended := listen(t), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { ended <- s.Serve(ctx, listener, time.Minute) }()
	return listener.Addr().String(), func() error { cancel(); return <-ended }
}

func dial(t *testing.T, addr string) net.Conn {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

// replies reads until the server closes the connection.
func replies(conn net.Conn) (all []string) {
	for in := bufio.NewReader(conn); ; {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return all
		}
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		all = append(all, response.Status+" "+string(body))
	}
}

func post(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n%s\r\n%s", path, len(body), headers, body)
}

var (
	plain    = post("/check", "Authorization: a\r\nX-Request-ID: 1\r\n", "{}")
	requests = []string{
		plain,
		post("/check", "Authorization: a\r\nX-Request-ID: 22\r\n", "a longer body"),
		post("/check", "Authorization: b\r\nX-Request-ID: 1\r\n", "{}"),
		post("/check", "Authorization: a\r\nX-Request-ID: 1\r\nAuthorization: c\r\n", "{}"),
		post("/check", "Authorization: a\r\nX-Request-ID: two words\r\n", ""),
		post("/check", "Lately-Request-Number: 9\r\n", "{}"),
		post("/check", "Lately-Request-Number: 10\r\n", "{}"),
		post("/check", "X-Request-ID: 1\r\n folded\r\n", "{}"),
		post("/check", "", "parts"),
		post("/check", "", plain),
		post("/check", "", "{}") + "\r\n",
		post("/check", "", strings.Repeat("x", 2*bufferBytes)),
		post("/check", "X-Long: "+strings.Repeat("x", bufferBytes)+"\r\n", "{}"),
		post("/check", "Expect: 100-continue\r\n", "{}"),
		post("/check", "Content-Length: 2\r\n", "{}"),
		post("/check?a=b", "", "{}"),
		post("/other", "", plain),
		"GET /check HTTP/1.1\r\nHost: h\r\n\r\n",
		"POST /check HTTP/1.1\nHost: h\nContent-Length: 2\n\n{}",
		"POST /check HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
	}
	// lastRequests end their connections.
	lastRequests = []string{
		post("/check", "Connection: close\r\n", "{}"),
		post("/check", "Content-Length: 3\r\n", ""),
		post("/check", "Transfer-Encoding : chunked\r\n", ""),
		post("/check", "Authorization: a\r\nX-Request-ID: \x01\r\n", ""),
		strings.Replace(plain, "Length: 2", "Length: +2", 1),
		"POST /check HTTP/1.0\r\nContent-Length: 2\r\n\r\n{}",
		"POST /check HTTP/1.1\r\n\r\n",
		"POST /check HTTP/1.1\r\nHost: a b\r\n\r\n",
		"nonsense\r\n\r\n",
	}
)

func TestEachRequestGetsTheReplyThatAPlainServerGives(t *testing.T) {
	var calls atomic.Int64
	addr, _ := serve(t, newHTTPServer(), func(c *Call) { calls.Add(1); echo(c, c.Request, c.Body) })
	model, listener := newHTTPServer(), listen(t)
	defer model.Close()
	go func() { _ = model.Serve(listener) }()
	exchange := func(addr string, parts ...string) []string {
		conn := dial(t, addr)
		for _, part := range parts {
			_, _ = io.WriteString(conn, part)
		}
		return replies(conn)
	}
	for i, request := range requests {
		last := lastRequests[i%len(lastRequests)]
		text := plain + request + request + plain
		want := exchange(listener.Addr().String(), text+last)
		for _, parts := range [][]string{{text + last}, append(strings.SplitAfter(text, ":"), last)} {
			if got := exchange(addr, parts...); !reflect.DeepEqual(got, want) || len(got) < 5 {
				t.Errorf("%.200q and %q got\n%.200q, want\n%.200q", request, last, got, want)
			}
		}
	}
	// Two kinds leave their connections to the http.Server. After all others, the front serves the next check itself.
	if least := 2 * (2*len(requests) - 2); calls.Load() < int64(least) {
		t.Errorf("the front served only %d requests", calls.Load())
	}
}

func TestALentRequestEndsWhenItsCallerLeaves(t *testing.T) {
	behind, began, ended := newHTTPServer(), make(chan struct{}), make(chan struct{})
	behind.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		close(began)
		<-r.Context().Done()
		close(ended)
	})
	addr, _ := serve(t, behind, nil)
	conn := dial(t, addr)
	_, _ = io.WriteString(conn, post("/other", "", ""))
	<-began
	_ = conn.Close()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("the request goes on")
	}
}

func TestStoppingFinishesACheckAndClosesIdleConnections(t *testing.T) {
	began, goOn, stopped := make(chan struct{}), make(chan struct{}), make(chan error)
	addr, stop := serve(t, newHTTPServer(), func(c *Call) {
		close(began)
		<-goOn
		echo(c, c.Request, c.Body)
	})
	idle, busy := dial(t, addr), dial(t, addr)
	_, _ = io.WriteString(busy, plain)
	<-began
	go func() { stopped <- stop() }()
	if _, err := io.ReadAll(idle); err != nil {
		t.Errorf("the idle connection: %v", err)
	}
	select {
	case err := <-stopped:
		t.Fatalf("it stopped during a check: %v", err)
	case goOn <- struct{}{}:
	}
	if got, err := replies(busy), <-stopped; len(got) != 1 || err != nil {
		t.Errorf("the check got %q, and the server %v", got, err)
	}
}

func TestASilentOrStalledCallerLosesItsConnection(t *testing.T) {
	for name, sent := range map[string]string{"nothing": "", "half a head": plain + plain[:20], "half a body": plain + plain[:len(plain)-1], "idle": plain} {
		behind := newHTTPServer()
		switch name {
		case "idle":
			behind.IdleTimeout = 20 * time.Millisecond
		case "half a body":
			behind.ReadTimeout, behind.IdleTimeout = 20*time.Millisecond, time.Hour
		default:
			behind.ReadHeaderTimeout, behind.IdleTimeout = 20*time.Millisecond, time.Hour
		}
		addr, _ := serve(t, behind, func(c *Call) { echo(c, c.Request, c.Body) })
		conn, began := dial(t, addr), time.Now()
		_, _ = io.WriteString(conn, sent)
		if replies(conn); time.Since(began) > 50*time.Second {
			t.Errorf("%s: the connection stays open", name)
		}
	}
}

func TestASwampedServerAcceptsFewConnectionsAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var swamped atomic.Bool
		s := &Server{Swamped: swamped.Load}
		_, accepted := net.Pipe()
		for _, want := range []time.Duration{0, 3 * admissionGap, 0} {
			swamped.Store(want > 0)
			began := time.Now()
			for range 3 * admittedPerCore * runtime.GOMAXPROCS(0) {
				s.paceAccepts(accepted)
			}
			if took := time.Since(began); took != want {
				t.Errorf("the connections took %v, and should take %v", took, want)
			}
		}
		time.Sleep(time.Second)
	})
}

func TestARepeatedHeadAllocatesNothing(t *testing.T) {
	first, next := []byte(post("/check", "", "")), []byte(post("/check", "", "{}"))
	h := newHead(first, parseHead(first))
	allocations := testing.AllocsPerRun(100, func() {
		if r, _ := h.match(next); r == nil || r.ContentLength != 2 {
			t.Fatalf("it matched %v", r)
		}
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func FuzzAMatchedHeadIsWhatTheParserWouldGive(f *testing.F) {
	for _, request := range append(requests, lastRequests...) {
		f.Add([]byte(plain), []byte(request))
		f.Add([]byte(request), []byte(request))
	}
	f.Fuzz(func(t *testing.T, first, next []byte) {
		first = first[:headLength(first)]
		parsed := parseHead(first)
		if parsed == nil || !isPlainPost(parsed) {
			return
		}
		h := newHead(first, parsed)
		got, length := h.match(next)
		if got == nil {
			return
		}
		want := parseHead(next[:headLength(next)])
		if want == nil || length != headLength(next) || got.ContentLength != want.ContentLength {
			t.Fatalf("it matched %d bytes as %+v, and the parser gives %+v", length, got, want)
		}
		if got.Header[lengthHeader], want.Header[lengthHeader] = nil, nil; !reflect.DeepEqual(got.Header, want.Header) {
			t.Errorf("it matched the headers %v, and the parser gives %v", got.Header, want.Header)
		}
	})
}
