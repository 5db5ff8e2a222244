package httpapi_test

import (
	"encoding/json"
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/transport"
)

// On a crowded machine, one event may well be saved before the next check is answered.
func TestKnownATrustedAnswerLacksAnAttemptThatAGatewayHasRefused(t *testing.T) {
	cluster, _ := start(t, string(examples.Tallowmere))
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: cluster.Addrs()}, httpapi.Options{}, httpapi.NewConnections(1, log, nil), log)
	defer gateway.Close()
	isShort := false
	for try := 0; try < 100 && !isShort; try++ {
		card := fresh()
		refused, body := checkRequest(t, card, "after")
		gateway.KeepEvent(refused, body, false)
		next, _ := checkRequest(t, card, "after")
		answered := httptest.NewRecorder()
		gateway.ServeHTTP(answered, next)
		var reply struct {
			Answers []struct {
				Value  int
				Served struct {
					MayMiss bool `json:"may_miss_concurrent"`
				}
			}
		}
		if err := json.Unmarshal(answered.Body.Bytes(), &reply); err != nil {
			t.Fatal(err)
		}
		isShort = try > 0 && len(reply.Answers) == 1 && reply.Answers[0].Value == 1 && !reply.Answers[0].Served.MayMiss // the first try connects
	}
	knownbug.Expect(t, "journal/bugs/a-refusing-gateway-tells-no-node.md", isShort, "the second attempt counts 1, trusted")
}
