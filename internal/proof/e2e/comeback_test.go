package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestARestoreThatDoesNotFitIsRefused(t *testing.T) {
	old, dir := startSingle(t), filepath.Join(t.TempDir(), "backup")
	old.lately("import", "--unique-ids", writeFile(t, "history.csv", historyOf(100_000, 100_000)))
	old.lately("backup", dir)
	small := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: func(int) []string { return []string{"--memory", "1MiB"} }})
	if out, err := small.command("restore", dir).CombinedOutput(); err == nil || !strings.Contains(string(out), "doesn't fit") {
		t.Errorf("restoring 100,000 cards into 1 MiB gave %v: %s", err, out)
	}
}

// A directory in a checkpoint's place makes each read fail, as a bad sector does.
func TestACheckpointThatCannotBeReadIsReplaced(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Shards: 1, NodeArgs: func(int) []string { return []string{"--log-tail", "4MiB"} }})
	primary := c.primaryOf("c1")
	behind := (primary + 1) % 3
	must(t, c.Signal(behind, syscall.SIGTERM))
	must(t, c.Wait(t.Context(), behind))
	for batch := range 60 {
		events := make([]lately.Event, 500)
		for i := range events {
			events[i] = payment(fmt.Sprint(batch), fmt.Sprint(i, strings.Repeat("c", 1000)), 1, time.Now())
		}
		c.record(events...)
	}
	time.Sleep(3 * time.Second)
	files, err := filepath.Glob(filepath.Join(c.Processes()[primary].Data, "copies/checkpoints/00000000*"))
	must(t, err)
	for _, file := range files {
		if os.Remove(file) == nil { // the node may have removed it meanwhile
			_ = os.Mkdir(file, 0o700)
		}
	}
	must(t, c.Restart(behind))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		t.Error(err)
	}
}
