package httpapi_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/transport"
)

func TestAGatewaySavesTheEventsOfChecksThatItRefuses(t *testing.T) {
	cluster, node := start(t, string(examples.Tallowmere))
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: cluster.Addrs()}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	request := func(card, save string) (*http.Request, []byte) { return checkRequest(t, card, save) }
	first, _ := request(fresh(), "first")
	answered := httptest.NewRecorder()
	if gateway.ServeHTTP(answered, first); answered.Code != http.StatusOK {
		t.Fatal(answered.Body)
	}

	saved, unsaved := fresh(), fresh()
	for range 100 {
		r, body := request(saved, "after")
		r.Header.Set("Lately-Store", answered.Header().Get("Lately-Store"))
		gateway.RefuseCheck(httptest.NewRecorder(), r, body)
		gateway.RefuseCheck(httptest.NewRecorder(), r, body) // its caller's retry
	}
	for _, save := range []string{"no", "first"} {
		r, body := request(unsaved, save)
		gateway.RefuseCheck(httptest.NewRecorder(), r, bytes.Replace(body, []byte(`"id":`), []byte(`"save":"after","id":`), 1))
	}
	for name, value := range map[string]string{"Lately-Store": "another", "Lately-Forward": "no", "Sec-Fetch-Site": "cross-site"} {
		r, body := request(unsaved, "after")
		r.Header.Set(name, value)
		gateway.RefuseCheck(httptest.NewRecorder(), r, body)
	}
	r, body := request(unsaved, "after")
	gateway.RefuseCheck(httptest.NewRecorder(), r, body[:len(body)-1])

	r, body = request(saved, "after")
	gateway.RefuseCheck(httptest.NewRecorder(), r, bytes.Replace(body, []byte(`"id":`), []byte(`"account_id":"`+strings.Repeat("x", 2000)+`","id":`), 1))

	gateway.Close()
	node.ask(attempts(saved)).values("101")
	node.ask(attempts(unsaved)).values("0")
}

func TestAGatewaySavesARefusedEventThatOnlyACheckAccepts(t *testing.T) {
	cluster, node := start(t, `
fields: {type: string, card_id: string, amount: int, units: int, note: string, total: {derive: "amount * units"}}
entities:
  card: {key: card_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}, spend: {counter: {sum: total}, keep: 1h, bucket: 1s}}}`)
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: cluster.Addrs()}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	first, _ := checkRequest(t, fresh(), "first")
	gateway.ServeHTTP(httptest.NewRecorder(), first)
	card, long := fresh(), strings.Repeat("9", 2000)
	for _, field := range []string{`"units":1`, `"units":9000000000000000000`, `"units":"` + long + `"`, `"note":"` + long + `"`} {
		r, body := checkRequest(t, card, "after")
		gateway.RefuseCheck(httptest.NewRecorder(), r, bytes.Replace(body, []byte(`"id":`), []byte(field+`,"id":`), 1))
	}
	gateway.Close()
	node.ask(attempts(card)).values("4")
}

func TestAGatewayMarksTheRefusedEventsThatItHasNoRoomFor(t *testing.T) {
	cluster, node := start(t, string(examples.Tallowmere))
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: cluster.Addrs(), MaxPendingBytes: 2}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	other, dropped := fresh(), fresh()
	first, _ := checkRequest(t, other, "first")
	gateway.ServeHTTP(httptest.NewRecorder(), first)
	r, body := checkRequest(t, dropped, "after")
	gateway.RefuseCheck(httptest.NewRecorder(), r, body)
	gateway.Close()
	node.ask(attempts(dropped), attempts(other)).is(200, "answers.0.complete", "false", "answers.1.complete", "true")
}

// impatientCaller acts as soon as its reply begins.
type impatientCaller struct {
	*httptest.ResponseRecorder
	act func()
}

func (c impatientCaller) WriteHeader(int) { c.act() }

func TestNoTrustedAnswerLacksAnAttemptThatAGatewayHasRefused(t *testing.T) {
	cluster, _ := start(t, string(examples.Tallowmere))
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: cluster.Addrs()}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	defer gateway.Close()
	count := func(card string) (attempts int, isTrusted bool) {
		r, _ := checkRequest(t, card, "after")
		answered := httptest.NewRecorder()
		gateway.ServeHTTP(answered, r)
		var reply struct {
			Answers []struct {
				Value  int
				Served struct {
					MayMiss bool `json:"may_miss_concurrent"`
				}
			}
		}
		if err := json.Unmarshal(answered.Body.Bytes(), &reply); err != nil || len(reply.Answers) != 1 {
			return 0, false
		}
		return reply.Answers[0].Value, !reply.Answers[0].Served.MayMiss
	}
	count(fresh()) // it connects
	trusted := 0
	for try := 0; try < 2000 && trusted < 50 && !t.Failed(); try++ {
		card := fresh()
		r, body := checkRequest(t, card, "after")
		gateway.RefuseCheck(impatientCaller{httptest.NewRecorder(), func() {
			if attempts, isTrusted := count(card); isTrusted {
				if trusted++; attempts != 2 {
					t.Errorf("the second attempt counts %d, trusted", attempts)
				}
			}
		}}, r, body)
	}
	if trusted < 50 && !t.Failed() {
		t.Errorf("only %d answers were trusted", trusted)
	}
}

func checkRequest(t *testing.T, card, save string) (*http.Request, []byte) {
	body, err := json.Marshal(object{"event": payment(card), "save": save, "questions": []object{attempts(card)}, "timeout_ms": 30_000})
	if err != nil {
		t.Fatal(err)
	}
	return httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/check", bytes.NewReader(body)), body
}
