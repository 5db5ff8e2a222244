package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestARestoresStepsRepeatAnErasureBeforeADrop(t *testing.T) {
	t.Parallel()
	const (
		after = `
fields: {account: string, payee: string, card: string}
entities:
  account: {key: account, objects: {recent: {sequence: {fields: [payee, card], limit: 5}, keep: 30d}}}
`
		before = after + `  card: {key: card, objects: {n: {counter: {}, keep: 30d, bucket: 1m}}}
checks:
  pay: {last: {ask: account.recent, key: payee, last: 1}}
`
	)
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(before)})
	c.lately("import", writeFile(t, "old.csv", fmt.Sprintf("id,time,account,payee,card\n1,%d,a2,a1,c1\n", time.Now().Add(-48*time.Hour).UnixMilli())))
	backup := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", backup)
	log := writeFile(t, "erasures.log", c.lately("erase", "account", "a1")+"\n"+c.lately("erase", "card", "c1"))

	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	if steps := restored.lately("restore", backup); !strings.Contains(steps, "erasures that preceded it") {
		t.Errorf("the steps don't put erasures before a drop:\n%s", steps)
	}
	restored.lately("erase", "account", "--repeat", log)
	restored.lately("erase", "card", "--repeat", log)
	restored.applyDropping(after)
	var items []string
	for item := range ask(t, dial(t, restored.Addrs()), lately.Question{Entity: "account", Key: "a2", Object: "recent", Last: 5}).Items.All() {
		items = append(items, item.Get("payee").Text()+item.Get("card").Text())
	}
	if len(items) != 1 || items[0] != "" {
		t.Errorf("the sequence has %q, want one item without the erased keys", items)
	}
}
