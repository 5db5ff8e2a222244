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
	restored.lately("erase", "--repeat", log)
	restored.applyDropping(after)
	restored.lately("restore", backup, "--erasures-repeated")
	var items []string
	for item := range ask(t, dial(t, restored.Addrs()), lately.Question{Entity: "account", Key: "a2", Object: "recent", Last: 5}).Items.All() {
		items = append(items, item.Get("payee").Text()+item.Get("card").Text())
	}
	if len(items) != 1 || items[0] != "" {
		t.Errorf("the sequence has %q, want one item without the erased keys", items)
	}
}

func TestARestoreRepeatsAnErasureAfterACheckWasRemoved(t *testing.T) {
	t.Parallel()
	const (
		withoutCheck = `
fields: {account: string, payee: string}
entities:
  account: {key: account, objects: {recent: {sequence: {fields: [payee], limit: 5}, keep: 30d}}}
`
		withCheck = withoutCheck + "checks:\n  pay: {last: {ask: account.recent, key: payee, last: 1}}\n"
	)
	holdsPayee := func(c *cluster) (found bool) {
		for item := range ask(t, c.client, lately.Question{Entity: "account", Key: "a2", Object: "recent", Last: 5}).Items.All() {
			found = found || item.Get("payee").Text() == "a1"
		}
		return found
	}
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(withCheck)})
	c.lately("import", writeFile(t, "old.csv", fmt.Sprintf("id,time,account,payee\n1,%d,a2,a1\n", time.Now().Add(-48*time.Hour).UnixMilli())))
	backup := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", backup)
	erasure, err := c.command("erase", "account", "a1").CombinedOutput()
	if err != nil || holdsPayee(c) {
		t.Fatalf("the erasure left the payee (%v):\n%s", err, erasure)
	}

	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	restored.lately("restore", backup)
	restored.applyDropping(withoutCheck)
	restored.lately("erase", "account", "--repeat", writeFile(t, "erasures.log", string(erasure)))
	restored.lately("restore", backup, "--erasures-repeated")
	restored.client = dial(t, restored.Addrs())
	if holdsPayee(restored) {
		t.Error("after the erasure was repeated, another account's sequence has the erased key")
	}
}

func TestARepeatThatCouldMissAPlaceIsRefusedWithAWayOut(t *testing.T) {
	t.Parallel()
	const (
		after = `
fields: {account: string, payee: string, card: string}
entities:
  account: {key: account, objects: {recent: {sequence: {fields: [payee, card], limit: 5}, keep: 30d}}}
`
		card   = "  card: {key: card, objects: {n: {counter: {}, keep: 30d, bucket: 1m}}}\n"
		before = after + card + "checks:\n  pay: {last: {ask: account.recent, key: payee, last: 1}}\n"
	)
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(before)})
	old := time.Now().Add(-48 * time.Hour).UnixMilli()
	c.lately("import", writeFile(t, "old.csv", fmt.Sprintf("id,time,account,payee,card\n1,%d,a2,a1,c1\n2,%d,a2,a3,c3\n", old, old+1)))
	backup := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", backup)
	asOf := time.Now().Add(-time.Second).UTC().Format(time.RFC3339)
	log := writeFile(t, "erasures.log", c.lately("erase", "card", "c1"))

	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	restored.lately("restore", backup)
	restored.applyDropping(after)
	restored.refused("Give --in", "erase", "account", "a1", "--as-of", asOf)
	restored.refused(`no field "paye"`, "erase", "account", "a1", "--as-of", asOf, "--in", "account,paye")
	restored.refused("another person's", "erase", "account", "a1", "--as-of", asOf, "--in", "payee")
	restored.lately("erase", "account", "a1", "--as-of", asOf, "--in", "account,payee")
	restored.lately("erase", "account", "a3", "--as-of", asOf, "--in", "account") // an erasure that came after the check's removal
	restored.refused("Add the type", "erase", "card", "--repeat", log)
	restored.refused("Add the type", "erase", "card", "c1", "--as-of", asOf)
	restored.applyDropping(after + strings.Replace(card, "key: card", "key: payee", 1))
	restored.refused("Give --in", "erase", "card", "--repeat", log)
	restored.applyDropping(after)
	restored.applyDropping(after + card)
	restored.lately("erase", "card", "--repeat", log, "--in", "card")
	restored.applyDropping(after)
	restored.lately("restore", backup, "--erasures-repeated")
	var items []string
	for item := range ask(t, dial(t, restored.Addrs()), lately.Question{Entity: "account", Key: "a2", Object: "recent", Last: 5}).Items.All() {
		items = append(items, item.Get("payee").Text()+item.Get("card").Text())
	}
	if len(items) != 2 || items[0] != "a3c3" || items[1] != "" {
		t.Errorf("the sequence has %q, want a3c3 and an item without the erased keys", items)
	}
}
