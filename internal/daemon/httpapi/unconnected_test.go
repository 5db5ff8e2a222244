package httpapi_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/transport"
)

const nothingWasDone = "nothing of this call was done, so send any event of it to /v1/events with the same ID"

func TestAGatewayWhoseDialFailsAsksForTheEventAndKeepsNone(t *testing.T) {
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
	resent := payment(card)
	gateway.post("/v1/check", object{"event": resent, "save": "after", "timeout_ms": 8}).is(503).says("error.message", nothingWasDone)
	gateway.post("/v1/check", object{"event": payment(card), "save": "after"}).is(503).says("error.message", nothingWasDone) // it waits until the dial has failed
	isUp.Store(true)
	gateway.eventually(func() reply { return gateway.ask(attempts(card)) }, "answers.0.value", "0")
	gateway.post("/v1/events", object{"events": []object{resent}}).is(200, "results.0.status", "saved")
	node.ask(attempts(card)).is(200, "answers.0.value", "1")
}

func TestMadeUpTokensChangeNothingForOtherCallersOfAnUnconnectedGateway(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	t.Cleanup(gateway.Close)
	t.Cleanup(gateway.UseAllDials())
	for token := range 100 {
		r, _ := checkRequest(t, fresh(), "after")
		r.Host = "localhost"
		r.Header.Set("Content-Type", "application/json")
		r.Header.Set("Authorization", "Bearer "+strconv.Itoa(token))
		refusal := httptest.NewRecorder()
		if gateway.ServeHTTP(refusal, r); refusal.Code != http.StatusTooManyRequests || !strings.Contains(refusal.Body.String(), nothingWasDone) {
			t.Fatalf("check %d got %d: %s", token, refusal.Code, refusal.Body)
		}
	}
}
