package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// overlapWith changes the schema with an overlap, and returns a rig for the same shard that still encodes by the previous version.
func (r *rig) overlapWith(schemaText string) (outdated *rig) {
	r.t.Helper()
	outdated = &rig{t: r.t, shard: r.shard, codec: r.codec, now: r.now}
	next, changes, err := schema.Evolve(r.codec.Schema(), mustParse(r.t, schemaText), true)
	if err != nil {
		r.t.Fatal(err)
	}
	next.RememberFields(r.codec.Schema())
	if next.Overlaps = next.OnlyAddsTo(r.codec.Schema(), changes); !next.Overlaps {
		r.t.Fatal("the change does more than add")
	}
	r.useSchema(next)
	return outdated
}

// The other shard changes its schema only when the overlap ends. Both must then answer alike, also once they are filled.
func TestAnOverlapEqualsALaterChange(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		random := rand.New(rand.NewPCG(seed, 3))
		after := randomSchema(random)
		var added []string
		before := strings.Join(slices.DeleteFunc(strings.Split(after, "\n"), func(line string) bool {
			name, _, _ := strings.Cut(strings.TrimSpace(line), ":")
			isAdded := strings.HasPrefix(line, "      ") && !slices.Contains([]string{"visits", "kinds", "all", "few"}, name) && random.IntN(2) == 0
			if isAdded {
				added = append(added, name)
			}
			return isAdded
		}), "\n")
		w, plain := newWorldOf(t, random, before), newRig(t, before)
		w.onEntry = nil
		var sent []api.Event
		send := func(encodedBy *rig) {
			var events []api.Event
			for range 1 + random.IntN(30) {
				events = append(events, w.newEvent(w.now+2*second-random.Int64N(2*minute)))
			}
			sent = append(sent, events...)
			w.must(encodedBy.live(events...))
			plain.must(plain.live(events...))
		}
		compare := func(isFilled bool) {
			for range 100 {
				q, o := w.anyQuestion()
				got, want := w.ask(q), plain.ask(q)
				mayDiffer := !isFilled && slices.Contains(added, o.Name) && !got.Complete && !want.Complete
				if !mayDiffer && !alike(&o, show(got), show(want)) {
					t.Fatalf("seed %d, filled %t: %+v got %s, want %s", seed, isFilled, q, show(got), show(want))
				}
			}
		}
		for _, r := range []*rig{w.rig, plain} {
			r.must(codec.SetRules(codec.RulesV7))
		}
		send(w.rig)
		outdated := w.overlapWith(after)
		for range 8 {
			w.now += random.Int64N(300)
			plain.now = w.now
			send([]*rig{outdated, w.rig}[random.IntN(2)])
			if random.IntN(4) == 0 {
				w.restart()
			}
		}
		w.must(codec.EndOverlap(2))
		plain.evolve(after)
		w.expect(codec.WrongSchema, outdated.live(w.newEvent(w.now)))
		send(w.rig)
		compare(false)
		for _, r := range []*rig{w.rig, plain} {
			for _, name := range added {
				r.apply(r.chunk(api.Import{Job: name, Only: []string{"user." + name}, Events: sent}))
				r.markFilled(time.Time{}, "user."+name)
			}
		}
		compare(true)
	}
}

func TestChecksOfEitherVersionCountEachOthersEventsInAnOverlap(t *testing.T) {
	const text = `
fields: {k: string, amount: int, share: {derive: "amount * 2"}}
entities:
  e:
    key: k
    objects:%s
      shares: {counter: {sum: share}, keep: 1h, bucket: 1s}
      items: {sequence: {fields: [amount], limit: 9}, keep: 1h}
checks:
  c:%s
    highest: {ask: e.items, reduce: max, of: amount}`
	r := newRig(t, fmt.Sprintf(text, "", ""))
	r.must(codec.SetRules(codec.RulesV7))
	pay := func(id string, amount int64) api.Event {
		return api.Event{ID: id, Time: time.UnixMilli(r.now), Fields: []api.Field{api.String("k", "key"), api.Int("amount", amount)}}
	}
	outdated := r.overlapWith(fmt.Sprintf(text, "\n      n: {counter: {}, keep: 1h, bucket: 1s}", "\n    lowest: {ask: e.items, reduce: min, of: amount}"))
	r.must(outdated.live(pay("saved", 50)))
	old := outdated.wait(pay("old", 25))
	present := &waitingEvents{r, old.overlays}
	present.add(pay("present", 20))
	for _, w := range []*waitingEvents{old, present} {
		if got, outcome := w.ask(hits("shares", minute), pay("own", 10)); got != "210" || outcome != codec.Saved {
			t.Errorf("a check of version %d got %s and %v", w.codec.Schema().Version, got, outcome)
		}
	}
	outdated.wantValues("c", pay("own", 10), old, "50")
	r.must(outdated.ofCheck(pay("overflows", math.MaxInt64), codec.ChunkHeader{}))
	outdated.want(hits("shares", minute), "100+")

	filled, _ := r.codec.MarkFilled([]string{"e.n"}, time.Time{})
	r.expect(codec.WrongSchema, filled)
	r.expect(codec.Duplicate, codec.EndOverlap(1))
	r.pass(10 * minute)
	outdated.now = r.now
	r.must(outdated.live(pay("last", 50)))
	r.want(hits("n", minute), "0+")
	r.must(codec.EndOverlap(2))
	r.pass(minute + second)
	r.want(hits("n", minute), "0")
}
