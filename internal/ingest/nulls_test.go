package ingest

import (
	"fmt"
	"strings"
	"testing"
)

func TestANeededNullBesideAnUndeclaredValueIsAmbiguous(t *testing.T) {
	const (
		oneof  = "--rename payment.amount=amount,topup.amount=amount"
		amount = "ambiguous null in amount:spend, ambiguous null in amount:actions"
	)
	s := parseSchema(t, []byte(lacksSchema))
	for _, c := range []struct{ record, args, flagged, cure string }{
		{`{PAYMENT,"amount":null,"x":7}`, "", amount, "--nullable amount"},
		{`{PAYMENT,"amount":"","x":7}`, "", amount, "--nullable amount"},
		{`{PAYMENT,"amount":null,"x":7}`, "--nullable amount:type=topup", amount, "--nullable amount"},
		{`{ROW,"type":"topup","amount":1,"device":null,"x":"d"}`, "", "ambiguous null in device:paid", "--nullable device"},
		{`{ROW,"type":"view","step":null,"x":2}`, "--id-from id,step", "ambiguous null in step:actions", "--nullable step"},
		{`{PAYMENT,"amount":null,"x":null}`, "", "", ""},
		{`{PAYMENT,"amount":null,"x":7}`, "--ignore x", "", ""},
		{`{PAYMENT,"amount":null,"x":7}`, "--absent amount:type=payment", "", ""},
		{`{PAYMENT,"amount":null,"x":7}`, "--rename amount=amount,x=amount", "", ""},
		{`{ROW,"type":"view","amount":null,"x":7}`, "", "", ""},
		{`{"op":"c","source":{"lsn":1},"after":{PAYMENT,"amount":null}}`, "--flatten after", "", ""},
	} {
		record := Record{JSON: []byte(expand(c.record))}
		asFile := func(args string) outcome {
			return loadFor(t, s, expand(c.record), flags(t, strings.Fields("--absent note "+args)...))
		}
		if v := judgeRecord(t, record, c.args); v.flagged != c.flagged || !strings.Contains(fmt.Sprint(v.refusal), c.cure) {
			t.Errorf("%s with %q: got %+v", c.record, c.args, v)
		}
		if c.cure != "" {
			asFile(c.args).wantRefusal(t, `"x"`, c.cure)
		}
		if v, o := judgeRecord(t, record, c.args+" "+c.cure), asFile(c.args+" "+c.cure); v.flagged != "" || v.refusal != nil || o.err != nil {
			t.Errorf("%s with %q: got %+v, and as a file %+v", c.record, c.args+" "+c.cure, v, o)
		}
	}
	for name, c := range map[string]struct {
		record        Record
		args, flagged string
	}{
		"a column moves up beside a null parent":   {Record{JSON: []byte(expand(`{PAYMENT,"topup":null,"amt":1}`))}, oneof, amount},
		"Protobuf leaves the old number unset":     {Record{JSON: []byte(expand(`{PAYMENT,"amount":0,"x":7}`)), marks: []mark{{"amount", unsetOrZero}}}, "", strings.ReplaceAll(amount, "null in", "unset")},
		"so it does, though the field is nullable": {Record{JSON: []byte(expand(`{PAYMENT,"topup":null,"amt":1}`))}, oneof + " --nullable amount", amount},
		"every parent of a nullable field is null": {Record{JSON: []byte(expand(`{PAYMENT,"topup":null,"payment":null,"amt":1}`))}, oneof + " --nullable amount", ""},
		"a nullable column goes":                   {Record{JSON: []byte(expand(`{PAYMENT,"x":7}`))}, "--nullable amount", "amount:spend, amount:actions"},
	} {
		if v := judgeRecord(t, c.record, c.args); v.flagged != c.flagged {
			t.Errorf("%s: got %+v", name, v)
		}
	}
}

func TestADryRunAsksForNullableBeforeAnyColumnIsAdded(t *testing.T) {
	sample, err := NewSample(parseSchema(t, []byte(lacksSchema)), new(flags(t, "--absent", "note")))
	if err != nil {
		t.Fatal(err)
	}
	for _, amount := range []string{"1", "null"} {
		sample.Add(Record{JSON: []byte(expand(`{PAYMENT,"amount":` + amount + "}"))})
	}
	if notes := strings.Join(sample.Notes(), "\n"); sample.Check() != nil || !strings.Contains(notes, "--nullable amount:type=payment") {
		t.Errorf("got %v, and the notes\n%s", sample.Check(), notes)
	}
}

func TestAFileThatLacksANeededValueIsRefusedUnlessItIsAboutOtherEntities(t *testing.T) {
	s := parseSchema(t, []byte(lacksSchema))
	const topup = `{ROW,"type":"topup","amount":1`
	for file, absent := range map[string]string{
		`{PAYMENT,"amount":1}` + "\n{PAYMENT}":                     "amount:type=payment",
		"id,time,card,type,status\ne,1799100000000,c,payment,ok\n": "amount",
		topup + `,"device":"d"}` + "\n" + topup + "}":              "device:type=topup",
		topup + "}": "",
	} {
		args := []string{"--absent", "note"}
		if absent != "" {
			if o := loadFor(t, s, expand(file), flags(t, args...)); !o.isLack() || !strings.HasSuffix(fmt.Sprint(o.err), "give --absent "+absent) {
				t.Errorf("%s: got %+v", file, o)
			}
			args = append(args, "--absent", absent)
		}
		if o := loadFor(t, s, expand(file), flags(t, args...)); o.err != nil || len(o.events) == 0 {
			t.Errorf("%s with %q: got %+v", file, args, o)
		}
	}
}

func TestAnEnvelopesOwnMembersMakeNoNullAmbiguous(t *testing.T) {
	const row, described = `{PAYMENT,"note":"n","amount":null MORE}`, `{"schema":{"type":"struct","fields":[],"optional":false,"name":"p"},"payload":`
	const debezium = `{"op":"c","source":{"lsn":1},"ts_ms":1,"ts_us":1,"ts_ns":1,"after":` + row + "}"
	for record, args := range map[string]string{
		debezium:                   "--flatten after",
		described + debezium + "}": "--flatten payload.after",
		described + row + "}":      "--flatten payload --rename payload.type=type",
		`{"database":"d","table":"t","type":"insert","ts":1,"xid":4,"commit":true,"data":` + row + "}":                                                   "--flatten data --rename data.type=type",
		`{"database":"d","table":"t","type":"INSERT","isDdl":false,"id":3,"es":1,"ts":1,"pkNames":["id"],"mysqlType":{"id":"int"},"data":[` + row + "]}": "--flatten data.0 --id-from data.0.id --ignore type",
	} {
		for more, isAmbiguous := range map[string]bool{"": false, `,"xid":1`: true} {
			text := expand(strings.Replace(record, "MORE", more, 1))
			v := judgeRecord(t, Record{JSON: []byte(text)}, args)
			o := loadFor(t, parseSchema(t, []byte(lacksSchema)), text, flags(t, strings.Fields(args)...))
			if (v.flagged != "") != isAmbiguous || (o.err != nil) != isAmbiguous {
				t.Errorf("%s: a stream got %+v, and a file %v", text, v, o.err)
			}
		}
	}
}

func TestAProtobufValueThatMayHaveMovedIsAmbiguous(t *testing.T) {
	const message = proto3 + `enum Plain { ok = 0; } enum Styled { STYLED_UNSPECIFIED = 0; }
		message M { string id = 1; string time = 2; string card = 3; string type = 4; string device = 5; int64 amount = 6; %s string result = 8; }`
	payment := "\x00" + nested(1, "e") + nested(2, "2027-01-05T09:00:00Z") + nested(3, "c") + nested(4, "payment") + nested(5, "d")
	const amount, unknownField = "\x30\x02", "\x48\x02"
	result := nested(8, "declined")
	for _, c := range []struct{ status, rest, doubted string }{
		{"Plain status = 7 [deprecated = true];", amount + result, "status"},
		{"bool status = 7 [deprecated = true];", amount + result, "status"},
		{"Styled status = 7;", amount + result, "status"},
		{"Plain status = 7;", unknownField, "amount"},
		{"Plain status = 7;", amount + result, "status"},
		{"bool status = 7;", amount + result, "status"},
		{"bool status = 7;", amount + "\x38\x01" + result, ""},
		{"Styled status = 7;", amount, ""},
		{"Plain status = 7;", amount + unknownField, "status"},
	} {
		r := newFakeRegistry(t)
		r.addProtobuf("a-value", 1, fmt.Sprintf(message, c.status))
		record := r.read(r.connect("", ""), payment+c.rest)
		if v := judgeRecord(t, record, ""); (v.flagged == "") != (c.doubted == "") || !strings.Contains(v.flagged, c.doubted) {
			t.Errorf("%s with %q: got %+v", c.status, c.rest, v)
		}
		if v := judgeRecord(t, record, "--nullable status --verbatim amount"); v.flagged != "" {
			t.Errorf("%s with %q, explained: got %+v", c.status, c.rest, v)
		}
	}
}
