package e2e

import (
	"context"
	"encoding/csv"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestTheRecipeForAShadowRule(t *testing.T) {
	openRecipe(t, "docs/shadow.md", "Trying a rule").followWithGateway()
}

const shadowedSums = `
fields: {card_id: string, payee: string, amount: int}
entities:
  card:
    key: card_id
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1m}
      spend: {counter: {sum: amount}, keep: 1h, bucket: 1m}
      payees: {distinct: {of: payee, list: 5}, keep: 1h, bucket: 1m}
checks:
  pay:
    spend: {ask: card.spend, window: 1h, shadow: true}
    attempts: {ask: card.attempts, window: 1h}
    large: {expr: "spend > 5 && attempts > 0", shadow: true}
    payees: {ask: card.payees, window: 1h, last: 5}
    theirs: {ask: card.spend, window: 1h, key: payee, over: payees, reduce: max, shadow: true}
    tries: {ask: card.attempts, window: 1h, key: payee, over: payees, reduce: sum}
`

func TestAShadowValuesErrorFailsNoCheckAndNoRowOfAReplay(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1, Schema: []byte(shadowedSums)})
	history := "id,time,card_id,payee,amount\n"
	pay := func(id, card, payee string) *lately.Event {
		history += fmt.Sprintf("%s,%d,%s,%s,%d\n", id, time.Now().UnixMilli(), card, payee, math.MaxInt64)
		return &lately.Event{ID: id, Time: time.Now(), Fields: []lately.Field{lately.String("card_id", card), lately.String("payee", payee), lately.Int("amount", math.MaxInt64)}}
	}
	c.record(*pay("a", "c1", "c2"), *pay("b", "c2", "c1"), *pay("c", "c2", "c1"))
	for i, save := range []lately.SaveMode{lately.SaveFirst, lately.SaveAfter} {
		checked, err := c.client.Check(t.Context(), lately.Check{Name: "pay", Event: pay(fmt.Sprint("p", i), "c1", "c2"), Save: save})
		must(t, err)
		if !slices.Equal(checked.Names, []string{"attempts", "payees", "tries"}) || checked.Answers[0].Value != int64(2+i) || checked.Answers[2].Value != 2 ||
			save == lately.SaveFirst && !checked.Trusted() {
			t.Errorf("the check gives %+v", checked)
		}
		for _, name := range []string{"spend", "large", "theirs"} {
			if _, err := checked.Shadow.Get(name); err == nil || !strings.Contains(err.Error(), string(api.CodeOverflow)) {
				t.Errorf("the shadow value %s gives the error %v", name, err)
			}
		}
	}
	if out := c.lately("check", "pay", "card_id=c1"); !strings.Contains(out, "large (shadow)") {
		t.Errorf("lately check prints\n%s", out)
	}

	output := filepath.Join(t.TempDir(), "rows.csv")
	c.lately("replay", "--schema", writeFile(t, "schema.yaml", shadowedSums), "--check", "pay", "--on", "id=p1", "--since", "2020-01-01T00:00:00Z", "-o", output, writeFile(t, "history.csv", history))
	row := valueOf(csv.NewReader(strings.NewReader(string(valueOf(os.ReadFile(output))))).ReadAll())[1]
	if got := strings.Join(slices.Delete(row[2:], 3, 4), ","); got != ",3,,,2,saved,spend large theirs" {
		t.Errorf("the replay's row is %q", got)
	}
}

func TestAnAnalystShipsAFeatureAndNothingElse(t *testing.T) {
	t.Parallel()
	c, as := startSecured(t, false)
	token := c.lately(as("admin", "token", "create", "analysts", "--rights", "read,extend")...)
	asAnalyst := func(args ...string) []string { return append(as("read", args...), "--token", token) }
	export := "id,time,type,outcome,amount,card_id,device_id,account_id,merchant_id\n"
	for i, age := range []time.Duration{50 * time.Hour, 30 * time.Hour, 2 * time.Hour} {
		export += fmt.Sprintf("p%d,%d,payment,ok,%d,c1,d1,a1,m1\n", i, time.Now().Add(-age).UnixMilli(), 100*(i+1))
	}
	file := writeFile(t, "export.csv", export)
	c.refused("admin right", asAnalyst("import", file)...)
	c.refused("forbidden", asAnalyst("erase", "card", "c1")...)
	c.lately(as("admin", "import", file)...)

	edited := func(old, replacement string) []string {
		text := strings.Replace(c.lately(asAnalyst("schema")...), old, replacement, 1)
		return asAnalyst("schema", "apply", "--yes", "--allow-drop", writeFile(t, "schema.yaml", text))
	}
	for old, replacement := range map[string]string{
		"keep: 24h": "keep: 25h", "fields:\n": "fields:\n  city: string\n", "entities:\n": "require: [{fields: [amount]}]\nentities:\n",
	} {
		c.refused("this change needs the admin right", edited(old, replacement)...)
	}
	const objects = "    objects:\n"
	added := objects + "      largest: {counter: {max: amount}, keep: 3d, bucket: 1h}\n      shops: {distinct: {of: merchant_id, first_seen: true}, keep: 24h, bucket: 1h}\n"
	c.refused("lacks the admin right", append(edited(objects, added), as("write")...)...)
	c.lately(edited(objects, added)...)
	c.lately(edited("entities:\n", "checks: {trial: {largest: {ask: card.largest, window: 3d}}}\nentities:\n")...)
	c.refused("this change needs the admin right", edited("  trial:\n", "  trial:\n    n: {expr: '1'}\n")...)
	for _, job := range []admin.Job{{Name: "nightly"}, {Name: admin.NotePrefix + strings.Repeat("0", 16), Note: []byte{4}, Done: true}} {
		nodes := admin.NewClient(c.Addrs(), token, valueOf(security.ClientTLS(as("read")[1])))
		if _, err := nodes.Job(t.Context(), job); err == nil || !strings.Contains(err.Error(), "records only fills") {
			t.Errorf("the job %+v gives %v", job, err)
		}
		nodes.Close()
	}
	c.lately(asAnalyst("import", "--only", "card.largest,card.shops", file)...)
	if out := c.lately(asAnalyst("check", "trial", "card_id=c1")...); !strings.Contains(out, "300") || strings.Contains(out, "incomplete") {
		t.Errorf("the filled object gives\n%s", out)
	}

	c.lately(as("admin", "erase", "merchant", "m1", "--now")...)
	c.lately(edited(objects, objects+"      rows: {sequence: {fields: [merchant_id], limit: 5}, keep: 3d}\n")...)
	c.refused("keys that were erased", asAnalyst("import", "--only", "card.rows", file)...)
	c.lately(append(edited(objects, objects+"      theirs: {counter: {}, keep: 3d, bucket: 1h}\n"), as("admin")...)...)
	c.refused("card.theirs is not on trial", asAnalyst("import", "--only", "card.theirs", "--force", file)...)
}

const costlyShadows = `
fields: {shop: string, card: string, amount: int, url: string}
entities:
  card: {key: card, objects: {shops: {distinct: {of: shop}, keep: 1d, bucket: 1h, store: disk}}}
  shop:
    key: shop
    objects:
      sales: {counter: {}, keep: 1d, bucket: 1h}
      rows: {sequence: {fields: [amount], limit: 10000}, keep: 1d}
      pages: {sequence: {fields: [url], limit: 10000}, keep: 1d}
checks:
  pay:
    sales: {ask: shop.sales, window: 1d}
    known: {ask: card.shops, window: 1d, member: shop, exclude_event: true, shadow: true}
    with: {ask: shop.rows, reduce: count, if: "amount % 7 < 7", shadow: true}
    before: {ask: shop.rows, reduce: count, if: "amount % 7 < 7", before_event: true, shadow: true}
    without: {ask: shop.rows, reduce: count, if: "amount % 7 < 7", exclude_event: true, shadow: true}
  browse:
    sales: {ask: shop.sales, window: 1d}
    pages: {ask: shop.pages, shadow: true}
`

func TestACostlyShadowValueIsRightOrFailsAlone(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1, Schema: []byte(costlyShadows)})
	const earlier = 9000
	began := time.Now().Add(-time.Minute)
	sale := func(n int) lately.Event {
		return lately.Event{ID: fmt.Sprint(n), Time: began.Add(time.Duration(n) * time.Millisecond), Fields: []lately.Field{
			lately.String("shop", "s"), lately.String("card", fmt.Sprint(n)), lately.Int("amount", int64(n)), lately.String("url", fmt.Sprintf("%0100d", n)),
		}}
	}
	var history []lately.Event
	for n := range earlier {
		history = append(history, sale(n))
	}
	c.record(history...)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // shadow values get an eighth of it
	defer cancel()
	n := earlier
	for _, save := range []lately.SaveMode{lately.SaveFirst, lately.SaveAfter} {
		for isDropped := true; isDropped; n++ { // a crowded machine has little time to spare
			checked := valueOf(c.client.Check(ctx, lately.Check{Name: "pay", Event: new(sale(n)), Save: save}))
			shadow := checked.Shadow.Answers
			if checked.Answers[0].Value != int64(n+1) || shadow[3].Err == nil || shadow[0].Complete && shadow[0].Value != 0 {
				t.Fatalf("sale %d gives %+v, and %+v", n, checked, shadow)
			}
			if isDropped = shadow[1].Err != nil || !shadow[0].Complete; !isDropped && (shadow[1].Value != int64(n+1) || shadow[2].Value != int64(n) || !shadow[2].Complete) {
				t.Fatalf("sale %d gives %+v", n, shadow)
			}
		}
	}
	checked := valueOf(c.client.Check(ctx, lately.Check{Name: "browse", Event: new(sale(n)), Save: lately.SaveAfter}))
	if checked.Answers[0].Value != int64(n+1) || checked.Shadow.Answers[0].Err == nil {
		t.Errorf("beside a long list, the check gives %+v", checked)
	}
}
