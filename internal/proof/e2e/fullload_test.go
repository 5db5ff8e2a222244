package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestTheRightSnapshotReplacesOneThatHasFilledTheMemory(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Shards: 3, Schema: []byte(blocklistSchema), NodeArgs: func(int) []string { return []string{"--memory", "64MiB"} }})
	var rows strings.Builder
	for i := range 200_000 {
		fmt.Fprintf(&rows, "x%d,%0400d\n", i, i)
	}
	wrong := c.command("load", "card.blocked", writeFile(t, "wrong.csv", "card_id,reason\n"+rows.String()), "--replace", "--as-of", time.Now().UTC().Format(time.RFC3339Nano))
	must(t, wrong.Start())
	c.awaitNote("memory budget", true)
	must(t, wrong.Process.Kill())
	if wrong.Wait() == nil {
		t.Fatal("the wrong load has ended")
	}
	c.lately("load", "card.blocked", writeFile(t, "right.csv", "card_id,reason\nc1,stolen\n"), "--replace", "--as-of", time.Now().UTC().Format(time.RFC3339Nano))
	c.wantRows("blocked", "stolen", "c1")
	c.wantRows("blocked", "none", "x1")
}
