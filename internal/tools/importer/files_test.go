package importer

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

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
	reference := newFakeCluster(t)
	reference.load(clean, Options{}).want(t, Summary{Saved: 3})
	if want := `1799143200250 ["e1" "payment" "" "1299" "007" "" "" "Café Nord"]`; reference.rows[0] != want {
		t.Fatalf("the first row is %s, want %s", reference.rows[0], want)
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	replaced := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	paris, _ := time.LoadLocation("Europe/Paris")
	options := map[string]Options{
		"local times": {TimeZone: paris},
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
		c := newFakeCluster(t)
		if o := c.load(text, options[name]); o.err != nil || o.Bad > 0 || !slices.Equal(c.rows, reference.rows) {
			t.Errorf("%s: got %q, bad rows %q, error %v", name, c.rows, o.bad, o.err)
		}
	}
}

func TestABadRowNamesItsCauseAndSparesTheOthers(t *testing.T) {
	paris, _ := time.LoadLocation("Europe/Paris")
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
		"x,2031-01-01T00:00:00Z,payment,5,c1":   "future",
		",1799100000000,payment,5,c1":           "id: is missing",
		"x,1799100000000,payment,5,":            "no entity's key",
		"x,1799100000000,payment,5,caf\xe9":     "UTF-8",
		"e0,1799100000000,payment,77,c0":        "other values",
	} {
		c := newFakeCluster(t)
		o := c.load(file(payments(0, 2), []string{row + "\n", `e2,1799100000002,"payment",2,"c2"` + "\n"}, payments(3, 5)), Options{TimeZone: paris})
		if o.err != nil || o.Saved != 5 || len(o.bad) != 1 || !strings.HasPrefix(o.bad[0], "line 4: ") || !strings.Contains(o.bad[0], cause) {
			t.Errorf("%s: saved %d, bad rows %q, error %v; want %q on line 4", row, o.Saved, o.bad, o.err, cause)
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
		c := newFakeCluster(t)
		if o := c.load(text, Options{}); o.err == nil || !strings.Contains(o.err.Error(), cause) {
			t.Errorf("%.30q: got error %v, want %q", text, o.err, cause)
		}
		c.wantOnce(0)
	}
}

func TestOdditiesAreNoted(t *testing.T) {
	o := newFakeCluster(t).load("id,time,type,card_id,colour\ne1,1799100000000,Payment,c1,red\n", Options{})
	for _, want := range []string{`ignored: "colour"`, "no column for: outcome", `line 2: type is "Payment"`} {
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
	o := newFakeCluster(t).load(text.String()+spoiled(0), Options{})
	o.want(t, Summary{Saved: rows, Bad: 1})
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

func FuzzAnyFileImportsOnce(f *testing.F) {
	f.Add(clean)
	f.Add("time;ID;card id\r1799100000000;\"a\rb\";c\r")
	f.Add(`{"id":"e","time":1799100000000,"card_id":7}` + "\n{")
	f.Fuzz(func(t *testing.T, text string) {
		c := newFakeCluster(t)
		first, second := c.load(text, Options{}), c.loadNow(text, Options{})
		if second.Saved != 0 || second.Earlier != first.Saved || second.Bad != first.Bad {
			t.Errorf("first %+v, then %+v", first, second)
		}
	})
}
