package e2e

import (
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

func TestKnownTheLastReleasesErasureLeavesAKeyOfTwoFields(t *testing.T) {
	last := released(t, devtest.LastRelease)
	bug := knownbug.Open(t, "an-old-erasure-leaves-a-longer-key")
	const schema = `
fields: {bank: string, number: string, device: string}
entities:
  account: {key: [bank, number], objects: {logins: {counter: {}, keep: 1h, bucket: 1m}}}
  device: {key: device, objects: {used: {sequence: {fields: [bank, number], limit: 9}, keep: 1h}}}
`
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(schema)})
	c.record(lately.Event{ID: "login", Time: time.Now(), Fields: []lately.Field{
		lately.String("bank", "b"), lately.String("number", "gone"), lately.String("device", "d"),
	}})
	deviceHasKey := func() bool {
		used := ask(t, c.client, lately.Question{Entity: "device", Key: "d", Object: "used", Last: 9})
		for item := range used.Items.All() {
			if item.Get("number").Text() == "gone" {
				return true
			}
		}
		return false
	}
	if !deviceHasKey() {
		t.Fatal("the device lacks its login")
	}
	erase := []string{"erase", "account", "b", "gone"}
	if c.using(last).command(erase...).Run() == nil && deviceHasKey() {
		bug.Error("the last release's erasure succeeded, and the device still has the account's number")
	}
	if c.lately(erase...); deviceHasKey() {
		t.Error("the present erasure left the account's number too")
	}
}
