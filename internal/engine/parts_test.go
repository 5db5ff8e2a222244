package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func statisticsOf(fieldType string) string {
	return "fields: {k: string, x: " + fieldType + `}
entities:
  e:
    key: k
    objects:
      sum: {counter: {sum: x}, keep: 1h, bucket: 1s}
      mean: {counter: {mean: x}, keep: 1h, bucket: 1s}
      stddev: {counter: {stddev: x}, keep: 1h, bucket: 1s}
`
}

func TestStatisticsKeepTheirDigits(t *testing.T) {
	for _, c := range []struct{ fieldType, values, mean, stddev string }{
		{"int", "", "none", "none"},
		{"int", "7", "7", "none"},
		{"int", "1000000004 1000000007 1000000010", "1.000000007e+09", "3"},
		{"int", "9223372036854775807 9223372036854775805 9223372036854775803", "9.223372036854776e+18", "2"},
		{"int", "-9223372036854775808 -9223372036854775808", "-9.223372036854776e+18", "0"},
		{"decimal(2)", "19.98 19.99 20.00", "19.99", "0.01"},
		{"float", "0.1 0.1 0.1 0.1 0.1 0.1 0.1", "0.1", "0"},
		{"float", "1000000000000.25 1000000000000.5 1000000000000.75", "1.0000000000005e+12", "0.25"},
		{"float", "1e200 3e200", "2e+200", "overflow"},
	} {
		r := newRig(t, statisticsOf(c.fieldType))
		r.must(r.live(event("no value", noon, api.String("k", "k"))))
		for i, value := range strings.Fields(c.values) {
			r.must(r.live(event(fmt.Sprint(i), noon-int64(i)*600, api.String("k", "k"), api.String("x", value))))
		}
		r.want(question("e", "k", "mean", hour), c.mean)
		r.want(question("e", "k", "stddev", hour), c.stddev)
		if objects := r.shard.Stats().Objects; len(objects) != 3 {
			t.Fatalf("the statistics list %v", objects)
		}
	}
}

func TestAddedStatisticsAndListsCanBeFilled(t *testing.T) {
	r := newRig(t, statisticsOf("int"))
	r.must(codec.SetRules(codec.RulesV2))
	var events []api.Event
	for i := range int64(3) {
		events = append(events, event(fmt.Sprint(i), noon-i*second, api.String("k", "k"), api.Int("x", math.MaxInt64-2*i)))
	}
	r.must(r.live(events...))
	r.evolve(statisticsOf("int") + "      added: {counter: {stddev: x}, keep: 1h, bucket: 1s}\n      set: {distinct: {of: x, list: 2}, keep: 1h, bucket: 1m}\n")
	newest := api.Question{Entity: "e", Key: "k", Object: "set", Last: 1}
	r.want(question("e", "k", "added", hour), "none+")
	r.want(newest, "0 items+")
	for _, job := range []string{"once", "again"} {
		r.apply(r.chunk(api.Import{Job: job, Only: []string{"e.added", "e.set"}, Events: events}))
	}
	r.markFilled(time.Time{}, "e.added", "e.set")
	r.want(question("e", "k", "added", hour), "2")
	r.want(newest, fmt.Sprint("1 items\n", noon, " x=", math.MaxInt64))
}

const listSchema = "{fields: {k: string, m: string}, entities: {e: {key: k, objects: {" +
	"set: {distinct: {of: m, list: 100}, keep: 1h, bucket: 1m}, log: {sequence: {fields: [m], limit: 5}, keep: 1h}}}}}"

// Long members make the list a tree, and few distinct times make its leaves start at the same one.
func TestAListKeepsItsOrderThroughTiesAndRestarts(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	type sighting struct {
		member string
		time   int64
	}
	r, random := newRig(t, listSchema), rand.New(rand.NewPCG(1, 1))
	r.must(codec.SetRules(codec.RulesV2))
	var seen []sighting // from old to new
	for i := range 6000 {
		n := random.IntN(130)
		next := sighting{fmt.Sprint(n, strings.Repeat("x", n*n%1021*(n%3)/2)), noon + int64(i/200+random.IntN(3))}
		r.must(r.live(event(fmt.Sprint(i), next.time, api.String("k", "k"), api.String("m", next.member))))
		if !slices.ContainsFunc(seen, func(s sighting) bool { return s.member == next.member && s.time > next.time }) {
			seen = append(slices.DeleteFunc(seen, func(s sighting) bool { return s.member == next.member }), next)
			slices.SortStableFunc(seen, func(a, b sighting) int { return int(a.time - b.time) })
		}
		if random.IntN(40) > 0 {
			continue
		}
		r.restart()
		var got []sighting
		for item := range r.ask(api.Question{Entity: "e", Key: "k", Object: "set", Last: 100}).Items.All() {
			got = append(got, sighting{item.Get("m").Text(), item.Time.UnixMilli()})
		}
		slices.Reverse(got)
		if !slices.Equal(got, seen[max(len(seen)-100, 0):]) {
			t.Fatalf("the list is wrong after %d events", i+1)
		}
	}
}

func TestAnItemThatRefillsALeafsStartKeepsItsPlace(t *testing.T) {
	r := newRig(t, listSchema)
	see := func(member int, time int64) {
		r.must(r.live(event(fmt.Sprint(r.index), time, api.String("k", "k"), api.String("m", fmt.Sprint(member, strings.Repeat("x", 300))))))
	}
	for member := range 20 {
		see(member, noon)
	}
	// As the newest move on, one leaf after another loses its items of noon, and then gets one back.
	for member := 19; member > 8; member-- {
		see(member, noon+1)
		see(100, noon)
		q := api.Question{Entity: "e", Key: "k", Object: "set", Last: 100}
		loaded := load(t, r.pool, drain(r.shard.Snapshot()))
		if show(r.askShard(loaded, q)) != show(r.ask(q)) {
			t.Errorf("after member %d moved, a loaded copy has another order", member)
		}
		loaded.Close()
	}
}

func TestAnUpdateWithoutTheListedValueIsRefused(t *testing.T) {
	r := newRig(t, listSchema)
	unlisted := mustParse(t, strings.Replace(listSchema, ", list: 100", "", 1))
	asTheFirstReleaseWould := codec.New(unlisted, testSecret, 1).NewEncoder()
	for size := 1; size < 40; size++ {
		r.expect(codec.Invalid, r.encode(asTheFirstReleaseWould, []api.Event{event("e", noon, api.String("k", "k"), api.String("m", strings.Repeat("\x04", size)))}))
	}
}

// BenchmarkStatistics asks about half of an hour's seconds.
func BenchmarkStatistics(b *testing.B) {
	for _, fieldType := range []string{"int", "float"} {
		r := newRig(b, statisticsOf(fieldType))
		for i := range int64(3600) {
			r.pass(second)
			r.must(r.live(event(fmt.Sprint(i), r.now, api.String("k", "k"), api.Int("x", 1999+i))))
		}
		for _, object := range []string{"sum", "mean", "stddev"} {
			b.Run(fieldType+"/"+object, func(b *testing.B) { r.benchmarkRead(b, question("e", "k", object, 30*minute)) })
		}
	}
}
