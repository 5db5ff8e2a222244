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

// wantReading reads a record as a stream's and as a file's. want is the event's fields after its card.
func wantReading(t *testing.T, record, args, want string) {
	t.Helper()
	const row = `"id":"e","time":1799100000000,"card":"c"`
	s, m := parseSchema(t, []byte(namesakeSchema)), flags(t, strings.Fields(args+" --absent type,code,name,transaction_id,amount")...)
	decoder, err := NewDecoder(s, &m)
	if err != nil {
		t.Fatal(err)
	}
	event, err := decoder.Decode(strings.ReplaceAll(record, "ROW", row), nil)
	o := loadFor(t, s, strings.ReplaceAll(record, "ROW", row), m)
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
		{`{"database":"d","table":"t","type":"update","data":{ROW,"code":null},"old":{"id":"d","code":"51"}}`, updates + "data --ignore type", ""},
		{`{"op":"c","source":{"name":"shop"},"after":{ROW,"name":null}}`, "--flatten after", ""},
		{`{"op":"d","source":{"name":"shop"},"before":{ROW,"name":null},"after":null}`, "--changes delete --flatten before", ""},
		{`{"op":"c","after":{ROW,"transaction_id":null},"transaction":{"id":"57"}}`, "--flatten after", ""},
		{`{"op":"c","transaction":{"id":"57","total_order":1},"after":{ROW,"transaction_id":null}}`, "--flatten after", ""},
		{`{"op":"c","transaction":{"id":"57"},"after":{ROW,"transaction_id":"t"}}`, "--flatten after", `,"transaction_id":"t"`},
		{`{"op":"c","transaction":{"id":"57"},"after":{ROW,"transaction_id":null}}`, "--flatten after --rename transaction.id=transaction_id", `,"transaction_id":"57"`},
		{`{"op":"c","transaction":{"id":"57"},"after":{ROW}}`, "--flatten after", ""},
		{`{ROW,"transaction_id":null,"transaction":{"id":"57"}}`, "", `,"transaction_id":"57"`},
		{`{"op":"c","after":{ROW,"code":null,"reply":{"code":"51"}}}`, "--flatten after", ""},
		{`{"op":"edit","before":{"code":"51"},"after":{ROW,"code":null}}`, "--flatten after", ""},
		{`{"__op":"c",ROW,"source":{"name":"shop"}}`, "", ""},
		{`{"op":"d",ROW,"before":{"code":"51"},"after":null}`, "--changes delete", ""},
	} {
		wantReading(t, c.record, c.args, c.want)
	}
}
