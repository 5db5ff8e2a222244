package ingest

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/proof/slowtest"
)

const clean = `id,time,type,amount,card_id,merchant_id
e1,2027-01-05T10:00:00.250Z,payment,1299,007,Café Nord
e2,2027-01-05T10:01:00Z,login,,c2,
e3,2027-01-05T10:02:00Z,payment,-5,c3,"say ""m"""
`

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return out.String()
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	reference := load(t, clean, Mapping{})
	if want := `{"id":"e1","time":"2027-01-05T10:00:00.25Z","type":"payment","amount":1299,"card_id":"007","merchant_id":"Café Nord"}`; len(reference.events) != 3 || reference.events[0] != want {
		t.Fatalf("got %q, want three events, and first %s", reference.events, want)
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	replaced := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	packer, _ := zstd.NewWriter(nil)
	options := map[string]Mapping{
		"Windows-1252":     {Encoding: "windows-1252"},
		"UTF-16, unmarked": {Encoding: "utf-16le"},
		"Spark, declared":  {BackslashEscapes: true},
		"JSON Lines":       {Nullable: []string{"amount", "outcome", "device_id", "account_id"}}, // beside an undeclared value
		"local times":      {TimeZone: "Europe/Paris"},
		"other names":      {Rename: map[string]string{"event": "id", "at": "time"}},
	}
	for name, text := range map[string]string{
		"CRLF":               replaced("\n", "\r\n"),
		"CR":                 replaced("\n", "\r"),
		"byte-order mark":    "\uFEFF" + clean,
		"UTF-16":             utf16,
		"gzip":               gzipped(clean),
		"no last newline":    strings.TrimSpace(clean),
		"blank rows":         replaced("\ne2", "\n\n  \n,,,,,\ne2"),
		"semicolons":         "sep=;\n" + replaced(",", ";"),
		"tabs":               replaced(",", "\t"),
		"padding":            replaced(",", " , "),
		"title":              "Payments, January\n\n" + clean,
		"worded header":      replaced("id,time", "ID,Time", "card_id", "Card ID"),
		"trailing comma":     replaced("\n", ",\n"),
		"joined with cat":    replaced("\ne2", "\n\uFEFFid,time,type,amount,card_id,merchant_id\ne2"),
		"NULL":               replaced(",,c2,", `,NULL,c2,\N`),
		"whole decimals":     replaced("1299", "1299.00"),
		"PostgreSQL times":   replaced("T10", " 11", "Z,", "+01,"),
		"BigQuery times":     replaced("T10", " 10", "Z,", " UTC,"),
		"local times":        replaced("T10", " 11", "Z,", ","),
		"other names":        replaced("id,time", "event,at"),
		"zstd":               string(packer.EncodeAll([]byte(clean), nil)),
		"Windows-1252":       replaced("é", "\xe9"),
		"UTF-16, unmarked":   utf16[2:],
		"Spark, declared":    replaced(`""m""`, `\"m\"`),
		"guarded zeros":      replaced("007", `="007"`),
		"guarded and quoted": replaced("007", `"=""007"""`),
		"guarded by a tab":   replaced("007", "\"\t007\""),
		"apostrophe":         replaced("007", "'007"),
		"minus sign":         replaced("-5", "\u22125"),
		"index column":       replaced("id,time", ",id,time", "\ne", "\n7,e"),
		"pzstd":              "\x50\x2a\x4d\x18\x04\x00\x00\x00size" + string(packer.EncodeAll([]byte(clean), nil)),
		"JSON array":         "[" + strings.Join(reference.events, ",") + "]",
		"pretty array":       "[\r\n" + strings.ReplaceAll(strings.Join(reference.events, ","), `,"`, ",\r\n  \"") + "\r\n]\r\n",
		"pretty objects":     strings.ReplaceAll(strings.Join(reference.events, "\n"), `{"`, "{\n  \""),
		"request body":       `{"events": [` + strings.Join(reference.events, ", ") + "] }",
		"timeout last":       `{"events": [` + strings.Join(reference.events, ", ") + `], "timeout_ms": 500 }`,
		"timeout null":       `{"events": [` + strings.Join(reference.events, ", ") + `], "timeout_ms": null}`,
		"timeout as a float": `{"timeout_ms": 500.0, "events": [` + strings.Join(reference.events, ", ") + "]}",
		"timeout as text":    `{"events": [` + strings.Join(reference.events, ", ") + `], "timeout_ms": "500"}`,
		"timeout first":      `{"timeout_ms": 500, "events": [` + strings.Join(reference.events, ", ") + "]}",
		"JSON names":         strings.NewReplacer("card_id", "cardId", "amount", "Amount", `"id"`, `"_id"`).Replace(strings.Join(reference.events, "\n")),
		"JSON Lines": `{"id":"e1","time":1799143200250,"type":"payment","amount":"1299","card_id":"007","merchant_id":"Caf\u00e9 Nord"}

{"id":"e2","time":"2027-01-05T11:01:00+01:00","type":"login","amount":null,"card_id":"c2","outcome":null,"device_id":null,"account_id":null,"extra":[1]}` + "\r\n" +
			`{"id":"e3","time":"2027-01-05T10:02:00Z","type":"payment","amount":-5.0,"card_id":"c3","merchant_id":"say \"m\""}`,
	} {
		if o := load(t, text, options[name]).lacking("outcome,device_id,account_id"); o.err != nil || len(o.bad) > 0 || !slices.Equal(o.events, reference.events) {
			t.Errorf("%s: got %q, bad rows %q, error %v", name, o.events, o.bad, o.err)
		}
	}
}

func TestABadRowNamesItsCauseAndSparesTheOthers(t *testing.T) {
	for row, cause := range map[string]string{
		"x,1799100000000,payment,1,299,c1":       "row has 6",
		"x,1799100000000,payment":                "row has 3",
		`x,1799100000000,"payment,5,c1`:          "quote",
		`x,1799100000000,"pay"ment,5,c1`:         "stray quote",
		"x,1799100000000,payment,12.5,c1":        "amount",
		"x,1799100000000,payment,12.000,c1":      "thousands",
		"x,1799100000000,payment,5,4.11111E+15":  "spreadsheet",
		"x,1.7991E+12,payment,5,c1":              "spreadsheet",
		"x,1799100000000,payment,5,-1.00123E+12": "spreadsheet",
		"x,1799100000,payment,5,c1":              "Unix seconds",
		"x,01/02/2027 10:00,payment,5,c1":        "--time-format '%m/%d/%Y %H:%M' or --time-format '%d/%m/%Y %H:%M'",
		"x,2026-10-25 02:30:00,payment,5,c1":     "clocks changed",
		"x,2026-03-29 02:30:00,payment,5,c1":     "clocks changed",
		",1799100000000,payment,5,c1":            "id: is missing",
		"x,1799100000000,payment,5,":             "no entity's key",
		"x,1799100000000,payment,5,caf\xe9":      "--encoding",
	} {
		o := load(t, csvFile(payments(0, 2), []string{row + "\n", `e2,2027-01-04 23:00:00,"payment",2,"c2"` + "\n"}, payments(3, 5)), Mapping{TimeZone: "Europe/Paris"}).lacking(paymentDetails)
		if o.err != nil || len(o.events) != 5 || len(o.bad) != 1 || !strings.HasPrefix(o.bad[0], "line 4: ") || !strings.Contains(o.bad[0], cause) {
			t.Errorf("%s: saved %d, bad rows %q, error %v; want %q on line 4", row, len(o.events), o.bad, o.err, cause)
		}
	}
}

func TestAFileInAnotherFormIsRefusedWhole(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for text, cause := range map[string]string{
		`[{"id": 1}, {"id": 2}`:                               "cut short",
		`{"events": [{"id": 1}]`:                              "cut short",
		`{"events": [{"id": 1}], "timeout_ms": 5`:             "cut short",
		"ORC\n\x06\x12\x04\x08":                               "this is an ORC file",
		"<?xml version=\"1.0\"?>":                             "this is XML",
		"\x89PNG\r\n\x1a\n\x00\x00":                           "binary file",
		"PAR1 and no more":                                    "cut short",
		"i\x00d\x00":                                          "--encoding utf-16le",
		"time,card_id\n1,2\n":                                 `no "id" column`,
		"id,created,card_id\n1,2,3\n":                         `no "time" column`,
		"words, and more words\n":                             "--rename",
		`{"uuid":"e","time":1799100000000}`:                   `no "id" column (unused are "uuid")`,
		"one word\n":                                          "found neither",
		header + payment(1) + "id,time,type,card_id,amount\n": "line 3 is a header with other columns",
		"PK\x03\x04":                                          "spreadsheet",
		"events.csv" + strings.Repeat("\x00", 247) + "ustar":  "tar archive",
		"BZh91AY&SY;\x00;":                                    "bzip2",
		"e1,1799100000000,c1\n":                               "needs a header line",
		`{"Records": [{"id": "e1", "time": 1799100000000}]}`:  "in an array inside it",
		"event,when\n1,2\n":                                   "--rename",
		"id,time,card_id,card_id\n":                           "both mean",
		gzipped(csvFile(payments(0, 900)))[:2000]:             "cut short",
		header + strings.Repeat("x", 2*maxRecordBytes+1<<20):  "longer than",
	} {
		if o := load(t, text, Mapping{}); o.err == nil || !strings.Contains(o.err.Error(), cause) {
			t.Errorf("%.30q: got error %v, want %q", text, o.err, cause)
		}
	}
}

func TestObjectsWithNoLineBreaks(t *testing.T) {
	events := []string{`{"id":"e}{1","time":"2027-01-04T22:00:00Z","card_id":"c1"}`, `{"id":"e2","time":"2027-01-04T22:00:00Z","card_id":"c1"}`}
	load(t, strings.Join(events, ""), Mapping{}).lacking(typeAndKeys).want(t, events...)
}

func TestOdditiesAreNoted(t *testing.T) {
	o := load(t, "id,time,type,card_id,colour\ne1,1799100000000,Payment,c1,red\n", Mapping{})
	for _, want := range []string{`ignored: "colour"`, "no column for: outcome"} {
		if !strings.Contains(strings.Join(o.notes, "\n"), want) {
			t.Errorf("the notes %q lack %q", o.notes, want)
		}
	}
}

func TestLineBreaksInsideQuotesAcrossBlocks(t *testing.T) {
	const rows = 40_000
	var text strings.Builder
	text.WriteString(header)
	for i := range rows {
		fmt.Fprintf(&text, "e%d,1799100000000,\"a\n\n\n\n\n\n\nb\",5,c1\n", i)
	}
	o := load(t, text.String()+spoiled(0), Mapping{})
	if len(o.events) != rows || len(o.bad) != 1 {
		t.Fatalf("got %d events, bad rows %.3q, error %v", len(o.events), o.bad, o.err)
	}
	if want := fmt.Sprintf("line %d:", 8*rows+2); !strings.HasPrefix(o.bad[0], want) {
		t.Errorf("got %q, want %q", o.bad[0], want)
	}
}

func FuzzSplitReadsWhatEncodingCSVWrites(f *testing.F) {
	f.Add("a", "b,\"c\"", "d\ne")
	f.Fuzz(func(t *testing.T, a, b, c string) {
		want := []string{a, b, c}
		var text strings.Builder
		if err := csv.NewWriter(&text).WriteAll([][]string{want, {`"`, "next", "row"}}); err != nil || text.Len() > maxQuotedBytes {
			t.Skip()
		}
		cells, _, err := dialect{separator: ',', newline: "\n", width: 3}.split(text.String(), nil)
		if err != nil || !slices.EqualFunc(cells, want, func(got cell, want string) bool {
			return got.text == want || (!got.quoted && got.text == trimPadding(want))
		}) {
			t.Errorf("%q gave %+v, error %v", text.String(), cells, err)
		}
	})
}

func TestArraysAcrossBlocks(t *testing.T) {
	const rows = 20_000
	var text strings.Builder
	text.WriteString("[\n")
	for i := range rows {
		fmt.Fprintf(&text, "{\"id\": %d,\n \"time\": 1799100000000, \"card_id\": \"}\\\"{\", \"x\": {\"y\": [{}]}},\n", i)
	}
	o := load(t, text.String()+"7]", Mapping{Ignore: []string{"x.y"}}).lacking(typeAndKeys)
	want := fmt.Sprintf("line %d: an event must be a JSON object", 2*rows+2)
	if o.err != nil || len(o.events) != rows || !slices.Equal(o.bad, []string{want}) {
		t.Errorf("got %d events, bad rows %.3q, error %v", len(o.events), o.bad, o.err)
	}
}

func TestRejectedRowsReadAgainUnderTheHeader(t *testing.T) {
	for text, m := range map[string]Mapping{
		"Title\nid;time;amount;card_id\ne1;1799100000000;$5;Caf\xe9\n":                            {Encoding: "windows-1252"},
		"[{\"id\": \"e1\",\n\"time\": 1799100000000, \"amount\": \"$5\", \"card_id\": \"Café\"}]": {},
		parquetFile(t, struct {
			ID     string `parquet:"id"`
			Time   int64  `parquet:"time,timestamp(microsecond)"`
			Amount string `parquet:"amount"`
			Card   string `parquet:"card_id"`
		}{"e1", 1799100000000000, "$5", "Café"}): {},
	} {
		corrected := load(t, strings.ReplaceAll(load(t, text, m).rejects, "$", ""), m).lacking(typeAndKeys)
		corrected.want(t, `{"id":"e1","time":"2027-01-04T22:00:00Z","amount":5,"card_id":"Café"}`)
	}
}

// FuzzAnyFile checks that no file gives an invalid event, or other rows the second time.
func FuzzAnyFile(f *testing.F) {
	f.Add(clean, false)
	f.Add("time;ID;card id\r1799100000000;\"a\rb\\\"\";c\r", true)
	f.Add(`{"id":"e","time":"2027/01/05 1:00 PM GMT+1","card":{"id":7}}`+"\n{", false)
	f.Add(`[{"time":1799100000000,"card_id":"\"}"}]`, true)
	s := parseSchema(f, examples.Tallowmere)
	f.Fuzz(func(t *testing.T, text string, makeIDs bool) {
		m := Mapping{MakeIDs: makeIDs, TimeZone: "Europe/Paris"}
		first, second := loadFor(t, s, text, m), loadFor(t, s, text, m)
		first.reload, second.reload = nil, nil // functions are never equal
		if (first.err == nil || first.isLack()) && !reflect.DeepEqual(first, second) {
			t.Errorf("first %+v, then %+v", first, second)
		}
		for _, event := range first.events {
			if !json.Valid([]byte(event)) {
				t.Errorf("an event is invalid: %s", event)
			}
		}
	})
}

func TestRowsAboveAHeaderAreNoTitles(t *testing.T) {
	load(t, "Payments,,,,\n"+payment(1)+csvFile(payments(2, 10)), Mapping{}).wantRefusal(t, "line 2", "above the header")
	load(t, "e1,1799100000000,,,c1\n"+csvFile(payments(2, 10)), Mapping{}).wantRefusal(t, "line 1", "above the header")
}

func TestRejectedRowsKeepTheirFoldersValues(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	type row struct {
		ID     string `parquet:"id"`
		Time   int64  `parquet:"time"`
		Card   string `parquet:"card_id"`
		Amount string `parquet:"amount"`
	}
	for _, file := range []string{
		"id,time,card_id,amount\ne,1799100000000,c,$9\n",
		"id;time;card_id;country;amount\ne;1799100000000;c;;$9\n",
		`{"id":"e","time":1799100000000,"card_id":"c","country":null,"amount":"$9"}`,
		parquetOfRows(t, row{"e", 1799100000000, "c", "$9"}),
	} {
		rejects := loadNamed(t, s, "country=TR/part-0", file, Mapping{}).rejects
		loadFor(t, s, strings.ReplaceAll(rejects, "$", ""), Mapping{}).
			want(t, `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c","country":"TR","amount":9}`)
	}
}
