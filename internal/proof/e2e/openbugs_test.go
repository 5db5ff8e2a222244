package e2e

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestKnownALoadDoesNotSayThatTheBackupLacksIt(t *testing.T) {
	t.Parallel()
	const blocks = "fields: {card: string}\nentities:\n  card: {key: card, objects: {blocked: {table: {}}}}\n"
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(blocks)})
	c.lately("backup", t.TempDir()+"/monday")
	out := c.lately("load", "card.blocked", writeFile(t, "rows.csv", "card\nc1\n"), "--replace")
	knownbug.Expect(t, "journal/bugs/replies-that-mislead.md", !strings.Contains(out, backfill.OutdatedBackup), "the load doesn't mention the backup")
}
