package e2e

import (
	"context"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// visit opens the page of a new cluster without tokens.
func visit(t *testing.T) (*browser, *dev.Cluster) {
	b := openBrowser(t)
	cluster := devtest.Start(t, dev.Options{Shards: 12})
	b.call("Page.navigate", params{"url": "http://" + cluster.Addrs()[0]}, nil)
	b.await("#verdict", "with all its copies")
	return b, cluster
}

// submitUnchecked sends an event of strings as the Go client of an earlier release does, even if they aren't UTF-8.
func submitUnchecked(ctx context.Context, client *transport.Client, event api.Event) {
	current := client.Codec()
	row := make(schema.Row, current.Schema().RowLen())
	row[schema.EventID] = api.StringValue(event.ID)
	for _, field := range event.Fields {
		row[current.Schema().Field(field.Name).ID] = field.Value
	}
	updates, _ := current.NewEncoder().AppendBound(nil, nil, row, event.Time.UnixMilli())
	for _, update := range updates {
		var batch codec.Builder
		batch.ResetLive(current)
		batch.Add(update.Data)
		_, _ = client.Submit(ctx, update.Shard, batch.AppendTo(nil))
	}
}

// sendEvery sends a payment of each card at its interval, until the test ends.
func sendEvery(t *testing.T, cluster *dev.Cluster, intervals map[string]time.Duration) {
	client, err := transport.Dial(t.Context(), transport.Config{Addrs: cluster.Addrs()})
	must(t, err)
	var senders sync.WaitGroup
	t.Cleanup(func() {
		senders.Wait()
		_ = client.Close()
	})
	for card, interval := range intervals {
		senders.Go(func() {
			// Unlike a ticker, this makes up for what it misses while it is stalled.
			for due := time.Now(); t.Context().Err() == nil; time.Sleep(time.Until(due)) {
				due = due.Add(interval)
				event := pagePayment(card, "", 1)
				event.Fields = []api.Field{api.String("type", "payment"), api.String("card_id", card)}
				senders.Go(func() { // the page shows whether it arrives
					if utf8.ValidString(card) {
						_, _ = client.Record(t.Context(), event)
					} else {
						submitUnchecked(t.Context(), client, event)
					}
				})
			}
		})
	}
}

func TestHotKeysAreListedAndAskedAsTheyAre(t *testing.T) {
	b, cluster := visit(t)
	if notes := b.text("#notes-section"); notes != "" {
		t.Errorf("a new local cluster greets its user with %q", notes)
	}
	const broken, spelled = "two\r\nlines\u202e", `"two\r\nlines\u202e"`
	sendEvery(t, cluster, map[string]time.Duration{
		broken: 100 * time.Millisecond, strings.Repeat("long ", 200): 500 * time.Millisecond, "bytes\xff": 300 * time.Millisecond,
	})
	// A node gives the mean of the last five seconds. That of fewer depends on when the payments happened to arrive.
	steady := time.After(6 * time.Second)
	b.await("#hottest", "long long")
	b.await("#hottest button:disabled", "bytes")
	<-steady
	for range 2 {
		b.awaitRefresh()
		rate, _ := strconv.Atoi(b.text("#hottest td:last-child"))
		if key := b.text("#hottest button"); key != spelled || rate < 7 || rate > 13 {
			t.Errorf("the hottest is %s at %d a second, not %s at 10", key, rate, spelled)
		}
	}
	if tall := b.eval(`[...$('#hottest').rows].some(row => row.offsetHeight > 40)`); tall != "false" {
		t.Error("a long key makes its row tall")
	}

	// A click that spans a refresh still counts, and the focus and a selection stay.
	b.mouse("mouseMoved", "#hottest button")
	b.mouse("mousePressed", "#hottest button")
	b.awaitRefresh()
	b.await("#paused", "paused")
	b.mouse("mouseReleased", "#hottest button")
	awaitFreshAnswer(b)
	if value := b.text("#answer .value"); value == "0" {
		t.Errorf("the hot card was asked about as %s, and has no payments", b.eval(`$('#keys input').value`))
	}
	b.eval(`getSelection().selectAllChildren($('#nodes td:nth-child(3)'))`)
	b.awaitRefresh()
	if got := b.eval(`document.activeElement.innerText + ' ' + getSelection()`); got != spelled+" "+cluster.Addrs()[0] {
		t.Errorf("after a refresh, the focus and the selection are %q", got)
	}
	b.keep("hot.png")
	eventually(t, "the list to go on", waitTimeout, func() bool { return b.text("#paused") == "" })

	b.fill("#keys input", "another")
	if answer := b.text("#answer"); answer != "" {
		t.Errorf("under a new key stands %q", answer)
	}
}

func TestAClickOnAHotKeyDropsTheLastQuestionsLimits(t *testing.T) {
	b, cluster := visit(t)
	sendEvery(t, cluster, map[string]time.Duration{"hot": 100 * time.Millisecond})
	b.await("#hottest", "hot")
	for object, limit := range map[string]string{"merchants": "#member", "attempts": "#ago"} {
		b.fill("#entity", "card")
		b.fill("#object", object)
		b.fill(limit, "1m")
		b.click("#hottest button")
		awaitFreshAnswer(b)
		if left := b.eval(`$(%q).value`, limit); left != "" {
			t.Errorf("the hot card was asked about with %s %s", limit, left)
		}
	}
}

func TestThePageFitsAPhone(t *testing.T) {
	b, cluster := visit(t)
	b.call("Emulation.setDeviceMetricsOverride", params{"width": 360, "height": 740, "deviceScaleFactor": 2, "mobile": true}, nil)
	const uuid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	sendEvery(t, cluster, map[string]time.Duration{uuid: 50 * time.Millisecond, strings.Repeat("long ", 200): 200 * time.Millisecond})
	b.await("#hottest", "long long")
	b.await("#hottest tr", uuid)
	b.keep("phone.png")
	b.eval(`$('#nodes .name').textContent = 'lately-0.lately.payments.svc.cluster.local:7400'
		window.stateEnd = $('#nodes td.good').getBoundingClientRect().right
		$('#answer').append(Object.assign(document.createElement('span'), {className: 'value', textContent: '-9223372036854775807.123456'}))`)
	for flaw, script := range map[string]string{
		"scrolls sideways":     `document.documentElement.scrollWidth > 360`,
		"hides a node's state": `stateEnd > 340`,
		"cuts a node's figure": `$('#nodes').parentNode.offsetWidth > $('#nodes').closest('.scroll').clientWidth`,
		"cuts a long total":    `$('#answer').scrollWidth > $('#answer').clientWidth`,
		"cuts a UUID short":    `const key = $('#hottest button'); key.scrollWidth > key.clientWidth || key.scrollHeight > key.clientHeight`,
		"has a very tall row":  `[...$('#hottest').rows].some(row => row.offsetHeight > 80)`,
	} {
		if b.eval("%s", script) != "false" {
			t.Errorf("on a phone, the page %s", flaw)
		}
	}
}

func TestThePageFollowsItsNodeAndCluster(t *testing.T) {
	b, cluster := visit(t)
	const question = `['#entity', '#keys input', '#object', '#window', '#member'].map(s => $(s).value).join()`
	b.fill("#entity", "device")
	b.fill("#keys input", "d1")
	b.fill("#object", "cards")
	b.fill("#window", "7m")
	b.fill("#member", "c")
	wider := strings.Replace(string(examples.Tallowmere), "      activity:", "      added: {counter: {}, keep: 1m, bucket: 1s}\n      activity:", 1)
	_, err := cluster.Admin().ApplySchema(t.Context(), admin.SchemaRequest{YAML: wider})
	must(t, err)
	b.await("#object", "added")
	if got := b.eval(question); got != "device,d1,cards,7m,c" {
		t.Errorf("after a change of schema, the question is %s", got)
	}

	b.click("#ask button")
	b.await("#answer .value", "0")
	must(t, cluster.Signal(0, syscall.SIGSTOP))
	b.click("#ask button")
	if answer := b.text("#answer"); answer != "Asking…" {
		t.Errorf("while a question is out, the page shows %q", answer)
	}
	b.await("#verdict.warn", "slow to answer")
	b.await("#age", "s ago")
	b.keep("frozen.png")
	b.call("Emulation.setDeviceMetricsOverride", params{"width": 1280, "height": 300, "deviceScaleFactor": 1, "mobile": false}, nil)
	if hidden := b.eval(`$('#ask').scrollIntoView(); $('#verdict').getBoundingClientRect().top < 0`); hidden != "false" {
		t.Error("the warning scrolls out of sight")
	}

	// A new cluster on the same ports has an earlier version of another schema, and an unfinished restore.
	for i := range cluster.Processes() {
		must(t, cluster.Kill(i))
	}
	for i, p := range cluster.Processes() {
		must(t, os.RemoveAll(p.Data))
		must(t, cluster.Restart(i))
	}
	other, err := schema.Parse([]byte("fields: {ip: string}\nentities: {address: {key: ip, objects: {hits: {counter: {}, keep: 1m, bucket: 1s}}}}"))
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = cluster.Admin().Init(ctx, admin.InitRequest{Schema: other, Shards: 3, Restoring: true})
	must(t, err)
	b.await("#verdict.bad", "until a restore has finished")
	b.await("#legend", "3 waiting")
	if got := b.eval(question); got != "address,,hits,1m," {
		t.Errorf("in the new cluster, the question is %s", got)
	}
	b.keep("restoring.png")
}
