package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/schema"
)

const unsorted = `id,time,type,card,shop,amount,price,rate,gift,fraud
e4,2020-01-01T10:11:00Z,payment,c1,s1,400,0.01,,,t
e1,2020-01-01T10:00:00Z,payment,c1,s1,100,19.99,0.5,true,f
e2,2020-01-01T10:05:00Z,login,c1,,,,0.25,,
e3,2020-01-01T10:10:59Z,payment,c1,s2,200,-25,,,
e5,2020-01-01T10:11:00Z,payment,,s1,7,,,,
`

// longAgo puts the start of the data before every window.
var longAgo = time.Date(2018, 1, 1, 0, 0, 0, 0, time.UTC)

// longBefore is an event of that time.
const longBefore = "e0,2018-01-01T00:00:00Z,login,c0,,,,,,\n"

func TestARowHasTheValuesOfItsMoment(t *testing.T) {
	o := run(t, shopSchema, Options{Check: "wide", Since: longAgo, On: []string{"type=payment"}, Labels: []string{"fraud:bool", "price"}}, unsorted+longBefore)
	const (
		e1 = `{""time"":""2020-01-01T10:00:00Z"",""shop"":""s1"",""price"":19.99,""gift"":true}`
		e3 = `{""time"":""2020-01-01T10:10:59Z"",""shop"":""s2"",""price"":-25}`
		e4 = `{""time"":""2020-01-01T10:11:00Z"",""shop"":""s1"",""price"":0.01}`
	)
	o.want(t, `
id,time,spend,total,lowest,first,recent,busy,fraud,price,lately_status,lately_incomplete
e4,2020-01-01T10:11:00.000Z,600,-5.0,0.25,2020-01-01T10:00:00.000Z,"[`+e4+","+e3+`]",1,true,0.01,saved,recent
e1,2020-01-01T10:00:00.000Z,100,19.99,0.5,2020-01-01T10:00:00.000Z,"[`+e1+`]",1,false,19.99,saved,
e3,2020-01-01T10:10:59.000Z,300,-5.01,0.25,2020-01-01T10:10:59.000Z,"[`+e3+","+e1+`]",1,,-25.0,saved,
e5,2020-01-01T10:11:00.000Z,,,,,,2,,,saved,
`)
	if o.Events != 6 || o.Rows != 4 || o.Incomplete != 1 || o.Statuses["saved"] != 4 {
		t.Errorf("the summary is %+v", o.Summary)
	}
}

func TestObjectsOnDiskReplayAsThoseInMemory(t *testing.T) {
	onDisk, options := string(workload.OnDisk([]byte(shopSchema), time.Hour)), Options{Check: "wide", Mapping: mayLack("rate", "gift")}
	if got := run(t, onDisk, options, unsorted).text(t); onDisk == shopSchema || got != run(t, shopSchema, options, unsorted).text(t) {
		t.Errorf("got\n%s", got)
	}
}

func TestParquetHasTypedColumnsInOrder(t *testing.T) {
	file := run(t, shopSchema, Options{Check: "wide", Since: longAgo, Labels: []string{"fraud:bool"}, AskFirst: true, Output: "out.parquet"}, unsorted+longBefore).text(t)
	reader := parquet.NewGenericReader[any](strings.NewReader(file))
	var got []string
	for _, field := range reader.Schema().Fields() {
		got = append(got, field.Name()+" "+field.Type().String())
	}
	const millis = "TIMESTAMP(isAdjustedToUTC=true,unit=MILLIS)"
	want := []string{
		"id STRING", "time " + millis, "spend INT(64,true)", "total DECIMAL(38,2)", "lowest DOUBLE", "first " + millis, "recent LIST",
		"busy INT(64,true)", "fraud BOOLEAN", "lately_status STRING", "lately_incomplete STRING",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the columns are %q", got)
	}

	got = nil
	for rows := make([]parquet.Row, 1); ; {
		n, err := reader.ReadRows(rows)
		if n > 0 {
			text := ""
			for _, v := range rows[0] {
				switch {
				case v.IsNull():
					text += fmt.Sprint(" null", v.DefinitionLevel())
				case v.Kind() == parquet.FixedLenByteArray:
					text += fmt.Sprintf(" %x…%x", v.ByteArray()[0], v.ByteArray()[14:])
				default:
					text += " " + v.String()
				}
			}
			got = append(got, text)
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	want = []string{
		" e4 1577873460000 200 ff…fe0b 0.25 1577872800000 1577873459000 1577872800000 s2 s1 ff…f63c 0…07cf null2 true 0 true saved null0",
		" e1 1577872800000 0 0…0000 null0 null0 null1 null1 null1 null1 0 false saved null0",
		" e5 1577873460000 null0 null0 null0 null0 null0 null0 null0 null0 1 null0 saved null0",
	}
	if len(got) != 6 || !slices.Equal([]string{got[0], got[1], got[4]}, want) {
		t.Errorf("the rows are\n%s", strings.Join(got, "\n"))
	}
}

func TestArrivalAppliesTheRulesOfLiveTraffic(t *testing.T) {
	const events = `id,time,card,shop,received
late,2020-01-01T10:00:00Z,c,s,2020-01-01 10:05:00Z
first,2020-01-01T10:01:00Z,c,s,2020-01-01 10:01:00Z
too late,2020-01-01T10:00:00Z,c,s,2020-01-01 10:05:00.001Z
too early,2020-01-01T10:07:00Z,c,s,2020-01-01 10:05:59Z
first,2020-01-01T10:01:00Z,c,s,2020-01-01 10:09:00Z
first,2020-01-01T10:09:00Z,c,other,2020-01-01 10:09:00Z
last,2020-01-01T10:10:00Z,c,s,2020-01-01 10:11:00Z
`
	run(t, shopSchema, Options{Check: "small", Arrival: "received", Labels: []string{"received"}}, events).want(t, `
id,time,count,received,lately_status,lately_incomplete
late,2020-01-01T10:00:00.000Z,2,2020-01-01T10:05:00.000Z,saved,count
first,2020-01-01T10:01:00.000Z,1,2020-01-01T10:01:00.000Z,saved,count
too late,2020-01-01T10:00:00.000Z,,2020-01-01T10:05:00.001Z,too_late,
too early,2020-01-01T10:07:00.000Z,,2020-01-01T10:05:59.000Z,too_early,
first,2020-01-01T10:01:00.000Z,2,2020-01-01T10:09:00.000Z,duplicate,count
first,2020-01-01T10:09:00.000Z,,2020-01-01T10:09:00.000Z,id_conflict,
last,2020-01-01T10:10:00.000Z,2,2020-01-01T10:11:00.000Z,saved,
`)
}

// delayed has a payment that a stopped consumer held up, one that reached its stream too late, a chargeback that was
// imported twice, and one that was too late live.
const delayed = `id,time,type,card,shop,sent,received
held up,2020-01-01T10:00:00Z,login,c,s,2020-01-01T10:00:01Z,2020-01-01T10:06:00Z
late for its stream,2020-01-01T10:00:00Z,login,c,s,2020-01-01T10:05:01Z,2020-01-01T10:06:00Z
late live,2020-01-01T10:00:00Z,login,c,s,,2020-01-01T10:06:00Z
p1,2020-01-01T10:05:59Z,payment,c,s,,2020-01-01T10:05:59Z
p2,2020-01-01T10:07:00Z,payment,c,s,,2020-01-01T10:07:00Z
imported,2020-01-01T10:01:00Z,chargeback,c,s,2020-01-01T10:01:00Z,2020-01-01T10:20:00Z
imported,2020-01-01T10:01:00Z,chargeback,c,s,2020-01-01T10:01:00Z,2020-01-01T10:40:00Z
p2,2020-01-01T10:07:00Z,login,c,s,2020-01-01T10:07:00Z,2020-01-01T10:40:00Z
p3,2020-01-01T10:50:00Z,payment,c,s,,2020-01-01T10:50:00Z
`

func TestSentAppliesTheRulesOfStreamsAndImports(t *testing.T) {
	hourly := strings.Replace(shopSchema, "card.count, window: 10m", "card.count, window: 1h", 1)
	for sent, want := range map[string]string{
		"":     "[1 2 3] map[too_late:6]",
		"sent": "[1 3 5] map[duplicate:2 too_late:2]",
		"time": "[1 5 7] map[duplicate:2]",
	} {
		o := run(t, hourly, Options{Check: "small", On: []string{"type=payment"}, Arrival: "received", Sent: sent}, delayed)
		var counts []string
		for _, row := range o.rows(t) {
			counts = append(counts, row[2])
		}
		if got := fmt.Sprint(counts, o.Dropped); got != want {
			t.Errorf("--sent %q: got %s, want %s", sent, got, want)
		}
	}
	for want, options := range map[string]Options{
		"no effect":              {Check: "small", Sent: "sent"},
		"no file has the column": {Check: "small", Arrival: "received", Sent: "snet"},
	} {
		if err := run(t, hourly, options, delayed).err; err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v", options, err)
		}
	}
}

func TestAnOverflowGivesNoValues(t *testing.T) {
	row := ",1577872800000,payment,c,9223372036854775807\n"
	rows := run(t, shopSchema, Options{Check: "wide", Mapping: mayLack("shop", "price", "rate", "gift")}, "id,time,type,card,amount\na"+row+"b"+row).rows(t)
	if got := strings.Join(rows[1][2:], ","); rows[0][2] != "9223372036854775807" || got != ",,,,,,overflow," {
		t.Errorf("got %q", rows)
	}
}

// The events are in no order, in two files, with equal times and a hot key, and they span many times the keep.
func TestManyEventsAgreeWithAPlainList(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	type event struct {
		time       int64
		card, shop int
	}
	const count = 30_000
	random := rand.New(rand.NewPCG(1, 2))
	events := make([]event, count)
	var lines [2]strings.Builder
	for i := range events {
		e := event{1577872800000 + 1000*random.Int64N(20_000), random.IntN(2) * random.IntN(3000), random.IntN(50)}
		events[i] = e
		if i < count/2 {
			fmt.Fprintf(&lines[0], "%d,%d,payment,c%d,s%d,%d\n", i, e.time, e.card, e.shop, i)
		} else {
			fmt.Fprintf(&lines[1], `{"id":%d,"time":%d,"type":"payment","card":"c%d","shop":"s%d","amount":%[1]d}`+"\n", i, e.time, e.card, e.shop)
		}
	}
	rows := run(t, shopSchema, Options{Mapping: mayLack("price", "rate", "gift"), Check: "wide", On: []string{"shop=s1,s2", "shop=s3"}}, "id,time,type,card,shop,amount\n"+lines[0].String(), lines[1].String()).rows(t)

	for i, e := range events {
		if e.shop < 1 || e.shop > 3 {
			continue
		}
		spend, busy := 0, 0
		for j, other := range events {
			if other.time > e.time || (other.time == e.time && j > i) {
				continue
			}
			if other.card == e.card && other.time >= (e.time/60_000-10)*60_000 {
				spend += j
			}
			if other.shop == e.shop && other.time >= (e.time/60_000-1)*60_000 {
				busy++
			}
		}
		if got, want := fmt.Sprint(rows[0][0], " ", rows[0][2], " ", rows[0][7]), fmt.Sprint(i, spend, busy); got != want {
			t.Fatalf("got the ID, spend and count %s, want %s", got, want)
		}
		rows = rows[1:]
	}
	if len(rows) > 0 {
		t.Errorf("there are %d rows too many", len(rows))
	}
}

func TestAMistakeNamesItsCauseAndWritesNothing(t *testing.T) {
	for cause, options := range map[string]Options{
		"has no check":               {Check: "nope"},
		".parquet or .csv":           {Output: "out.json"},
		"--on: ":                     {On: []string{"kind=payment"}},
		"--on: amount":               {On: []string{"amount=much"}},
		"no event matches":           {On: []string{"type=Payment"}},
		`no file has the column "x"`: {Labels: []string{"x"}},
		"COLUMN:TYPE":                {Labels: []string{"fraud:boolean"}},
		"can't be a string too":      {Labels: []string{"amount:string"}},
		"two columns":                {Labels: []string{"Count"}},
		"declares card as a string":  {Arrival: "card"},
		"--skip-bad-rows":            {Arrival: "received"},
		"--temp-dir":                 {TempDir: "/nowhere"},
	} {
		if options.Check == "" {
			options.Check = "small"
		}
		o := run(t, shopSchema, options, unsorted)
		if o.err == nil || !strings.Contains(o.err.Error(), cause) {
			t.Errorf("got %v, want %q", o.err, cause)
		}
		if left, _ := os.ReadDir(filepath.Dir(o.path)); o.path != "" && len(left) > 0 {
			t.Errorf("%s: %v is left", cause, left)
		}
	}
}

func TestBadRowsCanBeLeftOut(t *testing.T) {
	o := run(t, shopSchema, Options{Check: "small", SkipBad: true}, "id,time,card,amount\na,1577872800000,c,$1\nb,1577872800000,c,1\n")
	o.want(t, "id,time,count,lately_status,lately_incomplete\nb,2020-01-01T10:00:00.000Z,1,saved,count\n")
	if o.Bad != 1 || len(o.bad) != 1 || !strings.HasPrefix(o.bad[0], "line 2: amount") {
		t.Errorf("got %+v", o)
	}
}

func TestAnInterruptedReplayKeepsTheEarlierOutput(t *testing.T) {
	s, _ := schema.Parse([]byte(shopSchema))
	path := filepath.Join(t.TempDir(), "out.csv")
	if err := os.WriteFile(path, []byte("earlier"), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r, err := New(Options{
		Schema: s, Check: "small", Output: path, OnNote: func(string, string) { cancel() }, // notes come when the file has been read
		Sources: []ingest.Source{{Data: strings.NewReader(unsorted), Size: int64(len(unsorted))}},
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := r.Run(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	outcome{path: path}.want(t, "earlier")
}

func TestAWindowThatStartsBeforeTheDataIsIncomplete(t *testing.T) {
	const events = "id,time,type,card,shop,amount,price,rate\ne1,2020-01-01T10:00:00Z,payment,c1,s1,100,1,1\ne2,2021-01-01T10:00:00Z,payment,c1,s1,100,1,1\n"
	rows := run(t, shopSchema, Options{Check: "wide", Mapping: mayLack("gift")}, events).rows(t)
	if first, later := rows[0][len(rows[0])-1], rows[1][len(rows[1])-1]; first == "" || later != "" {
		t.Errorf("incomplete are %q in the first row, and %q a year later", first, later)
	}
}

func TestANullOrAFirstSightingThatEarlierEventsMayChangeIsIncomplete(t *testing.T) {
	const schema = `
fields: {card: string, shop: string, amount: int}
entities:
  shop: {key: shop, seen: {keep: 1h}}
  card: {key: card, seen: {keep: 1h}, objects: {most: {counter: {max: amount}, keep: 1h, bucket: 1m}}}
checks: {pay: {most: {ask: card.most, window: 1h}, first: {ask: card, seen: first}, last: {ask: card, seen: last, exclude_event: true}}}
`
	const events = `id,time,card,shop,amount
e1,2020-01-01T10:00:00Z,c1,,
e2,2020-01-01T10:01:00Z,,s1,
other,2020-01-01T10:00:00Z,c3,,5
e3,2020-01-01T10:50:00Z,c1,,
e4,2020-01-01T11:40:00Z,c1,,
e5,2020-01-01T11:41:00Z,c2,,
`
	var got []string
	for _, row := range run(t, schema, Options{Check: "pay"}, events).rows(t) {
		got = append(got, row[len(row)-1])
	}
	if want := []string{"most first last", "", "most first last", "most first", "first", ""}; !slices.Equal(got, want) {
		t.Errorf("incomplete are %q, want %q", got, want)
	}
}

func TestTheNewestEventsAreCompleteOnceAllAreFound(t *testing.T) {
	const schema = `
fields: {card: string, amount: int}
entities: {card: {key: card, seen: {keep: 365d}, objects: {recent: {sequence: {fields: [amount], limit: 5}, keep: 30d}}}}
checks: {pay: {previous: {ask: card, seen: last, exclude_event: true}, two: {ask: card.recent, last: 2}}}
`
	const events = `id,time,arrived,card,amount
e1,2020-01-01T10:00:00Z,2020-01-01T10:02:00Z,c1,1
e2,2020-01-01T10:10:00Z,2020-01-01T10:10:00Z,c1,2
e3,2020-01-01T10:20:00Z,2020-01-01T10:20:00Z,c1,3
`
	for arrival, want := range map[string][]string{
		"":        {"previous two", "", ""},
		"arrived": {"previous two", "previous two", ""}, // an event of 10:01 may have arrived before the first row
	} {
		var got []string
		for _, row := range run(t, schema, Options{Check: "pay", Arrival: arrival}, events).rows(t) {
			got = append(got, row[len(row)-1])
		}
		if !slices.Equal(got, want) {
			t.Errorf("with --arrival %q, incomplete are %q, want %q", arrival, got, want)
		}
	}
}

func TestARepeatedEventThatIsExcludedWithoutSavingIsIncomplete(t *testing.T) {
	const schema = `
fields: {card: string}
entities: {card: {key: card, objects: {uses: {counter: {}, keep: 1h, bucket: 1m}}}}
checks: {pay: {earlier: {ask: card.uses, window: 1h, exclude_event: true}}}
`
	const events = "id,time,card\ne0,2020-01-01T00:00:00Z,c0\ne1,2020-01-01T10:00:00Z,c1\ne1,2020-01-01T10:00:00Z,c1\ne2,2020-01-01T10:00:00Z,c1\n"
	rows := run(t, schema, Options{Check: "pay", AskFirst: true}, events).rows(t)
	if got, want := fmt.Sprint(rows[1][2:], rows[2][2:], rows[3][2:]), "[0 saved ] [1 duplicate earlier] [1 saved ]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAnOverlongKeyLeavesTheOtherEntitiesTheirEvent(t *testing.T) {
	const schema = `
fields: {card: string, device: string}
entities:
  card: {key: card, objects: {uses: {counter: {}, keep: 1h, bucket: 1m}}}
  device: {key: device, objects: {uses: {counter: {}, keep: 1h, bucket: 1m}}}
checks: {pay: {of_card: {ask: card.uses, window: 1h}, of_device: {ask: device.uses, window: 1h}}}
`
	events := "id,time,card,device\ne0,2020-01-01T00:00:00Z,c0,d0\ne1,2020-01-01T10:00:00Z,c1," + strings.Repeat("d", 2000) + "\ne2,2020-01-01T10:00:01Z,c1,d1\n"
	rows := run(t, schema, Options{Check: "pay"}, events).rows(t)
	if got, want := fmt.Sprint(rows[1][2:], rows[2][2:]), "[1  saved of_device] [2 1 saved ]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAValueThatOnlyTheReplayNeedsIsNotLostByNesting(t *testing.T) {
	const schema = `
fields: {type: string, card: string, device: string, shop: string, amount: int}
entities:
  card: {key: card, objects: {shops: {distinct: {of: shop}, where: {type: payment}, keep: 1h, bucket: 1m}}}
  device: {key: device, objects: {paid: {counter: {sum: amount}, where: {type: payment}, keep: 1h, bucket: 1m}}}
checks: {login: {paid: {ask: device.paid, window: 1h}, known: {ask: card.shops, member: shop, window: 1h}}}
`
	const events = `{"id":"p","time":"2020-01-01T10:00:00Z","type":"payment","card":"c","device":"d","shop":"s","amount":1}
{"id":"l","time":"2020-01-01T10:00:01Z","type":"login","card":"c","context":{%q:"1"}}`
	for _, c := range []struct {
		field   string
		options Options
	}{{"device", Options{}}, {"shop", Options{}}, {"amount", Options{Labels: []string{"amount"}}}, {"amount", Options{On: []string{"amount=1"}}}} {
		c.options.Check = "login"
		file := fmt.Sprintf(events, c.field)
		if o := run(t, schema, c.options, file); o.err == nil || !strings.Contains(o.err.Error(), "--flatten context") {
			t.Errorf("context.%s: got %v and the bad rows %q", c.field, o.err, o.bad)
		}
		c.options.Mapping = ingest.Mapping{Flatten: []string{"context"}, Absent: []string{"device:type=login", "shop:type=login"}}
		run(t, schema, c.options, file).rows(t)
	}
	run(t, schema, Options{Check: "login", Mapping: ingest.Mapping{Absent: []string{"device", "shop"}}}, fmt.Sprintf(events, "amount")).rows(t)
}
