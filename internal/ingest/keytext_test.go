package ingest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
)

// keyIn returns a file of each format that has a key as text.
func keyIn(t *testing.T, key string) map[string]string {
	return map[string]string{
		"CSV":     "id,time,card_id,country\ne,1799100000000,\"" + key + "\",x",
		"JSON":    eventOf(key, "x"),
		"Parquet": parquetOf(t, key, "x"),
	}
}

func TestAKeyWithZeroDecimalsHasOneReadingInEveryFormat(t *testing.T) {
	const others = "entities: {a: {key: country, objects: {%s}}}\n"
	for role, text := range map[string]string{
		"key":         "entities: {a: {key: card, objects: {n: {counter: {}, keep: 1d, bucket: 1h}}}}",
		"member":      fmt.Sprintf(others, "n: {distinct: {of: card}, keep: 1d, bucket: 1h}"),
		"group":       fmt.Sprintf(others, "n: {counter: {by: card}, keep: 1d, bucket: 1h}"),
		"check's key": fmt.Sprintf(others, "n: {counter: {}, keep: 1d, bucket: 1h}") + "checks: {c: {v: {ask: a.n, window: 1d, key: card}}}",
	} {
		s := parseSchema(t, []byte("fields: {card: string, country: string}\n"+text))
		for _, key := range []string{"4021.0", "4021.00", "4021.000", "4021,00", "4021.000000000"} {
			for format, file := range keyIn(t, key) {
				t.Run(role+" "+key+" "+format, func(t *testing.T) {
					read := func(args ...string) outcome {
						return loadFor(t, s, file, flags(t, append(args, "--rename", "card_id=card")...))
					}
					event := func(key string) string { return strings.Replace(eventOf(key, "x"), "card_id", "card", 1) }
					read().wantRefusal(t, "--numeric card", "--verbatim card")
					read("--numeric", "card").want(t, event("4021"))
					read("--verbatim", "card").want(t, event(key))
				})
			}
		}
	}
}

// Each of these was once saved as it is written, so it must not become another key without a flag.
func TestAnIDsNameSettlesNoFurtherSpelling(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct{ key, format string }{{"4021.000", "CSV"}, {"4021.0", "JSON"}, {"4021.00", "Parquet"}} {
		loadFor(t, s, keyIn(t, c.key)[c.format], Mapping{}).wantRefusal(t, "--numeric card_id")
	}
}

func TestThreeDigitsAfterAKeysSeparatorMayBeThousands(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct{ key, flag, want string }{
		{"4.000", "--decimal-point", "4"}, {"4.000", "--decimal-comma", "4000"}, {"4,000", "--decimal-point", "4000"}, {"4,000", "--decimal-comma", "4"},
		{"4,021", "--decimal-point", "4021"}, {"1,234,021.00", "--decimal-point", "1234021"},
	} {
		file := keyIn(t, c.key)["CSV"]
		loadFor(t, s, file, flags(t, "--numeric", "card_id")).wantRefusal(t, c.flag)
		loadFor(t, s, file, flags(t, "--numeric", "card_id", c.flag)).lacking("amount").want(t, eventOf(c.want, "x"))
	}
	// The flags that one key has asked for must read its neighbours too.
	loadFor(t, s, keyIn(t, "4.021")["CSV"], flags(t, "--numeric", "card_id", "--decimal-comma")).lacking("amount").want(t, eventOf("4021", "x"))
	loadFor(t, s, keyIn(t, "192.168.100.200")["CSV"], flags(t, "--decimal-comma")).lacking("amount").want(t, eventOf("192.168.100.200", "x"))
}

func TestAStreamsTextStaysAsItWasSent(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	decoder, err := NewDecoder(s, &Mapping{})
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"4021.0", "4021.00", "None", `a\nb`, "c1\u00a0"} {
		if _, err := decoder.DecodeRecord(Record{JSON: fmt.Appendf(nil, `{"id":"e","time":1799100000000,"card_id":%q}`, key)}, nil); err != nil || decoder.Values()[s.Field("card_id").ID].Text() != key {
			t.Errorf("%q becomes %v, error %v", key, decoder.Values(), err)
		}
	}
}

func TestATablesFieldIsAKeyIfAnotherEntityHasItAsOne(t *testing.T) {
	s := parseSchema(t, []byte(`
fields: {card: string, shop: string}
entities:
  card: {key: card, objects: {home: {table: {fields: [shop]}, keep: 1d}}}
  shop: {key: shop, objects: {n: {counter: {}, keep: 1d, bucket: 1h}}}
`))
	card := s.Entity("card")
	m := Mapping{SnapshotAsOf: time.UnixMilli(1799100000000), WholeSchema: s}
	loadFor(t, s.ForRowsOf(card, card.Object("home")), "card,shop\nc,7.00\n", m).wantRefusal(t, "--numeric shop")
}

func TestAnIntKeyWithDecimalsMayHaveBeenRounded(t *testing.T) {
	s := parseSchema(t, []byte(strings.Replace(shopSchema, "card_id: string", "card_id: int", 1)))
	event := func(key string) string { return strings.Replace(eventOf(key, "x"), `"`+key+`"`, key, 1) }
	for _, key := range []string{"9792000000000004.0", "1234567890123456768.00"} {
		for _, file := range keyIn(t, key) {
			loadFor(t, s, file, Mapping{}).wantRefusal(t, "rounded")
			loadFor(t, s, file, flags(t, "--verbatim", "card_id")).lacking("amount").want(t, event(key[:strings.Index(key, ".")]))
		}
	}
	loadFor(t, s, keyIn(t, "9007199254740991.00")["CSV"], Mapping{}).lacking("amount").want(t, event("9007199254740991"))
}

func TestAKeyWithAnInvisibleEndIsBad(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for _, key := range []string{"c1\u00a0", "\ufeffc1", "\u200bc1"} {
		file := keyIn(t, key)["CSV"]
		loadFor(t, s, file, Mapping{}).wantRefusal(t, "invisible", "--verbatim card_id")
		if o := loadFor(t, s, file, flags(t, "--verbatim", "card_id")); len(o.events) != 1 {
			t.Errorf("with --verbatim, got %+v", o)
		}
	}
	loadFor(t, s, keyIn(t, "é\u00a0é")["CSV"], Mapping{}).lacking("amount").wantNote(t, "no column")
}

func TestADatabasesEscapedLineBreakIsBad(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for _, separator := range []string{"\t", "|", ","} {
		file := strings.ReplaceAll(`id,time,card_id,country`+"\n"+`e,1799100000000,1 Main St\nApt 2,x`, ",", separator)
		loadFor(t, s, file, Mapping{}).wantRefusal(t, "FORMAT csv", "--verbatim card_id")
		loadFor(t, s, file, flags(t, "--backslash-escapes")).wantRefusal(t, "FORMAT csv")
		loadFor(t, s, file, flags(t, "--verbatim", "card_id")).lacking("amount").want(t, eventOf(`1 Main St\nApt 2`, "x"))
	}
}

func TestAListOfKeysRefusesTheSameTraces(t *testing.T) {
	for _, key := range []string{"4021.000", `1 Main St\nApt 2`, "c1\u200b"} {
		list, source := KeyList{Entity: "card", Fields: []string{"card_id"}}, Source{"keys", strings.NewReader(key), int64(len(key))}
		if keys, _, err := list.Read(source); err == nil || !strings.Contains(err.Error(), "--verbatim") {
			t.Errorf("%q gives %q, error %v", key, keys, err)
		}
		list.Verbatim = true
		if keys, _, err := list.Read(source); err != nil || keys[0][0] != key {
			t.Errorf("with --verbatim, %q gives %q, error %v", key, keys, err)
		}
	}
}

func TestAFolderIsAColumnUnderAnyName(t *testing.T) {
	s := parseSchema(t, []byte(`
fields: {card_id: string, country: string}
entities:
  card: {key: card_id, objects: {n: {counter: {}, keep: 1d, bucket: 1h}}}
  country: {key: country, objects: {n: {counter: {}, keep: 1d, bucket: 1h}}}
`))
	const file = "id,time,country\ne,1799100000000,x"
	loadNamed(t, s, "Card%20ID=c%2F1/part-0", file, Mapping{}).want(t, eventOf("c/1", "x"))
	loadNamed(t, s, "card=c/part-0", file, Mapping{}).wantRefusal(t, "--rename card=card_id")
	loadNamed(t, s, "card=c/part-0", file, flags(t, "--rename", "card=card_id")).want(t, eventOf("c", "x"))
	loadNamed(t, s, "card=c/part-0", file, flags(t, "--ignore", "card")).want(t, `{"id":"e","time":"2027-01-04T22:00:00Z","country":"x"}`)
}

func TestAKeyThatParquetHoldsInAnUnreadFormNeedsACast(t *testing.T) {
	bytes := parquet.Leaf(parquet.ByteArrayType)
	for _, c := range []struct {
		node   parquet.Node
		writer string
		want   string
	}{
		{parquet.Variant(), "DuckDB", "::text"},
		{parquet.Group{"metadata": bytes, "value": bytes}, "parquet-mr", "::text"},
		{parquet.Leaf(parquet.FixedLenByteArrayType(16)), "Polars (python)", "cast(polars.String)"},
	} {
		var file strings.Builder
		columns := parquet.NewSchema("", parquet.Group{"id": parquet.String(), "time": parquet.Int(64), "card_id": c.node})
		if err := parquet.NewWriter(&file, columns, parquet.CreatedBy(c.writer, "2", "0")).Close(); err != nil {
			t.Fatal(err)
		}
		loadFor(t, parseSchema(t, []byte(shopSchema)), file.String(), Mapping{}).wantRefusal(t, `"card_id"`, c.want)
	}
}
