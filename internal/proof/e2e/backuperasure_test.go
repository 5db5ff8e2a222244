package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/retry"
)

// wantNoAnswer expects a restored cluster to refuse a check, since it may hold erased entities.
func (c *cluster) wantNoAnswer(card string) {
	c.t.Helper()
	check := object{"timeout_ms": 500, "questions": []object{{"entity": "card", "key": card, "object": "spend", "window": "1h"}}}
	eventually(c.t, "a refusal that names the erasures", waitTimeout, func() bool {
		status, text, err := postOnce(c.t.Context(), "http://"+c.Addrs()[0]+"/v1/check", valueOf(json.Marshal(check)))
		if status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests { // a node that reads the last try after its deadline gives 429
			c.t.Fatalf("a check of %s got %d and %v: %s", card, status, err, text)
		}
		return status == http.StatusServiceUnavailable && strings.Contains(string(text), "have yet to be repeated")
	})
}

func TestARestoredBackupAnswersNoCheckUntilItsErasuresAreRepeated(t *testing.T) {
	t.Parallel()
	old, backup := start(t, dev.Options{Nodes: 1, Shards: 2}), filepath.Join(t.TempDir(), "backup")
	old.lately("record", "type=payment", "outcome=ok", "amount=5", "card_id=erased", "account_id=a1", "merchant_id=m1")
	old.record(payment("p", "kept", 7, time.Now()))
	old.lately("backup", backup)
	log := writeFile(t, "erasures.log", old.lately("erase", "card", "erased")+"\n"+old.lately("erase", "merchant", "m1"))

	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	c := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(dir, key)})
	c.refused("without --erasures-repeated first", "restore", backup, "--erasures-repeated")
	for range 2 {
		if steps := c.lately("restore", backup); !strings.Contains(steps, "lately restore "+backup+" --erasures-repeated") {
			t.Errorf("the restore printed:\n%s", steps)
		}
	}
	c.awaitNote("with --erasures-repeated", true)
	c.refused("no node at "+old.Addrs()[0], "restore", backup, "--erasures-repeated", "--addr", old.Addrs()[0])
	c.client = dial(t, c.Addrs())
	c.record(payment("meanwhile", "kept", 1, time.Now()))
	c.refused("Nothing was changed", "vouch", "--streams", "payments")
	c.wantNoAnswer("erased")
	c.refused("has yet to repeat erasures", "backup", filepath.Join(t.TempDir(), "second"))
	c.awaitArchive()
	c.refused("may lack erasures", "restore", "--check", dir, "--archive-key", key) // its archive owes them too

	if out, err := c.command("erase", "card", "--repeat", log).CombinedOutput(); err != nil || !strings.Contains(string(out), "also has 1 erasure of merchant") {
		t.Errorf("the repeat of one type ended with %v:\n%s", err, out)
	}
	c.lately("erase", "--repeat", log)
	c.lately("restore", backup, "--erasures-repeated")
	c.want("erased", "spend", 0, false)
	c.want("kept", "spend", 8, false)
	if actions := c.lately("ask", "account", "a1", "actions"); strings.Contains(actions, "m1") || !strings.Contains(actions, "amount=5") {
		t.Errorf("the account's actions are %q", actions)
	}
	c.refused("only new nodes", "restore", backup)
}

// The backup has copied one shard before an erasure, and the others after it.
func TestARestoreAndAVouchWaitForAnErasureThatTheBackupHasInPart(t *testing.T) {
	t.Parallel()
	old, before, backup := start(t, dev.Options{Nodes: 1, Shards: 3}), filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "backup")
	const accounts = 30
	var events []lately.Event
	for i := range accounts {
		event := payment(fmt.Sprint(i), "c", 1, time.Now())
		event.Fields = append(event.Fields, lately.String("account_id", fmt.Sprint(i)), lately.String("merchant_id", erasedMerchant))
		events = append(events, event)
	}
	old.record(events...)
	old.lately("backup", before)
	log := writeFile(t, "erasures.log", old.lately("erase", "merchant", erasedMerchant))
	old.lately("backup", backup)
	takeShards(t, backup, before, (valueOf(old.client.Locate(t.Context(), "merchant", erasedMerchant)).Shard+1)%3)

	c := start(t, dev.Options{Nodes: 1, NoInit: true})
	c.lately("restore", backup)
	c.refused("may lack their part of 1 erasure", "vouch")
	c.refused("may lack their part of 1 erasure", "restore", backup, "--erasures-repeated")
	c.wantNoAnswer("c")
	c.lately("erase", "--repeat", log)
	c.lately("vouch")
	c.client = dial(t, c.Addrs())
	for i := range accounts {
		for item := range ask(t, c.client, lately.Question{Entity: "account", Key: fmt.Sprint(i), Object: "actions", Last: 1}).Items.All() {
			if item.Get("merchant_id").String() == erasedMerchant {
				t.Errorf("account %d names the erased merchant", i)
			}
		}
	}

	accepting := start(t, dev.Options{Nodes: 1, NoInit: true})
	accepting.lately("restore", backup)
	accepting.lately("restore", backup, "--erasures-repeated", "--accept-partial-erasures")
	accepting.refused("may lack their part of 1 erasure", "vouch")
	accepting.lately("vouch", "--accept-partial-erasures")
}

func TestEveryNodeOfARestoreKnowsWhetherErasuresAreOwed(t *testing.T) {
	t.Parallel()
	old, backup := start(t, dev.Options{Nodes: 1}), filepath.Join(t.TempDir(), "backup")
	old.lately("backup", backup)
	c := start(t, dev.Options{NoInit: true})
	c.lately("restore", backup)
	for _, addr := range c.Addrs() {
		if valueOf(c.Admin().At(addr).Map(t.Context())).Restoring {
			t.Errorf("%s would tell a second run that the backup isn't loaded", addr)
		}
	}
	for _, addr := range c.Addrs() { // a backup reports the refusal of the last node that it asks, which is a secondary
		for shard := range shardmap.ShardID(12) {
			if _, err := c.Admin().At(addr).Backup(t.Context(), shard); err == nil || !strings.Contains(err.Error(), "has yet to repeat erasures") {
				t.Fatalf("%s answered a backup of %v with %v", addr, shard, err)
			}
		}
	}
	must(t, retry.Within(t.Context(), waitTimeout, func(ctx context.Context) error { return c.Admin().NoteTakeover(ctx, shardmap.Takeover{}) }))
	for _, addr := range c.Addrs() {
		if valueOf(c.Admin().At(addr).Map(t.Context())).MayHoldErased() {
			t.Errorf("%s refuses checks after the confirmation has returned", addr)
		}
	}
}
