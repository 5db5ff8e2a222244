package eventloop

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
)

func waitUntilBulkCommandsWait(t *testing.T, n *Node, what string, want bool) {
	t.Helper()
	waitFor(t, n, what, func(*replicaset.Host) bool { return n.readPath.View(0).AwaitsMerges == want })
}

func TestMemoryThatNoMergeCanFreeHoldsUpNoErasure(t *testing.T) {
	n, _ := openWithCards(t)
	waitUntilBulkCommandsWait(t, n, "erasures to be admitted", false)
	if !n.isPressed() || n.mergeProgress.isStuck() {
		t.Error("erasures are admitted for another reason")
	}
}

func TestMergesThatFailHoldUpErasuresOnlyForAWhile(t *testing.T) {
	dir := t.TempDir()
	n := openShortOfMemory(t, dir, `
fields: {kept: string, card: string}
entities:
  kept: {key: kept, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}
  card: {key: card, objects: {n: {counter: {}, keep: 48h, bucket: 1h, store: disk}}}`)
	saveCards(t, n, 1, "kept", 100)
	data := filepath.Join(dir, "data")
	if err := os.RemoveAll(data); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(data, nil, 0o600); err != nil { // so that no data file can be created
		t.Fatal(err)
	}
	waitFor(t, n, "a look for merges", func(*replicaset.Host) bool { return n.mergesCannotHelp.Load() && !n.room.AwaitsMerges })
	saveCards(t, n, 0, "card", 20_000)
	waitUntilBulkCommandsWait(t, n, "erasures to wait for merges", true)
	n.mergeProgress.at.Store(new(time.Now().Add(2*time.Second - mergePatience))) // more merges fail meanwhile
	waitUntilBulkCommandsWait(t, n, "erasures to be admitted again", false)
	if !n.readPath.View(0).Machine.MergesAreBehind() {
		t.Error("a merge has succeeded, so this test shows nothing")
	}
	if err := os.Remove(data); err != nil {
		t.Fatal(err)
	}
}
