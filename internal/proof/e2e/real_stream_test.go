//go:build real

package e2e

import (
	"syscall"
	"testing"

	"github.com/latelydb/lately/internal/proof/servers"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestRealBrokersStreamCountsOnceThroughKills(t *testing.T) {
	t.Parallel()
	kafka := servers.StartKafka(t, t, 3, nil)
	s := streamFromRealBrokers(start(t, dev.Options{}), kafka)
	consumer := s.consume()
	s.produce(500)
	s.wantAll(true)

	kafka.Brokers[0].Stop(syscall.SIGKILL)
	s.produce(500)
	s.wantAll(true)

	kafka.Brokers[0].Start(t)
	s.produce(500)
	consumer.Kill()
	s.consume()
	s.produce(500)
	s.wantAll(true)
}
