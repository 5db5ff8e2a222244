package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

const (
	beforeDeriving = `
fields: {card: string, email: string, amount: decimal(2)}
entities: {card: {key: card, objects: {tries: {counter: {}, keep: 1d, bucket: 1m}}}}
`
	deriving = `
fields:
  card: string
  email: string
  amount: decimal(2)
  person: {derive: "lower(trim(email))"}
  cents:  {derive: "amount % 1"}
  moment: {derive: "floor(seconds(time - timestamp(1700000000000))) + hour(time, 'Asia/Tokyo')"}
entities:
  card:
    key: card
    objects:
      tries:   {counter: {}, keep: 1d, bucket: 1m}
      endings: {distinct: {of: cents}, keep: 1d, bucket: 1m}
      people:  {sequence: {fields: [person, moment], limit: 9}, keep: 1d}
  person: {key: person, objects: {round: {counter: {}, where: {cents: 0}, keep: 1d, bucket: 1m}}}
checks:
  pay:
    tries:   {ask: card.tries, window: 1d}
    endings: {ask: card.endings, window: 1d}
    same:    {ask: card.people, reduce: count, if: "person == event.person"}
    round:   {ask: person.round, window: 1d}
`
)

func TestEveryPathDerivesTheSameFieldsAndAnErasureRemovesADerivedKey(t *testing.T) {
	c := start(t, dev.Options{Nodes: 1, Schema: []byte(deriving)})
	earlier := time.Now().Add(-time.Hour).UnixMilli()
	c.refused("amount", "import", writeFile(t, "renamed.csv", fmt.Sprintf("id,time,card,email,total\nh,%d,c,ANN@x.test,5\n", earlier)))
	c.lately("import", writeFile(t, "history.csv", fmt.Sprintf("id,time,card,email,amount,person\nh,%d,c,ANN@x.test,5,forged\n", earlier)))
	c.record(lately.Event{ID: "go", Time: time.Now(), Fields: []lately.Field{lately.String("card", "c"), lately.String("email", " Ann@x.test"), lately.Int("amount", 7)}})
	event := object{"id": "http", "time": time.Now().UnixMilli(), "card": "c", "email": "ann@X.TEST", "amount": 1.25, "cents": 0}
	must(t, post(t.Context(), c.Addrs()[0], "/v1/checks/pay", object{"event": event}, new(object)))
	wantValues := func(want string) {
		t.Helper()
		if got := c.lately("check", "pay", "--json", "card=c", "email=Ann@X.test"); !strings.Contains(got, want+`,"incomplete":{}`) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	wantValues(`{"tries":3,"endings":2,"same":3,"round":2}`)
	c.refused(`the value of "lower(trim(email))"`, "erase", "person", "ANN@x.test")
	if err := c.client.Erase(t.Context(), "person", "ANN@x.test"); err == nil || !strings.Contains(err.Error(), "lower(trim(email))") {
		t.Errorf("erasing a derived key by its source gave %v", err)
	}
	c.refused("is derived", "erase", "person", "--file", writeFile(t, "keys.txt", "ann@x.test\nBob@x.test\n"))
	c.lately("erase", "person", "ann@x.test")
	wantValues(`{"tries":3,"endings":2,"same":0,"round":0}`)

	backup := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", backup)
	restored := startEmpty(t, devtest.Binary(t), dev.Options{Nodes: 1})
	restored.restore(backup)
	if got := restored.lately("check", "pay", "--json", "--save", "first", "card=c", "email=Bob", "amount=0.5"); !strings.Contains(got, `{"tries":4,"endings":3,"same":1,"round":0}`) {
		t.Errorf("after a restore it gave %s", got)
	}
}

func TestDerivedFieldsTakeNoPartInAConflictOfIDs(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1, Schema: []byte(beforeDeriving)})
	send := func(id string, age time.Duration, amount int64) string {
		results, _ := c.client.Record(t.Context(), lately.Event{ID: id, Time: time.Now().Add(-age), Fields: []lately.Field{lately.String("card", "c"), lately.Int("amount", amount)}})
		if results[0].Err != nil {
			return string(results[0].Err.Code)
		}
		return results[0].Status.String()
	}
	got := []string{send("old", time.Minute, 5)}
	c.lately("schema", "apply", writeFile(t, "deriving.yaml", deriving))
	got = append(got, send("old", 0, 5), send("new", time.Minute, 5), send("new", 0, 5), send("new", 0, 6))
	if want := "saved duplicate saved duplicate id_conflict"; strings.Join(got, " ") != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestThePageAsksForTheSourcesOfADerivedKey(t *testing.T) {
	b, cluster := visit(t)
	_, err := cluster.Admin().ApplySchema(t.Context(), admin.SchemaRequest{AllowDrop: true, YAML: `
fields: {email: string, trimmed: {derive: "trim(email)"}, person: {derive: "lower(trimmed)"}}
entities: {person: {key: person, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}}
checks: {login: {tries: {ask: person.tries, window: 1h}}}`})
	must(t, err)
	b.await("#check-fields", "email")
	b.fill(`#check-fields [data-id*=email] input`, "Ann")
	b.click("#check button")
	b.await("#check-values", "tries\t0")
}

func TestAStreamAndARepairDeriveTheSameFields(t *testing.T) {
	t.Parallel()
	s := streamTo(start(t, dev.Options{Nodes: 1, Shards: 2, Schema: []byte(strings.Replace(deriving, "amount % 1", "amount * 1000", 1))}))
	wantValues := func(want string) {
		t.Helper()
		eventually(t, want, streamTimeout, func() bool {
			return strings.Contains(s.lately("check", "pay", "--json", "card=c", "email=ann@x.test"), want)
		})
	}
	hour := time.Now().Add(-3 * time.Hour).Truncate(time.Hour)
	s.lately("repair", "--from", hour.Format(time.RFC3339), "--to", hour.Add(time.Hour).Format(time.RFC3339), "--events", "1",
		writeFile(t, "true.csv", fmt.Sprintf("id,time,card,email,amount\nh,%d,c,ANN@x.test,0\n", hour.UnixMilli())))
	wantValues(`{"tries":1,"endings":1,"same":1,"round":1}`)

	for _, amount := range []string{"0.00", "90000000000000000"} {
		s.brokers.Kcat("payments", fmt.Sprintf(`{"id":%q,"time":%d,"card":"c","email":"Ann@X.test","amount":%[1]q}`, amount, time.Now().UnixMilli()))
	}
	consumer := kafkatest.Spawn(t, s.command(s.consumeArgs("--disjoint")...))
	wantValues(`{"tries":3,"endings":1,"same":3,"round":2}`)
	s.waitForLog(consumer, "cents can't be derived")
}
