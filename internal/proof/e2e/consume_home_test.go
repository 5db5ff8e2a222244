package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/transport"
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
	tested.restore(dir)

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
	s.waitForLog(consumer, "another cluster is at the consumer's addresses")
}

func TestAPromotedClusterSharesNoGroupWithTheOneThatItReplaces(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east, west := start(t, dev.Options{Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)}), start(t, dev.Options{Nodes: 1, NoInit: true})
	s := streamTo(east)
	s.consume()
	s.produce(100)
	s.wantAll(true)
	east.awaitArchive()
	copied := t.TempDir() // so that the first region never hears of the standby, and its consumer goes on
	eventually(t, "a copy of the archive", waitTimeout, func() bool { return os.RemoveAll(copied) == nil && os.CopyFS(copied, os.DirFS(dir)) == nil })
	west.loadArchive(transport.Config{}, copied, key, follow.Newest, true)
	west.lately("promote", "--old-region-is-off", "--without-archive")

	s.cluster, west.client = west, dial(t, west.Addrs())
	s.consume()
	s.produce(100)
	s.wantAll(false)
}
