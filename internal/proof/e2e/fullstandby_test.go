package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestKnownAStandbyThatABurstHasFilledStaysFull(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "a-filled-standby-stays-full")
	const schema = `{fields: {card: string, note: string}, entities: {card: {key: card, objects: {notes: {sequence: {fields: [note], limit: 10000}, keep: 5s}}}}}`
	dir, key, memory := t.TempDir(), archiveKeyFile(t, "a"), "1MiB"
	east := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(schema), NodeArgs: archivingTo(dir, key)})
	west := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: func(int) []string { return []string{"--memory", memory} }})
	east.awaitArchive()
	follower := kafkatest.Spawn(t, west.command("standby", dir, "--archive-key", key))
	eventually(t, "the standby to catch up", stepTimeout, func() bool { return strings.Contains(follower.Log(), "has caught up") })
	isFull := func() bool { return valueOf(west.Admin().Status(t.Context())).Nodes[0].MemoryFull }
	eventually(t, "the burst to fill the standby", stepTimeout, func() bool {
		var events []lately.Event
		for i := range 200 {
			id := fmt.Sprint(time.Now().UnixNano(), i)
			events = append(events, lately.Event{ID: id, Time: time.Now(), Fields: []lately.Field{lately.String("card", fmt.Sprint(i)), lately.String("note", strings.Repeat(id, 40))}})
		}
		valueOf(east.client.Record(t.Context(), events...))
		return isFull()
	})
	time.Sleep(6 * time.Second) // the burst expires
	east.record(lately.Event{ID: "last", Time: time.Now(), Fields: []lately.Field{lately.String("card", "last"), lately.String("note", "x")}})
	east.awaitArchive()
	if time.Sleep(2 * time.Second); isFull() {
		bug.Error("the burst has expired, and the standby is still full")
	}

	// The refusal's cure works.
	memory = "256MiB"
	must(t, west.Kill(0))
	must(t, west.Restart(0))
	west.awaitReady()
	if out := west.lately("promote", "--old-region-is-off", dir, "--archive-key", key); strings.Contains(out, "has a gap") {
		t.Errorf("with more memory, the promotion printed:\n%s", out)
	}
}
