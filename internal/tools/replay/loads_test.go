package replay

import (
	"encoding/csv"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/tools/load"
)

const tablesSchema = `
fields: {type: string, card: string, account: string, reason: string, score: int}
entities:
  card:
    key: card
    seen: {keep: 1d}
    objects:
      blocked:  {table: {fields: [reason], delete: {type: unblock}}, where: {type: [block, unblock]}}
      accounts: {distinct: {of: account, list: 5}, keep: 1d, bucket: 1h}
  account:
    key: account
    objects:
      profile: {table: {fields: [score]}}
checks:
  pay:
    block:    {ask: card.blocked}
    profile:  {ask: account.profile}
    score:    {expr: "profile.score"}
    accounts: {ask: card.accounts, window: 1d, last: 5}
    known:    {ask: account.profile, over: accounts, reduce: count, if: value}
    highest:  {ask: account.profile, over: accounts, reduce: max, of: score}
  last:
    seen: {ask: card, seen: last, exclude_event: true}
`

const blocksAndPayments = `id,time,type,card,account,reason
p1,2020-01-01T01:00:00Z,payment,c1,a1,
p2,2020-01-01T02:30:00Z,payment,c1,a1,
p3,2020-01-01T03:00:00Z,payment,c1,a2,
b1,2020-01-01T04:00:00Z,unblock,c1,,
p4,2020-01-01T05:00:00Z,payment,c1,a2,
b2,2020-01-01T07:00:00Z,block,c1,,stolen
p5,2020-01-01T09:00:00Z,payment,c1,a1,
`

func loadAt(table string, asOfHour, atHour int, text string) Load {
	hour := func(h int) time.Time { return time.Date(2020, 1, 1, h, 0, 0, 0, time.UTC) }
	sources := []ingest.Source{{Name: table, Data: strings.NewReader(text), Size: int64(len(text))}}
	return Load{Snapshot: load.Snapshot{Sources: sources}, Table: table, AsOf: hour(asOfHour), At: hour(atHour), Replace: true}
}

func TestATablesRowIsAsItWasAtEachEvent(t *testing.T) {
	loads := []Load{
		loadAt("account.profile", 6, 8, "account,score\na2,7\n"),
		loadAt("account.profile", 2, 3, "account,score\na1,9\na2,1\n"),
		loadAt("card.blocked", 2, 2, "card,reason\nc1,lost\n"),
		loadAt("card.blocked", 6, 8, "card,reason\n"),
	}
	o := run(t, tablesSchema, Options{Check: "pay", Since: longAgo, On: []string{"type=payment"}, Loads: loads}, blocksAndPayments)
	var got []string
	for _, row := range o.records(t)[1:] {
		got = append(got, strings.Join([]string{row[0], row[2], row[4], row[6], row[7], row[9]}, "|"))
	}
	const lost, stolen = `[{"time":"2020-01-01T02:00:00Z","reason":"lost"}]`, `[{"time":"2020-01-01T07:00:00Z","reason":"stolen"}]`
	want := `p1|[]||0||block profile score known highest
p2|` + lost + `||0||profile score known highest
p3|` + lost + `|1|2|9|
p4|[]|1|2|9|
p5|` + stolen + `||1|7|`
	if text := strings.Join(got, "\n"); text != want {
		t.Errorf("got\n%s\nwant\n%s", text, want)
	}
}

func TestOnlyASnapshotThatReplacesMakesUpForDeletionsThatTheFilesLack(t *testing.T) {
	later := loadAt("card.blocked", 2, 2, "card,reason\nc2,lost\n")
	later.Replace = false
	options := Options{Check: "pay", Since: later.AsOf, On: []string{"type=payment"}, Loads: []Load{loadAt("card.blocked", 1, 1, "card,reason\nc1,lost\n"), later}}
	if row := run(t, tablesSchema, options, "id,time,type,card,account,reason\np1,2020-01-01T03:00:00Z,payment,c1,a1,\n").records(t)[1]; !strings.Contains(row[9], "block") {
		t.Errorf("the row is %v", row)
	}
}

func TestAReplaysSeenCountsATablesEventsAsTheLiveOneDoes(t *testing.T) {
	o := run(t, tablesSchema, Options{Check: "last", Since: longAgo, On: []string{"type=payment"}}, blocksAndPayments)
	if last := o.records(t)[5]; last[0] != "p5" || last[2] != "2020-01-01T07:00:00.000Z" {
		t.Errorf("the last row is %v", last)
	}
}

func TestALoadThatCannotBeReplayedIsRefused(t *testing.T) {
	for want, options := range map[string]Options{
		"doesn't ask that table":       {Check: "last", Loads: []Load{loadAt("account.profile", 2, 3, "account,score\n")}},
		"loaded before its as-of":      {Check: "pay", Loads: []Load{loadAt("account.profile", 3, 2, "account,score\n")}},
		"account.profile: 1 bad row; ": {Check: "pay", Loads: []Load{loadAt("account.profile", 2, 3, "account,score\na1,high\n")}},
	} {
		if o := run(t, tablesSchema, options, blocksAndPayments); o.err == nil || !strings.Contains(o.err.Error(), want) {
			t.Errorf("got %v, want %q", o.err, want)
		}
	}
}

func (o outcome) records(t *testing.T) [][]string {
	records, err := csv.NewReader(strings.NewReader(o.text(t))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	return records
}
