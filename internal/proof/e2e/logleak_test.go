package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

const leakSchema = `
fields: {card: int, shop: string, price: decimal(2), risky: bool}
entities:
  card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}, shops: {distinct: {of: shop}, keep: 1h, bucket: 1m}}}
  shop: {key: shop, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}
checks: {pay: {n: {ask: card.n, window: 1h}}}
`

// markedValue stands for a shopper's data.
const markedValue = "4000 0123 4123"

// failingCalls yields paths and bodies that fail in many ways, each with the marked value.
func failingCalls(yield func(string, object) bool) {
	question := object{"entity": "card", "key": 1, "object": "n", "window": "1h"}
	for _, wrong := range []object{
		{"card": markedValue}, {"price": markedValue}, {"risky": markedValue}, {"time": markedValue}, {"shop": object{markedValue: 1}},
		{"shop": strings.Repeat(markedValue, 100)}, {"shop": markedValue, "time": time.Now().Add(-time.Hour).UnixMilli()},
	} {
		event := object{"id": "e1", "time": time.Now().UnixMilli(), "card": 1}
		for field, value := range wrong {
			event[field] = value
		}
		yield("/v1/events", object{"events": []object{event}})
		yield("/v1/batch", object{"check": "pay", "events": []object{event}})
		for _, save := range []string{"first", "after", "no"} {
			yield("/v1/checks/pay", object{"event": event, "save": save})
			yield("/v1/check", object{"event": event, "save": save, "questions": []object{question}})
		}
	}
	yield("/v1/check", object{"questions": []object{{"entity": "card", "key": markedValue, "object": "n", "window": "1h"}}})
	yield("/v1/check", object{"questions": []object{{"entity": "shop", "key": markedValue, "object": "n", "member": markedValue}}, "partial": true})
	yield("/v1/erase", object{"entity": "card", "key": markedValue})
}

func TestNoValueOfAFailedCallReachesALogOrTheMetrics(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1, Shards: 2, Schema: []byte(leakSchema)})
	addr := valueOf(dev.FreeAddr())
	gateway := kafkatest.Spawn(t, c.command("gateway", "--listen", addr))
	must(t, post(t.Context(), addr, "/v1/check", object{"questions": []object{}}, new(object)))

	var written []string
	for _, server := range []string{c.Addrs()[0], addr} {
		quoted := false
		// A call that runs out of time before the schema is confirmed fails as unavailable, and says what was invalid too.
		for _, timeoutMs := range []int{1, 1, 1, 5000} {
			for path, request := range failingCalls {
				request["timeout_ms"] = timeoutMs
				_, reply, err := postOnce(t.Context(), "http://"+server+path, valueOf(json.Marshal(request)))
				must(t, err)
				quoted = quoted || strings.Contains(string(reply), markedValue)
			}
		}
		if !quoted {
			t.Error("no reply tells the caller which value was wrong")
		}
		metrics, err := web.Do(valueOf(http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("http://%s/metrics", server), nil)))
		must(t, err)
		written = append(written, string(valueOf(io.ReadAll(metrics.Body))))
		must(t, metrics.Body.Close())
	}
	must(t, gateway.Process.Signal(os.Interrupt)) // it logs the events that it gives up
	<-gateway.Exited
	written = append(written, gateway.Log(), string(valueOf(os.ReadFile(c.Processes()[0].Log))))
	for line := range strings.Lines(strings.Join(written, "\n")) {
		if strings.Contains(line, markedValue) {
			t.Fatalf("a line has the value: %.500s", line)
		}
	}
}
