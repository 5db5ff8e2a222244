package engine

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These are small cases in which counters are known to have given wrong answers.

func tallowmere(t testing.TB) *rig { return newRig(t, string(examples.Tallowmere)) }

func payment(id string, at int64, card, merchant string, amount int64) api.Event {
	return event(id, at, api.String("type", "payment"), api.String("outcome", "ok"), api.Int("amount", amount),
		api.String("card_id", card), api.String("merchant_id", merchant))
}

func card(object string, window int64) api.Question { return question("card", "c1", object, window) }

func TestAWindowStartsAtItsBucket(t *testing.T) {
	r := tallowmere(t)
	for i, at := range []int64{noon, noon + 5*minute - 1} {
		r.now = at
		r.must(r.live(event(fmt.Sprint(i), at, api.String("type", "login"), api.String("outcome", "failed"), api.String("device_id", "d1"))))
	}
	q := question("device", "d1", "failed_logins", 30*minute)
	r.pass(25*minute + 1000)
	sweepAll(r.shard)
	r.want(q, "2")
	r.now++
	r.want(q, "1")
	if from := r.ask(q).From.UnixMilli(); from != noon+second {
		t.Errorf("from is %d ms after noon", from-noon)
	}
}

func TestEventsOfOneMillisecondAllCountInOrder(t *testing.T) {
	r := tallowmere(t)
	for i := range int64(60) {
		e := payment(fmt.Sprint(i), noon, "c1", "m1", i)
		e.Fields = append(e.Fields, api.String("account_id", "a1"))
		r.must(r.live(e))
	}
	r.restart()
	r.want(card("attempts", minute), "60")
	r.want(card("merchants", day), "1")
	want := int64(59)
	for item := range r.ask(question("account", "a1", "actions", 0)).Items.All() {
		if got := item.Get("amount").Int(); got != want {
			t.Fatalf("got item %d, want %d", got, want)
		}
		want--
	}
	if want != 9 {
		t.Errorf("got %d items", 59-want)
	}
}

func TestAnOlderSightingDoesNotPullAMemberBack(t *testing.T) {
	r := tallowmere(t)
	r.now = noon + 5*minute
	got := r.apply(r.live(
		payment("a", noon+4*minute, "c1", "m1", 1), payment("b", noon+minute, "c1", "m1", 1), payment("c", noon+3*minute, "c1", "m2", 1),
		payment("d", noon, "c1", "m3", 1), payment("e", noon-1, "c1", "m4", 1)))
	if want := strings.Repeat("saved ", 8) + "too_late too_late"; spell(got) != want {
		t.Errorf("outcomes are %v", got)
	}
	r.want(card("merchants", minute), "1")
}

func TestARetryIsADuplicateEvenIfItWouldBeLate(t *testing.T) {
	r := tallowmere(t)
	r.now = noon + 5*minute - 2*second
	first := payment("e", noon, "c1", "m1", 1)
	r.must(r.live(first))
	r.restart()
	r.pass(11 * second)
	r.expect(codec.Duplicate, r.live(first))
	r.expect(codec.Duplicate, r.live(payment("e", r.now+hour, "c1", "m1", 1)))
	r.expect(codec.IDConflict, r.live(payment("e", r.now, "c1", "m1", 2)))
	r.pass(10*minute - 11*second)
	r.expect(codec.Duplicate, r.live(first))
	r.pass(10 * second)
	r.expect(codec.TooLate, r.live(first))
	r.want(card("attempts", hour), "1")
}

func TestAnEarlyEventDoesNotMoveTheClock(t *testing.T) {
	r := tallowmere(t)
	r.expect(codec.TooEarly, r.live(payment("far", noon+3*hour, "c1", "m1", 1)))
	r.expect(codec.TooEarly, r.live(payment("near", noon+minute+1, "c1", "m1", 1)))
	r.must(r.live(payment("ahead", noon+minute, "c1", "m1", 1), payment("now", noon, "c1", "m1", 1)))
	r.want(card("attempts", second), "2")
}

func TestASlowClockReopensNothing(t *testing.T) {
	r := tallowmere(t)
	r.must(r.live(payment("e", noon, "c1", "m1", 1)))
	r.pass(2 * hour)
	r.now = noon
	r.want(card("attempts", hour), "0")
	r.expect(codec.TooLate, r.live(payment("e", noon, "c1", "m1", 1)))
}

func TestExpiredCardsAnswerZeroAndDrain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	r := tallowmere(t)
	for batch := range 100 {
		var events []api.Event
		for i := range 1000 {
			events = append(events, payment(fmt.Sprint(batch, i), noon, fmt.Sprint("c", batch*1000+i), "m1", 1))
		}
		r.must(r.live(events...))
	}
	r.restart()
	r.now += 25 * hour
	r.want(card("spend", day), "0")
	r.want(question("merchant", "m1", "cards", hour), "0")
	r.pass(0)
	full, slices := r.pool.Used(), 0
	for ; r.shard.Sweep(); slices++ {
		if r.pool.Used() > full+1<<20 {
			t.Fatalf("memory rose from %d to %d", full, r.pool.Used())
		}
	}
	if r.pool.Used() != 0 || slices < 100 {
		t.Errorf("%d of %d bytes are left after %d slices", r.pool.Used(), full, slices)
	}
}

func TestASnapshotHoldsNothingFromAfterItsCut(t *testing.T) {
	r := tallowmere(t)
	var events []api.Event
	for amount := range int64(150) {
		events = append(events, payment(fmt.Sprint(amount), noon, "c1", "m1", amount+1))
	}
	r.must(r.live(events[:100]...))
	snapshot := r.shard.Snapshot()
	r.must(r.live(events[100:]...))
	r.restartFrom(drain(snapshot))
	r.want(card("spend", day), "5050")
	r.must(r.live(events[100:]...))
	r.expect(codec.Duplicate, r.live(events...))
	r.want(card("attempts", minute), "150")
	r.want(card("spend", day), "11325")
}

func TestKeysThatLookAlikeDiffer(t *testing.T) {
	r := tallowmere(t)
	keys := []api.Value{api.NumberValue("7"), api.StringValue("07"), api.NumberValue("9007199254740992"), api.NumberValue("9007199254740993")}
	for _, key := range keys {
		r.must(r.live(event("one ID", noon, api.String("type", "payment"), api.Field{Name: "card_id", Value: key})))
	}
	for _, key := range keys {
		r.want(question("card", key.Text(), "attempts", minute), "1")
	}
}

func TestTuplesCannotCollide(t *testing.T) {
	r := newRig(t, "{fields: {a: string, b: string}, entities: {pair: {key: [a, b], objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}}}")
	pairs := [][]string{{"ab", "c"}, {"a", "bc"}, {"a\x01", "c"}, {"a", "\x01c"}}
	for _, p := range pairs {
		r.must(r.live(event("e", noon, api.String("a", p[0]), api.String("b", p[1]))))
	}
	for _, p := range pairs {
		r.want(api.Question{Entity: "pair", KeyParts: p, Object: "n", Window: time.Hour}, "1")
	}
}

func TestASumOverflowsOnlyIfItsTotalDoes(t *testing.T) {
	r := tallowmere(t)
	r.must(r.live(payment("a", noon, "c1", "m1", math.MaxInt64), payment("b", noon, "c1", "m1", math.MaxInt64)))
	r.want(card("spend", hour), "overflow")
	r.pass(10 * minute)
	r.must(r.live(payment("c", r.now, "c1", "m1", math.MinInt64)))
	r.want(card("spend", hour), fmt.Sprint(int64(math.MaxInt64-1)))
	r.want(card("spend", minute), fmt.Sprint(int64(math.MinInt64)))
}

func TestFloatSumsKeepSmallPartsAndReportOverflow(t *testing.T) {
	r := newRig(t, "{fields: {k: string, x: float}, entities: {e: {key: k, objects: {sum: {counter: {sum: x}, keep: 1h, bucket: 1s}}}}}")
	add := func(key string, values ...float64) {
		for i, x := range values {
			r.must(r.live(event(fmt.Sprint(i), noon+int64(i)*700, api.String("k", key), api.Float("x", x))))
		}
	}
	add("tenths", 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1)
	add("cancels", 1e30, 1, -1e30)
	add("huge", math.MaxFloat64, math.MaxFloat64)
	r.want(question("e", "tenths", "sum", hour), "1")
	r.want(question("e", "cancels", "sum", hour), "1")
	r.want(question("e", "huge", "sum", hour), "overflow")
}

func TestAYearOfSecondsIsOneWindow(t *testing.T) {
	r := newRig(t, "{fields: {k: string, x: int}, entities: {e: {key: k, objects: {"+
		"n: {counter: {}, keep: 366d, bucket: 2s}, top: {counter: {max: x}, keep: 366d, bucket: 2s}}}}}")
	const events = 60_000
	for chunk := range int64(events / 1000) {
		imported := api.Import{Job: "year", Chunk: uint64(chunk), UniqueIDs: true}
		for i := range int64(1000) {
			age := (chunk*1000 + i) * 7919 % events
			imported.Events = append(imported.Events, event("e", noon-age*500*second, api.String("k", "k"), api.Int("x", age)))
		}
		r.must(r.chunk(imported))
	}
	if height := r.shard.store.trees.At(0).Height; height < 2 {
		t.Fatalf("the tree has only %d levels of nodes", height)
	}
	for round := range int64(3) {
		for age := int64(1); age < events; age += 997 {
			if window := age*500*second + round*100*day; window <= 366*day {
				r.want(question("e", "k", "n", window), fmt.Sprint(age+1))
				r.want(question("e", "k", "top", window), fmt.Sprint(age))
			}
		}
		r.pass(100 * day)
		sweepAll(r.shard)
		r.restart()
	}
}

func TestTheLargestEntityThatASchemaAllows(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	var (
		declared, names, objects []string
		fields                   []api.Field
	)
	for i := range 32 {
		names, declared = append(names, fmt.Sprint("f", i)), append(declared, fmt.Sprintf("f%d: string", i))
		fields = append(fields, api.String(names[i], strings.Repeat(string(rune('A'+i)), api.MaxStringBytes)))
	}
	for i := range 63 {
		objects = append(objects, fmt.Sprintf("s%d: {distinct: {of: n}, keep: 1h, bucket: 1s}", i))
	}
	r := newRig(t, fmt.Sprintf("{fields: {n: int, %s}, entities: {e: {key: [%s], objects: {%s, wide: {sequence: {fields: [%s], limit: 600}, keep: 1h}}}}}",
		strings.Join(declared, ", "), strings.Join(names[:8], ", "), strings.Join(objects, ", "), strings.Join(names, ", ")))
	q := api.Question{Entity: "e", Object: "s62", Window: time.Hour}
	for _, f := range fields[:8] {
		q.KeyParts = append(q.KeyParts, f.Value.Text())
	}
	for i := range int64(600) {
		r.must(r.live(event(fmt.Sprint(i), noon-i%3, append(fields, api.Int("n", i))...)))
	}
	r.restart()
	r.want(q, "600")
	q.Object, q.Last = "wide", 250
	var times []int64
	for item := range r.ask(q).Items.All() {
		times = append(times, item.Time.UnixMilli())
		if fmt.Sprint(item.Fields) != fmt.Sprint(fields) {
			t.Fatal("an item came back changed")
		}
	}
	if len(times) != 250 || times[199] != noon || times[200] != noon-1 {
		t.Errorf("got %d items, or in the wrong order", len(times))
	}
	var plan codec.Plan
	q.Last = 600
	r.codec.Plan(&plan, []api.Question{q})
	if _, _, err := r.shard.Read(nil, plan.Queries[0].Data, noon); err != ErrTooLarge { //nolint:errorlint // it wraps ErrInvalid, which wouldn't do
		t.Errorf("20 MB of items gave %v", err)
	}
}
