package engine

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// backlog is a world in which one user always has pending events. One overlay is kept through all that happens, over the
// rig's shard. Each of its answers is compared with the plain count from scratch, over the other copy.
type backlog struct {
	*world
	key    []byte
	listed []listedEvent
	kept   Overlay
	items  int // how many different ones there are
}

type listedEvent struct {
	api.Event
	*Pending
}

func TestAKeptOverlayAnswersAsACountFromScratch(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			b := &backlog{world: newWorld(t, seed)}
			b.must(codec.SetRules(codec.RulesV2))
			b.key, _, _ = b.split(event("e", b.now, api.String("user", "u0")))
			for step := range 2000 {
				if step%100 == 0 {
					b.items = []int{8, 200, 100_000}[b.random.IntN(3)]
					b.drop(0, len(b.listed)-b.skewed(len(b.listed)))
				}
				for len(b.listed) < longOverlay && step%400 < 300 {
					b.list(b.nextEvent())
				}
				b.step()
				b.compare()
			}
			for len(b.listed) < MaxPending+100 {
				b.list(b.nextEvent())
			}
			for range 15 {
				b.step()
				b.compare()
			}
			b.drop(0, len(b.listed))
			if n := b.shard.watched.Load(); n != 0 {
				t.Errorf("an empty overlay has left %d watches", n)
			}
		})
	}
}

// split returns an event's update of its user.
func (b *backlog) split(e api.Event) (key, body []byte, time int64) {
	updates := b.updatesOf(e)
	return codec.SplitUpdate(updates[len(updates)-1].Data)
}

func (b *backlog) member() api.Value { return api.StringValue(fmt.Sprint("i", b.skewed(b.items))) }

// nextEvent may be late or early, near either limit, about to expire, or have an ID that was used before.
func (b *backlog) nextEvent() api.Event {
	at := b.now - int64(b.skewed(2000))
	if b.chance(6) {
		at += []int64{-5 * minute, -3 * minute, minute + 2*second, -b.random.Int64N(6 * minute)}[b.random.IntN(4)]
	}
	e := b.newEvent(at)
	e.Fields[0] = api.String("user", "u0")
	if i := slices.IndexFunc(e.Fields, func(f api.Field) bool { return f.Name == "item" }); i >= 0 {
		e.Fields[i].Value = b.member()
	}
	if old := len(b.sent) - 1 - b.skewed(1000); old >= 0 && b.chance(5) {
		e.ID = b.sent[old].ID
		if !b.chance(3) {
			e.Fields = b.sent[old].Fields
		}
		if b.chance(2) {
			e.Time = b.sent[old].Time
		}
	}
	b.sent = append(b.sent, sentEvent{Event: e})
	return e
}

func (b *backlog) list(e api.Event) {
	_, body, time := b.split(e)
	p := &Pending{Body: body, Time: time, Version: b.codec.Schema().Version}
	b.kept.Add(p)
	b.listed = append(b.listed, listedEvent{e, p})
}

func (b *backlog) drop(from, to int) {
	for _, l := range b.listed[from:to] {
		b.kept.Remove(l.Pending)
		clear(l.Body) // as its buffer is used again
	}
	b.listed = slices.Delete(b.listed, from, to)
}

func (b *backlog) step() {
	// Within verdictsLastMs, a kept overlay may differ about an event that is at a limit.
	if b.now != b.shard.Stamp() || b.chance(2) {
		b.now = max(b.now, b.shard.Stamp()) + verdictsLastMs + 1 + int64(b.skewed(3000))
	}
	from := b.random.IntN(2) * b.random.IntN(len(b.listed)+1)
	to := min(from+b.skewed(min(1+len(b.listed)/2, 100)), len(b.listed))
	switch n := b.random.IntN(400); {
	case n < 160:
		for range 1 + b.skewed(30) {
			b.list(b.nextEvent())
		}
	case n < 280 && to > from:
		var events []api.Event
		for _, l := range b.listed[from:to] {
			events = append(events, l.Event)
		}
		b.apply(b.live(events...))
		if !b.chance(4) {
			b.drop(from, to)
		}
	case n < 330: // their entry failed, or they were refused and are now forgotten
		b.drop(from, to)
	case n < 370:
		b.apply(b.live(b.nextEvent(), b.newEvent(b.now), b.nextEvent()))
	case n < 380:
		b.shard.Sweep()
	case n < 388:
		b.now += b.random.Int64N(2 * minute)
	case n < 394: // a read under a clock that is ahead
		jump := second + b.random.Int64N(4*minute)
		b.now += jump
		b.compare()
		b.now -= jump
	case n < 396:
		b.evolve(randomSchema(b.random))
	case n < 398:
		b.erase("user", "u0")
	default:
		b.apply(b.chunk(api.Import{Job: "history", Chunk: uint64(b.serial), Events: []api.Event{b.nextEvent()}, Disjoint: true}))
	}
}

func (b *backlog) compare() {
	own := b.nextEvent()
	if len(b.listed) > 0 && !b.chance(10) {
		own = b.listed[len(b.listed)-1-b.skewed(len(b.listed))].Event
	}
	questions, leaveOut := make([]api.Question, 0, 12), b.chance(5)
	for len(questions) < cap(questions) {
		q, o := b.anyQuestion()
		if q.Entity != "user" {
			continue
		}
		q.KeyParts, q.ExcludeEvent = []string{"u0"}, leaveOut
		if q.Member != (api.Value{}) {
			q.Member = b.member()
		}
		if short := duration(1 + int64(b.skewed(int(o.Keep)))); q.Window > 0 && q.Ago == 0 && b.chance(2) {
			q.Window = short
		}
		questions = append(questions, q)
	}
	var plan codec.Plan
	b.codec.Plan(&plan, questions)
	b.codec.SaveAfter(&plan, b.updatesOf(own))
	for i := range plan.Queries {
		if query := &plan.Queries[i]; bytes.Equal(query.Key(), b.key) {
			b.compareQuery(query, questions)
		}
	}
}

func (b *backlog) compareQuery(query *codec.Query, questions []api.Question) {
	read := func(shard *Shard, overlay *Overlay) ([]api.Answer, codec.Verdict) {
		answers := make([]api.Answer, len(questions))
		data, _, err := shard.ReadOver(nil, query.Data, overlay, b.now)
		if err != nil {
			b.t.Fatal(err)
		}
		if err := query.Decode(data, answers); err != nil {
			b.t.Fatal(err)
		}
		return answers, query.Verdict
	}
	fresh := Overlay{alwaysPlain: true}
	for _, l := range b.listed {
		fresh.Add(&Pending{Body: l.Body, Time: l.Pending.Time, Version: l.Version})
	}
	got, gotVerdict := read(b.shard, &b.kept)
	want, wantVerdict := read(b.other, &fresh)
	if gotVerdict != wantVerdict {
		b.t.Fatalf("entry %d: the verdict is %#x, want %#x", b.index, gotVerdict, wantVerdict)
	}
	for _, i := range query.Questions {
		if show(got[i]) != show(want[i]) {
			b.t.Fatalf("entry %d, %d pending: %+v got\n%s, want\n%s", b.index, len(b.listed), questions[i], show(got[i]), show(want[i]))
		}
	}
}

// newVisits returns a rig, and a function that makes the present visit of its one user to a shop.
func newVisits(t *testing.T) (_ *rig, visit func(id, shop string) api.Event) {
	r := newRig(t, `
fields: {user: string, shop: string}
entities:
  user:
    key: user
    objects:
      visits: {counter: {}, keep: 1h, bucket: 1s}
      shops: {distinct: {of: shop, max_members: 3}, keep: 2m, bucket: 1s}
`)
	r.must(codec.SetRules(codec.RulesV2))
	return r, func(id, shop string) api.Event {
		return event(id, r.now, api.String("user", "u"), api.String("shop", shop))
	}
}

func (w *waitingEvents) want(q api.Question, own api.Event, want string) {
	w.t.Helper()
	if got, _ := w.ask(q, own); got != want {
		w.t.Errorf("%s after %d ms: got %s, want %s", q.Object, w.now-noon, got, want)
	}
}

func TestAKeptOverlayFollowsTheExpiryOfStoredMembers(t *testing.T) {
	r, visit := newVisits(t)
	r.must(r.live(visit("1", "a"), visit("2", "b")))
	r.now += 2 * minute
	own := visit("3", "a")
	waiting := r.wait(own, visit("4", "c"), visit("5", "d"))
	waiting.add(slices.Repeat([]api.Event{visit("6", "e")}, longOverlay)...)
	shops := question("user", "u", "shops", 2*minute)
	hasC, hasD := shops, shops
	hasC.Member, hasD.Member = api.StringValue("c"), api.StringValue("d")
	for _, step := range []struct {
		ms   int64
		hasD string
	}{{0, "0+"}, {second, "1+"}, {-second, "0+"}} {
		r.now += step.ms
		waiting.want(shops, own, "3+")
		waiting.want(hasC, own, "1+")
		waiting.want(hasD, own, step.hasD)
	}
}

func TestAKeptOverlayCountsARetryWhoseIDHasExpired(t *testing.T) {
	r, visit := newVisits(t)
	r.must(r.live(visit("1", "a")))
	r.pass(10*minute - second)
	own := visit("2", "a")
	waiting := r.wait(visit("1", "a"), own, visit("3", "a"))
	waiting.add(slices.Repeat([]api.Event{visit("4", "a")}, longOverlay)...)
	waiting.want(question("user", "u", "visits", minute), own, "3")
	r.pass(2 * second)
	waiting.want(question("user", "u", "visits", minute), own, "4")
}
