package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestAPromotedStandbyKeepsTheRetentionUntilItsFlagChanges(t *testing.T) {
	t.Parallel()
	dir, key, flag := t.TempDir(), archiveKeyFile(t, "a"), "1s"
	east := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(dir, key, "--archive-retention=1h")})
	east.record(attemptOfC1("e1"))
	east.awaitRetention(time.Hour)
	east.awaitArchive()
	moment := time.Now().Format(time.RFC3339Nano)
	must(t, east.Kill(0))

	west := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: func(node int) []string { return archivingTo(dir, key, "--archive-retention", flag)(node) }})
	west.lately("promote", "--old-region-is-off", dir, "--archive-key", key)
	west.client = dial(t, west.Addrs())
	for began := time.Now(); time.Since(began) < 3*time.Second; west.awaitArchive() { // pruning needs newer checkpoints
		west.logTwentyEntries(west.client)
	}
	isGone := func() bool {
		out, _ := west.command("restore", "--check", dir, "--archive-key", key, "--as-of", moment).CombinedOutput() // the output says why
		return strings.Contains(string(out), "goes back only to")
	}
	if isGone() {
		t.Fatal("the standby's flag has pruned the first region's history")
	}
	west.awaitRetention(time.Hour)
	eventually(t, "the status to name the difference", stepTimeout, func() bool {
		out, _ := west.command("status").CombinedOutput() // its exit code is not at issue
		return strings.Contains(string(out), "the --archive-retention of n1 differs. It was inherited")
	})

	flag = "2s"
	west.restart(0)
	eventually(t, "the new value to prune", stepTimeout, isGone)
}

func (c *cluster) awaitRetention(want time.Duration) {
	c.t.Helper()
	eventually(c.t, "the catalog to have the retention", stepTimeout, func() bool {
		m, err := c.Admin().Map(c.t.Context())
		return err == nil && m.ArchiveRetention.InForce == want
	})
}
