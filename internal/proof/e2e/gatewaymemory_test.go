package e2e

import (
	"net"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestAGatewayLimitsItsMemory(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1, Shards: 1})
	addr := c.gateway()
	eventually(t, "the gateway to listen", waitTimeout, func() bool {
		conn, err := net.Dial("tcp", addr)
		return err == nil && conn.Close() == nil
	})
	if limit := c.metricAt(addr, "go_gc_gomemlimit_bytes"); limit > 850e6 {
		t.Errorf("the gateway collects no garbage for its memory's sake below %g bytes", limit)
	}
}
