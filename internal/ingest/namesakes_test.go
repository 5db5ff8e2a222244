package ingest

import (
	"strings"
	"testing"
)

const namesakeSchema = `
fields: {card: string, type: string, code: string, name: string, transaction_id: string, amount: int}
entities:
  card:
    key: card
    objects:
      spend: {counter: {sum: amount}, where: {type: payment}, keep: 1d, bucket: 1h}
      codes: {distinct: {of: code}, keep: 1d, bucket: 1h}
      names: {distinct: {of: name}, keep: 1d, bucket: 1h}
      transactions: {distinct: {of: transaction_id}, keep: 1d, bucket: 1h}
`

// wantReading reads a record as a stream's and as a file's. want is the event's fields after its card, or words of its rejection.
func wantReading(t *testing.T, record, args, want string) {
	t.Helper()
	const row = `"id":"e","time":1799100000000,"card":"c"`
	s, m := parseSchema(t, []byte(namesakeSchema)), flags(t, strings.Fields(args)...)
	decoder, err := NewDecoder(s, &m)
	if err != nil {
		t.Fatal(err)
	}
	event, err := decoder.Decode(strings.ReplaceAll(record, "ROW", row), nil)
	o := loadFor(t, s, strings.ReplaceAll(record, "ROW", row), m)
	if strings.Contains(want, "is missing") {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a rejection with %q", record, err, want)
		}
		o.wantRefusal(t, want)
		return
	}
	if got := Show(s, event); err != nil || o.err != nil || !strings.HasSuffix(got, `"card":"c"`+want+"}") || len(o.events) != 1 || o.events[0] != got {
		t.Errorf("%s: got %s and %v, and as a file %+v; want the fields %s", record, got, err, o, want)
	}
}

func TestAConnectorsMembersNeitherFillNorRejectARowsNull(t *testing.T) {
	const updates = "--changes insert,update --flatten "
	for _, c := range []struct{ record, args, want string }{
		{`{"op":"u","before":{"code":"51"},"after":{ROW,"code":null}}`, updates + "after", ""},
		{`{"op":"u","before":{"code":"51"},"after":{ROW}}`, updates + "after", ""},
		{`{"OP":"u","BEFORE":{"code":"51"},"AFTER":{ROW,"code":null}}`, updates + "AFTER", ""},
		{`{"payload":{"op":"u","before":{"code":"51"},"after":{ROW,"code":null}}}`, updates + "payload.after", ""},
		{`{"iodebeziumop":"u","data":{"before":{"code":"51"},"after":{ROW,"code":null}}}`, updates + "data.after", ""},
		{`{"database":"d","table":"t","type":"update","data":{ROW,"code":null},"old":{"code":"51"}}`, updates + "data --ignore type", ""},
		{`{"op":"c","source":{"name":"shop"},"after":{ROW,"name":null}}`, "--flatten after", ""},
		{`{"op":"d","source":{"name":"shop"},"before":{ROW,"name":null},"after":null}`, "--changes delete --flatten before", ""},
		{`{"op":"c","after":{ROW,"transaction_id":null},"transaction":{"id":"57"}}`, "--flatten after", ""},
		{`{"op":"c","transaction":{"id":"57","total_order":1},"after":{ROW,"transaction_id":null}}`, "--flatten after", ""},
		{`{"op":"c","transaction":{"id":"57"},"after":{ROW,"transaction_id":"t"}}`, "--flatten after", `,"transaction_id":"t"`},
		{`{"op":"c","transaction":{"id":"57"},"after":{ROW,"transaction_id":null}}`, "--flatten after --rename transaction.id=transaction_id", `,"transaction_id":"57"`},
		{`{"op":"c","transaction":{"id":"57"},"after":{ROW}}`, "--flatten after", `,"transaction_id":"57"`},
		{`{ROW,"transaction_id":null,"transaction":{"id":"57"}}`, "", `,"transaction_id":"57"`},
		{`{"op":"c","after":{ROW,"code":null,"reply":{"code":"51"}}}`, "--flatten after", "code: is missing"},
		{`{"op":"edit","before":{"code":"51"},"after":{ROW,"code":null}}`, "--flatten after", "code: is missing"},
		{`{"__op":"c",ROW,"source":{"name":"shop"}}`, "", "name: is missing"},
		{`{"op":"d",ROW,"before":{"code":"51"},"after":null}`, "--changes delete --flatten after", "code: is missing"},
	} {
		wantReading(t, c.record, c.args, c.want)
	}
}

func TestANamesakeRejectsOnlyAnEventThatNeedsTheField(t *testing.T) {
	wantReading(t, `{ROW,"type":"view","cart":{"amount":3}}`, "", `,"type":"view"`)
	wantReading(t, `{ROW,"type":"payment","cart":{"amount":3}}`, "", "amount: is missing")
	wantReading(t, `{ROW,"cart":{"amount":3}}`, "", "amount: is missing")
}

func TestTheWatchSeesANamesakeBesideARenamedNull(t *testing.T) {
	const row = `"id":"e","time":1799100000000,"card":"c","type":"payment"`
	const inRow = "--flatten after --changes insert,update --rename after.amt=amount"
	for _, c := range []struct{ args, earlier, later, want string }{
		{"--rename amt=amount", `{ROW,"amt":1}`, `{ROW,"amt":null,"amount":1}`, "amount"},
		{"--rename amt=amount", `{ROW,"amt":1}`, `{ROW,"amt":null,"money":{"amount":1}}`, "money.amount"},
		{"--rename amt=amount,amount=amount", `{ROW,"amt":1}`, `{ROW,"amt":null,"amount":1}`, ""},
		{inRow, `{"op":"c","after":{ROW,"amt":1}}`, `{"op":"c","after":{ROW,"amt":null,"amount":1}}`, "after.amount"},
		{inRow, `{"op":"c","after":{ROW,"amt":1}}`, `{"op":"u","before":{"amt":1,"amount":1},"after":{ROW,"amt":null}}`, ""},
	} {
		decoder, err := NewDecoder(parseSchema(t, []byte(namesakeSchema)), new(flags(t, strings.Fields(c.args)...)))
		if err != nil {
			t.Fatal(err)
		}
		got := ""
		for _, record := range []string{c.earlier, c.later} {
			for range 1000 {
				if _, err := decoder.Decode(strings.ReplaceAll(record, "ROW", row), nil); err != nil {
					t.Fatal(err)
				}
				for _, renamed := range decoder.WatchForRenames(1) {
					got = renamed.Column
				}
			}
		}
		if got != c.want {
			t.Errorf("%s with %s: the watch reported %q, want %q", c.later, c.args, got, c.want)
		}
	}
}
