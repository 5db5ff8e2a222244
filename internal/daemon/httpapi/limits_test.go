package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

const checkBody = `{"questions":[{"entity":"account","key":"a1","object":"actions"}]}`

func TestLimits(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Shards: 4})
	client, err := transport.Dial(t.Context(), transport.Config{Addrs: cluster.Addrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	serve := func(t *testing.T, limit int64, transferTimeout time.Duration) (*Handler, string) {
		h := New(client, Options{})
		h.budget.limit, h.transferTimeout = limit, transferTimeout
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return h, server.Listener.Addr().String()
	}

	t.Run("callers that stall hold only what they sent, and can't keep checks out", func(t *testing.T) {
		h, addr := serve(t, 5<<20, time.Minute)
		var stalled []net.Conn
		for range 20 {
			stalled = append(stalled, send(t, addr, "/v1/events", api.MaxRequestBytes, "{"))
		}
		if status := statusFrom(t, send(t, addr, "/v1/events", 13, `{"events":[]}`)); status != http.StatusOK {
			t.Errorf("beside 320 MiB that were only announced, a write got %d", status)
		}
		for _, size := range []int{2 << 20, 1 << 20, 512 << 10, 256 << 10, 128 << 10, 32 << 10} {
			before := h.budget.used.Load()
			stalled = append(stalled, send(t, addr, "/v1/events", api.MaxRequestBytes, strings.Repeat(" ", size*3/4)))
			await(t, func() bool { return h.budget.used.Load() >= before+int64(size*3/4) })
		}
		for h.budget.take(4096, false) {
			defer h.budget.release(4096)
		}
		if status := statusFrom(t, send(t, addr, "/v1/events", 13, `{"events":[]}`)); status != http.StatusTooManyRequests {
			t.Errorf("with the budget spent, a write got %d", status)
		}
		if status := statusFrom(t, send(t, addr, "/v1/check", len(checkBody), checkBody)); status != http.StatusOK {
			t.Errorf("with the budget spent, a check got %d", status)
		}
		for _, conn := range stalled {
			_ = conn.Close() // the caller vanishes
		}
		await(t, func() bool { return h.budget.used.Load() < 1<<20 })
	})

	t.Run("a body that never arrives is given up", func(t *testing.T) {
		h, addr := serve(t, maxBudgetBytes, 200*time.Millisecond)
		if status := statusFrom(t, send(t, addr, "/v1/events", 1<<20, strings.Repeat(" ", 1<<19))); status != http.StatusServiceUnavailable {
			t.Errorf("got %d", status)
		}
		await(t, func() bool { return h.budget.used.Load() == 0 })
	})

	t.Run("a reply that is never read is given up", func(t *testing.T) {
		var events []api.Event
		for i := range 50 {
			events = append(events, api.Event{ID: fmt.Sprint(i), Time: time.Now(), Fields: []api.Field{
				api.String("account_id", "wordy"), api.String("type", strings.Repeat("<", 1000)),
			}})
		}
		if _, err := client.Record(t.Context(), events...); err != nil {
			t.Fatal(err)
		}
		h, addr := serve(t, maxBudgetBytes, 500*time.Millisecond)
		body := `{"timeout_ms":15000,"questions":[` + strings.Repeat(`,{"entity":"account","key":"wordy","object":"actions"}`, 200)[1:] + `]}`
		if status := statusFrom(t, send(t, addr, "/v1/check", len(body), body)); status != http.StatusOK { // of 60 MB
			t.Errorf("got %d", status)
		}
		await(t, func() bool { return h.budget.used.Load() == 0 })

		// One that is read arrives whole, in parts, and leaves the connection fit for the next.
		_, addr = serve(t, maxBudgetBytes, time.Minute)
		body = `{"questions":[{"entity":"account","key":"wordy","object":"actions"}]}`
		conn := send(t, addr, "/v1/check", len(body), body)
		in := bufio.NewReader(conn)
		wantReply(t, in, http.StatusOK, `}}],"trusted":true}`+"\n")
		if _, err := io.WriteString(conn, "POST /v1/check HTTP/1.1\r\nHost: lately\r\nContent-Length: 10\r\n\r\n"+`{"next":1}`); err != nil {
			t.Fatal(err)
		}
		wantReply(t, in, http.StatusBadRequest, "next")
	})

	t.Run("a caller that sends everything before it reads gets its refusal", func(t *testing.T) {
		_, addr := serve(t, maxBudgetBytes, time.Minute)
		const size = api.MaxRequestBytes + 1<<20
		if status := statusFrom(t, send(t, addr, "/v1/events", size, strings.Repeat(" ", size))); status != http.StatusRequestEntityTooLarge {
			t.Errorf("got %d", status)
		}
		unsized := io.MultiReader(strings.NewReader(strings.Repeat(" ", size)))
		response, err := http.Post("http://"+addr+"/v1/events", "application/json", unsized)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusRequestEntityTooLarge {
			t.Errorf("without a length, got %d", response.StatusCode)
		}
	})
}

func TestTheCostliestRequestsAreServedOneAtATime(t *testing.T) {
	body := strings.Repeat(`"":0,`, api.MaxRequestBytes/5)
	for _, wanted := range []int64{1, maxBudgetBytes} {
		h := newHandler(oneClient{}, Options{BudgetBytes: wanted})
		read := func() (*exchange, *api.Error) {
			x := newExchange(h, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/events", strings.NewReader(body)))
			return x, x.readBody(false)
		}
		for range 2 {
			first, err := read()
			if err != nil {
				t.Fatalf("with a budget of %d, a legal request got %v", h.budget.limit, err)
			}
			second, err := read()
			if err != errOverloaded {
				t.Errorf("with a budget of %d, a second one got %v", h.budget.limit, err)
			}
			second.release()
			first.release()
		}
	}
}

func TestAnswersArePaidFor(t *testing.T) {
	h := newHandler(oneClient{}, Options{BudgetBytes: minBudgetBytes})
	hold := func(sizes ...int) (err *api.Error) {
		x := newExchange(h, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/check", nil))
		t.Cleanup(x.release)
		for _, size := range sizes {
			err = x.holdAnswer(size)
		}
		return err
	}
	if err := hold(16<<20, 1); err == nil || err.Code != api.CodeTooLarge {
		t.Errorf("answers past the limit of one check got %v", err)
	}
	if first, second := hold(8<<20), hold(8<<20); first != nil || second != errOverloaded {
		t.Errorf("answers up to the budget got %v, and past it %v", first, second)
	}
	if err := hold(100 << 10); err != nil {
		t.Errorf("a small answer beside them got %v", err)
	}
}

// send opens a connection and sends a header that announces so many bytes, and then the body.
func send(t *testing.T, addr, path string, announced int, body string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	if _, err := fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: lately\r\nContent-Length: %d\r\n\r\n%s", path, announced, body); err != nil {
		t.Fatal(err)
	}
	return conn
}

func wantReply(t *testing.T, in *bufio.Reader, status int, part string) {
	t.Helper()
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != status || !strings.Contains(string(body), part) {
		t.Fatalf("got %d %.200s, %v; want %d with %q", response.StatusCode, body, err, status, part)
	}
}

// statusFrom reads a reply's first line, and no more.
func statusFrom(t *testing.T, conn net.Conn) (status int) {
	t.Helper()
	if _, err := fmt.Fscanf(bufio.NewReader(conn), "HTTP/1.1 %d", &status); err != nil {
		t.Fatal(err)
	}
	return status
}

func await(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the budget never reached the expected level")
		}
	}
}

func TestATokensLargeBodiesMustFitTogether(t *testing.T) {
	a := arrivingBodies{budget: budget{limit: 25 << 20}, byToken: map[string]*tokenBodies{}}
	begin := func(token string) (*arrivingBody, bool) {
		b := &arrivingBody{token: token}
		return b, a.take(b, smallBytes, false) && a.expect(b, 14<<20)
	}
	first, firstGoesOn := begin("a")
	_, secondGoesOn := begin("a")
	_, othersGoesOn := begin("b")
	if !firstGoesOn || secondGoesOn || !othersGoesOn {
		t.Errorf("a token's first body goes on: %v; its second: %v; another token's: %v", firstGoesOn, secondGoesOn, othersGoesOn)
	}
	a.leave(first)
	if _, goesOn := begin("a"); !goesOn {
		t.Error("a body that has left still keeps the next out")
	}
}
