package replay

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/latelydb/lately/internal/proof/oracle/features"
)

func TestReplayedExpressionsAndReductionsAgreeWithTheOracle(t *testing.T) {
	for seed := range uint64(40) {
		random, now := rand.New(rand.NewPCG(seed, 1)), time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC).UnixMilli()
		drawn := features.DrawCheck(random, 1+random.IntN(30))
		file := `{"id": "long before", "time": 1700000000000, "received": 1700000000000, "card": "other"}` + "\n"
		var (
			saved []features.Event
			want  [][]string
		)
		for n := range 50 {
			now += random.Int64N(3000)
			e := features.DrawEvent(random, now-random.Int64N(5000), 1e9) // within every window, or that would be flagged
			saved = append(saved, e)
			want = append(want, drawn.Values(saved, true, now))
			fields := e.Fields()
			fields["id"], fields["card"], fields["time"], fields["received"] = fmt.Sprint("e", n), "c", fmt.Sprint(e.Time), fmt.Sprint(now)
			line, _ := json.Marshal(fields) // strings can't fail it
			file += string(line) + "\n"
		}
		rows := run(t, drawn.Schema(), Options{Check: "drawn", Since: longAgo, Arrival: "received", Mapping: mayLack("shop", "amount", "price", "fee", "rate", "gift")}, file).rows(t)[1:]
		for n, values := range want {
			incomplete := strings.Fields(rows[n][len(rows[n])-1])
			for i, value := range values {
				got := rows[n][firstValueColumn+i]
				if at, err := time.Parse(time.RFC3339, got); err == nil {
					got = fmt.Sprint(at.UnixMilli())
				}
				name := fmt.Sprint("v", len(values)-1-i)
				value, isIncomplete := strings.CutSuffix(value, "+")
				if strings.HasPrefix(value, "[") { // the two spell items differently, and expressions read their fields anyway
					got, value = fmt.Sprint(strings.Count(got, `,"`)), fmt.Sprint(strings.Count(value, "="))
				}
				if got != value && got != value+".0" || slices.Contains(incomplete, name) != isIncomplete {
					t.Fatalf("seed %d: %s of e%d is wrong in\n%q, want\n%q%s", seed, name, n, rows[n], values, drawn.Schema())
				}
			}
		}
	}
}

func TestComputedColumnsHaveTheirExpressionsTypes(t *testing.T) {
	const computed = `
  computed:
    median: {ask: card.recent, reduce: quantile, of: price, q: 0.5}
    shops:  {ask: card.recent, reduce: count, by: shop}
    oldest: {ask: card.recent, reduce: min, of: time}
    ratio:  {expr: "event.price / median"}
    high:   {expr: "ratio > 2"}
`
	file := run(t, shopSchema+computed, Options{Check: "computed", Output: "out.parquet", Mapping: mayLack("gift")}, unsorted).text(t)
	var got []string
	for _, field := range parquet.NewGenericReader[any](strings.NewReader(file)).Schema().Fields()[firstValueColumn:][:5] {
		got = append(got, field.Type().String())
	}
	if want := []string{"DECIMAL(38,3)", "LIST", "TIMESTAMP(isAdjustedToUTC=true,unit=MILLIS)", "DOUBLE", "BOOLEAN"}; !slices.Equal(got, want) {
		t.Errorf("the columns are %q", got)
	}
}

func TestReplayedHopsAndPeriodsAgreeWithTheOracle(t *testing.T) {
	for seed := range uint64(3) {
		random, now := rand.New(rand.NewPCG(seed, 2)), time.Date(2027, 1, 20, 0, 0, 0, 0, time.UTC).UnixMilli()
		file, all := "id,time,card,account,payee,amount\nlong before,1700000000000,other,,,0\n", []features.Transfer{}
		for n := range 200 {
			now += 1 + random.Int64N(4*time.Hour.Milliseconds())
			all = append(all, features.DrawTransfer(random, now))
			file += fmt.Sprintf("e%d,%d,%s,%s,%s,%d\n", n, now, all[n].Card, all[n].Account, all[n].Payee, all[n].Amount)
		}
		names := []string{"risky", "before", "know", "headroom", "today", "month", "earlier"}
		for n, row := range run(t, features.HopsSchema, Options{Check: "hops", Since: longAgo}, file).rows(t)[1:] {
			got := row[firstValueColumn:][:len(names)]
			for _, name := range strings.Fields(row[len(row)-1]) {
				got[slices.Index(names, name)] = features.AnyIncomplete
			}
			if want := features.HopValues(all[:n+1]); !slices.Equal(got, want) {
				t.Fatalf("seed %d: e%d got %q, want %q", seed, n, got, want)
			}
		}
	}
}

func TestTheCookbookShowsAChargebackToNoEarlierPayment(t *testing.T) {
	cookbook, err := os.ReadFile("../../../examples/features.yaml")
	if err != nil {
		t.Fatal(err)
	}
	o := run(t, string(cookbook), Options{Check: "payment", On: []string{"type=payment"}}, `id,time,type,account,paid_at,card,amount,merchant,category,country
disputed,2026-10-01T09:00:00Z,payment,a,,,,,,
notice,2026-10-25T09:00:00Z,chargeback,a,1790845200000,,,,,
before the notice,2026-10-20T09:00:00Z,payment,a,,,,,,
after it,2026-10-26T09:00:00Z,payment,a,,,,,,
past the window,2026-11-20T09:00:00Z,payment,a,,,,,,
`)
	header, _, _ := strings.Cut(o.text(t), "\n")
	var got []string
	for _, row := range o.rows(t) {
		got = append(got, row[slices.Index(strings.Split(header, ","), "charged_back")])
	}
	if !slices.Equal(got, []string{"0", "0", "1", "0"}) {
		t.Errorf("the payments saw %v chargebacks", got)
	}
}

func TestAValueThatGoesWithoutItsEventIsListed(t *testing.T) {
	const overflowing = `
fields: {card: string, quantity: int, total: {derive: "quantity * 100"}}
entities: {card: {key: card, objects: {spend: {counter: {sum: total}, keep: 1h, bucket: 1m}}}}
checks: {pay: {spend: {ask: card.spend, window: 1h}, before: {ask: card.spend, window: 1h, exclude_event: true}, block: {expr: "spend > 500"}}}
`
	var notes string
	rows := run(t, overflowing, Options{Check: "pay", OnNote: func(_, note string) { notes += note }}, `id,time,card,quantity
a,2026-10-01T09:00:00Z,c,1
b,2026-10-02T09:00:00Z,c,1
c,2026-10-02T09:00:01Z,c,4611686018427387904
`).rows(t)
	if got := rows[2][2:]; !slices.Equal(got, []string{"100", "100", "false", "saved", "spend block"}) || rows[1][6] != "" {
		t.Errorf("got %q", rows)
	}
	if !strings.Contains(notes, "line 4: total can't be derived") {
		t.Errorf("the notes are %q", notes)
	}
}

func incompleteOf(t *testing.T, o outcome) (lists []string) {
	t.Helper()
	for _, row := range o.rows(t) {
		lists = append(lists, row[len(row)-1])
	}
	return lists
}

const recentPayments = `
fields: {card: string, amount: int}
entities: {card: {key: card, objects: {recent: {sequence: {fields: [amount], limit: 9}, keep: 30d}}}}
checks:
  week: {total: {ask: card.recent, window: 7d, reduce: sum, of: amount}}
  newest:
    two:   {ask: card.recent, reduce: sum, of: amount, last: 2}
    run:   {ask: card.recent, reduce: count, until: "amount == 1"}
    large: {ask: card.recent, reduce: any, if: "amount > 2"}
`

func TestAReductionIsCompleteOnceTheFilesEventsSettleIt(t *testing.T) {
	const events = `id,time,arrived,card,amount
e1,2020-01-01T10:00:00Z,2020-01-01T10:02:00Z,c1,1
e2,2020-01-01T10:10:00Z,2020-01-01T10:10:00Z,c1,2
e3,2020-01-01T10:20:00Z,2020-01-01T10:20:00Z,c1,3
`
	for arrival, want := range map[string][]string{"": {"two large", "large", ""}, "arrived": {"two run large", "two run large", "run"}} {
		if got := incompleteOf(t, run(t, recentPayments, Options{Check: "newest", Arrival: arrival}, events)); !slices.Equal(got, want) {
			t.Errorf("with --arrival %q, incomplete are %q, want %q", arrival, got, want)
		}
	}
}

func TestAnOldImportedEventMakesNoWindowComplete(t *testing.T) {
	got := incompleteOf(t, run(t, recentPayments, Options{Check: "week", Arrival: "arrived", Sent: "time", On: []string{"card=c1"}}, `id,time,arrived,card,amount
e1,2020-03-01T10:00:00Z,2020-03-01T10:00:00Z,c1,1
old,2020-01-01T10:00:00Z,2020-03-02T10:00:00Z,c2,1
e2,2020-03-09T10:00:00Z,2020-03-09T10:00:00Z,c1,1
`))
	if !slices.Equal(got, []string{"total", ""}) {
		t.Errorf("incomplete are %q", got)
	}
}

func TestACSVsFloatsAndDecimalsNeverLookLikeIntegers(t *testing.T) {
	const whole = `
  whole:
    count:  {ask: card.count, window: 1h}
    total:  {ask: card.total, window: 1h}
    lowest: {ask: card.lowest, window: 1h}
    share:  {expr: "event.amount / count"}
`
	const file = "id,time,type,card,shop,amount,price,rate\ne1,2020-01-01T10:00:00Z,payment,c1,s1,0,20,\ne2,2020-01-01T10:00:01Z,payment,c1,s1,1,0.25,-3\n"
	rows := run(t, shopSchema+whole, Options{Check: "whole", Mapping: mayLack("gift", "rate")}, file).rows(t)
	for i, want := range [][]string{{"1", "20.0", "", "0.0"}, {"2", "20.25", "-3.0", "0.5"}} {
		if got := rows[i][firstValueColumn:][:4]; !slices.Equal(got, want) {
			t.Errorf("row %d has %q, want %q", i, got, want)
		}
	}
}
