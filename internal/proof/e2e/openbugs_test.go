package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestKnownARecoveryDiscardsAnEventThatTheArchiveHas(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 3, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(t.TempDir(), archiveKeyFile(t, "a"))})
	c.record(attemptOfC1("e1"))
	c.awaitArchive()
	must(t, c.Kill(2))
	c.record(attemptOfC1("e2"))
	c.awaitArchive()
	must(t, c.Kill(0))
	must(t, c.Kill(1))
	must(t, c.Restart(2))
	eventually(t, "the status to offer the archive", stepTimeout, func() bool {
		out, _ := c.command("status").CombinedOutput() // it exits with 1
		return strings.Contains(string(out), "The archive may have more")
	})
	c.lately("recover", "--stop-serving-nodes", "--accept-loss")
	c.client = dial(t, c.Addrs())
	got := ask(t, c.client, lately.Question{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour})
	if got.Complete && got.Value != 2 {
		t.Fatalf("a short count is trusted: %+v", got)
	}
	knownbug.Expect(t, "journal/bugs/a-recovery-replays-no-archive.md", got.Value < 2, "%d of 2 archived events count, flagged", got.Value)
}

func TestKnownALoadDoesNotSayThatTheBackupLacksIt(t *testing.T) {
	t.Parallel()
	const blocks = "fields: {card: string}\nentities:\n  card: {key: card, objects: {blocked: {table: {}}}}\n"
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(blocks)})
	c.lately("backup", t.TempDir()+"/monday")
	out := c.lately("load", "card.blocked", writeFile(t, "rows.csv", "card\nc1\n"), "--replace")
	knownbug.Expect(t, "journal/bugs/replies-that-mislead.md", !strings.Contains(out, backfill.OutdatedBackup), "the load doesn't mention the backup")
}
