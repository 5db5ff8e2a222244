package e2e

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestARecoveryRefusesToDiscardWhatTheArchiveHas(t *testing.T) {
	t.Parallel()
	location, key := t.TempDir(), archiveKeyFile(t, "a")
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

	out := c.refused("since the archive has more", "recover", "--stop-serving-nodes")
	if !strings.Contains(out, "lately restore --replace --addr NEW_NODES --archive-key KEY_FILE '"+location+"'") {
		t.Fatalf("the refusal names no restore:\n%s", out)
	}
	wantBothEvents := func(restored *cluster, flags ...string) {
		restored.lately(append([]string{"restore", location, "--archive-key", key}, flags...)...)
		restored.client = dial(t, restored.Addrs())
		restored.want("c1", "attempts", 2, false)
	}
	wantBothEvents(start(t, dev.Options{Nodes: 1, NoInit: true}))

	out = c.lately("recover", "--stop-serving-nodes", "--accept-loss")
	c.awaitArchive()
	asOf, later := "--as-of="+regexp.MustCompile(`--as-of (\S+Z)`).FindStringSubmatch(out)[1], start(t, dev.Options{Nodes: 1, NoInit: true})
	later.refused("--erasures-repeated", "restore", location, "--archive-key", key, asOf) // the recovery is a gap in the archived log
	wantBothEvents(later, asOf, "--erasures-repeated")
}
