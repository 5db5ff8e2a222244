package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/oracle/features"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func newestRig(t testing.TB, schemaText string) *rig {
	r := newRig(t, schemaText)
	r.must(codec.SetRules(codec.NewestRules))
	r.pass(2 * day) // so that no window reaches back to the earlier rules
	return r
}

// planCheck plans a named check whose values all ask about one entity.
func (r *rig) planCheck(name string, e *api.Event) (*codec.NamedCheck, *codec.Plan, []api.Answer) {
	r.t.Helper()
	check, err := r.codec.Check(name)
	if err != nil {
		r.t.Fatal(err)
	}
	plan, answers := new(codec.Plan), make([]api.Answer, len(check.Names))
	if err := check.Plan(plan, e, time.UnixMilli(r.now), answers); err != nil {
		r.t.Fatal(err)
	}
	plan.Join()
	return check, plan, answers
}

// check spells the values of such a check as the oracle does. If waiting isn't nil, the event is among those that wait.
func (r *rig) check(name string, e api.Event, waiting *waitingEvents) (values []string) {
	r.t.Helper()
	check, plan, answers := r.planCheck(name, &e)
	var overlay *Overlay
	if waiting != nil {
		r.codec.SaveAfter(plan, r.updatesOf(e))
		overlay = waiting.overlayOf(plan.Queries[0].Key())
	}
	data, _, err := r.shard.ReadOver(nil, codec.ParseQuery(plan.Queries[0].Data), overlay, r.now)
	if err != nil {
		r.t.Fatal(err)
	}
	if err := plan.Queries[0].Decode(data, answers); err != nil {
		r.t.Fatal(err)
	}
	check.Compute(plan, &e, time.UnixMilli(r.now), answers)
	for _, answer := range answers {
		value := answer.Scalar().String()
		if answer.Kind == api.AnswerItems {
			var items []string
			for item := range answer.Items.All() {
				items = append(items, string(appendItem(nil, item.Time.UnixMilli(), item.Fields)[1:]))
			}
			value = "[" + strings.Join(items, "; ") + "]"
		}
		if !answer.Complete {
			value += "+"
		}
		values = append(values, value)
	}
	return values
}

func (r *rig) wantValues(name string, e api.Event, waiting *waitingEvents, want ...string) {
	r.t.Helper()
	if got := r.check(name, e, waiting); !slices.Equal(got, want) {
		r.t.Errorf("%s of %s: got %q, want %q", name, e.ID, got, want)
	}
}

func TestExpressionsAndReductionsAgreeWithTheOracle(t *testing.T) {
	const checksPerSeed = 50
	for seed := *firstSeed * checksPerSeed; seed < (*firstSeed+*seeds)*checksPerSeed; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		limit, batch, extremeOneIn := 1+random.IntN(60), 12, []int{5, 100, 1e6}[seed%3]
		if seed%checksPerSeed == 0 { // the sequence is a tree, and some reductions are deferred
			limit, batch, extremeOneIn = 1500, 700, 1e6
		}
		drawn := features.DrawCheck(random, limit)
		r := newestRig(t, drawn.Schema())
		var saved []features.Event
		for range 6 {
			r.pass(random.Int64N(4 * second))
			var events []api.Event
			for range 1 + random.IntN(batch) {
				saved = append(saved, features.DrawEvent(random, r.now+[]int64{0, -random.Int64N(9) * second, second - random.Int64N(70*second)}[random.IntN(3)], extremeOneIn))
				e := event(fmt.Sprint(len(saved)), saved[len(saved)-1].Time, api.String("card", "c"))
				for name, text := range saved[len(saved)-1].Fields() {
					e.Fields = append(e.Fields, api.String(name, text))
				}
				events = append(events, e)
			}
			own := events[len(events)-1]
			firstPending := max(len(events)-20, 0)
			if firstPending > 0 {
				r.must(r.live(events[:firstPending]...))
			}
			r.wantValues("drawn", own, r.wait(events[firstPending:]...), drawn.Values(saved, true, r.now)...)
			r.must(r.live(events[firstPending:]...))
			want := drawn.Values(saved, false, r.now)
			for i, retried := range r.check("drawn", own, r.wait()) { // an earlier row that equals the event flags a retry
				if retried != want[i] && retried != want[i]+"+" {
					t.Errorf("a retry got %q, want %q", retried, want[i])
				}
			}
			if r.wantValues("drawn", own, nil, want...); t.Failed() {
				t.Fatalf("seed %d, at %d, for %v:%s", seed, r.now, saved[len(saved)-1].Fields(), drawn.Schema())
			}
		}
	}
}

const loginsSchema = `
fields: {user: string, outcome: string, city: string, amount: decimal(2)}
entities:
  user:
    key: user
    objects:
      few:  {sequence: {fields: [outcome, city, amount], limit: 3}, keep: 1d}
      many: {sequence: {fields: [amount, outcome, city], limit: 10000}, keep: 1d}
checks:
  login:
    previous: {ask: user.few, reduce: latest, before_event: true}
    failures: {ask: user.few, reduce: count, until: "outcome == 'ok'"}
    here:     {ask: user.few, reduce: any, if: "city == event.city", before_event: true}
    seconds:  {expr: "seconds(event.time - previous.time)"}
  decayed:
    sum:     {ask: user.few, reduce: sum, of: amount, half_life: 1m}
    rounded: {expr: "round(sum, 6)"}
  both:
    before: {ask: user.many, reduce: sum, of: amount, exclude_event: true}
    median: {ask: user.many, reduce: quantile, of: amount, q: 0.5, exclude_event: true}
    with:   {ask: user.many, reduce: sum, of: amount}
    newest: {ask: user.many, last: 1}
    count:  {ask: user.many, reduce: count}
  latest:    {v: {ask: user.many, reduce: latest, before_event: true}}
  count:     {v: {ask: user.many, reduce: count}}
  sum:       {v: {ask: user.many, reduce: sum, of: amount}}
  max:       {v: {ask: user.many, reduce: max, of: amount}}
  median:    {v: {ask: user.many, reduce: quantile, of: amount, q: 0.5}}
  distinct:  {v: {ask: user.many, reduce: distinct, of: city}}
  amounts:   {v: {ask: user.many, reduce: distinct, of: amount}}
  largest:   {v: {ask: user.many, reduce: largest, of: amount, top: 3}}
  by_city:   {v: {ask: user.many, reduce: sum, of: amount, by: city}}
  half_life: {v: {ask: user.many, reduce: sum, of: amount, half_life: 1h}}
  similar:   {v: {ask: user.many, reduce: count, if: "abs(amount - event.amount) <= 0.1 * event.amount"}}
`

func login(id string, at int64, outcome, city string, amount int64) api.Event {
	return event(id, at, api.String("user", "u"), api.String("outcome", outcome), api.String("city", city), api.Int("amount", amount))
}

func TestALateLoginAndARetryGetAnEarlierLoginAsTheirPrevious(t *testing.T) {
	r := newestRig(t, loginsSchema)
	paris, lyon, tokyo := login("1", r.now-200*second, "ok", "paris", 0), login("2", r.now-100*second, "bad", "lyon", 0), login("3", r.now, "bad", "tokyo", 0)
	r.must(r.live(paris, tokyo, lyon))
	r.wantValues("login", paris, nil, "[]", "2", "false", "")
	r.wantValues("login", lyon, nil, fmt.Sprintf("[%d outcome=ok city=paris amount=0]", r.now-200*second), "2", "false", "100")
	r.wantValues("login", tokyo, nil, fmt.Sprintf("[%d outcome=bad city=lyon amount=0]", r.now-100*second), "2", "false", "100")

	// The limit now cuts off the good login. Only the values that would have needed it are flagged.
	again := login("4", r.now+second, "bad", "tokyo", 0)
	r.must(r.live(again))
	r.wantValues("login", again, nil, fmt.Sprintf("[%d outcome=bad city=tokyo amount=0]", r.now), "3+", "true", "1")
	r.wantValues("login", lyon, nil, "[]+", "3+", "false+", "+")
}

func TestARetryWithALaterTimeLeavesOutItsPendingFirstTry(t *testing.T) {
	r := newestRig(t, loginsSchema)
	r.wantValues("login", login("1", r.now, "bad", "tokyo", 0), r.wait(login("1", r.now-second, "bad", "tokyo", 0)), "[]", "1", "false", "")
}

func TestAnUnsavedEventMayLackAUsableTimeOrString(t *testing.T) {
	r := newestRig(t, loginsSchema)
	r.must(r.live(login("1", r.now-5*second, "ok", "paris", 0)))
	previous := fmt.Sprintf("[%d outcome=ok city=paris amount=0]", r.now-5*second)
	r.wantValues("login", api.Event{Fields: login("", 0, "", "paris", 0).Fields}, nil, previous, "0", "true", "5")
	r.wantValues("login", login("in seconds", r.now/1000, "", "paris", 0), nil, "+", "0", "+", "+")
	r.wantValues("login", login("too long", r.now, "", strings.Repeat("x", 2000), 0), nil, previous, "0", "+", "5")
}

func TestAHalfLifeCountsFromTheEventsTime(t *testing.T) {
	r := newestRig(t, loginsSchema)
	r.must(r.live(login("1", r.now-150*second, "", "", 80), login("2", r.now-60*second, "", "", 100), login("3", r.now, "", "", 1)))
	if got := r.check("decayed", login("late", r.now-30*second, "", "", 0), nil)[1]; got != "91.710678" {
		t.Errorf("got %s, want 80/4 + 100/√2 + 1", got)
	}
}

// withLogins returns a rig in which a user has had logins of the amounts from 1 to n, in a random order.
func withLogins(t testing.TB, n int) *rig {
	r := newestRig(t, loginsSchema)
	for i, amount := range rand.New(rand.NewPCG(1, 2)).Perm(n) {
		r.must(r.live(login(fmt.Sprint(i), r.now, "ok", fmt.Sprint("city", amount%20), int64(amount+1))))
		r.now += 5 * second
	}
	return r
}

func TestALongReductionIsDeferredUntilTheShardIsUnlocked(t *testing.T) {
	r := withLogins(t, 9999)
	own := login("own", r.now, "ok", "paris", 7)
	newest := fmt.Sprintf("[%d amount=7 outcome=ok city=paris]", r.now)
	r.wantValues("both", own, r.wait(own), "49995000", "5000", "49995007", newest, "10000")

	for name, wantsLarge := range map[string]bool{"latest": false, "median": true} {
		_, plan, _ := r.planCheck(name, &own)
		_, _, err := r.shard.ReadWithin(nil, codec.ParseQuery(plan.Queries[0].Data), nil, nil, r.now, smallAnswerBytes)
		if errors.As(err, new(NeedsRoom)) != wantsLarge {
			t.Errorf("an event loop's read of %s gave %v", name, err)
		}
	}

	var deferred DeferredReductions
	_, plan, answers := r.planCheck("median", &own)
	data, _, err := r.shard.ReadDeferring(nil, codec.ParseQuery(plan.Queries[0].Data), nil, nil, r.now, &deferred)
	r.erase("user", "u")
	sweepAll(r.shard)
	if data, err = deferred.Finish(data, err); err != nil || plan.Queries[0].Decode(data, answers) != nil || show(answers[0]) != "5000" {
		t.Errorf("after the rows were freed, the median of their copy is %s, %v", show(answers[0]), err)
	}
}

func TestAReductionOfAnotherSchemaVersionIsRefused(t *testing.T) {
	r, ahead := withLogins(t, 3), withLogins(t, 3)
	ahead.evolve(strings.Replace(loginsSchema, "reduce: max", "reduce: min", 1))
	for _, pair := range [][2]*rig{{r, ahead}, {ahead, r}} {
		_, plan, _ := pair[0].planCheck("max", new(login("own", r.now, "", "", 0)))
		if _, _, err := pair[1].shard.Read(nil, plan.Queries[0].Data, r.now); !errors.Is(err, ErrWrongSchema) {
			t.Errorf("got %v", err)
		}
	}
}

func TestADamagedReductionIsRefusedOrAnswered(t *testing.T) {
	r := withLogins(t, 50)
	_, plan, _ := r.planCheck("similar", new(login("own", r.now, "", "", 20)))
	query, refused := plan.Queries[0].Data, 0
	for at := range query {
		for b := range 256 {
			damaged := slices.Clone(query)
			damaged[at] = byte(b)
			if _, _, err := r.shard.Read(nil, damaged, r.now); errors.Is(err, ErrInvalid) || errors.Is(err, ErrWrongSchema) {
				refused++
			} else if err != nil {
				t.Fatalf("byte %d as %d: %v", at, b, err)
			}
		}
	}
	if refused == 0 {
		t.Error("none was refused")
	}
}

func BenchmarkReduce(b *testing.B) {
	for _, rows := range []int{1000, 10_000} {
		r := withLogins(b, rows)
		for _, name := range []string{"latest", "count", "sum", "max", "median", "distinct", "amounts", "largest", "by_city", "half_life", "similar"} {
			b.Run(fmt.Sprint(name, " of ", rows), func(b *testing.B) {
				_, plan, _ := r.planCheck(name, new(login("own", r.now, "", "", 500)))
				var (
					answer []byte
					err    error
				)
				for b.Loop() {
					if answer, _, err = r.shard.Read(answer[:0], plan.Queries[0].Data, r.now); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
			})
		}
	}
}

const retriesSchema = `
fields: {user: string, city: string, age: {derive: "seconds(time - timestamp(1700000000000))"}}
entities:
  user:
    key: user
    objects:
      named:   {sequence: {fields: [id, city, age], limit: 100}, keep: 1d}
      unnamed: {sequence: {fields: [city, age], limit: 100}, keep: 1d}
checks:
  login:
    named:    {ask: user.named, reduce: any, if: "city == event.city", before_event: true}
    unnamed:  {ask: user.unnamed, reduce: any, if: "city == event.city", before_event: true}
    stopped:  {ask: user.named, reduce: any, if: "city == 'oslo'", before_event: true}
    the_last: {ask: user.unnamed, reduce: count, if: "city == 'oslo'", last: 1, before_event: true}
`

func TestARetryIsFlaggedUnlessItGetsThePastOfItsFirstTry(t *testing.T) {
	r := newestRig(t, retriesSchema)
	first, restamped := login("2", r.now-2*second, "", "lagos", 0), login("2", r.now, "", "lagos", 0)
	r.must(r.live(login("1", r.now-60*second, "", "lyon", 0), first))
	r.wantValues("login", restamped, r.wait(), "true+", "true+", "false+", "0+")

	// A login between the two tries ends two reductions before they reach the first try's row.
	r.must(r.live(login("3", r.now-second, "", "oslo", 0)))
	r.wantValues("login", restamped, r.wait(), "true+", "true+", "true+", "1+")
	r.wantValues("login", first, r.wait(), "false", "false", "false", "0")
}

func TestManyWindowsShareOneCopyOfALongSequence(t *testing.T) {
	const rows, windows = 9000, 18
	text, want := loginsSchema+"  windows:\n", []string{}
	for i := 1; i <= windows; i++ {
		text += fmt.Sprintf("    w%d: {ask: user.many, reduce: count, window: %ds}\n", i, 500*i)
		text += fmt.Sprintf("    l%d: {ask: user.many, reduce: min, of: amount, last: %d, window: 9h, ago: 100s}\n", i, 400*i)
		want = append(want, fmt.Sprint(500*i), fmt.Sprint(rows-100-400*i))
	}
	r := newestRig(t, text)
	for i := range rows {
		r.must(r.live(login(fmt.Sprint(i), r.now, "ok", fmt.Sprintf("%01000d", i), int64(i))))
		r.now += second
	}
	r.wantValues("windows", login("own", r.now, "", "", 0), nil, want...)

	// These rows pass the limit of a copy, which leaves only the value that needs the oldest of them incomplete.
	for i := range rows {
		r.must(r.live(login(fmt.Sprint("wide", i), r.now, fmt.Sprintf("%0900d", i), fmt.Sprintf("%01000d", i), int64(i))))
		r.now += second
	}
	for i, got := range r.check("windows", login("own", r.now, "", "", 0), nil) {
		if isWidest := want[i] == fmt.Sprint(rows); isWidest && !strings.HasSuffix(got, "+") || !isWidest && got != want[i] {
			t.Errorf("value %d is %s, of %s", i, got, want[i])
		}
	}
}

// Alone, each of these reductions is small enough to be computed in place.
func TestReductionsOfASharedCopyAgreeWithThoseInPlace(t *testing.T) {
	for seed := range uint64(20) {
		random, together, alone := rand.New(rand.NewPCG(seed, 0)), "  together:\n", ""
		oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		last := fmt.Sprint(", last: ", 50+random.IntN(200))
		for i := range 60 {
			value := "{ask: user.many, reduce: sum, of: amount" + fmt.Sprintf(", window: %ds", 1+random.IntN(20+15*int(seed))) + oneOf("", ", ago: 30s") +
				oneOf(", last: 9", last, []string{"", last}[seed%2]) + oneOf("", "", ", before_event: true") + oneOf("", "", ", until: amount == 7") + "}"
			together, alone = together+fmt.Sprintf("    v%d: %s\n", i, value), alone+fmt.Sprintf("  alone%d: {v: %s}\n", i, value)
		}
		r := newestRig(t, strings.Replace(loginsSchema, "limit: 10000", "limit: "+oneOf("300", "600"), 1)+together+alone)
		var events []api.Event
		for i := range 500 {
			events = append(events, login(fmt.Sprint(i), r.now-random.Int64N(250)*second, "ok", fmt.Sprintf("%030d", i), random.Int64N(200)))
		}
		r.must(r.live(events[25:]...))
		for i, got := range r.check("together", events[24], r.wait(events[:25]...)) {
			r.wantValues(fmt.Sprint("alone", i), events[24], r.wait(events[:25]...), got)
		}
	}
}
