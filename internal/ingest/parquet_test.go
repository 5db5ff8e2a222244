package ingest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/deprecated"

	"github.com/latelydb/lately/internal/proof/slowtest"
)

func parquetFile[T any](t testing.TB, rows ...T) string {
	var out strings.Builder
	if err := parquet.Write(&out, rows, parquet.MaxRowsPerRowGroup(2*parquetChunkRows+5), parquet.PageBufferSize(4<<10)); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestParquetTypes(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	type card struct {
		ID uint64 `parquet:"id"`
	}
	loadFor(t, s, parquetFile(t, struct {
		ID      [16]byte `parquet:"id,uuid"`
		Time    int64    `parquet:"time,timestamp(nanosecond)"`
		Card    card     `parquet:"card"`
		Country *string  `parquet:"country"`
		Price   [3]byte  `parquet:"price,decimal(2:6)"`
		Rate    float32  `parquet:"rate"`
		Fraud   bool     `parquet:"fraud"`
		Tags    []string `parquet:"tags,list"`
	}{[16]byte{15: 0xab}, 1799100000250999999, card{math.MaxUint64}, nil, [3]byte{0xff, 0xff, 0xfb}, 19.99, true, []string{"a", "b"}}), flags(t, "--absent", "amount")).
		want(t, `{"id":"00000000-0000-0000-0000-0000000000ab","time":"2027-01-04T22:00:00.25Z","card_id":"18446744073709551615","price":-0.05,"rate":19.99,"fraud":true}`)

	loadFor(t, s, parquetFile(t, struct {
		ID     int32            `parquet:"id"`
		Time   deprecated.Int96 `parquet:"time"`
		Card   float64          `parquet:"card_id"`
		Amount float64          `parquet:"amount"`
	}{-1, deprecated.Int96{0x2a05f200, 1, 2461411}, 4021, math.NaN()}), Mapping{Null: []string{"NaN"}}).
		want(t, `{"id":"-1","time":"2027-01-05T00:00:05Z","card_id":"4021"}`)

	local := parquetFile(t, struct {
		ID   string `parquet:"id"`
		Time int64  `parquet:"time,timestamp(microsecond:local)"`
		Card string `parquet:"card_id"`
	}{"e", 1799100000000000, "c"})
	loadFor(t, s, local, Mapping{}).wantRefusal(t, "--time-zone")
	loadFor(t, s, local, Mapping{TimeZone: "Europe/Paris"}).lacking("amount").want(t, `{"id":"e","time":"2027-01-04T21:00:00Z","card_id":"c"}`)
}

type parquetPayment struct {
	ID     string `parquet:"id,zstd"`
	Time   int64  `parquet:"time,delta"`
	Type   string `parquet:"type,dict,snappy"`
	Amount *int64 `parquet:"amt"`
	Card   string `parquet:"card_id"`
}

func parquetPayments(t testing.TB, rows int) (file string, events []string) {
	var payments []parquetPayment
	for i := range int64(rows) {
		p, amount := parquetPayment{fmt.Sprint("e", i), 1799100000000, "payment", nil, fmt.Sprint("c", i%97)}, ""
		if i%3 > 0 {
			p.Amount, amount = &i, fmt.Sprintf(`"amount":%d,`, i)
		}
		payments = append(payments, p)
		events = append(events, fmt.Sprintf(`{"id":%q,"time":"2027-01-04T22:00:00Z","type":"payment",%s"card_id":%q}`, p.ID, amount, p.Card))
	}
	return parquetFile(t, payments...), events
}

func TestParquetAcrossPagesAndRowGroups(t *testing.T) {
	file, events := parquetPayments(t, 5*parquetChunkRows)
	load(t, file, Mapping{}).wantRefusal(t, "--rename amt=amount")
	load(t, file, flags(t, "--rename", "amt=amount")).lacking(paymentDetails).want(t, events...)
}

func TestDamageInsideParquetPagesIsAnError(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	file, _ := parquetPayments(t, 300)
	random, refused := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		damaged := []byte(file)
		damaged[4+random.IntN(len(file)/2)] ^= 1 << random.IntN(8)
		if o := load(t, string(damaged), flags(t, "--rename", "amt=amount")); o.err != nil {
			refused++
		}
	}
	if refused < 180 {
		t.Errorf("only %d of 200 damaged files were refused", refused)
	}
}

func TestParquetTextThatIsCutInsideACharacter(t *testing.T) {
	halves := []parquetPayment{{"e1", 1799100000000, "payment", nil, "c\xc3"}, {"e2", 1799100000000, "payment", nil, "\xa9c"}}
	if o := load(t, parquetFile(t, halves...), flags(t, "--rename", "amt=amount")); o.err != nil || len(o.bad) != 2 {
		t.Errorf("got bad rows %q and error %v, want both rows bad", o.bad, o.err)
	}
}

// parquetOf makes a file of one event, with a card_id and a country of any types.
func parquetOf[Card, Country any](t testing.TB, card Card, country Country) string {
	return parquetFile(t, struct {
		ID      string  `parquet:"id"`
		Time    int64   `parquet:"time"`
		Card    Card    `parquet:"card_id"`
		Country Country `parquet:"country"`
	}{"e", 1799100000000, card, country})
}

func eventOf(card, country string) string {
	return fmt.Sprintf(`{"id":"e","time":"2027-01-04T22:00:00Z","card_id":%q,"country":%q}`, card, country)
}

func TestAKeyThatAFloatHasRoundedIsBad(t *testing.T) {
	for _, keyType := range []string{"string", "int"} {
		s := parseSchema(t, []byte(strings.Replace(shopSchema, "card_id: string", "card_id: "+keyType, 1)))
		for _, file := range []string{
			parquetOf(t, float32(1<<24+1), "x"),
			parquetOf(t, float64(1<<53+1), "x"),
			`{"id":"e","time":1799100000000,"card_id":4.0000123412341235e+17}`,
			`{"id":"e","time":1799100000000,"card_id":9007199254740992.0}`,
			"id,time,card_id\ne,1799100000000,4.00012E+15",
		} {
			loadFor(t, s, file, Mapping{}).wantRefusal(t, "card_id", "rounded")
			if o := loadFor(t, s, file, flags(t, "--verbatim", "card_id")); len(o.events) != 1 {
				t.Errorf("with --verbatim, got %+v", o)
			}
		}
	}
	loadFor(t, parseSchema(t, []byte(shopSchema)), parquetOf(t, float32(1<<24-1), "x"), Mapping{}).lacking("amount").want(t, eventOf("16777215", "x"))
}

func TestTextThatWasCastFromAFloatOrANull(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	loadFor(t, s, parquetOf(t, "4021.0", "NA"), Mapping{}).lacking("amount").want(t, eventOf("4021", "NA"))
	loadFor(t, s, parquetOf(t, "NA", "x"), Mapping{}).lacking("amount").want(t, eventOf("NA", "x"))
	loadFor(t, s, parquetOf(t, "4.0000123412341235e+17", "x"), Mapping{}).wantRefusal(t, "rounded")
	for _, null := range []string{"nan", "None", "<NA>", "NaT"} {
		loadFor(t, s, parquetOf(t, null, "x"), Mapping{}).wantRefusal(t, "--null-values "+argument(null))
		loadFor(t, s, parquetOf(t, null, "x"), flags(t, "--verbatim", "card_id")).lacking("amount").want(t, eventOf(null, "x"))
		// A field that is no key or member is saved as it would be live.
		loadFor(t, s, parquetOf(t, "c", null), Mapping{}).lacking("amount").wantNote(t, "--null-values "+argument(null))
		loadFor(t, s, eventOf(null, "x"), Mapping{}).wantRefusal(t, "--null-values "+argument(null))
	}
	loadFor(t, s, eventOf("c", "4021.0"), Mapping{}).lacking("amount").wantNote(t, "--numeric country")
	loadFor(t, s, parquetOf(t, "c1    ", "x"), Mapping{}).lacking("amount").wantNote(t, "without the spaces")
	loadFor(t, s, "id,time,card_id\ne,1799100000000,c1\x00", Mapping{}).lacking("amount").wantNote(t, "control characters")
}

// otherWriter is Snappy as another program's writer uses it.
type otherWriter struct {
	compress.Codec
	padding []byte
}

func (w otherWriter) Encode(dst, page []byte) ([]byte, error) {
	if len(page) == 0 {
		return dst[:0], nil
	}
	return w.Codec.Encode(dst, slices.Concat(page, w.padding))
}

func TestPagesAsOtherProgramsWriteThem(t *testing.T) {
	type row struct {
		ID      string           `parquet:"id,plain"`
		Time    deprecated.Int96 `parquet:"time,plain"`
		Card    string           `parquet:"card_id,plain"`
		Country *string          `parquet:"country,plain"`
	}
	for name, options := range map[string][]parquet.WriterOption{
		"fastparquet pads its pages": {
			parquet.Compression(otherWriter{&parquet.Snappy, make([]byte, 8)}), parquet.DataPageVersion(1), parquet.CreatedBy("fastparquet-python", "2025.12.0", "0"),
		},
		"parquet-mr writes no bytes for nulls": {parquet.Compression(otherWriter{&parquet.Snappy, nil}), parquet.DataPageVersion(2)},
	} {
		t.Run(name, func(t *testing.T) {
			var file strings.Builder
			if err := parquet.Write(&file, []row{{"e", deprecated.Int96{0, 0, 2461411}, "c", nil}}, options...); err != nil {
				t.Fatal(err)
			}
			loadFor(t, parseSchema(t, []byte(shopSchema)), file.String(), Mapping{}).lacking("amount").want(t, `{"id":"e","time":"2027-01-05T00:00:00Z","card_id":"c"}`)
		})
	}
}

func TestBinaryColumnsAreReadAsHexadecimal(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	loadFor(t, s, parquetOf(t, [4]byte{0xfa, 0x3c, 0, 1}, []byte{0, 0, 'A'}), Mapping{}).lacking("amount").want(t, eventOf("fa3c0001", "000041"))
	// Impala stores text as plain bytes.
	impala := parquetOf(t, [2]byte{'c', '1'}, []byte("Türkiye"))
	loadFor(t, s, impala, Mapping{Verbatim: []string{"card_id"}}).wantRefusal(t, "--verbatim country")
	loadFor(t, s, impala, flags(t, "--verbatim", "country")).wantRefusal(t, "--verbatim card_id")
	loadFor(t, s, impala, flags(t, "--verbatim", "country,card_id")).lacking("amount").want(t, eventOf("c1", "Türkiye"))
}

func TestAHugeParquetValueIsNeverUnpacked(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	type row struct {
		ID   string `parquet:"id"`
		Time int64  `parquet:"time"`
		Card string `parquet:"card_id"`
		Blob string `parquet:"blob,zstd"`
	}
	s := parseSchema(t, []byte(shopSchema))
	var file strings.Builder
	huge := []row{{"e", 1799100000000, "c", strings.Repeat("x", maxExcessBytes+1<<20)}}
	if err := parquet.Write(&file, huge, parquet.SkipPageBounds("blob"), parquet.SkipPageStatistics("blob")); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	loadFor(t, s, file.String(), flags(t, "--rename", "blob=country")).wantRefusal(t, `"blob" has values far over the limit`)
	loadFor(t, s, file.String(), Mapping{}).wantRefusal(t, `ignore "blob"`)
	loadFor(t, s, file.String(), flags(t, "--absent", "amount")).want(t, `{"id":"e","time":"2027-01-04T22:00:00Z","card_id":"c"}`)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxExcessBytes/2 {
		t.Errorf("reading allocated %d bytes", allocated)
	}

	// A shorter one spoils only its row, and can't be loaded from the rejects either.
	o := loadFor(t, s, parquetOf(t, "c", strings.Repeat("x", MaxRecordBytes+1)), Mapping{})
	o.wantRefusal(t, "country: text far over the limit")
	loadFor(t, s, o.rejects, Mapping{}).wantRefusal(t, "country")
}

func TestParquetFilesThatAreJoinedAreRefused(t *testing.T) {
	part, _ := parquetPayments(t, 300)
	empty, _ := parquetPayments(t, 0)
	for _, last := range []string{part, empty} {
		load(t, part+last, flags(t, "--rename", "amt=amount")).wantRefusal(t, "several Parquet files")
	}
}

func TestAJoinedParquetFileIsRefusedThoughItsLastPartIsLonger(t *testing.T) {
	type row struct {
		ID   string `parquet:"id"`
		Time int64  `parquet:"time"`
		Card string `parquet:"card_id"`
		Memo string `parquet:"memo"`
	}
	var joined strings.Builder
	for i, memo := range []string{"short", strings.Repeat("long", 2000)} {
		rows := []row{{fmt.Sprint("e", i), 1799100000000, "c", memo}}
		if err := parquet.Write(&joined, rows, parquet.SkipPageBounds("memo")); err != nil {
			t.Fatal(err)
		}
	}
	loadFor(t, parseSchema(t, []byte(shopSchema)), joined.String(), flags(t, "--absent", "amount,country")).wantRefusal(t, "several Parquet files")
}

func TestParquetsMagicInAValueIsText(t *testing.T) {
	type row struct {
		ID   string `parquet:"id"`
		Time int64  `parquet:"time"`
		Card string `parquet:"card_id"`
	}
	var out strings.Builder
	if err := parquet.Write(&out, []row{{"e", 1799100000000, "PAR1PAR1"}}); err != nil {
		t.Fatal(err)
	}
	if o := loadFor(t, parseSchema(t, []byte(shopSchema)), out.String(), flags(t, "--absent", "amount,country")); len(o.events) != 1 || o.err != nil {
		t.Errorf("got %+v", o)
	}
}
