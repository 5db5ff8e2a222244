package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
)

// n3 misses the second event, and is recovered. Then n1 is recovered too, while the archive hides the first recovery from it.
func TestARestoreOfRivalRecoveriesGivesOnlyTheOneThatIsNamed(t *testing.T) {
	t.Parallel()
	location, key := t.TempDir(), archiveKeyFile(t, "a")
	c := start(t, dev.Options{Nodes: 3, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(location, key)})
	c.record(attemptOfC1("e1"))
	c.awaitArchive()
	must(t, c.Kill(2))
	c.record(attemptOfC1("e2"))
	must(t, c.Kill(0))
	must(t, c.Kill(1))
	recoverAlone := func(node int) (lineage string) {
		must(t, c.Restart(node))
		c.recoverFrom(c.Processes()[node].Name, "--without-archive")
		eventually(t, "the catalog to hear of the shard's recovery", stepTimeout, func() bool {
			m := valueOf(c.Admin().Map(t.Context()))
			lineage = m.Lineage().String()
			return len(m.Shards[0].Have) == 1
		})
		c.awaitArchive()
		must(t, c.Kill(node))
		return lineage
	}
	abandoned := recoverAlone(2)
	catalogs := valueOf(filepath.Glob(filepath.Join(location, "*", "catalog", "0001-*")))
	for _, name := range catalogs {
		must(t, os.Rename(name, name+".hidden"))
	}
	kept := recoverAlone(0)
	for _, name := range catalogs {
		must(t, os.Rename(name+".hidden", name))
	}

	c.refused("has no catalog of lineage 1-1", "restore", "--check", location, "--archive-key", key, "--lineage=1-1")
	for lineage, events := range map[string]int64{abandoned: 1, kept: 2} {
		restored := start(t, dev.Options{Nodes: 1, NoInit: true})
		restored.refused(lineage, "restore", "--check", location, "--archive-key", key)
		restored.refused(lineage, "restore", location, "--archive-key", key)
		restored.lately("restore", location, "--archive-key", key, "--lineage", lineage)
		restored.client = dial(t, restored.Addrs())
		restored.want("c1", "attempts", events, false)
	}
}
