package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/schema"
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

func TestANamesakeThatAnEventDoesNotNeedIsEvidenceForOtherFields(t *testing.T) {
	s := parseSchema(t, []byte(`
fields: {card: string, type: string, amount: int, refund_amount: int}
entities:
  card:
    key: card
    objects:
      spend: {counter: {sum: amount}, where: {type: payment}, keep: 1d, bucket: 1h}
      refunded: {counter: {sum: refund_amount}, where: {type: refund}, keep: 1d, bucket: 1h}
`))
	record := func(members string) string { return `{"id":"e","time":1799100000000,"card":"c",` + members + "}\n" }
	for members, isLost := range map[string]bool{
		`"type":"refund","refund_details":{"amount":1}`:                   true,
		`"type":"refund","refund_amount":1,"refund_details":{"amount":1}`: false,
		`"type":"view","refund_details":{"amount":1}`:                     false,
	} {
		sample, err := NewSample(s, new(Mapping))
		if err != nil {
			t.Fatal(err)
		}
		sample.Add(Record{JSON: []byte(record(members))})
		for reader, err := range map[string]error{"a file": loadFor(t, s, record(members), Mapping{}).err, "a new stream": sample.CheckIgnored()} {
			if (err != nil) != isLost || isLost && !strings.Contains(err.Error(), "--rename refund_details.amount=refund_amount") {
				t.Errorf("%s with %s: got %v", reader, members, err)
			}
		}
		if got := noticesRename(t, s, new(Mapping), record(`"type":"refund","refund_amount":1`), record(members)); got != isLost {
			t.Errorf("an established stream with %s: noticed is %t", members, got)
		}
	}
}

// noticesRename reports whether the watch objects to a run of one valid record after a run of another.
func noticesRename(t *testing.T, s *schema.Schema, m *Mapping, earlier, later string) (noticed bool) {
	t.Helper()
	decoder, err := NewDecoder(s, m)
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range []string{earlier, later} {
		for range 1000 {
			if _, err := decoder.Decode(record, nil); err != nil {
				t.Fatal(err)
			}
			noticed = len(decoder.WatchForRenames(1)) > 0 || noticed
		}
	}
	return noticed
}

// Payments show that cart.amount is not tip_amount. The member cart.total_amount, which is no namesake, is the control.
func TestKnownANamesakeThatCameBesideAnOptionalFieldIsNoRename(t *testing.T) {
	bug := knownbug.Open(t, "an-optional-field-flags-a-healthy-stream")
	s := parseSchema(t, []byte(`
fields: {card: string, type: string, amount: int, tip_amount: int}
entities:
  card:
    key: card
    objects:
      spend: {counter: {sum: amount}, where: {type: payment}, keep: 1d, bucket: 1h}
      tips: {counter: {sum: tip_amount}, keep: 1d, bucket: 1h}
`))
	for _, c := range []struct {
		member  string
		mapping Mapping
		report  testing.TB
	}{{"amount", Mapping{}, bug}, {"amount", Mapping{Ignore: []string{"cart.amount"}}, t}, {"total_amount", Mapping{}, t}} {
		decoder, err := NewDecoder(s, &c.mapping)
		if err != nil {
			t.Fatal(err)
		}
		file, isFlagged := "", false
		for i := -1000; i < 1000; i++ { // the stream begins with payments, which the file lacks
			kind := `"type":"view"`
			if i < 0 || i%4 == 0 {
				kind = `"type":"payment","amount":5,"tip_amount":1`
			}
			record := fmt.Sprintf(`{"id":"e%d","time":1799100000000,"card":"c","cart":{%q:%d},%s}`, i, c.member, 2000+i, kind)
			if _, err := decoder.Decode(record, nil); err != nil {
				t.Fatal(err)
			}
			isFlagged = len(decoder.WatchForRenames(1)) > 0 || isFlagged
			if i >= 0 {
				file += record + "\n"
			}
		}
		if err := loadFor(t, s, file, c.mapping).err; err != nil || isFlagged {
			c.report.Errorf("cart.%s: a stream is flagged: %t; a file gets %v", c.member, isFlagged, err)
		}
	}
}
