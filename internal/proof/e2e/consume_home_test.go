package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestARunningConsumerKeepsToItsClusterBesideATestRestore(t *testing.T) {
	t.Parallel()
	tested := start(t, dev.Options{Nodes: 1, NoInit: true})
	s := streamTo(start(t, dev.Options{}))
	must(t, tested.Kill(0))
	// The first address stands for a node that has left, and whose address is used again.
	consumer := kafkatest.Spawn(t, command(t, append(tested.Addrs(), s.Addrs()...), s.consumeArgs()...))
	s.produce(100)
	s.wantAll(true)
	dir := filepath.Join(t.TempDir(), "backup")
	s.lately("backup", dir)
	must(t, tested.Restart(0))
	tested.lately("restore", dir)

	s.lately("schema", "apply", withNewObject(t))
	s.waitForLog(consumer, "starting again")
	s.produce(100)
	s.wantAll(true)
}

func TestARunningConsumerFeedsNoOtherClusterAtItsAddresses(t *testing.T) {
	t.Parallel()
	s := streamTo(start(t, dev.Options{Nodes: 1}))
	consumer := s.consume()
	s.produce(10)
	s.wantAll(true)
	must(t, s.Kill(0))
	must(t, os.RemoveAll(s.Processes()[0].Data))
	must(t, s.Restart(0))
	s.lately("init", "--schema", filepath.Join(root, "examples", "tallowmere.yaml"))
	s.waitForLog(consumer, "no restore of its own")
}
