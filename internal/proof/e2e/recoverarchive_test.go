package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
)

// startBehindItsArchive gives a cluster whose only surviving node lacks the second of two archived events.
func startBehindItsArchive(t *testing.T, location, key string) *cluster {
	c := start(t, dev.Options{Nodes: 3, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(location, key)})
	c.record(attemptOfC1("e1"))
	c.awaitArchive()
	must(t, c.Kill(2))
	c.record(attemptOfC1("e2"))
	c.awaitArchive()
	timeline := valueOf(archive.Open(t.Context(), location, key)).TimelineOf(valueOf(c.Admin().Map(t.Context())))
	must(t, c.Kill(0))
	must(t, c.Kill(1))
	var ofOtherShards archive.Segment // which a node goes on writing after this shard has lost its majority
	ofOtherShards.Reset("")
	for i, now := int64(0), time.Now().UnixMilli(); i < 120; i++ {
		must(t, timeline.PutSegment(t.Context(), archive.LogWriter{Node: shardmap.NodeID(1 + i%3)}, now+1+i, ofOtherShards))
	}
	must(t, c.Restart(2))
	eventually(t, "the status to offer the archive", stepTimeout, func() bool {
		out, _ := c.command("status").CombinedOutput() // it exits with 1
		return strings.Contains(string(out), "The archive may have more")
	})
	return c
}

func (c *cluster) wantBothAttemptsAfter(restore ...string) {
	c.t.Helper()
	c.lately(restore...)
	c.client = dial(c.t, c.Addrs())
	c.want("c1", "attempts", 2, false)
}

func TestARecoveryRefusesToDiscardWhatTheArchiveHas(t *testing.T) {
	t.Parallel()
	location, key := t.TempDir(), archiveKeyFile(t, "a")
	c := startBehindItsArchive(t, location, key)
	recovery := []string{"recover", "--stop-serving-nodes", "--accept-loss"}
	out := c.refused("since the archive has more", recovery...)
	printed := regexp.MustCompile(`lately (restore .*)`).FindStringSubmatch(out)
	if printed == nil {
		t.Fatalf("the refusal names no restore:\n%s", out)
	}

	// An archive that is out of reach may have as much.
	must(t, c.Kill(2))
	hidden := filepath.Join(t.TempDir(), "archive")
	must(t, os.Rename(location, hidden))
	must(t, c.Restart(2))
	eventually(t, "a refusal for want of the archive", stepTimeout, func() bool {
		out, err := c.command(recovery...).CombinedOutput()
		if strings.Contains(string(out), "Recovered") {
			t.Fatalf("it went ahead without the archive:\n%s", out)
		}
		return err != nil && strings.Contains(string(out), "since the archive may have more")
	})
	must(t, c.Kill(2))
	must(t, os.RemoveAll(location))
	must(t, os.Rename(hidden, location))

	fresh := start(t, dev.Options{Nodes: 1, NoInit: true})
	fresh.wantBothAttemptsAfter(strings.Fields(strings.NewReplacer("NEW_NODES", fresh.Addrs()[0], "KEY_FILE", key, "'", "").Replace(printed[1]))...)
}

func TestARestoreHasWhatARecoveryWithoutTheArchiveHasDiscarded(t *testing.T) {
	t.Parallel()
	location, key := t.TempDir(), archiveKeyFile(t, "a")
	c := startBehindItsArchive(t, location, key)
	out := c.lately("recover", "--stop-serving-nodes", "--accept-loss", "--without-archive")
	c.awaitArchive()
	asOf, later := "--as-of="+regexp.MustCompile(`--as-of (\S+Z)`).FindStringSubmatch(out)[1], start(t, dev.Options{Nodes: 1, NoInit: true})
	later.refused("--erasures-repeated", "restore", location, "--archive-key", key, asOf) // the recovery is a gap in the archived log
	later.wantBothAttemptsAfter("restore", location, "--archive-key", key, asOf, "--erasures-repeated")
}
