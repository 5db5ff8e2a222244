package ingest

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"
)

// verdict is what a stream makes of a record.
type verdict struct {
	event   string // empty if the record is skipped
	flagged string // a list of value:object
	refusal error  // of a new stream
}

func judgeRecord(t *testing.T, record Record, args string) (v verdict) {
	t.Helper()
	s := parseSchema(t, []byte(lacksSchema))
	sample, err := NewSample(s, new(flags(t, strings.Fields("--absent note "+args)...)))
	if err != nil {
		t.Fatal(err)
	}
	sample.Add(record)
	v.refusal = sample.Check()
	event, err := sample.decoder.DecodeRecord(record, nil)
	switch noEvent, isSkipped := errors.AsType[NoEventError](err); {
	case err == nil:
		v.event = Show(s, event)
	case !isSkipped:
		t.Fatalf("%s: %v", record.JSON, err)
	case !noEvent.InDoubt:
		return v
	}
	var flagged []string
	for _, lack := range sample.decoder.Lacks() {
		flagged = append(flagged, lack.Name+":"+s.EntityByID(lack.Entity).ObjectByID(lack.Object).Name)
	}
	v.flagged = strings.Join(flagged, ", ")
	return v
}

func TestAnAmbiguousRecordIsRefusedOrFlaggedUntilTheMappingSettlesIt(t *testing.T) {
	const updates = "--changes insert,update --flatten after "
	update := func(before string) string {
		return `{"op":"u","source":{"table":"t7","region":"eu"},"before":` + before + `,"after":{PAYMENT,"amount":2}}`
	}
	const both = "ambiguous update:spend, ambiguous update:actions"
	for _, c := range []struct {
		record, args, flagged, cure string
		isEvent                     bool // once it is settled
	}{
		{update(`null`), updates, both, "--absent __before", true},
		{update(`{"id":"e","card":null,"type":null,"status":null,"amount":null}`), updates + "--id-from after.id,after.status", both, "--absent __before", true},
		{update(`{ROW,"type":"payment","status":null,"amount":2}`), updates + "--id-from after.id,after.status", "", "", true},
		{
			`{"op":"c","ts_ms":1,"source":{"lsn":1},"after":{ROW,"type":"view"}}`,
			"--flatten after --id-from after.id,ts_ms", "ambiguous time in ts_ms:actions", "--verbatim ts_ms", true,
		},
		{`{"kafka:timestamp":1,ROW,"type":"view"}`, "--id-from id,kafka:timestamp", "ambiguous time in kafka:timestamp:actions", "--verbatim kafka:timestamp", true},
		{update(`{PAYMENT,"amount":1}`), updates, "ambiguous update of amount:spend, ambiguous update of amount:actions", "--ignore before.amount", false},
		{update(`{ROW,"type":"payment","status":"void","amount":2}`), updates, "ambiguous update of status:spend", "--ignore before.status", false},
		{update(`{PAYMENT,"amount":2}`), updates + "--id-from source.region,after.id", both, "--uncompared source.region", false},
		{update(`{PAYMENT,"amount":2}`), updates + "--id-from source.table,after.id", "", "", false},
		{
			`{"database":"d","table":"t","type":"update","data":{PAYMENT,"amount":2},"old":{"status":"new"}}`,
			"--changes update --flatten data --ignore type --id-from table,data.id", "ambiguous update of status:spend", "--ignore old.status", false,
		},
		{
			`{"kafka:timestamp":1799100000000,"id":"e","card":"c","type":"view"}`,
			"--rename kafka:timestamp=time", "ambiguous time:actions", "--verbatim time", true,
		},
	} {
		record, s := Record{JSON: []byte(expand(c.record))}, parseSchema(t, []byte(lacksSchema))
		asFile := func(args string) outcome {
			return loadFor(t, s, expand(c.record), flags(t, strings.Fields("--absent note "+args)...))
		}
		if v := judgeRecord(t, record, c.args); v.flagged != c.flagged || !strings.Contains(fmt.Sprint(v.refusal), c.cure) {
			t.Errorf("%s with %s: got %+v", c.record, c.args, v)
		}
		if c.cure != "" {
			asFile(c.args).wantRefusal(t, "line 1", c.cure)
		}
		v, o := judgeRecord(t, record, c.args+" "+c.cure), asFile(c.args+" "+c.cure)
		if v.flagged != "" || v.refusal != nil || (v.event != "") != c.isEvent || o.err != nil || strings.Join(o.events, "") != v.event {
			t.Errorf("%s with %s: got %+v, and as a file %+v", c.record, c.cure, v, o)
		}
	}
}

func TestANewPrimaryKeyIsAmbiguousOnlyIfTheIDMayStay(t *testing.T) {
	const args = "--changes insert,update --flatten after --id-from after.id,after.status"
	for oldKey, isAmbiguous := range map[string]bool{`{"id":"d"}`: false, `{"row":1,"id":2}`: false, `{"id":"e","row":1}`: true, `{"row":1}`: true, "\x00": true} {
		record := Record{JSON: []byte(expand(`{"op":"c","before":null,"after":{PAYMENT,"row":2,"amount":2}}`)), Headers: Headers{NewKey: true, OldKey: oldKey}}
		if v := judgeRecord(t, record, args); v.event == "" || (v.flagged != "") != isAmbiguous || strings.Contains(fmt.Sprint(v.refusal), "primary key") != isAmbiguous {
			t.Errorf("%q: got %+v", oldKey, v)
		}
		if v := judgeRecord(t, record, args+" --absent __before"); v.event == "" || v.flagged != "" || v.refusal != nil {
			t.Errorf("%q, once it is settled: got %+v", oldKey, v)
		}
	}
}

func TestNothingElseStandsInForARenamedColumn(t *testing.T) {
	const oneof, lacked = "--rename payment.amount=amount,topup.amount=amount", "amount:spend, amount:actions"
	const moved = "ambiguous null in amount:spend, ambiguous null in amount:actions"
	for _, c := range []struct{ record, args, flagged string }{
		{`{PAYMENT,"payment":{"amt":1},"topup":null}`, oneof, moved},
		{`{PAYMENT,"payment":{"amt":1},"topup":null}`, oneof + " --nullable amount", moved},
		{`{PAYMENT,"topup":null,"charge":{"amount":1}}`, oneof, moved},
		{`{PAYMENT,"payment":{"amount":null},"topup":null}`, oneof, ""},
		{`{PAYMENT,"payment":null,"topup":null}`, oneof, ""},
		{`{PAYMENT,"payment":null,"topup":null,"meta":{"v":1}}`, oneof + " --nullable amount", ""},
		{`{PAYMENT,"topup":null,"trace":"t"}`, oneof + " --nullable amount", moved},
		{`{PAYMENT,"topup":null,"meta":{"v":1}}`, oneof + " --ignore meta", ""},
		{`{PAYMENT,"topup":null,"payment":1}`, oneof, moved},
		{`{PAYMENT,"amt":1}`, "--absent amount:type=topup", lacked},
		{`{ROW,"type":"view","__deleted":false}`, "--changes insert", "__op:actions"},
		{`{PAYMENT,"amt":1}`, "--absent amount:type=topup,amount:type=payment", ""},
	} {
		if v := judgeRecord(t, Record{JSON: []byte(expand(c.record))}, c.args); v.flagged != c.flagged {
			t.Errorf("%s with %s: got %+v", c.record, c.args, v)
		}
	}
	s := parseSchema(t, []byte(`
fields: {card: string, transaction_id: string}
entities: {card: {key: card, objects: {n: {distinct: {of: transaction_id}, keep: 1d, bucket: 1h}}}}`))
	for _, file := range []string{
		expand(`{"op":"c","transaction":{"id":"57"},"after":{ROW,"reference":"r"}}`),
		"op,transaction.id,after.id,after.time,after.card,after.reference\nc,57,e,1799100000000,c,r\n",
	} {
		loadFor(t, s, file, flags(t, "--flatten", "after")).wantRefusal(t, "no column for transaction_id", "after.reference")
	}
	const lines = "__op,order,line,line_no,time,card,transaction_id\nc,A,1,,1799100000000,c,t\nc,B,,1,1799100000000,c,t\n"
	loadFor(t, s, lines, flags(t, "--id-from", "order,line")).wantRefusal(t, "--id-from order,line,line_no")
}

func TestANaNInParquetIsBadUntilItIsDeclaredANull(t *testing.T) {
	load(t, parquetFile(t, struct {
		ID     string  `parquet:"id"`
		Time   int64   `parquet:"time"`
		Card   string  `parquet:"card_id"`
		Amount float32 `parquet:"amount"`
	}{"e", 1799100000000, "c", float32(math.NaN())}), Mapping{}).wantRefusal(t, "--null-values NaN")
}

// fakeRegistry is a registry whose schemas are numbered from 1, in the order of their registration.
type fakeRegistry struct {
	*srfake.Registry
	t       *testing.T
	schemas int
}

func newFakeRegistry(t *testing.T) *fakeRegistry {
	r := &fakeRegistry{Registry: srfake.New(), t: t}
	t.Cleanup(r.Close)
	return r
}

func (r *fakeRegistry) addProtobuf(subject string, version int, text string, references ...sr.SchemaReference) sr.SchemaReference {
	r.schemas++
	r.SeedSchema(subject, version, r.schemas, sr.Schema{Type: sr.TypeProtobuf, Schema: text, References: references})
	return sr.SchemaReference{Name: subject, Subject: subject, Version: version}
}

func (r *fakeRegistry) connect(path string, indexes MessageIndexes) *Registry {
	client, err := sr.NewClient(sr.URLs(r.URL() + path))
	if err != nil {
		r.t.Fatal(err)
	}
	return NewRegistry(client, indexes)
}

// read takes a record of the last schema.
func (r *fakeRegistry) read(through *Registry, body string) Record {
	r.t.Helper()
	record, err := through.Read(r.t.Context(), "a-value", append([]byte{0, 0, 0, 0, byte(r.schemas)}, body...), nil)
	if err != nil {
		r.t.Fatal(err)
	}
	return record
}

const proto3 = `syntax = "proto3"; `

func TestAnUnsetProtobufKeyIsAmbiguous(t *testing.T) {
	r := newFakeRegistry(t)
	r.addProtobuf("a-value", 1, proto3+`message M { string id = 1; string time = 2; string card = 3; string type = 4; int64 device = 5; int64 amount = 6; }`)
	record := r.read(r.connect("", ""), "\x00"+nested(1, "e")+nested(2, "2027-01-05T09:00:00Z")+nested(3, "c")+nested(4, "topup"))
	if v := judgeRecord(t, record, ""); v.flagged != "ambiguous zero in device:paid" || !strings.Contains(fmt.Sprint(v.refusal), "--zero-is-null device") {
		t.Errorf("got %+v", v)
	}
	for args, hasDevice := range map[string]bool{"--zero-is-null device": false, "--verbatim device": true} {
		v := judgeRecord(t, record, args)
		if v.flagged != "" || v.refusal != nil || strings.Contains(v.event, `"device":"0"`) != hasDevice || !strings.Contains(v.event, `"amount":0`) {
			t.Errorf("with %s: got %+v", args, v)
		}
	}
}

func TestAnOlderImportDoesNotHideAField(t *testing.T) {
	r := newFakeRegistry(t)
	first := r.addProtobuf("c.proto", 1, proto3+`message C { string country = 1; }`)
	second := r.addProtobuf("c.proto", 2, proto3+`message C { string country = 1; string device = 2; }`)
	shop := r.addProtobuf("shop.proto", 1, proto3+`import "c.proto"; message Shop { C home = 1; }`, first)
	for i, references := range [][]sr.SchemaReference{{second, shop}, {shop, second}} {
		r.addProtobuf("a-value", i+1, proto3+`import "c.proto"; import "shop.proto"; message M { C c = 1; Shop shop = 2; }`, references...)
		if got := r.read(r.connect("", ""), "\x00"+nested(1, nested(2, "d1"))).JSON; !strings.Contains(string(got), `"device":"d1"`) {
			t.Errorf("with %v: got %s", references, got)
		}
	}
}

func TestACustomOptionNeedsNoImport(t *testing.T) {
	r := newFakeRegistry(t)
	r.addProtobuf("a-value", 1, `syntax = "proto2"; message M { option (acme.audit) = true; map<string, int32> m = 2;
		optional int32 n = 1 [(confluent.field_meta) = { params: [{ key: "connect.type", value: "int16" }] }, default = 7]; }`)
	if got := string(r.read(r.connect("", ""), "\x00").JSON); got != `{"m":{},"n":7}` {
		t.Errorf("got %s", got)
	}
}

func TestAMessageAfterAMapIsAmbiguousIfBothNumberingsFindOne(t *testing.T) {
	r := newFakeRegistry(t)
	r.addProtobuf("a-value", 1, proto3+`message M { map<string, bool> m = 1; message Sale { bool sale = 1; } message Refund { bool refund = 1; } }`)
	for _, c := range []struct {
		index       byte
		indexes     MessageIndexes
		want        string
		isAmbiguous bool
	}{
		{0, "", "sale", false}, {1, "", "refund", true}, {2, "", "refund", false},
		{1, DeclaredIndexes, "refund", false}, {1, CompiledIndexes, "sale", false},
	} {
		got := r.read(r.connect("", c.indexes), string([]byte{4, 0, 2 * c.index}))
		if !strings.Contains(string(got.JSON), c.want) || (len(got.doubts) > 0) != c.isAmbiguous {
			t.Errorf("%+v: got %s, with %d doubts", c, got.JSON, len(got.doubts))
		}
	}
}

func TestANumberThatTwoContextsMayMeanIsAmbiguous(t *testing.T) {
	const event = `{"id":"e","time":1799100000000,"card":"c","type":"view"}`
	// Neither context has the topic's subject, so the registry falls back on the default one.
	record, err := scriptedRegistry{
		"/contexts?": `[".",".eu"]`, "/schemas/ids/1/subjects?deleted=true": `["Payment"]`,
		"/schemas/ids/1?subject=a-value":   `{"schemaType":"JSON","schema":"{}"}`,
		"/schemas/ids/1?subject=%3A.eu%3A": `{"schemaType":"JSON","schema":"true"}`,
	}.connect(t).Read(t.Context(), "a-value", []byte(firstSchema+event), nil)
	if err != nil || len(record.doubts) == 0 {
		t.Errorf("got %v, with %d doubts", err, len(record.doubts))
	}
	for subjects, isAmbiguous := range map[[2]string]bool{
		{"a-value", ":.eu:a-value"}: true,
		{"a-value", ":.eu:b-value"}: false, {"b-value", ":.eu:a-value"}: false,
	} {
		r := newFakeRegistry(t)
		r.schemas = 1
		for _, subject := range subjects {
			r.SeedSchema(subject, 1, 1, sr.Schema{Type: sr.TypeJSON, Schema: fmt.Sprintf(`{"title":%q}`, subject)})
		}
		record := r.read(r.connect("", ""), event)
		if v := judgeRecord(t, record, ""); (v.flagged != "") != isAmbiguous || strings.Contains(fmt.Sprint(v.refusal), "/contexts/:.eu:") != isAmbiguous {
			t.Errorf("%s: got %+v", subjects, v)
		}
		for path, confirms := range map[string]bool{"/contexts/:.eu:": false, "/contexts/:.:": true} {
			named := r.connect(path, "")
			if isAmbiguous && (len(r.read(named, event).doubts) > 0 || slices.Contains(named.Confirmed(), record.doubts[0].reading) != confirms) {
				t.Errorf("%s: %s confirms %v", subjects, path, named.Confirmed())
			}
		}
	}
}

func TestATimeThatLosesItsMicrosecondsInAnIDIsAmbiguous(t *testing.T) {
	r := newFakeRegistry(t)
	r.schemas = 1
	r.SeedSchema("a-value", 1, 1, sr.Schema{Schema: `{"type":"record","name":"P","fields":[{"name":"card","type":"string"},{"name":"time","type":"long"},
		{"name":"created","type":{"type":"long","logicalType":"local-timestamp-micros"}}]}`})
	for _, c := range []struct {
		micros      int64
		args        string
		isAmbiguous bool
	}{{1000, "", false}, {1001, "", true}, {1001, "--verbatim created", false}} {
		args := "--set type=view --absent note --id-from card,created " + c.args
		v := judgeRecord(t, r.read(r.connect("", ""), "\x02c"+varint(1799100000000)+varint(c.micros)), args)
		o := loadFor(t, parseSchema(t, []byte(lacksSchema)), parquetFile(t, struct {
			Card    string `parquet:"card"`
			Time    int64  `parquet:"time"`
			Created int64  `parquet:"created,timestamp(microsecond)"`
		}{"c", 1799100000000, c.micros}), flags(t, strings.Fields(args)...))
		if (v.flagged != "") != c.isAmbiguous || (o.err != nil) != c.isAmbiguous || c.isAmbiguous && !strings.Contains(o.err.Error(), "--verbatim created") {
			t.Errorf("%+v: got %+v, and as a file %v", c, v, o.err)
		}
	}
}

func TestTwoProtobufColumnsMayHaveOneJSONName(t *testing.T) {
	r := newFakeRegistry(t)
	r.addProtobuf("a-value", 1, proto3+`message M { string line_1 = 1; optional string line1 = 2; }`)
	if got := string(r.read(r.connect("", ""), "\x00"+nested(1, "a")+nested(2, "b")).JSON); got != `{"line_1":"a","line1":"b"}` {
		t.Errorf("got %s", got)
	}
}

func TestAConfirmationEndsNoFlagThatAnotherIDRaised(t *testing.T) {
	const args = "--changes insert,update --flatten after "
	first := decoderWith(t, lacksSchema, args)
	if _, err := first.Decode(expand(`{"op":"u","before":null,"after":{ROW,"type":"view","note":"n"}}`), nil); err != nil {
		t.Fatal(err)
	}
	raised := first.Lacks()[0].Value
	for more, ends := range map[string]bool{"": true, " --id-from after.id,after.type": false} {
		if slices.Contains(decoderWith(t, lacksSchema, args+"--absent __before"+more).Explained(), raised) != ends {
			t.Errorf("with %q, whether the flag ends isn't %t", more, ends)
		}
	}
}

func TestAnIDWhosePartsAreAllUnsetIsAmbiguous(t *testing.T) {
	const args = "--id-from order,line"
	unset := []mark{{"line", unsetOrZero}, {"order", unsetOrZero}}
	record := Record{JSON: []byte(expand(`{ROW,"type":"view","order":0,"line":0}`)), marks: unset}
	if v := judgeRecord(t, record, args); v.flagged != "ambiguous zero in id:actions" || judgeRecord(t, record, args+" --verbatim id").flagged != "" {
		t.Errorf("got %+v", v)
	}
	if v := judgeRecord(t, Record{JSON: []byte(expand(`{ROW,"type":"view","order":7,"line":0}`)), marks: unset[:1]}, args); v.flagged != "" {
		t.Errorf("with one part set, got %+v", v)
	}
}
