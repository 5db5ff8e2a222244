package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestKnownAStandbysStatusIsSilentAboutAStoppedFollower(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "a-standbys-status-misses-a-stopped-follower")
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(attemptsOnly), NodeArgs: archivingTo(dir, key)})
	west := start(t, dev.Options{Nodes: 1, NoInit: true})
	notesOn := func(command string) []string {
		return slices.DeleteFunc(valueOf(west.Admin().FreshStatus(t.Context())).Notes, func(note string) bool { return !strings.Contains(note, command) })
	}
	east.awaitArchive()
	follower := kafkatest.Spawn(t, west.command("standby", dir, "--archive-key", key))
	eventually(t, "the standby to catch up", stepTimeout, func() bool { return strings.Contains(follower.Log(), "has caught up") })
	whileFollowing := notesOn("lately standby")

	must(t, follower.Process.Kill())
	<-follower.Exited
	east.record(attemptOfC1("e1"))
	east.awaitArchive()
	time.Sleep(5 * time.Second)
	if notes := notesOn("lately standby"); slices.Equal(notes, whileFollowing) {
		bug.Errorf("nothing follows the archive, and the status says only %q", notes)
	}

	west.lately("promote", "--old-region-is-off", dir, "--archive-key", key)
	eventually(t, "a note about the promotion's open gap", stepTimeout, func() bool { return len(notesOn("lately vouch")) > 0 })
}
