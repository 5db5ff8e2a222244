package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

func schemaOfCardsAnd(entity string) string {
	return fmt.Sprintf(`fields: {card_id: string, device_id: string, user_id: string}
entities:
  card: {key: card_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}}}
  %[1]s: {key: %[1]s_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}}}
`, entity)
}

func TestATakeoverFinishesThoughAnErasedTypeWasDropped(t *testing.T) {
	t.Parallel()
	dir, key, later := t.TempDir(), archiveKeyFile(t, "a"), writeFile(t, "later.yaml", schemaOfCardsAnd("user"))
	east := start(t, dev.Options{Nodes: 1, Shards: 3, Schema: []byte(schemaOfCardsAnd("device")), NodeArgs: archivingTo(dir, key)})
	east.record(lately.Event{ID: "e", Time: time.Now(), Fields: []lately.Field{lately.String("device_id", "d")}})
	east.awaitArchive()
	before := time.Now().Format(time.RFC3339Nano)
	east.lately("erase", "device", "d")
	east.lately("schema", "apply", later, "--allow-drop")
	east.client = dial(t, east.Addrs())
	east.record(lately.Event{ID: "f", Time: time.Now(), Fields: []lately.Field{lately.String("user_id", "u")}})
	east.lately("erase", "user", "u")
	east.awaitArchive()
	must(t, east.Destroy())

	restored, restore := start(t, dev.Options{Nodes: 1, NoInit: true}), []string{"restore", dir, "--archive-key", key, "--as-of", before}
	restored.refused("apply a schema that has user with the key user_id", restore...)
	restored.lately("schema", "apply", later, "--allow-drop")
	if out := restored.lately(restore...); !strings.Contains(out, "Repeated 1 later erasure of user") {
		t.Errorf("with the later schema, the restore printed:\n%s", out)
	}
	restored.lately("vouch")

	west := start(t, dev.Options{Nodes: 1, NoInit: true})
	west.lately("promote", "--old-region-is-off", dir, "--archive-key", key)
	west.lately("vouch")
}
