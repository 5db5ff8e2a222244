package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// The last shard's file is a pipe, which holds the restore up for longer than an event may be stamped ahead.
func TestASlowRestoreFlagsAllShardsUntilItsEnd(t *testing.T) {
	t.Parallel()
	old := start(t, dev.Options{Schema: []byte(burstSchema)})
	backup := filepath.Join(t.TempDir(), "backup")
	old.lately("backup", backup)
	must(t, old.Destroy())
	last := lastFileOfShard(backup, 11)
	content, err := os.ReadFile(last)
	must(t, err)
	newPipe := func() { must(t, errors.Join(os.Remove(last), syscall.Mkfifo(last, 0o600))) }
	newPipe()

	c := start(t, dev.Options{NoInit: true})
	restore := c.command("restore", backup)
	must(t, restore.Start())
	for isLoading := false; !isLoading; { // the restore first reads the file to check it
		var pipe *os.File
		eventually(t, "the restore to open the file", waitTimeout, func() bool {
			pipe, err = os.OpenFile(last, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			return err == nil
		})
		newPipe()
		m, err := c.Admin().Map(t.Context())
		if isLoading = err == nil && len(m.Shards) > 0; isLoading {
			time.Sleep(90 * time.Second)
		}
		_, err = pipe.Write(content)
		must(t, errors.Join(err, pipe.Close()))
	}
	beforeEnd := time.Now().Add(-time.Second)
	must(t, restore.Wait())
	c.lately("restore", backup, "--erasures-repeated")
	client := dial(t, c.Addrs())
	for card := range 100 {
		if got := ask(t, client, lately.Question{Entity: "card", Key: fmt.Sprint("c", card), Object: "attempts", Since: beforeEnd}); got.Complete {
			t.Fatalf("card %d has %+v for a window that begins before the restore ended", card, got)
		}
	}
}
