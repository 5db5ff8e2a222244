package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
)

const lacksSchema = `
fields: {type: string, card: string, device: string, amount: int, status: string, note: string}
entities:
  card:
    key: card
    objects:
      spend: {counter: {sum: amount}, where: {type: payment, status: {not: void}}, keep: 1d, bucket: 1h}
      actions: {sequence: {fields: [amount, note], limit: 5}, keep: 1d}
  device:
    key: device
    objects:
      paid: {counter: {sum: amount}, where: {type: topup}, keep: 1d, bucket: 1h}
`

// expand writes the members that ROW and PAYMENT stand for.
var expand = strings.NewReplacer(
	"ROW", `"id":"e","time":1799100000000,"card":"c"`,
	"PAYMENT", `"id":"e","time":1799100000000,"card":"c","type":"payment","status":"ok"`,
).Replace

func TestARecordsLacksDependOnlyOnItAndTheMapping(t *testing.T) {
	s := parseSchema(t, []byte(lacksSchema))
	for _, c := range []struct{ record, args, want string }{
		{`{PAYMENT,"amount":1,"amount_eur":2,"cart":{"amount":3}}`, "", ""},
		{`{PAYMENT,"amount":null,"amt":1}`, "--nullable amount", ""},
		{`{PAYMENT}`, "", "amount:spend amount:actions"},
		{`{PAYMENT,"x":1}`, "", "amount:spend amount:actions"},
		{`{PAYMENT,"cart":{"amount":3}}`, "", "amount:spend amount:actions"},
		{`{PAYMENT,"x":1}`, "--ignore x", "amount:spend amount:actions"},
		{`{PAYMENT,"amt":1}`, "--absent amount", ""},
		{`{PAYMENT}`, "--set amount=1", ""},
		{`{PAYMENT,"amount":1}`, "--rename amt=amount", "amount:spend amount:actions"},
		{`{PAYMENT,"money":null}`, "--rename money.cents=amount", ""},
		{`{PAYMENT,"money":{"NULL":true}}`, "--rename money.N=amount", ""},
		{`{PAYMENT,"money":{}}`, "--rename money.cents=amount", "amount:spend amount:actions"},
		{`{ROW,"type":"view"}`, "", ""},
		{`{ROW,"type":"topup"}`, "", "device:paid device:actions"},
		{`{ROW,"type":"topup","device":null}`, "", ""},
		{`{ROW,"type":"topup"}`, "--absent device", ""},
		{`{ROW,"type":"payment"}`, "", "status:spend amount:spend amount:actions"},
		{`{ROW,"device":"d"}`, "", "type:spend type:paid type:actions"},
		{`{PAYMENT,"amount":1,"try":1}`, "--id-from id,attempt", "attempt:spend attempt:actions"},
		{`{PAYMENT,"amount":1,"attempt":null}`, "--id-from id,attempt", ""},
		{`{PAYMENT,"amount":1}`, "--id-from id,attempt --absent attempt", ""},
		{`{ROW,"type":"view","__operation":"u"}`, "--changes insert", "__op:actions"},
		{`{ROW,"type":"view","__op":"c"}`, "--changes insert", ""},
		{`{ROW,"type":"view"}`, "--changes insert --absent __op", ""},
		{`{ROW,"type":"view"}`, "--changes insert,update,delete,snapshot", ""},
	} {
		wantLacks(t, s, expand(c.record), c.args+" --absent note", c.want)
	}
}

// wantLacks takes a list of value:object.
func wantLacks(t *testing.T, s *schema.Schema, record, args, want string) {
	t.Helper()
	decoder, err := NewDecoder(s, new(flags(t, strings.Fields(args)...)))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := decoder.Decode(record, nil); err != nil {
		t.Fatalf("%s: %v", record, err)
	}
	var got []string
	for _, lack := range decoder.Lacks() {
		name := "seen"
		if object := s.EntityByID(lack.Entity).ObjectByID(lack.Object); object != nil {
			name = object.Name
		}
		got = append(got, lack.Name+":"+name)
	}
	if !slices.Equal(got, strings.Fields(want)) {
		t.Errorf("%s with %q lacks %q, want %q", record, args, got, want)
	}
}

func TestASequenceNeedsAnItemsFieldUnlessOnlyOtherRecordsNeedThat(t *testing.T) {
	s := parseSchema(t, []byte(lacksSchema))
	wantLacks(t, s, expand(`{ROW,"type":"view"}`), "", "note:actions")
	wantLacks(t, s, expand(`{ROW,"type":"view","note":null}`), "", "")
	wantLacks(t, s, expand(`{PAYMENT,"note":null}`), "", "amount:spend amount:actions")
}

func TestRequireCatchesARenameThatLeavesNoLack(t *testing.T) {
	s := parseSchema(t, []byte(lacksSchema+"require: [amount]\n"))
	for record, args := range map[string]string{
		`{PAYMENT,"amt":null,"amount":1}`: "--rename amt=amount",
		`{PAYMENT,"gross_amount":1}`:      "--rename gross=amount --absent amount",
	} {
		decoder, err := NewDecoder(s, new(flags(t, strings.Fields(args)...)))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := decoder.Decode(expand(record), nil); err == nil || !strings.Contains(err.Error(), "amount") {
			t.Errorf("%s with %s: got %v", record, args, err)
		}
	}
}

func TestARenameAsksForNoAbsentIfTheFirstEventsDoNotNeedIt(t *testing.T) {
	sample, err := NewSample(parseSchema(t, []byte(lacksSchema)), new(flags(t, "--rename", "gross=amount")))
	if err != nil {
		t.Fatal(err)
	}
	if !sample.Add(Record{JSON: []byte(expand(`{ROW,"type":"view","note":"n"}`))}) || sample.Check() != nil || sample.Lacked() != nil {
		t.Errorf("got %v, and %q are lacked", sample.Check(), sample.Lacked())
	}
	if sample.Add(Record{JSON: []byte(`{"id":"e","time":1799100000000,"type":"view"}`)}) || !slices.Equal(sample.Lacked(), []string{"card:type=view"}) {
		t.Errorf("after a record with no key, %q are lacked", sample.Lacked())
	}
}

// A cluster's notes have these hashes, so with other ones a later release's --absent would end no flag.
func TestTheHashOfAValuesSourceIsFixed(t *testing.T) {
	m := flags(t, strings.Fields("--flatten data --rename amt=amount --id-from id,step --absent amount,step,__op")...)
	decoder, err := NewDecoder(parseSchema(t, []byte(lacksSchema)), &m)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := fmt.Sprint(decoder.Explained()), "[{amount 13573764000362993046} {step 7998423654165581662} {__op 6194281722975380812} "+
		"{ambiguous null in amount 13573764000362993046} {ambiguous null in amount 13573764000362993047} "+
		"{ambiguous null in step 7998423654165581662} {ambiguous null in step 7998423654165581663}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAFileIsRefusedOnlyIfItIsAmbiguous(t *testing.T) {
	s := parseSchema(t, []byte(lacksSchema))
	const whole = `{PAYMENT,"amount":1,"amount_kind":"a"}`
	for _, c := range []struct{ last, args, absent string }{
		{`{PAYMENT,"amount_kind":"b"}`, "", "amount:type=payment"},
		{`{PAYMENT,"amount":1,"new":1}`, "", ""},
		{`{PAYMENT,"amount":null,"new":1}`, "--nullable amount", ""},
		{`{ROW,"type":"view","cart":{"amount":1}}`, "", ""},
		{`{PAYMENT,"x":1}`, "", "amount"},
		{`{ROW,"x":1}`, "", "type,device"},
		{`{PAYMENT,"amount":1,"try":1}`, "--id-from id,amount_kind", "amount_kind"},
	} {
		for _, earlier := range []int{1, 20_000} { // the last row is in the first batch, or in another
			file, args := expand(strings.Repeat(whole+"\n", earlier)+c.last+"\n"), strings.Fields(c.args+" --absent note")
			if c.absent != "" {
				loadFor(t, s, file, flags(t, args...)).wantRefusal(t, "give --absent "+c.absent)
				args = append(args, "--absent", c.absent)
			}
			if o := loadFor(t, s, file, flags(t, args...)); o.err != nil || len(o.events) != earlier+1 {
				t.Errorf("%s with %q: got %d events and %v", c.last, args, len(o.events), o.err)
			}
		}
	}
}

func TestAnUpdateIsAnEventOnlyIfItChangesTheID(t *testing.T) {
	const (
		row      = `"id":1,"time":1799100000000,"card":"c","type":"view","review":{"result":"ok"}`
		debezium = "--flatten after --id-from after.id,after.status"
		maxwell  = "--flatten data --ignore type --id-from data.id,data.status"
		canal    = "--flatten data.0 --ignore type --id-from data.0.id,data.0.status"
	)
	nested := func(row string) string {
		return fmt.Sprintf("--flatten %s --ignore type --id-from %[1]s.id,%[1]s.review.result", row)
	}
	ofDebezium := func(before string) string {
		return fmt.Sprintf(`{"op":"u","before":%s,"after":{%s,"status":"ok"},"source":{"lsn":5}}`, before, row)
	}
	ofMaxwell := func(old string) string {
		return fmt.Sprintf(`{"database":"d","table":"t","type":"update","data":{%s,"status":"ok"},"old":%s}`, row, old)
	}
	ofCanal := func(old string) string {
		return fmt.Sprintf(`{"isDdl":false,"type":"UPDATE","data":[{%s,"status":"ok"}],"old":[%s]}`, row, old)
	}
	s := parseSchema(t, []byte(lacksSchema))
	for _, c := range []struct {
		record, args string
		want         idChange
	}{
		{ofDebezium(`{` + row + `,"status":"ok","note":"x"}`), debezium, idStays},
		{ofDebezium(`{"id":1,"status":"ok","note":"x"}`), debezium, idStaysInDoubt},
		{ofDebezium(`{"id":1,"status":"new"}`), debezium, idDiffers},
		{ofDebezium(`{"id":1,"status":null}`), debezium, idDiffers},
		{ofDebezium(`null`), debezium, idMayStay},
		{ofDebezium(`{"id":1}`), debezium, idMayStay},
		{ofDebezium(`{"id":2}`), debezium, idDiffers},
		{ofDebezium(`{"id":1,"review":null}`), nested("after"), idDiffers},
		{ofMaxwell(`{"review":null}`), nested("data"), idDiffers},
		{ofMaxwell(`{"review":{"by":"a"}}`), nested("data"), idDiffers},
		{ofMaxwell(`{"review":{"result":"ok","by":"a"}}`), nested("data"), idStays},
		{ofMaxwell(`{"note":"x"}`), nested("data"), idStays},
		{ofCanal(`{"review":"{}"}`), nested("data.0"), idDiffers},
		{ofCanal(`{"note":"x"}`), nested("data.0"), idStays},
		{`{"kafka:key":1,"op":"u","before":{"note":null},"after":{"note":null,` + row + "}}", "--flatten after --id-from kafka:key,after.note", idStaysInDoubt},
		{`{"kafka:key":1,"op":"u","before":{"note":null,` + row + `},"after":{"note":null,` + row + "}}", "--flatten after --id-from kafka:key,after.note", idStays},
		{ofDebezium(`{"id":1,"status":"new"}`), "--flatten after", idStaysInDoubt},
		{ofDebezium(`{"id":1,"status":"ok"}`), debezium + ",source.lsn", idDiffers},
		{`{"payload":` + ofDebezium(`{"id":1}`) + "}", "--flatten payload.after", idStaysInDoubt},
		{`{"payload":` + ofDebezium(`{`+row+`,"status":"ok"}`) + "}", "--flatten payload.after", idStays},
		{ofMaxwell(`{"note":"x"}`), maxwell, idStays},
		{ofMaxwell(`{"status":"new"}`), maxwell, idDiffers},
		{ofMaxwell(`{"status":null}`), maxwell, idDiffers},
		{ofMaxwell(`null`), maxwell, idMayStay},
		{ofCanal(`{"note":"x"}`), canal, idStays},
		{ofCanal(`{"status":null}`), canal, idDiffers},
		{ofCanal(`{"id":2}`), "--flatten data.0 --ignore type", idDiffers},
		{ofMaxwell(`{"status":"new"}`), maxwell + " --ignore old", idDiffers},
		{ofMaxwell(`"{\"status\":\"new\"}"`), maxwell, idDiffers},
		{`{"__op":"u",` + row + "}", "", idMayStay},
		{`{"__op":"u","__lsn":5,` + row + "}", "--id-from id,__lsn", idDiffers},
	} {
		m := flags(t, strings.Fields("--absent note --changes insert,update "+c.args)...)
		decoder, err := NewDecoder(s, &m)
		if err != nil {
			t.Fatal(err)
		}
		_, err = decoder.Decode(c.record, nil)
		stays := c.want == idStays || c.want == idStaysInDoubt
		if skip, isSkipped := errors.AsType[NoEventError](err); isSkipped != stays || skip.InDoubt != (c.want == idStaysInDoubt) ||
			!isSkipped && (err != nil || decoder.MayRepeatID() != (c.want == idMayStay)) {
			t.Errorf("%s with %q: got %v, and MayRepeatID is %t", c.record, c.args, err, decoder.MayRepeatID())
		}
		isAmbiguous := slices.ContainsFunc(decoder.Lacks(), func(l Lack) bool { return l.Ambiguity() != "" })
		if isAmbiguous != (c.want == idMayStay || c.want == idStaysInDoubt) {
			t.Errorf("%s with %q: ambiguous is %t", c.record, c.args, isAmbiguous)
		}
		if o := loadFor(t, s, c.record, m); (o.err != nil) != isAmbiguous || len(o.bad) > 0 || (len(o.events) == 0) != stays {
			t.Errorf("%s with %q, as a file: got %+v", c.record, c.args, o)
		}
	}
	const table = "op,before.id,before.status,after.id,after.status,after.time,after.card\nu,1,ok,1,ok,1799100000000,c\nu,2,new,2,ok,1799100000000,c\n"
	if o := loadFor(t, s, table, flags(t, strings.Fields("--changes update --absent type,note --ignore before.card "+debezium)...)); o.err != nil || len(o.events) != 1 || !strings.Contains(o.events[0], "2/ok") {
		t.Errorf("a table gave %+v", o)
	}
	const oneColumn = "database,table,type,old,data.id,data.status,data.time,data.card\n" + `d,t,update,"{""status"":""new""}",1,ok,1799100000000,c` + "\n"
	if o := loadFor(t, s, oneColumn, flags(t, strings.Fields("--changes update --absent __before,note --set type=view "+maxwell)...)); o.err != nil || len(o.events) != 1 {
		t.Errorf("a table whose earlier rows can't be read gave %+v", o)
	}
}

func TestUpdatesThatLackAPartOfTheirIDAreNotSkippedUnnoticed(t *testing.T) {
	const (
		args   = "--changes update --flatten after --id-from after.id,after.step"
		update = `{"op":"u","before":{"id":"e","step":1},"after":{ROW,"type":"view","step":2}}` + "\n"
		table  = "op,before.id,before.x,after.id,after.x,after.time,after.card,after.type\nu,1,1,1,2,1799100000000,c,view\n"
	)
	s, m := parseSchema(t, []byte(lacksSchema)), flags(t, strings.Fields(args)...)
	renamed := expand(strings.ReplaceAll(update, "step", "x"))
	loadFor(t, s, table, m).wantRefusal(t, `no column "after.step"`)
	loadFor(t, s, expand(update)+renamed, m).wantRefusal(t, `would ignore "after.x", which`)
	if o := loadFor(t, s, expand(update)+renamed, flags(t, strings.Fields(args+" --ignore after.x,before.card,before.type")...)); !o.isLack() || len(o.bad) > 0 || len(o.events) != 1 {
		t.Errorf("a file whose update just lacks the part gave %+v", o)
	}
	sample, err := NewSample(s, &m)
	if err != nil {
		t.Fatal(err)
	}
	if sample.Add(Record{JSON: []byte(renamed)}); sample.Check() == nil {
		t.Error("a new stream isn't refused")
	}
}

func TestAnObjectNeedsTheSourcesOfItsDerivedFields(t *testing.T) {
	s := parseSchema(t, []byte(`
fields: {card: string, type: string, amount: int, fee: int, dear: {derive: "amount + fee > 100"}}
entities: {card: {key: card, objects: {n: {counter: {}, where: {type: payment, dear: true}, keep: 1d, bucket: 1h}}}}`))
	for record, want := range map[string]string{
		`{PAYMENT,"amount":1,"fee":null}`: "", `{PAYMENT,"amount":1,"dear":true}`: "fee:n", `{PAYMENT}`: "amount:n fee:n", `{ROW,"type":"view"}`: "",
	} {
		wantLacks(t, s, expand(record), "--ignore status", want)
	}
}
