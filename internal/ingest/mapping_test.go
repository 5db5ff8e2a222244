package ingest

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

const paid = `{"id":"e","time":"2027-01-04T22:00:00Z","type":"payment","amount":5,"card_id":"c"}`

// notInPaid explains the values that paid lacks.
const notInPaid = " --absent outcome,device_id,account_id,merchant_id"

func TestEveryWayToSayWhereAValueIs(t *testing.T) {
	for text, args := range map[string]string{
		`{"uuid":"e","at":1799100000,"type":"payment","sum":{"cents":5},"cards":[{"n":"b"},{"n":"c"}]}`:                  "--rename uuid=id,at=time,sum.cents=amount,cards.1.n=card_id --time-format seconds",
		`{"id":"e","time":1799100000000,"type":"payment","amount":{"value":5},"card":{"id":"c"}}`:                        "--rename amount.value=amount",
		`{"payload":{"after":{"id":"e","time":1799100000000,"amount":5,"cardId":"c"},"before":{"amount":4}}}`:            "--flatten payload.after --set type=payment",
		`{"id":"e","time":1799100000000,"type":"track","data":{"type":"payment","amount":5,"card_id":"c"}}`:              "--flatten data --ignore type",
		`{"id":"e","time":1799100000000,"type":"payment","Amount":4,"AMOUNT":3,"amount":5,"card_id":null,"Card ID":"c"}`: "",
		`{"id":"e","time":1799100000000,"type":"payment","amount":0.05,"cents":5,"card_id":"c","ID":{"x":1}}`:            "--rename cents=amount,amt=amount",
		"id,time,amount,cents,card.id\ne,1799100000000,0.05,5,c":                                                         "--rename cents=amount --set type=payment",
	} {
		load(t, text, flags(t, strings.Fields(args+notInPaid)...)).want(t, paid)
		if text[0] != '{' {
			continue
		}
		s, m := parseSchema(t, examples.Tallowmere), flags(t, strings.Fields(args)...)
		decoder, err := NewDecoder(s, &m)
		if err != nil {
			t.Fatal(err)
		}
		if event, err := decoder.Decode(text, nil); err != nil || Show(s, event) != paid {
			t.Errorf("as a record, %s gives %v, error %v", text, event, err)
		}
	}
}

func TestAFieldUnderAnotherNameIsNotLostSilently(t *testing.T) {
	const start = `{"id":"e","time":1799100000000,"card_id":"c",`
	for _, c := range []struct{ text, advice string }{
		{"id,time,card_id,type,amt\ne,1799100000000,c,payment,5", "--rename amt=amount"},
		{"id,time,card_id,type,total\ne,1799100000000,c,payment,5", "--rename total=amount"},
		{"id,time,card_id,kind,amount\ne,1799100000000,c,payment,5", "--rename kind=type"},
		{"id,time,card_number,type,amount\ne,1799100000000,c,payment,5", "--rename card_number=card_id"},
		{start + `"type":"payment","amountCents":5}`, "--rename amountCents=amount"},
		{start + `"type":"payment","money":{"value":5}}`, "--rename money.value=amount"},
		{start + `"type":"payment","properties":{"amount":5}}`, "--flatten properties"},
	} {
		named := regexp.MustCompile(`(total|kind|value)=.*`).ReplaceAllString(c.advice, "$1=FIELD") // these names suggest no field
		load(t, c.text, Mapping{}).wantRefusal(t, named)
		load(t, c.text, flags(t, strings.Fields(c.advice+notInPaid)...)).want(t, paid)
	}

	// Only some rows have the other name.
	load(t, paid+"\n"+start+`"type":"payment","amt":5}`, Mapping{}).wantRefusal(t, "--rename amt=amount")
	load(t, paid+"\n"+start+`"type":"payment","x":{"amount":5}}`, flags(t, "--rename", "x.amount=amount")).wantRefusal(t, "--rename amount=amount")
}

func TestOtherColumnsAreOnlyNoted(t *testing.T) {
	s := parseSchema(t, examples.Tallowmere)
	const short = "id,time,card_id,type,amt\ne,1799100000000,c,payment,5"
	for _, c := range []struct {
		text string
		m    Mapping
	}{
		{"id,time,card_id,type,amount,ip,browser\ne,1799100000000,c,payment,5,10.1.2.3,Lynx", Mapping{}},
		{"id,time,device_id,type,port\ne,1799100000000,d,login,443", Mapping{}}, // nothing sums the amounts of logins
		{"id,time,card_id,type,amount,amount_usd\ne,1799100000000,c,payment,,5", Mapping{}},
		{`{"id":"e","time":1799100000000,"card_id":"c","type":"payment","card_brand":"v","amount":5,"refund":{"amount":1}}`, Mapping{}},
		{short, Mapping{Absent: []string{"amount"}}},
		{short, Mapping{Ignore: []string{"amt"}}},
		{short, Mapping{Objects: []schema.ObjectID{s.Entity("card").Object("attempts").ID}}},
	} {
		c.m.Absent = append(c.m.Absent, flags(t, strings.Fields(notInPaid)...).Absent...)
		if o := loadFor(t, s, c.text, c.m); o.err != nil || len(o.events) != 1 {
			t.Errorf("%s: got %+v", c.text, o)
		}
	}
	o := loadFor(t, s, `{"id":"e","time":1799100000000,"card_id":"c","amount":null,"a":{"b":"x"}}`, flags(t, "--set", "type=view"))
	if !slices.Equal(o.absent, []string{"outcome", "device_id", "account_id", "merchant_id"}) || !strings.HasSuffix(o.notes[0], `ignored: "a.b"`) {
		t.Errorf("got %+v", o)
	}
}

func TestAMappingThatCannotBeMeantIsRefused(t *testing.T) {
	for args, cause := range map[string]string{
		"--rename amount=sum":               `the schema has no field "sum"`,
		"--rename amuont=amount":            `--rename: the file has no column "amuont"`,
		"--id-from id,nothing":              `--id-from: the file has no column "nothing"`,
		"--set amount=many":                 "--set amount",
		"--make-ids --id-from id":           "only one of",
		"--decimal-comma --decimal-point":   "only one of",
		"--encoding klingon":                "--encoding",
		"--rename id=amount,type=amount":    "id",
		"--rename amount=type,card_id=type": `both mean "type"`,
	} {
		for _, text := range []string{paid, header + payment(1)} {
			load(t, text, flags(t, strings.Fields(args)...)).wantRefusal(t, cause)
		}
	}
}

func TestFlagsAddToAMappingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mapping.yaml")
	write := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("rename: {Ref: id}\nset: {type: payment}\ntime-from: [Day, Hour]\ntime-format: '%d.%m.%Y %H'\ntime-zone: UTC\n")
	m := flags(t, "--time-zone", "Europe/Paris", "--mapping", path, "--rename", "Sum=amount")
	load(t, "Ref;Day;Hour;Sum;card_id\ne;04.01.2027;23;5;c", m).lacking(paymentDetails).want(t, paid)

	write("null-values: [NULL]\n")
	load(t, strings.Replace(paid, "}", `,"merchant_id":"NULL"}`, 1), flags(t, "--mapping", path)).lacking(paymentDetails).want(t, paid)

	for text, want := range map[string]string{
		"timezone: UTC\n":                            "timezone",
		"quoted-text:\n":                             "line 1: quoted-text needs true or false",
		"ignore:\nmake-ids: ~\n":                     "line 2: make-ids needs true or false",
		"time-zone: UTC\n---\ndecimal-comma: true\n": "line 2: a second YAML document",
		"rename:\n  a:\u00a0id\n  b: time\n":         "line 2: not valid YAML: found a no-break space",
		"time-format: %d.%m.%Y\n":                    "needs quotes",
	} {
		write(text)
		if err := new(Mapping).ReadFile(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestFoldersThatNameAFieldGiveItsValue(t *testing.T) {
	s := parseSchema(t, examples.Tallowmere)
	for _, c := range []struct{ path, text, args string }{
		{"events/day=4/type=payment/part-0", "id,time,amount,card_id\ne,1799100000000,5,c", ""},
		{"kind=pay%6Dent/amount=5/part-0", `{"id":"e","time":1799100000000,"card_id":"c"}`, "--rename kind=type"},
		{"kind=payment/merchant_id=__HIVE_DEFAULT_PARTITION__/outcome=NULL/amount=6", "id,time,amount,card_id\ne,1799100000000,5,c", "--rename kind=type"},
		{"type=login/part-0", paid, ""},
		{"type=login/part-0", "id,time,amount,card_id\ne,1799100000000,5,c", "--set type=payment"},
		{"outcome=ok/part-0", paid, "--ignore outcome"},
	} {
		loadNamed(t, s, c.path, c.text, flags(t, strings.Fields(c.args+" --absent "+paymentDetails)...)).want(t, paid)
	}
	loadNamed(t, s, "amount=high/part-0", paid, Mapping{}).wantRefusal(t, "amount=high", "--ignore amount")
}

func TestADecoderDoesNotAllocate(t *testing.T) {
	decoder, err := NewDecoder(parseSchema(t, examples.Tallowmere), &Mapping{Flatten: []string{"data"}})
	if err != nil {
		t.Fatal(err)
	}
	for _, at := range []string{`"2027-01-04T22:00:00Z"`, "1799100000000"} {
		record := `{"id":"e","time":` + at + `,"data":{"amount":5,"card_id":"c","note":"x"}}`
		var event api.Event
		fields := make([]api.Field, 0, 8)
		if allocations := testing.AllocsPerRun(10, func() { event, err = decoder.Decode(record, fields) }); allocations != 0 || err != nil || len(event.Fields) != 2 {
			t.Errorf("%v allocations for %+v, error %v", allocations, event, err)
		}
	}
}

func TestASecondValueForOneNameIsRefused(t *testing.T) {
	for _, args := range []string{"--rename user=account_id --rename user=card_id", "--rename user=account_id,user=card_id", "--set type=a --set type=b"} {
		set := pflag.NewFlagSet("", pflag.ContinueOnError)
		new(Mapping).AddFlags(set)
		if err := set.Parse(strings.Fields(args)); err == nil || !strings.Contains(err.Error(), "name it once") {
			t.Errorf("%s: got %v", args, err)
		}
	}
}

func TestAStreamsRenameMustFindItsColumn(t *testing.T) {
	for args, isRefused := range map[string]bool{"--rename shop_id=merchant_id": true, "--rename shopId=merchant_id": false, "--rename shop_id=merchant_id --absent merchant_id": false} {
		m := flags(t, strings.Fields(args)...)
		s, err := NewSample(parseSchema(t, examples.Tallowmere), &m)
		if err != nil {
			t.Fatal(err)
		}
		s.Add(Record{JSON: []byte(`{"id":"e","time":1799100000000,"card_id":"c","shopId":"m"}`)})
		if err := s.Check(); (err != nil) != isRefused {
			t.Errorf("%s: got %v", args, err)
		}
	}
}
