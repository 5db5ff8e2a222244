package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

const refundsSchema = `
fields: {card_id: string, amount: int, paid_at: time}
entities:
  card:
    key: card_id
    objects:
      net:  {counter: {sum: amount, at: paid_at}, keep: 5h, bucket: 1m, store: disk}
      paid: {counter: {at: paid_at}, keep: 5h, bucket: 1m}
checks:
  with:    {earlier: {ask: card.paid, window: 3h, ago: 1h}}
  without: {earlier: {ask: card.net, window: 3h, ago: 1h, exclude_event: true}}
  history: {net: {ask: card.net, window: 2h, ago: 1h}, minutes: {expr: "round(minutes(event.time - event.paid_at))"}}
`

func startWithRefunds(t *testing.T) *cluster {
	t.Parallel()
	return start(t, dev.Options{Schema: []byte(refundsSchema)})
}

// netOf spells c1's total of the payments from three hours ago up to one, with a trailing ? if it is incomplete.
func (c *cluster) netOf() string {
	answer := ask(c.t, c.client, lately.Question{Entity: "card", Key: "c1", Object: "net", Window: 2 * time.Hour, Ago: time.Hour})
	return fmt.Sprint(answer.Value, map[bool]string{false: "?"}[answer.Complete])
}

func (c *cluster) wantNet(want string) {
	c.t.Helper()
	if got := c.netOf(); got != want {
		c.t.Fatalf("the earlier payments come to %s, want %s", got, want)
	}
}

func TestRefundsThroughRacesRetriesAndAFailover(t *testing.T) {
	paidAt := time.Now().Add(-2 * time.Hour)
	r := &countRace{cluster: startWithRefunds(t), fields: func(total int) []lately.Field {
		return []lately.Field{lately.String("card_id", fmt.Sprint("c", total)), lately.Int("amount", 1), lately.Time("paid_at", paidAt)}
	}}
	r.run()
}

func TestARefundThroughAReplayRepairsAndARestore(t *testing.T) {
	c := startWithRefunds(t)
	now := time.Now().Truncate(time.Minute)
	ago := func(minutes int64) string { return time.Unix(now.Unix()-60*minutes, 0).UTC().Format(time.RFC3339) }
	file := func(rows ...string) string {
		return writeFile(t, "events.csv", "id,time,card_id,amount,paid_at\n"+strings.Join(rows, "\n")+"\n")
	}
	payment := func(amount int) string { return fmt.Sprintf("p1,%s,c1,%d,", ago(120), amount) }
	refund := func(amount int) string { return fmt.Sprintf("r1,%s,c1,%d,%s", ago(30), amount, ago(120)) }
	c.lately("import", file(payment(100), refund(-4000)))
	c.wantNet("-3900")
	c.lately("repair", "--from", ago(40), "--to", ago(20), file(refund(-40)))
	c.wantNet("60")
	c.lately("repair", "--from", ago(130), "--to", ago(110), file(payment(1000)))
	c.wantNet("960")
	c.refused("paid_at", "record", "card_id=c1", "amount=-1", fmt.Sprint("paid_at=", now.Unix()))

	replayed := filepath.Join(t.TempDir(), "rows.csv")
	c.lately("replay", "--schema", writeFile(t, "schema.yaml", refundsSchema), "--check", "history", "-o", replayed,
		file(payment(1000), "p2,"+ago(45)+",c1,1,", refund(-40), "p3,"+ago(25)+",c1,1,"))
	rows, err := os.ReadFile(replayed)
	must(t, err)
	var got []string
	for _, row := range strings.Split(strings.TrimSpace(string(rows)), "\n")[1:] {
		cells := strings.Split(row, ",")
		got = append(got, cells[0]+"="+cells[2]+"/"+cells[3])
	}
	if want := "p1=0/ p2=1000/ r1=960/90 p3=960/"; strings.Join(got, " ") != want {
		t.Errorf("the replay gave %s, want %s", got, want)
	}

	backup := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", backup)
	must(t, c.Destroy())
	c = start(t, dev.Options{NoInit: true})
	c.restore(backup)
	c.client = dial(t, c.Addrs())
	c.lately("vouch")
	c.wantNet("960?") // the window has ended before the restore's gap, which may have had a refund
}

func TestThePageShowsARefundThatATopicHasBrought(t *testing.T) {
	b, s := openBrowser(t), streamTo(start(t, dev.Options{Schema: []byte(refundsSchema)}))
	s.consume("--absent", "paid_at")
	s.sendValues(`{"id":"p1","time":NOW,"card_id":"c1","amount":500,"paid_at":null}`, `{"id":"p2","time":NOW,"card_id":"c1","amount":20}`,
		fmt.Sprintf(`{"id":"r1","time":NOW,"card_id":"c1","amount":-3,"paid_at":%q}`, time.Now().Add(-2*time.Hour).Format(time.RFC3339)))
	eventually(t, "the refund", streamTimeout, func() bool { return s.netOf() == "-3" })
	b.call("Page.navigate", params{"url": "http://" + s.Addrs()[0]}, nil)
	b.await("#object", "net")
	if got := askOnPage(b, "c1", "net", ""); got != "517" {
		t.Errorf("the page shows %s", b.text("#answer"))
	}
}
