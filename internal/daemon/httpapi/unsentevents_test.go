package httpapi_test

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/transport"
)

func TestAGatewayWhoseDialFailsSavesTheEventsOnceItConnects(t *testing.T) {
	cluster, node := start(t, string(examples.Tallowmere))
	var isUp atomic.Bool
	toNode := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Addrs()[0]})
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isUp.Load() {
			panic(http.ErrAbortHandler)
		}
		toNode.ServeHTTP(w, r)
	}))
	t.Cleanup(balancer.Close)

	gateway, card := startGateway(t, "--addr", balancer.Listener.Addr().String()), fresh()
	check := func(save string) object {
		return object{"event": payment(card), "save": save, "questions": []object{attempts(card)}}
	}
	gateway.post("/v1/check", set(check("no"), "timeout_ms", 8)).is(503)
	gateway.post("/v1/check", set(check("after"), "timeout_ms", 8)).is(503)
	gateway.post("/v1/check", check("after")).is(503) // it waits until the dial has failed
	isUp.Store(true)
	node.eventually(func() reply { return node.ask(attempts(card)) }, "answers.0.value", "2")
}

func TestAGatewayMarksTheEventsThatBecameTooLateBeforeItConnected(t *testing.T) {
	cluster, node := start(t, string(examples.Tallowmere))
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: cluster.Addrs()}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	onTime, late, stamp := fresh(), fresh(), time.Now().Add(-6*time.Minute)
	for card, cameAt := range map[string]time.Time{onTime: stamp, late: time.Now()} {
		r, _ := checkRequest(t, card, "after")
		body, err := json.Marshal(object{"event": set(payment(card), "time", stamp.UnixMilli()), "save": "after"})
		if err != nil {
			t.Fatal(err)
		}
		gateway.SaveUnsent(r, body, cameAt)
	}
	gateway.Close()
	node.ask(set(attempts(onTime), "window", "1h"), set(attempts(late), "window", "1h")).is(200, "answers.0.complete", "false", "answers.1.complete", "true")
}

// unconnectedGateway returns a function that reports whether such a gateway keeps a further check.
func unconnectedGateway(t *testing.T) (keep func(host, token string) bool) {
	down := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(down.Close)
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: []string{down.Listener.Addr().String()}}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	t.Cleanup(gateway.Close)
	return func(host, token string) bool {
		r, body := checkRequest(t, fresh(), "after")
		r.RemoteAddr = host + ":1234"
		r.Header.Set("Authorization", "Bearer "+token)
		return gateway.KeepUntilConnected(r, body)
	}
}

func TestOnlyMemoryLimitsTheChecksThatAnUnconnectedGatewayKeeps(t *testing.T) {
	keep := unconnectedGateway(t)
	for i := range 100 {
		if !keep("192.0.2.1", strconv.Itoa(i)) {
			t.Fatalf("%d made-up tokens have left no room", i)
		}
	}
	long := strings.Repeat("x", 32<<10)
	for kept := 0; keep("192.0.2.1", long); kept += len(long) {
		if kept > 48<<20 {
			t.Fatal("the headers of kept checks take more than the room for them")
		}
	}
}

func TestMadeUpTokensLeaveRoomForCallersAtOtherAddresses(t *testing.T) {
	keep := unconnectedGateway(t)
	for madeUp := 0; keep("192.0.2.1", strconv.Itoa(madeUp)); madeUp++ {
	}
	for i := range 1000 {
		if !keep("192.0.2.2", "the token of a later caller") {
			t.Fatalf("only %d of another caller's events are kept", i)
		}
	}
}

func TestAGatewayWithNoDialToSpareKeepsTheEventsOfChecks(t *testing.T) {
	cluster, node := start(t, string(examples.Tallowmere))
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: cluster.Addrs()}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	t.Cleanup(gateway.Close)
	endDials, card, refusal := gateway.UseAllDials(), fresh(), httptest.NewRecorder()
	r, _ := checkRequest(t, card, "after")
	r.Host = "localhost"
	r.Header.Set("Content-Type", "application/json")
	if gateway.ServeHTTP(refusal, r); refusal.Code != http.StatusTooManyRequests {
		t.Errorf("the check got %d: %s", refusal.Code, refusal.Body)
	}
	endDials()
	node.eventually(func() reply { return node.ask(attempts(card)) }, "answers.0.value", "1")
}

func TestKnownMadeUpTokensLeaveAnUnconnectedGatewayNoRoom(t *testing.T) {
	bug := knownbug.Open(t, "made-up-tokens-crowd-an-unconnected-gateway")
	keep := unconnectedGateway(t)
	if !keep("192.0.2.1", "the token of an early caller") {
		t.Fatal("an empty gateway has no room")
	}
	madeUp := 0
	for madeUp < 10_000 && keep("192.0.2.1", strconv.Itoa(madeUp)) {
		madeUp++
	}
	if !keep("192.0.2.1", "the token of a later caller") {
		bug.Errorf("after %d made-up tokens, a caller's first event is not kept", madeUp)
	}
}
