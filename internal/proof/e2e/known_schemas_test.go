package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/dev"
)

func (c *cluster) applyDropping(text string) {
	c.t.Helper()
	c.lately("schema", "apply", "--yes", "--allow-drop", writeFile(c.t, "schema.yaml", text))
}

func TestALongStringDoesNotConflictWithItself(t *testing.T) {
	c := startSingle(t)
	ask(t, c.client, attemptsOfC1())
	c.applyDropping(strings.Replace(singleSchema, "fields: {", "fields: {note: string, ", 1) + "      notes: {distinct: {of: note}, keep: 1h, bucket: 1m}\n")
	event, results := payment("e1", "c1", 10, time.Now()), make(chan lately.Result, 1)
	event.Fields = append(event.Fields, lately.String("device_id", strings.Repeat("d", 5000)))
	check := lately.Check{Event: &event, Save: lately.SaveAfter, Questions: []lately.Question{attemptsOfC1()}, OnResult: func(r lately.Result) { results <- r }}
	if _, err := c.client.Check(t.Context(), check); err != nil {
		t.Errorf("the only check of an event failed: %v", err)
	}
	<-results
	check.Save, check.OnResult = lately.SaveFirst, nil
	if _, err := c.client.Check(t.Context(), check); err != nil {
		t.Errorf("its retry failed: %v", err)
	}
}

// The client's routine refresh of its map hides this bug.
func TestKnownARedefinedObjectIsAnsweredAtOnce(t *testing.T) {
	bug := knownbug.Racy(t, "a-redefined-object-is-invalid-for-half-a-minute")
	c := startSingle(t)
	ask(t, c.client, attemptsOfC1())
	const counter = "      attempts: {counter: {}, keep: 1h, bucket: 1s}\n"
	c.applyDropping(strings.Replace(singleSchema, counter, "", 1))
	c.applyDropping(strings.Replace(singleSchema, counter, "      attempts: {distinct: {of: device_id}, keep: 1h, bucket: 1m}\n", 1))
	q := attemptsOfC1()
	q.Member, q.Window = lately.StringValue("d1"), time.Minute // a window as long as keep has the client look for a newer schema
	ask(t, dial(t, c.Addrs()), q)
	if _, err := c.client.Check(t.Context(), lately.Check{Questions: []lately.Question{q}}); err != nil {
		bug.Errorf("a client that knew the old object got %v", err)
	}
}

// Against the order of a restore's steps, the test drops the check before it repeats the erasure.
func TestKnownARestoreRepeatsAnErasureAfterACheckWasRemoved(t *testing.T) {
	bug := knownbug.Open(t, "a-restore-cannot-repeat-an-erasure-after-a-drop")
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
	restored.client = dial(t, restored.Addrs())
	if holdsPayee(restored) {
		bug.Error("after the erasure was repeated, another account's sequence has the erased key")
	}
}
