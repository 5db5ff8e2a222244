//go:build clients

package clients_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

const everyFormOfValue = `
fields: {card: int, shop: string, amount: int, risky: bool}
entities:
  card:
    key: card
    seen: {keep: 1d}
    objects:
      spend:  {counter: {sum: amount}, keep: 1h, bucket: 1m}
      recent: {sequence: {fields: [shop, amount, risky], limit: 5}, keep: 1h}
checks:
  pay:
    spend:  {ask: card.spend, window: 1h}
    recent: {ask: card.recent, last: 1}
    before: {ask: card, seen: last, exclude_event: true}
    large:  {expr: "spend > 100"}
    size:   {expr: "large ? 'large' : 'small'"}
`

const callThroughGeneratedClient = `
import sys, time
import openapi_client as generated

api = generated.DefaultApi(generated.ApiClient(generated.Configuration(host="http://" + sys.argv[1])))
card = 2**53 + 1
event = {"id": "e", "time": time.time_ns() // 10**6, "card": card, "shop": "007", "amount": 2**53 + 3, "risky": True}
values = api.named_check("pay", generated.NamedCheckRequest.from_dict({"event": event, "save": "first", "timeout_ms": 60000})).values
del values["recent"][0]["time"]
print(sorted(values.items()))

questions = [{"entity": "card", "key": str(key), "object": "spend", "window": "1h"} for key in (card, card - 1)]
questions += [{"entity": "card", "key": str(card), "object": "recent"}, {"entity": "card", "key": str(card), "seen": "last"}]
spend, other, recent, seen = api.check(generated.CheckRequest.from_dict({"questions": questions, "timeout_ms": 60000})).answers
print(spend.value, other.value, recent.items[0].additional_properties, round(seen.time.timestamp() * 1000) == event["time"])
`

// The client runs in Feast's environment, which has the pydantic 2 that Debian lacks.
func TestAClientGeneratedFromTheDescriptionReadsEveryFormOfValue(t *testing.T) {
	t.Parallel()
	root, err := filepath.Abs("..")
	b := &bed{t: t, dir: t.TempDir(), env: append(os.Environ(), "PYTHONPATH=generated")}
	b.must(err)
	b.run("java", "-jar", filepath.Join(root, "bin", "openapi-generator-cli.jar"), "generate",
		"--generator-name", "python", "--input-spec", filepath.Join(root, "docs", "openapi.yaml"), "--output", "generated")
	addr := devtest.Start(t, dev.Options{Schema: []byte(everyFormOfValue), Nodes: 1}).Addrs()[0]
	got, err := b.command(filepath.Join(root, "bin/feast/bin/python"), "-c", callThroughGeneratedClient, addr).Output()
	const item = "{'shop': '007', 'amount': 9007199254740995, 'risky': True}"
	const want = "[('before', None), ('large', True), ('recent', [" + item + "]), ('size', 'large'), ('spend', 9007199254740995)]\n" +
		"9007199254740995 0 " + item + " True\n"
	if err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
