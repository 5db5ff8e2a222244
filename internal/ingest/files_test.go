package ingest

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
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
	options := map[string]Mapping{
		"local times": {TimeZone: "Europe/Paris"},
		"other names": {Rename: map[string]string{"event": "id", "at": "time"}},
	}
	for name, text := range map[string]string{
		"CRLF":             replaced("\n", "\r\n"),
		"CR":               replaced("\n", "\r"),
		"byte-order mark":  "\uFEFF" + clean,
		"UTF-16":           utf16,
		"gzip":             gzipped(clean),
		"no last newline":  strings.TrimSpace(clean),
		"blank rows":       replaced("\ne2", "\n\n  \n,,,,,\ne2"),
		"semicolons":       "sep=;\n" + replaced(",", ";"),
		"tabs":             replaced(",", "\t"),
		"padding":          replaced(",", " , "),
		"title":            "Payments, January\n\n" + clean,
		"worded header":    replaced("id,time", "ID,Time", "card_id", "Card ID"),
		"trailing comma":   replaced("\n", ",\n"),
		"joined with cat":  replaced("\ne2", "\n\uFEFFid,time,type,amount,card_id,merchant_id\ne2"),
		"NULL":             replaced(",,c2,", `,NULL,c2,\N`),
		"whole decimals":   replaced("1299", "1299.00"),
		"PostgreSQL times": replaced("T10", " 11", "Z,", "+01,"),
		"BigQuery times":   replaced("T10", " 10", "Z,", " UTC,"),
		"local times":      replaced("T10", " 11", "Z,", ","),
		"other names":      replaced("id,time", "event,at"),
		"JSON Lines": `{"id":"e1","time":1799143200250,"type":"payment","amount":"1299","card_id":"007","merchant_id":"Caf\u00e9 Nord"}

{"id":"e2","time":"2027-01-05T11:01:00+01:00","type":"login","amount":null,"card_id":"c2","extra":[1]}` + "\r\n" +
			`{"id":"e3","time":"2027-01-05T10:02:00Z","type":"payment","amount":-5.0,"card_id":"c3","merchant_id":"say \"m\""}`,
	} {
		if o := load(t, text, options[name]); o.err != nil || len(o.bad) > 0 || !slices.Equal(o.events, reference.events) {
			t.Errorf("%s: got %q, bad rows %q, error %v", name, o.events, o.bad, o.err)
		}
	}
}

func TestABadRowNamesItsCauseAndSparesTheOthers(t *testing.T) {
	for row, cause := range map[string]string{
		"x,1799100000000,payment,1,299,c1":      "row has 6",
		"x,1799100000000,payment":               "row has 3",
		`x,1799100000000,"payment,5,c1`:         "quote",
		`x,1799100000000,"pay"ment,5,c1`:        "stray quote",
		"x,1799100000000,payment,12.5,c1":       "amount",
		"x,1799100000000,payment,12.000,c1":     "thousands",
		"x,1799100000000,payment,5,4.11111E+15": "spreadsheet",
		"x,1.7991E+12,payment,5,c1":             "spreadsheet",
		"x,1799100000,payment,5,c1":             "Unix seconds",
		"x,01/02/2027 10:00,payment,5,c1":       "RFC 3339",
		"x,2026-10-25 02:30:00,payment,5,c1":    "clocks changed",
		"x,2026-03-29 02:30:00,payment,5,c1":    "clocks changed",
		",1799100000000,payment,5,c1":           "id: is missing",
		"x,1799100000000,payment,5,":            "no entity's key",
		"x,1799100000000,payment,5,caf\xe9":     "UTF-8",
	} {
		o := load(t, file(payments(0, 2), []string{row + "\n", `e2,1799100000002,"payment",2,"c2"` + "\n"}, payments(3, 5)), Mapping{TimeZone: "Europe/Paris"})
		if o.err != nil || len(o.events) != 5 || len(o.bad) != 1 || !strings.HasPrefix(o.bad[0], "line 4: ") || !strings.Contains(o.bad[0], cause) {
			t.Errorf("%s: saved %d, bad rows %q, error %v; want %q on line 4", row, len(o.events), o.bad, o.err, cause)
		}
	}
}

func TestAFileInAnotherFormIsRefusedWhole(t *testing.T) {
	for text, cause := range map[string]string{
		"[\n {\"id\": 1}\n]":                               "JSON array",
		`{"events": [{"id": 1}]}`:                          "request body",
		"{\n  \"id\": 1\n}":                                "several lines",
		"PK\x03\x04":                                       "spreadsheet",
		"event,when\n1,2\n":                                "--rename",
		"id,time,card_id,card_id\n":                        "both mean",
		gzipped(file(payments(0, 900)))[:2000]:             "cut short",
		header + strings.Repeat("x", 2*maxLineBytes+1<<20): "longer than",
	} {
		if o := load(t, text, Mapping{}); o.err == nil || !strings.Contains(o.err.Error(), cause) {
			t.Errorf("%.30q: got error %v, want %q", text, o.err, cause)
		}
	}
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
		cells, _, err := dialect{',', "\n", 3}.split(text.String(), nil)
		if err != nil || !slices.EqualFunc(cells, want, func(got cell, want string) bool {
			return got.text == want || (!got.quoted && got.text == trimPadding(want))
		}) {
			t.Errorf("%q gave %+v, error %v", text.String(), cells, err)
		}
	})
}
