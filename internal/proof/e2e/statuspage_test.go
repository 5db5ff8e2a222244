package e2e

import (
	"context"
	"crypto/rand"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

const markup = `<img src=x onerror="document.title='run'">`

func pagePayment(card, account string, amount int64) api.Event {
	return api.Event{ID: rand.Text(), Time: time.Now(), Fields: []api.Field{
		api.String("type", "payment"), api.String("outcome", "ok"), api.String("card_id", card),
		api.String("account_id", account), api.String("merchant_id", markup), api.Int("amount", amount),
	}}
}

// TestStatusPage uses the page in Chromium, on a cluster with TLS and tokens. With -artifacts it keeps screenshots.
func TestStatusPage(t *testing.T) {
	b := openBrowser(t)
	certs := t.TempDir()
	_, err := security.Issue(certs, nil, 365*24*time.Hour)
	must(t, err)
	token := func(name string) string {
		text, err := os.ReadFile(filepath.Join(certs, name+".token"))
		must(t, err)
		return strings.TrimSpace(string(text))
	}
	clientTLS, err := security.ClientTLS(filepath.Join(certs, security.CAFile))
	must(t, err)
	cluster := devtest.Start(t, dev.Options{Shards: 24, Token: token("admin"), TLS: clientTLS, NodeArgs: func(i int) []string {
		return []string{"--certs", certs, "--zone", "zone-" + string(rune('a'+i))}
	}})
	client, err := transport.Dial(t.Context(), transport.Config{Addrs: cluster.Addrs(), Token: token("admin"), TLS: clientTLS})
	must(t, err)
	defer client.Close()
	_, err = client.Record(t.Context(), pagePayment("rich", "a1", math.MaxInt64))
	must(t, err)
	traffic, stopTraffic := context.WithCancel(t.Context())
	defer stopTraffic()
	go flood(traffic, client)

	b.call("Page.navigate", params{"url": "https://" + cluster.Addrs()[0]}, nil)
	b.await("#verdict", "needs a token")
	writeOnly, record, err := security.NewToken("producer", "write")
	must(t, err)
	must(t, cluster.Admin().AddToken(t.Context(), record))
	b.fill("#token", writeOnly)
	b.click("#sign-in button")
	b.await("#verdict", "lacks the read right")
	if shown := b.text("#cluster"); shown != "" {
		t.Errorf("without the read right, the page shows %q", shown)
	}
	reader, record, err := security.NewToken("reader", "read")
	must(t, err)
	must(t, cluster.Admin().AddToken(t.Context(), record))
	b.fill("#token", reader)
	b.click("#sign-in button")
	b.await("#legend", "24 healthy")
	askOnPage(b, "rich", "spend", "")
	must(t, cluster.Admin().RevokeToken(t.Context(), "reader"))
	b.await("#verdict", "Refused")
	if left := b.eval(`$('#answer').textContent`); left != "" {
		t.Errorf("the next token would see %q", left)
	}
	b.fill("#token", " "+token("read")+" ")
	b.click("#sign-in button")
	b.await("#legend", "24 healthy")
	b.await("#nodes", "zone-c\tn3")

	b.await("#hottest", "card\t"+markup) // the merchant has the same key, and may be listed first
	b.eval(`[...document.querySelectorAll('#hottest tr')].find(row => row.cells[0].innerText === 'card').querySelector('button').click()`)
	awaitFreshAnswer(b)
	if key, value := b.eval(`$('#keys input').value`), b.text("#answer .value"); key != markup || value == "0" {
		t.Errorf("a click on the hot card asked about %q, and got %s", key, value)
	}
	eventually(t, "the page to show updates under load", waitTimeout, func() bool { return b.text(".figure:nth-child(2) strong") != "0" })

	ask := func(entity, key, object, window string) {
		b.fill("#entity", entity)
		b.fill("#keys input", key)
		b.fill("#object", object)
		b.fill("#window", window)
		b.click("#ask button")
	}
	ask("card", "rich", "spend", "1h")
	b.await("#answer .value", "9223372036854775807")
	ask("card", "rich", "spend", "2d")
	b.await("#answer .bad", "longer than the object's keep")
	ask("account", "a1", "actions", "")
	b.await("#answer table", markup)
	if got := b.eval(`document.images.length + ' ' + document.title`); got != "0 Lately" {
		t.Errorf("a key became markup: %s", got)
	}
	if outside := b.eval(`performance.getEntriesByType('resource').map(r => r.name).filter(url => !url.startsWith(origin)).join()`); outside != "" {
		t.Errorf("the page loaded %s", outside)
	}
	b.keep("healthy.png")
	stopTraffic()

	b.mouse("mouseMoved", "#shards .shard")
	b.await("#shard-detail", "Shard 0 is healthy")
	must(t, cluster.Kill(2))
	b.await("#legend", "24 degraded")
	b.await("#nodes tr", "n3")
	b.keep("degraded.png")
	must(t, cluster.Kill(1))
	b.await("#legend", "24 waiting")
	b.await("#notes", "n2 and n3")
	b.await("#shard-detail", "Shard 0 is waiting")
	b.keep("waiting.png")
	must(t, cluster.Kill(0))
	b.await("#verdict", "does not answer")
	b.click("#ask button")
	b.await("#answer .bad", "This node does not answer.")

	// A token that is entered while the node is down is used when it is back.
	must(t, cluster.Restart(0))
	b.await("#verdict", "Waiting")
	b.click("#sign-out")
	b.await("#verdict", "needs a token")
	must(t, cluster.Kill(0))
	b.fill("#token", "mistyped")
	b.click("#sign-in button")
	b.await("#verdict", "does not answer")
	b.await("#sign-in", "A token")
	b.fill("#token", token("read"))
	b.click("#sign-in button")
	must(t, cluster.Restart(0))
	b.await("#legend", "24 waiting")
	if form := b.text("#sign-in"); form != "" {
		t.Errorf("with a good token, the page still shows %q", form)
	}
}

// flood sends one card a few thousand events a second.
func flood(ctx context.Context, client *transport.Client) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		events := make([]api.Event, 50)
		for i := range events {
			events[i] = pagePayment(markup, rand.Text(), 100)
		}
		// The page shows whether these arrive.
		_, _ = client.Record(ctx, events...)
		_, _ = client.Check(ctx, api.Check{Questions: []api.Question{{Entity: "card", Key: markup, Object: "attempts", Window: time.Minute}}})
	}
}
