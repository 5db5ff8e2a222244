package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
)

// The archive has the promoted cluster's checkpoints, but not the log with its erasure.
func TestARestoreAcrossAGapServesOnlyOnceItsErasuresAreRepeated(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)})
	west := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(dir, key)})
	east.record(payment("p", "erased", 5, time.Now()))
	east.record(payment("q", "kept", 7, time.Now()))
	east.awaitArchive()
	restore := []string{"restore", dir, "--archive-key", key, "--as-of", time.Now().Format(time.RFC3339Nano)}
	west.loadArchive(transport.Config{}, dir, key, follow.Newest, true)
	must(t, east.Destroy())
	west.lately("promote", "--old-region-is-off", "--without-archive")
	west.lately("erase", "card", "erased", "--now")
	erasedAt := time.Now().Format(time.RFC3339Nano)
	west.awaitArchive()
	must(t, west.Destroy())
	must(t, os.RemoveAll(valueOf(filepath.Glob(dir + "/0001-*/log"))[0]))

	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	restored.refused("a restore would answer no check", append(restore, "--check")...)
	restored.refused("may lack erasures", append(restore, "--erasures-repeated")...) // nobody can have repeated any yet
	restored.refused("again with --erasures-repeated", restore...)
	restored.awaitNote("has yet to repeat", true)
	restored.wantNoAnswer("erased")
	restored.refused("run that command again", "vouch")

	restored.lately("erase", "card", "erased", "--as-of", erasedAt)
	restored.lately(append(restore, "--erasures-repeated")...)
	restored.awaitNote("has yet to repeat", false)
	restored.client = dial(t, restored.Addrs())
	restored.want("erased", "spend", 0, false)
	restored.want("kept", "spend", 7, false)
	restored.lately(restore...) // a finished restore owes nothing
	restored.lately("vouch")
}

// The promoted cluster's own part of the archive is whole. It still owes what the first region did last.
func TestARestoreNoticesThatWhatAPromotionOwesIsLost(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)})
	west := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(dir, key)})
	eastObjects := func(dir, pattern string) []string { return valueOf(filepath.Glob(dir + "/0000-*/" + pattern)) }
	const segments = "log/*/*/[0-9]*"
	east.record(payment("p", "erased", 5, time.Now()))
	east.awaitArchive()
	west.loadArchive(transport.Config{}, dir, key, follow.Newest, true)
	first, beforeErasure := len(eastObjects(dir, segments)), time.Now()
	east.lately("erase", "card", "erased")
	east.awaitArchive()
	end := len(eastObjects(dir, segments))
	east.lately("erase", "card", "erased") // every shard's log goes on
	east.awaitArchive()
	must(t, east.Destroy())
	west.lately("promote", "--old-region-is-off", "--without-archive")
	west.awaitArchive()
	must(t, west.Destroy())
	west.lately("restore", "--check", dir, "--archive-key", key)

	for name, lose := range map[string]func(dir string){
		"segments": func(dir string) {
			for _, segment := range eastObjects(dir, segments)[first:end] {
				must(t, os.Remove(segment))
			}
		},
		"catalogs": func(dir string) {
			for _, catalog := range eastObjects(dir, "catalog/*") {
				must(t, os.Truncate(catalog, 1))
			}
			for _, segment := range eastObjects(dir, segments)[first:] { // so only revocations are at stake
				must(t, os.Remove(segment))
			}
		},
	} {
		damaged := t.TempDir()
		must(t, os.CopyFS(damaged, os.DirFS(dir)))
		lose(damaged)
		restored := start(t, dev.Options{Nodes: 1, NoInit: true})
		out, err := restored.command("restore", damaged, "--archive-key", key).CombinedOutput()
		since := regexp.MustCompile(`may lack erasures and revocations since (\S+Z)`).FindSubmatch(out)
		if err == nil || since == nil || valueOf(time.Parse(time.RFC3339, string(since[1]))).After(beforeErasure) {
			t.Errorf("without the first region's %s, the restore ended with %v:\n%s", name, err, out)
		}
		restored.lately("restore", damaged, "--archive-key", key, "--erasures-repeated")
	}
}

// An upgrade's restarts may leave a gap in the log or not.
func TestACheckPredictsARestoreAcrossAnUpgrade(t *testing.T) {
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := startReleased(t, released(t, devtest.LastRelease), dev.Options{NodeArgs: archivingTo(dir, key)})
	east.record(payment("p", "erased", 5, time.Now()))
	east.record(payment("q", "kept", 7, time.Now()))
	east.awaitArchive()
	restore := []string{"restore", dir, "--archive-key", key, "--as-of", time.Now().Format(time.RFC3339Nano)}
	for node := range east.Processes() {
		east.run(node, devtest.Binary(t))
		east.awaitReady()
	}
	east.program = devtest.Binary(t)
	east.awaitNewestRules()
	east.awaitArchive()
	east.lately("erase", "card", "erased")
	east.awaitArchive()
	must(t, east.Destroy())

	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	predicted, checkErr := restored.command(append(restore, "--check")...).CombinedOutput()
	out, err := restored.command(restore...).CombinedOutput()
	t.Logf("the check printed:\n%s\nThe restore printed:\n%s", predicted, out)
	if (checkErr == nil) != (err == nil) || err != nil && !strings.Contains(string(predicted), "--erasures-repeated") {
		t.Errorf("the check ended with %v, and the restore with %v", checkErr, err)
	}
	restored.lately(append(restore, "--erasures-repeated")...)
	restored.client = dial(t, restored.Addrs())
	restored.want("erased", "spend", 0, false)
	restored.want("kept", "spend", 7, false)
}
