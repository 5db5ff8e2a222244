package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// The restored cluster can't tell which notes the recovery has lost, so it must refuse the rows whether or not it has them.
func TestABackupKeepsTheSignOfARecoveryThatNoJobHasFollowed(t *testing.T) {
	t.Parallel()
	at := time.Now().Add(-30 * time.Minute)
	notices := writeFile(t, "notices.jsonl", paymentJSON("n1", "c1", 5, at))
	old := start(t, dev.Options{Shards: 1})
	old.lately("import", onlyCards, "--unique-ids", writeFile(t, "payments.jsonl", paymentJSON("p1", "c1", 10, at)))
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	old.lately("backup", before)
	must(t, old.Kill(2))
	old.replaceFirstTwoNodes()
	old.lately("backup", after)
	must(t, old.Destroy())

	restored := start(t, dev.Options{NoInit: true})
	restored.restore(after)
	restored.refused("the catalog was recovered", "import", onlyCards, "--disjoint", notices)
	restored.lately("import", onlyCards, "--disjoint", "--force", notices)
	must(t, restored.Destroy())

	neverRecovered := start(t, dev.Options{NoInit: true})
	neverRecovered.restore(before)
	neverRecovered.lately("import", onlyCards, "--disjoint", notices)
}

func TestARecoveryByTheFourthReleaseIsNoticedAfterTheUpgrade(t *testing.T) {
	c := startEmpty(t, released(t, devtest.FourthRelease), dev.Options{})
	c.initWith(string(examples.Tallowmere), [16]byte{1}, 1)
	at := time.Now().Add(-30 * time.Minute)
	c.lately("import", onlyCards, "--unique-ids", writeFile(t, "payments.jsonl", paymentJSON("p1", "c1", 10, at)+"\n"+paymentJSON("p2", "c1", 10, at)))
	must(t, c.Kill(2))
	c.replaceFirstTwoNodes()
	c.awaitReady()
	c.upgradeAtOnce()
	c.using(devtest.Binary(t)).refused("the catalog was recovered", "import", onlyCards, "--disjoint", writeFile(t, "notices.jsonl", paymentJSON("n1", "c1", 5, at)))
}

func TestABackupThatCannotShowARecoveryCountsAsRecovered(t *testing.T) {
	t.Parallel()
	for release, isRefused := range map[devtest.Release]bool{devtest.FirstRelease: true, devtest.ThirdRelease: true, devtest.FourthRelease: false} {
		dir, _ := unpackSample(t, release)
		restored := start(t, dev.Options{Nodes: 1, NoInit: true})
		restored.restore(filepath.Join(dir, "backup"))
		args := []string{"import", "--disjoint", historyFile(t, "newcomer", firstRowOf(1), firstRowOf(1)+5, 1)}
		if isRefused {
			restored.refused("a backup before format 4", args...)
		} else {
			restored.lately(args...)
		}
		must(t, restored.Destroy())
	}
}

// upgradeAtOnce stops every node, and starts them all with this release.
func (c *cluster) upgradeAtOnce() {
	for node := range c.Processes() {
		must(c.t, c.Kill(node))
	}
	for node := range c.Processes() {
		c.run(node, devtest.Binary(c.t))
	}
	c.awaitNewestRules()
}

// The fourth release numbered a recovered catalog's maps, nodes, schemas and objects in ranges of their own.
func startRecoveredByFourthRelease(t *testing.T) *cluster {
	c := startEmpty(t, released(t, devtest.FourthRelease), dev.Options{})
	c.lately("init", "--shards", "1", "--schema", writeFile(t, "schema.yaml", summing()))
	c.awaitReady()
	must(t, c.Kill(2))
	c.replaceFirstTwoNodes()
	c.applySchemaText(summing("amount", "fee"))
	eventually(t, "three voters in each group, so that one node may die", stepTimeout, func() bool {
		status, err := c.Admin().FreshStatus(t.Context())
		return err == nil && status.Balanced && status.Condition == admin.Healthy
	})
	return c
}

// recoverAndAddObject follows the deaths of n1 and n2.
func (c *cluster) recoverAndAddObject() {
	c.recoverFrom("n3")
	for node, p := range c.Processes()[:2] {
		must(c.t, os.RemoveAll(p.Data))
		c.run(node, devtest.Binary(c.t))
	}
	c.awaitNewestRules()
	c.applySchemaText(summing("amount", "fee") + "      more: {counter: {}, keep: 1h, bucket: 1s}\n")
}

func TestAClusterThatTheFourthReleaseRecoveredCanBeUpgradedAndRecoveredAgain(t *testing.T) {
	c := startRecoveredByFourthRelease(t)
	c.upgradeAtOnce()
	client := dial(t, c.Addrs())
	must(t, c.Kill(0))
	_, err := client.Record(t.Context(), paymentWithFee("e1"))
	must(t, err)

	must(t, c.Kill(1))
	c.using(devtest.Binary(t)).recoverAndAddObject()
	_, err = client.Record(t.Context(), paymentWithFee("e2"))
	must(t, err)
	wantSums(t, client, 2)
}

func TestTheLastDiskOfAClusterThatTheFourthReleaseRecoveredCanBeRecoveredAgain(t *testing.T) {
	c := startRecoveredByFourthRelease(t)
	must(t, c.Kill(0))
	record := []string{"record", "id=e1", "card=c1", "amount=100", "fee=1", "time=" + time.Now().Format(time.RFC3339)}
	eventually(t, "n2 and n3 to save the event", waitTimeout, func() bool { return c.command(record...).Run() == nil })

	must(t, c.Kill(1))
	must(t, c.Kill(2))
	c.run(2, devtest.Binary(t))
	c.using(devtest.Binary(t)).recoverAndAddObject()
	client := dial(t, c.Addrs())
	_, err := client.Record(t.Context(), paymentWithFee("e2"))
	must(t, err)
	wantSums(t, client, 2)
}
