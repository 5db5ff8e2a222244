package ingest

import (
	"fmt"
	"strings"
	"testing"
)

func TestAColumnThatComesBesideAFieldIsNoNewNameOfIt(t *testing.T) {
	const header, start = "id,time,card,type,status,amount,other\n", "e,1799100000000,c,payment,ok,"
	s := parseSchema(t, []byte(lacksSchema))
	for name, c := range map[string]struct {
		beside      [2]string // the amount and the other column in a second row
		isAmbiguous bool
	}{
		"another value":      {[2]string{"5", "EUR"}, false},
		"never beside it":    {[2]string{"5", ""}, true},
		"a default of 0":     {[2]string{"5", "0.00"}, true},
		"a default of 1":     {[2]string{"5", "1"}, true},
		"a copy":             {[2]string{"5", "5"}, true},
		"a copy in cents":    {[2]string{"12", "1200"}, true},
		"a copy with a sign": {[2]string{"1299", "USD 12.99"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := flags(t, "--absent", "note")
			rows := [][2]string{{"", "7"}, c.beside} // the null comes first
			var table, lines []string
			sample, err := NewSample(s, &m)
			if err != nil {
				t.Fatal(err)
			}
			for _, row := range rows {
				line := expand(fmt.Sprintf(`{PAYMENT,"amount":%q,"other":%q}`, row[0], row[1]))
				table, lines = append(table, start+row[0]+","+row[1]+"\n"), append(lines, line+"\n")
				sample.Add(Record{JSON: []byte(line)})
			}
			files := NewFiles(s, &m)
			for _, row := range table {
				if o := loadNext(t, files, "part", header+row); o.err != nil {
					t.Fatal(o.err)
				}
			}
			_, inParts := files.Check()
			for form, err := range map[string]error{
				"CSV":          loadFor(t, s, header+strings.Join(table, ""), m).err,
				"CSV in parts": inParts,
				"JSON":         loadFor(t, s, strings.Repeat(lines[0], 20_000)+lines[1], m).err,
				"a new stream": sample.Check(),
			} {
				if (err != nil) != c.isAmbiguous || err != nil && !strings.Contains(err.Error(), `"other"`) {
					t.Errorf("%s: got %v", form, err)
				}
			}
		})
	}
}

func TestAColumnOfZerosAndOnesIsNoNewNameOfANumber(t *testing.T) {
	const start = "e,1799100000000,c,payment,ok,"
	file := "id,time,card,type,status,amount,is_fraud,fee\n" + start + "5,0,30\n" + start + ",1,0\n"
	if err := loadFor(t, parseSchema(t, []byte(lacksSchema)), file, flags(t, "--absent", "note")).err; err != nil {
		t.Error(err)
	}
}

// Each way in which a producer may move a field gives the very bytes of a healthy export, which must be read. So no rule can refuse one
// of them: see journal/bugs/a-value-moves-to-a-column-that-came-beside-it.md.
func TestAValueThatMovesToAColumnBesideItLooksLikeAHealthyExport(t *testing.T) {
	const header, payments = "id,time,card,ref,type,status,amount\n", 100
	row := func(n int, card, ref string) string {
		return fmt.Sprintf("e%d,1799100000000,%s,%s,payment,ok,5\n", n, card, ref)
	}
	// A producer writes each card with its token. Where it has been changed, it writes only the token.
	moving := func(n int, isChanged bool) string {
		if card := fmt.Sprint("c", n%10); !isChanged {
			return row(n, card, "r"+card)
		}
		return row(n, "", fmt.Sprint("rc", n%10))
	}
	// A shop writes each customer's reference, which nothing counts, and the card unless the customer pays in another way.
	healthy := func(n int, paysByTransfer bool) string {
		customer := struct{ card, reference string }{fmt.Sprint("c", n%10), fmt.Sprint("rc", n%10)}
		if paysByTransfer {
			customer.card = ""
		}
		return row(n, customer.card, customer.reference)
	}
	s := parseSchema(t, []byte(lacksSchema+"  all: {key: type, objects: {n: {counter: {}, keep: 1d, bucket: 1h}}}\n"))
	for name, isChosen := range map[string]func(n int) bool{
		"a switch, or an export that is sorted by the way of paying": func(n int) bool { return n >= payments/2 },
		"one changed server of three, or a third of transfers":       func(n int) bool { return n%3 == 0 },
		"a gradual rollout, or transfers that catch on":              func(n int) bool { return n*37%payments < n },
	} {
		moved, sound := header, header
		for n := range payments {
			moved, sound = moved+moving(n, isChosen(n)), sound+healthy(n, isChosen(n))
		}
		if err := loadFor(t, s, sound, flags(t, "--absent", "note")).err; err != nil || moved != sound {
			t.Errorf("%s: the healthy export gets %v, and equals the other: %v", name, err, moved == sound)
		}
	}
}

func TestAnUnsetProtobufBoolIsAmbiguousOnlyBesideWhatMayHaveReplacedIt(t *testing.T) {
	const message = proto3 + `message M { string id = 1; string time = 2; string card = 3; string type = 4; int64 amount = 6;
		bool status = 7 %s; string currency = 8; bool approved = 9; }`
	payment := "\x00" + nested(1, "e") + nested(2, "2027-01-05T09:00:00Z") + nested(3, "c") + nested(4, "payment") + "\x30\x02" + nested(8, "EUR")
	const status, approved = "\x38\x01", "\x48\x01"
	for _, c := range []struct {
		option, earlier, rest string
		isAmbiguous           bool
	}{
		{"", status, "", false},
		{"", "", "", true},
		{"", status, approved, true},
		{"[deprecated = true]", status, "", true},
	} {
		r := newFakeRegistry(t)
		r.addProtobuf("a-value", 1, fmt.Sprintf(message, c.option))
		decoder, err := NewDecoder(parseSchema(t, []byte(lacksSchema)), new(flags(t, "--absent", "note")))
		if err != nil {
			t.Fatal(err)
		}
		var lacks []Lack
		for _, rest := range []string{c.earlier, c.rest} {
			if _, err := decoder.DecodeRecord(r.read(r.connect("", ""), payment+rest), nil); err != nil {
				t.Fatal(err)
			}
			lacks = decoder.Lacks()
		}
		if (len(lacks) > 0) != c.isAmbiguous {
			t.Errorf("%+v: got %+v", c, lacks)
		}
	}
}
