package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestASecondColumnThatFitsAndDiffersIsAmbiguousInEveryFormat(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	type row struct {
		ID      string `parquet:"id"`
		Time    int64  `parquet:"time"`
		Old     string `parquet:"cardId"`
		Card    string `parquet:"card_id"`
		Country string `parquet:"country"`
	}
	filesOf := func(old string) []string {
		return []string{
			"id,time,cardId,card_id,country\ne,1799100000000," + old + ",new,x",
			`{"id":"e","time":1799100000000,"cardId":"` + old + `","card_id":"new","country":"x"}`,
			`{"id":"e","time":1799100000000,"card_id":"new","CardID":"new","cardId":"` + old + `","country":"x"}`,
			`{"id":"e","time":1799100000000,"CardID":"new","cardId":"` + old + `","card_id":"new","country":"x"}`,
			parquetFile(t, row{"e", 1799100000000, old, "new", "x"}),
		}
	}
	read := func(file, args string) outcome {
		return loadFor(t, s, file, flags(t, strings.Fields("--absent amount "+args)...))
	}
	withAmount := func(file, args string) outcome {
		return loadFor(t, s, file, flags(t, strings.Fields("--set amount=1 "+args)...))
	}
	for _, file := range filesOf("old") {
		withAmount(file, "").wantRefusal(t, "--rename cardId=card_id", "--ignore cardId")
		read(file, "--rename cardId=card_id").want(t, eventOf("old", "x"))
		read(file, "--ignore cardId").want(t, eventOf("new", "x"))
	}
	for _, file := range slices.Concat(filesOf("new"), filesOf("")) {
		if o := withAmount(file, ""); o.err != nil || len(o.events) != 1 {
			t.Errorf("%.80q: got %+v", file, o)
		}
	}
}

func TestAStreamFlagsASecondColumnUntilItIsIgnored(t *testing.T) {
	for member, flagged := range map[string]string{
		`"Card":"other"`: "ambiguous column for card:actions",
		`"Time":1`:       "ambiguous column for time:actions",
		`"_id":"other"`:  "",
	} {
		record, name := Record{JSON: []byte(expand(`{ROW,"type":"view",` + member + "}"))}, strings.Split(member, `"`)[1]
		if v := judgeRecord(t, record, ""); v.flagged != flagged || (v.refusal == nil) != (flagged == "") {
			t.Errorf("%s: got %+v", member, v)
		}
		if flagged != "" && !endsFlags(t, record, "--ignore "+name) {
			t.Errorf("--ignore %s doesn't end the flag", name)
		}
	}
	const change = `{"op":"c","source":{"lsn":1},"transaction":{"id":"t"},"after":{"id":"e","time":1799100000000,"transaction_id":"c"}}`
	s := parseSchema(t, []byte("fields: {transaction_id: string}\nentities: {a: {key: transaction_id, objects: {n: {counter: {}, keep: 1d, bucket: 1h}}}}"))
	if o := loadFor(t, s, change, flags(t, "--flatten", "after")); o.err != nil || len(o.events) != 1 {
		t.Errorf("a connector's own member gives %+v", o)
	}
}

// endsFlags reports whether some flags end all that a record has flagged without them.
func endsFlags(t *testing.T, record Record, args string) bool {
	t.Helper()
	decoderWith := func(args string) *Decoder {
		decoder, err := NewDecoder(parseSchema(t, []byte(lacksSchema)), new(flags(t, strings.Fields("--absent note "+args)...)))
		if err != nil {
			t.Fatal(err)
		}
		return decoder
	}
	first, explained := decoderWith(""), decoderWith(args).Explained()
	if _, err := first.DecodeRecord(record, nil); err != nil || len(first.Lacks()) == 0 {
		t.Fatalf("%s flags nothing, error %v", record.JSON, err)
	}
	return !slices.ContainsFunc(first.Lacks(), func(l Lack) bool { return !slices.Contains(explained, Value{l.Name + l.Kind, l.Source}) })
}

// protobufPayment has the fields numbered 1 to 5, and then more.
func protobufPayment(t *testing.T, syntax, fields, kind, more string) Record {
	label := map[string]string{"proto2": "optional"}[syntax]
	r := newFakeRegistry(t)
	r.addProtobuf("a-value", 1, fmt.Sprintf(`syntax = %q; message M { %s string id = 1; %[2]s string time = 2; %[2]s string card = 3; %[2]s string type = 4; %[2]s string status = 5; %s }`, syntax, label, fields))
	return r.read(r.connect("", ""), "\x00"+nested(1, "e")+nested(2, "2027-01-05T09:00:00Z")+nested(3, "c")+nested(4, kind)+nested(5, "ok")+more)
}

func TestAnUnsetProtobufFieldGivesWayToAValue(t *testing.T) {
	const six, seven = "\x30\x09", "\x38\x09"
	for _, c := range []struct{ fields, set, args string }{
		{`int64 amount = 6 [deprecated = true]; int64 a_mount = 7;`, seven, ""},
		{`int64 a_mount = 6; int64 amount = 7;`, six, ""},
		{`int64 amount = 6; int64 total = 7;`, six, "--rename amount=amount,total=amount"},
		{`int64 amount = 6; int64 total = 7;`, seven, "--rename amount=amount,total=amount"},
	} {
		if v := judgeRecord(t, protobufPayment(t, "proto3", c.fields, "payment", c.set), c.args); !strings.Contains(v.event, `"amount":9`) || v.flagged != "" {
			t.Errorf("%+v: got %+v", c, v)
		}
	}
}

func TestADeclaredDefaultIsAnAmbiguousKey(t *testing.T) {
	for _, field := range []string{"int64 device = 7 [default = 0]", "int64 device = 7 [default = -1]", `string device = 7 [default = "guest"]`} {
		record := protobufPayment(t, "proto2", "optional int64 amount = 6; optional "+field+";", "topup", "\x30\x09")
		if v := judgeRecord(t, record, ""); v.flagged != "ambiguous zero in device:paid" || !strings.Contains(fmt.Sprint(v.refusal), "--zero-is-null device") {
			t.Errorf("%s: got %+v", field, v)
		}
		for args, hasDevice := range map[string]bool{"--zero-is-null device": false, "--verbatim device": true} {
			if v := judgeRecord(t, record, args); v.flagged != "" || strings.Contains(v.event, `"device"`) != hasDevice {
				t.Errorf("%s with %s: got %+v", field, args, v)
			}
		}
	}
}

func TestOnlyConfirmingAZeroEndsTheFlagOfAnUnsetNumber(t *testing.T) {
	record := protobufPayment(t, "proto3", "int64 amount = 6; string reason = 7;", "payment", nested(7, "timeout"))
	if refusal := fmt.Sprint(judgeRecord(t, record, "").refusal); !strings.HasSuffix(refusal, "--verbatim amount") || strings.Contains(refusal, "--nullable") {
		t.Errorf("a new stream gives %s", refusal)
	}
	for _, c := range []struct {
		args                          string
		endsFlag, isFlagged, hasValue bool
	}{
		{"--verbatim amount", true, false, true},
		{"--zero-is-null amount", false, false, false},
		{"--nullable amount", false, true, true},
	} {
		v := judgeRecord(t, record, c.args)
		if ends := endsFlags(t, record, c.args); ends != c.endsFlag || (v.flagged != "") != c.isFlagged || strings.Contains(v.event, `"amount":0`) != c.hasValue {
			t.Errorf("%+v: got %v and %+v", c, ends, v)
		}
	}
}

func TestAListsElementIsJudgedAsASingleValueIs(t *testing.T) {
	s := parseSchema(t, []byte("fields: {card: string, signals: list}\nentities: {a: {key: card, objects: {n: {distinct: {of: signals}, keep: 1d, bucket: 1h}}}}"))
	for _, c := range []struct{ kind, element, want string }{
		{"Signal", "\x30\x01", "<nil>"},
		{"Signal", "\x30\x01\x30\x02", "has no value 2"},
		{"bytes", nested(6, "\x01"), "<nil>"},
		{"float", "\x35\x00\x00\x00\x4c", "too large"},
	} {
		decoder, err := NewDecoder(s, &Mapping{})
		if err != nil {
			t.Fatal(err)
		}
		record := protobufPayment(t, "proto3", "enum Signal { NONE = 0; VPN = 1; } repeated "+c.kind+" signals = 6;", "view", c.element)
		if _, err := decoder.DecodeRecord(record, nil); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
