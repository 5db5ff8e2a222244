package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

// loadCell reads a file with one value of a field, between the given separators.
func loadCell(t *testing.T, separator, field, text, args string) outcome {
	names, cells := []string{"id", "time", field, "card_id"}, []string{"e", "1799100000000", text, "c"}
	if field == "card_id" {
		names, cells = names[:3], cells[:3]
	}
	file := strings.Join(names, separator) + "\n" + strings.Join(cells, separator)
	return loadFor(t, parseSchema(t, []byte(shopSchema)), file, flags(t, strings.Fields(args)...))
}

func TestValuesAsExportsWriteThem(t *testing.T) {
	for _, c := range []struct{ separator, field, text, args, want string }{
		{",", "card_id", "4021.0", "", `"4021"`},
		{";", "card_id", "4021,00", "", `"4021"`},
		{",", "card_id", "4021.0", "--verbatim card_id", `"4021.0"`},
		{",", "card_id", "10.0.0.0", "", `"10.0.0.0"`},
		{",", "card_id", "0042.0", "", `"0042.0"`},
		{",", "card_id", "1e10", "", `"1e10"`},
		{",", "card_id", `="0042"`, "", `"0042"`},
		{",", "card_id", `="4021.0"`, "--verbatim card_id", `"=\"4021.0\""`},
		{",", "card_id", `"NULL"`, "--verbatim card_id", `"NULL"`},
		{",", "country", "250.0", "--numeric country", `"250"`},
		{",", "country", "NA", "--verbatim country --null-values NA", `"NA"`},
		{",", "country", "NA", "--null-values NA", ""},
		{",", "country", `"#N/A"`, "--null-values None,#N/A", ""},
		{",", "amount", "NaN", "--null-values NaN", ""},
		{",", "amount", `"1,23,456"`, "--decimal-point", "123456"},
		{";", "amount", "12.000", "--decimal-comma", "12000"},
		{";", "amount", "12.000", "--decimal-point", "12"},
		{",", "price", "19.99", "", "19.99"},
		{",", "price", `"1,234.50"`, "--decimal-point", "1234.5"},
		{";", "price", "-1.234,5", "--decimal-comma", "-1234.5"},
		{";", "price", "1\u202f234,56", "--decimal-comma", "1234.56"},
		{";", "rate", "1,5E-3", "--decimal-comma", "0.0015"},
		{",", "rate", "1.234", "", "1.234"},
		{",", "fraud", "t", "", "true"},
		{",", "fraud", "Yes", "", "true"},
		{",", "fraud", "N", "", "false"},
		{",", "fraud", "FALSE", "", "false"},
	} {
		want := `{"id":"e","time":"2027-01-04T22:00:00Z"`
		if c.field != "card_id" {
			want += `,"card_id":"c"`
		}
		if c.want != "" {
			want += fmt.Sprintf(",%q:%s", c.field, c.want)
		}
		loadCell(t, c.separator, c.field, c.text, c.args).lacking("amount").want(t, want+"}")
	}
}

func TestADoubtfulValueIsRefusedWithTheFlagThatSettlesIt(t *testing.T) {
	for _, c := range []struct{ separator, field, text, args, want string }{
		{",", "country", "NA", "", "--null-values NA; if it is a value, --verbatim country"},
		{",", "card_id", `\\N`, "", `--null-values '\\N'`},
		{",", "card_id", "nan", "", "--null-values nan"},
		{",", "card_id", `"#N/A"`, "", "--null-values '#N/A'"},
		{",", "amount", "None", "", "--null-values None"},
		{",", "country", "2.0", "", "--numeric country; if it is text, --verbatim country"},
		{";", "card_id", "4,00012E+15", "", "rounded"},
		{",", "card_id", "4E+15", "", "rounded"},
		{",", "card_id", "4.000123412341234E15", "", "rounded"},
		{",", "card_id", "1.2345678901234568e+18", "", "rounded"},
		{",", "card_id", "9007199254740992.0", "", "rounded"},
		{",", "card_id", "Caf\uFFFD", "", "--encoding"},
		{",", "amount", "12.99", "", "the type decimal"},
		{";", "price", "12,50", "", "give --decimal-comma"},
		{",", "price", `"1,234.50"`, "", "give --decimal-point"},
		{",", "price", `"1,234"`, "", "--decimal-comma (1.234,50) or --decimal-point"},
		{";", "rate", "1.234", "", "thousands point or decimals"},
		{";", "price", "12.50", "--decimal-comma", "separates no thousands"},
		{";", "price", "12,50", "--decimal-point", "can't be taken"},
		{",", "price", "$5", "", "no unit or brackets"},
		{",", "card_id", strings.Repeat("k", 1025), "", "the limit is 1024"},
		{",", "fraud", "maybe", "", "can't be taken as a bool"},
	} {
		loadCell(t, c.separator, c.field, c.text, c.args).wantRefusal(t, c.field+": ", c.want)
	}
}

func TestQuotesDoNotSayWhetherNAIsMissing(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for _, cell := range []string{`"NA"`, "NA", `"NULL"`, `"null"`, `"\N"`} {
		text := `"id","time","card_id","country"` + "\n" + `"e",1799100000000,"c",` + cell
		value := strings.Trim(cell, `"`)
		loadFor(t, s, text, Mapping{}).wantRefusal(t, "--null-values", "--verbatim country")
		loadFor(t, s, text, Mapping{Verbatim: []string{"country"}}).lacking("amount").want(t, eventOf("c", value))
		loadFor(t, s, text, Mapping{Null: []string{value}}).lacking("amount").want(t, `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c"}`)
	}
	const bare = "id,time,card_id,country\ne,1799100000000,c,NULL"
	loadFor(t, s, bare, flags(t, "--verbatim", "country")).wantRefusal(t, "--null-values NULL")
	loadFor(t, s, bare, flags(t, "--verbatim", "country", "--null-values", "NULL")).lacking("amount").want(t, `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c"}`)
}

func TestDynamoDBsNullIsNoValue(t *testing.T) {
	const item = `{"id":"e","time":1799100000000,"card_id":"c","Item":{"device":{"NULL":true}}}`
	const event = `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c"}`
	load(t, item, Mapping{}).lacking(typeAndKeys).want(t, event)
	load(t, item, flags(t, "--rename", "Item.device.NULL=device_id")).lacking(typeAndKeys).want(t, event)
}

func TestAnEscapeIsUndoneOrRefused(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	read := func(separator, cell string, args ...string) outcome {
		return loadFor(t, s, strings.ReplaceAll("id,time,card_id,country\ne,1799100000000,c,", ",", separator)+cell, flags(t, args...)).lacking("amount")
	}
	read(",", "'-Nq3kZ_a").wantRefusal(t, "apostrophe", "--verbatim country")
	read(",", "'-Nq3kZ_a", "--verbatim", "country").want(t, eventOf("c", "'-Nq3kZ_a"))
	read(",", `CORP\till`).want(t, eventOf("c", `CORP\till`))
	read(",", `"a\"b"`).wantRefusal(t, "--backslash-escapes")
	read("\t", `a\tb`, "--backslash-escapes").wantRefusal(t, "may start an escape")
	for _, separator := range []string{",", ";", "|"} {
		read(separator, `CORP\\till`).wantRefusal(t, "outside quotes", "--verbatim country")
		read(separator, `CORP\\till`, "--backslash-escapes").wantRefusal(t, "outside quotes", "--verbatim country")
		read(separator, `CORP\\till`, "--backslash-escapes", "--verbatim", "country").want(t, eventOf("c", `CORP\\till`))
		read(separator, `CORP\till`, "--backslash-escapes").want(t, eventOf("c", `CORP\till`))
	}
	for separator, cell := range map[string]string{",": `"CORP\\till"`, "\t": `CORP\\till`} {
		read(separator, cell).wantRefusal(t, "--backslash-escapes", "--verbatim country")
		read(separator, cell, "--backslash-escapes").want(t, eventOf("c", `CORP\till`))
		read(separator, cell, "--verbatim", "country").want(t, eventOf("c", `CORP\\till`))
	}
}

func TestAnOverlongStringIsKeptWholeInEveryFormat(t *testing.T) {
	s, long := parseSchema(t, []byte(shopSchema)), strings.Repeat("x", 20_000)
	for _, file := range []string{
		"id,time,card_id,country\ne,1799100000000,c," + long,
		`{"id":"e","time":1799100000000,"card_id":"c","country":"` + long + `"}`,
		parquetOf(t, "c", long),
	} {
		o := loadFor(t, s, file, Mapping{})
		if !slices.Equal(o.events, []string{eventOf("c", long)}) || !strings.Contains(fmt.Sprint(o.notes), "country has over 1024 bytes") {
			t.Errorf("got %.100s, bad rows %q, notes %q, error %v", o.events, o.bad, o.notes, o.err)
		}
	}
	loadFor(t, s, parquetOf(t, long, "TR"), Mapping{}).wantRefusal(t, "card_id") // no entity is left
}

func TestJSONValuesMeanWhatTheyDoLive(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	loadFor(t, s, `{"id":1.0,"time":1799100000000,"card_id":"4021.0","country":"NA","amount":null,"rate":1.234,"fraud":"t"}`, flags(t, "--decimal-comma", "--verbatim", "card_id")).
		want(t, `{"id":"1","time":"2027-01-04T22:00:00Z","card_id":"4021.0","country":"NA","rate":1.234,"fraud":true}`)
	loadFor(t, s, `{"id":1,"time":1799100000000,"card_id":1.2345678901234568e+18}`, Mapping{}).wantRefusal(t, "rounded")
}

func TestABareNaNIsBadUntilItIsListedAsNull(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	const record = `{"id":"e","time":1799100000000,"card_id":"c",%q:NaN}`
	const without = `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c"}`
	for _, field := range []string{"amount", "rate", "country", "fraud"} {
		loadFor(t, s, fmt.Sprintf(record, field), Mapping{}).wantRefusal(t, "--null-values NaN")
		loadFor(t, s, fmt.Sprintf(record, field), flags(t, "--null-values", "NaN")).lacking("amount").want(t, without)
	}
	loadFor(t, s, fmt.Sprintf(record, "__op"), flags(t, "--null-values", "NaN")).lacking("amount").want(t, without)
	loadFor(t, s, fmt.Sprintf(record, "unused"), flags(t, "--absent", "amount,country")).want(t, without)
}

func FuzzTheShortWayChangesNoValue(f *testing.F) {
	for _, text := range []string{"c1", "NA", "4021.0", "4E+15", `="1"`, "'1", "\t1", "1,0", "caf\xe9", " a "} {
		f.Add(text)
	}
	p, err := newPlan(parseSchema(f, []byte(shopSchema)), &Mapping{}, newEffects(&Mapping{}))
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, in := range []input{{Value: api.StringValue(text), origin: csvCell}, {Value: api.StringValue(text), origin: typed}} {
			if value, err := newBuilder(p).value(&p.slots[0], &in); p.slots[0].takesAsIs(&in) && (err != nil || value != in.Value) {
				t.Errorf("%q becomes %q, error %v", text, value, err)
			}
		}
	})
}

func TestAnRFileHasNamibiaAndAMissingValue(t *testing.T) {
	const file = `"id","time","card_id","country"` + "\n" + `"e",1799100000000,"c1","NA"` + "\n" + `"e",1799100000000,"c2",NA` + "\n"
	s := parseSchema(t, []byte(shopSchema))
	loadFor(t, s, file, Mapping{}).wantRefusal(t, "--null-values NA --quoted-text")
	loadFor(t, s, file, flags(t, "--null-values", "NA", "--quoted-text")).lacking("amount").
		want(t, eventOf("c1", "NA"), `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c2"}`)
}

// PostgreSQL and MySQL write text between tabs as it is, quotes included.
func TestAQuoteThatMayBeTextBetweenTabsIsRefused(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	const header, row = "id\ttime\tcard_id\tcountry\n", "e\t1799100000000\tc\t"
	read := func(text string, args ...string) outcome {
		return loadFor(t, s, text, flags(t, append(args, "--absent", "amount")...))
	}
	for _, args := range [][]string{nil, {"--backslash-escapes"}} {
		o := read(header+row+"\"cut off\n"+row+"TR\n"+row+"27\"\n", args...)
		if len(o.events) != 2 || len(o.bad) != 1 || !strings.Contains(fmt.Sprint(o.bad), "JSON") {
			t.Errorf("with %q, three rows gave %+v, want two events and a bad row that names its cure", args, o)
		}
		read(header+row+"\"two\nlines\"\n", args...).want(t, `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c","country":"two\nlines"}`)
		read(`"id"`+header[2:]+row+`"TR"`, args...).want(t, eventOf("c", "TR"))
	}
	read(header+row+`"TR"`).want(t, eventOf("c", "TR"))
	read(header+row+`"TR"`, "--backslash-escapes").wantRefusal(t, "part of the value", "header")
	read(header+row+`"T\"R"`, "--backslash-escapes").want(t, eventOf("c", `T"R`))
}

// So do Redshift's UNLOAD and SQLite between bars.
func TestAQuoteThatMayBeTextBetweenBarsIsRefused(t *testing.T) {
	const header, row = "id|time|card_id|country\n", "e|1799100000000|c|"
	s, mapping := parseSchema(t, []byte(shopSchema)), flags(t, "--absent", "amount")
	if o := loadFor(t, s, header+row+"\"cut off\n"+row+"TR\n"+row+"27\"\n", mapping); len(o.events) != 2 || len(o.bad) != 1 {
		t.Errorf("three rows gave %+v, want two events and a bad row", o)
	}
	loadFor(t, s, header+row+"\"two|\nlines\"\n", mapping).want(t, `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c","country":"two|\nlines"}`)
}
