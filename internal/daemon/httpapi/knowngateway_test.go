package httpapi_test

import (
	"net"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownAGatewayIgnoresATimeoutUntilItConnects(t *testing.T) {
	bug := knownbug.Open(t, "a-gateway-ignores-a-timeout-until-it-connects")
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	c, began := startGateway(t, "--addr", silent.Addr().String()), time.Now()
	for range 2 { // the first may join a dial that is about to end
		c.post("/v1/check", object{"questions": []object{attempts(fresh())}, "timeout_ms": 8}).is(503)
	}
	if took := time.Since(began); took > time.Second {
		bug.Errorf("two checks with a timeout of 8 ms took %v", took)
	}
}
