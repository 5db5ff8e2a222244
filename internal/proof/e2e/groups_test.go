package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

const groupsSchema = `
fields: {card_id: string, shop: string, amount: int}
entities:
  card:
    key: card_id
    objects:
      shops: {counter: {by: shop}, keep: 2h, bucket: 1m}
      spend: {counter: {sum: amount, by: shop}, keep: 2h, bucket: 1m, store: disk}
  shop:
    key: shop
    objects:
      sales: {counter: {}, keep: 2h, bucket: 1m}
checks:
  with:    {here: {ask: card.shops, window: 2h, reduce: sum, of: count, if: "shop == event.shop"}}
  without: {here: {ask: card.spend, window: 2h, reduce: sum, of: sum, if: "shop == event.shop", exclude_event: true}}
  main:
    main:  {ask: card.spend, window: 2h, reduce: largest, of: sum, top: 2}
    sales: {ask: shop.sales, window: 2h, over: main, reduce: sum}
  others:
    shops: {ask: card.shops, window: 2h, exclude_event: true}
    sales: {ask: shop.sales, window: 2h, over: shops, reduce: sum}
`

func startWithGroups(t *testing.T) *cluster {
	t.Parallel()
	return start(t, dev.Options{Schema: []byte(groupsSchema)})
}

// groupsOf spells a card's groups, with a trailing ? if they are incomplete.
func (c *cluster) groupsOf(card, object string) string {
	answer := ask(c.t, c.client, lately.Question{Entity: "card", Key: card, Object: object, Window: 2 * time.Hour})
	var groups []string
	for item := range answer.Items.All() {
		groups = append(groups, fmt.Sprint(item.Get("shop"), "=", item.Fields[len(item.Fields)-1].Value))
	}
	return strings.Join(groups, " ") + map[bool]string{false: "?"}[answer.Complete]
}

func (c *cluster) wantGroups(card, object, want string) {
	c.t.Helper()
	if got := c.groupsOf(card, object); got != want {
		c.t.Fatalf("%s of %s has %q, want %q", object, card, got, want)
	}
}

// countRace is callers that each add 1 to one of a few totals, inside a check of that total.
type countRace struct {
	*cluster
	fields             func(total int) []lately.Field
	sent, acknowledged [3]atomic.Int64
	judged             atomic.Int64
}

// call tries until its event is acknowledged, and now and then sends it once more. A trusted answer must have all that was acknowledged
// before, and nothing that wasn't sent. The check "with" counts its own event, and "without" doesn't.
func (r *countRace) call(ctx context.Context, random *rand.Rand) {
	total, own := random.IntN(len(r.sent)), random.Int64N(2)
	event := lately.Event{ID: fmt.Sprint(total, "-", r.sent[total].Add(1)), Time: time.Now(), Fields: r.fields(total)}
	check := lately.Check{Name: []string{"without", "with"}[own], Event: &event, Save: []lately.SaveMode{lately.SaveFirst, lately.SaveAfter}[random.IntN(2)]}
	var isAcknowledged int64
	for tries := 1 + random.IntN(5)/4; tries > 0 && ctx.Err() == nil; {
		least := r.acknowledged[total].Load() - isAcknowledged + own
		result, err := r.client.Check(ctx, check)
		if err != nil {
			continue
		}
		if tries--; result.Trusted() {
			if got, most := result.Answers[0].Value, r.sent[total].Load()-1+own; got < least || got > most {
				r.t.Errorf("the check %s of %s gave %d, and must give from %d to %d", check.Name, event.ID, got, least, most)
			}
			r.acknowledged[total].Add(1 - isAcknowledged)
			r.judged.Add(1)
			isAcknowledged = 1
		}
	}
}

// run races eight callers on the card c0, and kills its primary meanwhile.
func (r *countRace) run() {
	defer raceCallers(r.t, r.call)()
	awaitVerdicts := func() {
		wanted := r.judged.Load() + 300
		eventually(r.t, "trusted answers", waitTimeout, func() bool { return r.judged.Load() >= wanted })
	}
	awaitVerdicts()
	must(r.t, r.Kill(r.primaryOf("c0")))
	awaitVerdicts()
}

func purchase(card, shop string, amount int64) []lately.Field {
	return []lately.Field{lately.String("card_id", card), lately.String("shop", shop), lately.Int("amount", amount)}
}

func TestGroupsThroughRacesRetriesAndAFailover(t *testing.T) {
	r := &countRace{cluster: startWithGroups(t), fields: func(total int) []lately.Field { return purchase("c0", fmt.Sprint("s", total), 1) }}
	r.run()
}

func TestGroupsThroughAReplayARepairAnErasureAndARestore(t *testing.T) {
	c := startWithGroups(t)
	from := time.Now().Add(-40 * time.Minute).Truncate(time.Minute)
	at := func(minutes int64) int64 { return from.UnixMilli() + minutes*time.Minute.Milliseconds() }
	events := func(shop string) string {
		return writeFile(t, "events.csv", fmt.Sprintf("id,time,card_id,shop,amount\np1,%d,c1,a,5\np2,%d,c1,%s,7\np3,%d,c2,a,1\np4,%d,c1,c,1\n", at(1), at(2), shop, at(3), at(12)))
	}
	c.lately("import", events("wrong"))
	c.wantGroups("c1", "spend", "wrong=7 a=5 c=1")
	c.lately("repair", "--from", fmt.Sprint(at(0)), "--to", fmt.Sprint(at(10)), "--force", events("a"))
	c.wantGroups("c1", "spend", "a=12 c=1")
	c.wantGroups("c1", "shops", "a=2 c=1")

	replayed := filepath.Join(t.TempDir(), "rows.csv")
	c.lately("replay", "--schema", writeFile(t, "schema.yaml", groupsSchema), "--check", "main", "-o", replayed, events("a"))
	rows, err := os.ReadFile(replayed)
	if must(t, err); !strings.Contains(string(rows), `""shop"":""a"",""sum"":12},`) || !strings.Contains(string(rows), `""shop"":""c"",""sum"":1}]",4,`) {
		t.Errorf("the replay gave\n%s", rows)
	}
	// The event is the first to name b, so the list lacks that shop, and no racer may be suspected.
	result, err := c.client.Check(t.Context(), lately.Check{
		Name: "others", Save: lately.SaveAfter, Event: &lately.Event{ID: "p5", Time: time.Now(), Fields: purchase("c1", "b", 3)},
		Read: lately.ReadPrimaryOnly, // the answer of a stand-in for a stalled primary is never trusted
	})
	if must(t, err); !result.Trusted() || result.Answers[1].Value != 4 {
		t.Errorf("the card's other shops have had %+v sales", result.Answers[1])
	}

	c.record(lately.Event{ID: "p6", Time: time.Now(), Fields: purchase("c1", "b", 1)})
	c.lately("erase", "shop", "a")
	c.wantGroups("c1", "spend", "=12 b=4 c=1")
	backup := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", backup)
	must(t, c.Destroy())

	c = start(t, dev.Options{NoInit: true})
	c.restore(backup)
	c.client = dial(t, c.Addrs())
	c.wantGroups("c1", "spend", "=12 b=4 c=1?")
	c.wantGroups("c2", "shops", "=1?")
}

func TestThePageShowsGroupsThatATopicHasFed(t *testing.T) {
	b, s := openBrowser(t), streamTo(start(t, dev.Options{Schema: []byte(groupsSchema)}))
	s.consume()
	s.sendValues(`{"id":"p1","time":NOW,"card_id":"c1","shop":"bakery","amount":3}`, `{"id":"p2","time":NOW,"card_id":"c1","shop":null,"amount":3}`,
		`{"id":"p3","time":NOW,"card_id":"c1","shop":"bakery","amount":4}`)
	eventually(t, "the group", streamTimeout, func() bool { return s.groupsOf("c1", "spend") == "bakery=7" })
	b.call("Page.navigate", params{"url": "http://" + s.Addrs()[0]}, nil)
	b.await("#object", "spend")
	if got := askOnPage(b, "c1", "spend", ""); got != "1 item" || !strings.Contains(b.text("#answer"), "bakery") {
		t.Errorf("the page shows %s", b.text("#answer"))
	}
}
