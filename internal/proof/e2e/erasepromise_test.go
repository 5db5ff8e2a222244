package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// people has keys of one field, of two and derived ones, and each way in which another entity can hold a key.
const people = `
fields:
  card: string
  bank: string
  number: string
  to_number: string
  email: string
  address: {derive: "lower(email)"}
  device: string
entities:
  card: {key: card, objects: {n: {counter: {}, keep: 7d, bucket: 1m, store: STORE}}}
  account: {key: [bank, number], objects: {n: {counter: {}, keep: 7d, bucket: 1m, store: STORE}}}
  person: {key: address, objects: {n: {counter: {}, keep: 7d, bucket: 1m, store: STORE}}}
  visit: {key: [card, device], objects: {n: {counter: {}, keep: 7d, bucket: 1m, store: STORE}}}
  bank: {key: bank, objects: {items: {distinct: {of: number, list: 9}, keep: 7d, bucket: 1m, store: STORE}}}
  device: {key: device, objects: {items: {sequence: {fields: [card, bank, number, to_number, address], limit: 20}, keep: 7d, store: STORE}}}
checks:
  transfer: {payee: {ask: account.n, window: 1h, key: [bank, to_number]}}
`

const leaver, stayer = "who-has-left", "who-stays"

// transfersAt returns a transfer from each of the two people to the other, and their CSV.
func transfersAt(at time.Time) (events []lately.Event, csv string) {
	columns := []string{"card", "bank", "number", "to_number", "email", "device"}
	csv = "id,time," + strings.Join(columns, ",") + "\n"
	for i, pair := range [][2]string{{leaver, stayer}, {stayer, leaver}} {
		e := lately.Event{ID: fmt.Sprint(at.UnixMilli(), "-", i), Time: at}
		values := []string{"card-" + pair[0], "b", "account-" + pair[0], "account-" + pair[1], strings.ToUpper(pair[0]) + "@x.test", "d"}
		for n, value := range values {
			e.Fields = append(e.Fields, lately.String(columns[n], value))
		}
		events, csv = append(events, e), csv+fmt.Sprintf("%s,%d,%s\n", e.ID, at.UnixMilli(), strings.Join(values, ","))
	}
	return events, csv
}

func keysOfPerson(name string) map[string][]string {
	return map[string][]string{"card": {"card-" + name}, "account": {"b", "account-" + name}, "person": {name + "@x.test"}, "visit": {"card-" + name, "d"}}
}

// wantOnlyStayer searches every answer and every file for the one who has left, and wants so many events of the other.
func (c *cluster) wantOnlyStayer(events int) {
	c.t.Helper()
	for name, want := range map[string]int{leaver: 0, stayer: events} {
		for entity, key := range keysOfPerson(name) {
			if got := ask(c.t, c.client, lately.Question{Entity: entity, KeyParts: key, Object: "n", Window: 24 * time.Hour}); got.Value != int64(want) {
				c.t.Fatalf("%s %v has %d events, want %d", entity, key, got.Value, want)
			}
		}
	}
	for entity, mentions := range map[string]int{"bank": 1, "device": 4 * events} {
		var reply object
		question := object{"entity": entity, "key": entity[:1], "object": "items", "window": "24h", "last": 9}
		must(c.t, post(c.t.Context(), c.Addrs()[0], "/v1/check", object{"questions": []object{question}}, &reply))
		if text := fmt.Sprint(reply); strings.Contains(text, leaver) || strings.Count(text, stayer) != mentions {
			c.t.Fatalf("the %s has %s, want %d mentions, all of %s", entity, text, mentions, stayer)
		}
	}
	eventually(c.t, "the keys to leave every file", waitTimeout, func() bool {
		time.Sleep(200 * time.Millisecond)
		return !c.holds(leaver) && c.holds(stayer)
	})
}

func TestAnErasedPersonIsInNoAnswerNodeLaterBackupOrRestore(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"memory", "disk"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			c := start(t, dev.Options{
				Shards: 3, Schema: []byte(strings.ReplaceAll(people, "STORE", store)),
				NodeArgs: func(int) []string { return []string{"--erase-within", "2s"} },
			})
			began := time.Now()
			live, _ := transfersAt(began)
			c.record(live...)
			if !c.holds(leaver) {
				t.Fatal("the keys aren't on disk to begin with, so this test can't see them leave")
			}
			must(t, c.Kill(2))
			for _, entity := range []string{"card", "account", "person"} {
				c.lately(slices.Concat([]string{"erase", entity}, keysOfPerson(leaver)[entity])...)
			}
			backup := filepath.Join(t.TempDir(), "backup")
			c.lately("backup", backup)
			c.restart(0, 1, 2)
			c.wantOnlyStayer(1)

			late, _ := transfersAt(began.Add(-time.Second))
			if results, _ := c.client.Record(t.Context(), late...); results[0].Status != lately.Rejected || results[1].Status != lately.Saved {
				t.Fatalf("the late events got %+v", results)
			}
			hour := began.Add(-3 * time.Hour).Truncate(time.Hour)
			_, csv := transfersAt(hour)
			file := writeFile(t, "history.csv", csv)
			c.lately("import", file)
			c.lately("repair", "--from", hour.Format(time.RFC3339), "--to", hour.Add(time.Minute).Format(time.RFC3339), "--events", "2", file)
			chunk, _ := transfersAt(hour.Add(-time.Hour))
			if results, err := c.client.Import(t.Context(), lately.Import{Job: "older", Events: chunk}); len(results) != 2 || results[1].Status != lately.Saved {
				t.Fatalf("the chunk got %+v and %v", results, err)
			}
			c.wantOnlyStayer(4)

			restored := start(t, dev.Options{Nodes: 1, NoInit: true}) // which has an hour to purge, so it keeps whatever the backup has
			restored.restore(backup)
			restored.client = dial(t, restored.Addrs())
			restored.wantOnlyStayer(1)
		})
	}
}
