package e2e

import (
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestAFleetsConsumerUsesDatagramsAndCountsOnceThroughARestart(t *testing.T) {
	t.Parallel()
	s := streamTo(start(t, dev.Options{Nodes: 13}))
	primary := s.primaryOf("c1")
	must(t, s.client.Close()) // so that the consumer is the only client
	s.waitForLog(s.consume(), "partitions=\"[0 1 2 3]\"")
	for _, restarts := range []bool{true, false} {
		before := s.metric(primary, "lately_datagrams_sent_total")
		eventually(t, "acknowledgements in datagrams", streamTimeout, func() bool {
			s.produce(streamCards)
			return s.metric(primary, "lately_datagrams_sent_total") > before+20
		})
		if s.produce(streamCards); restarts {
			s.restart(primary)
		}
	}
	s.client = dial(t, s.Addrs())
	s.wantAll(true)
}
