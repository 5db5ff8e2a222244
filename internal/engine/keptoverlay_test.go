package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These tests are about an overlay that is kept from one read to the next, as a busy entity's is.

const visitorsSchema = `
fields: {shop: string, card: int}
entities:
  shop: {key: shop, objects: {cards: {distinct: {of: card}, keep: 1h, bucket: 1m}}}
`

func cardAt(id string, at int64, shop string, card int64) api.Event {
	return event(id, at, api.String("shop", shop), api.Int("card", card))
}

// streamed returns the first command of the stream 1.
func (r *rig) streamed(behind bool, e api.Event) []byte {
	var b codec.Builder
	b.ResetLive(r.codec)
	b.Add(r.updatesOf(e)[0].Data)
	stretch := codec.Stretch{To: codec.Position{Offset: 1, Clock: r.now}, Updates: 1}
	return b.AppendStream(nil, &codec.Progress{Stream: 1, Behind: behind, Stretches: []codec.Stretch{stretch}, Offsets: []int64{0}})
}

func TestAPendingMemberCountsOnceThoughAnUpdateThatIsNotPendingBringsItToo(t *testing.T) {
	cards, own := question("shop", "s", "cards", hour), cardAt("own", noon, "s", 1)
	for name, bring := range map[string]func(r *rig, w *waitingEvents){
		"a stream that is behind": func(r *rig, w *waitingEvents) {
			w.ask(cards, own)
			r.must(r.streamed(true, cardAt("old", noon-minute, "s", 1)))
		},
		"a stream's event that is too late to be live": func(r *rig, w *waitingEvents) {
			late := cardAt("old", noon-6*minute, "s", 1)
			w.add(late)
			w.ask(cards, own)
			r.must(r.streamed(false, late))
		},
		"the correction of a bad field": func(r *rig, w *waitingEvents) {
			bad := event("old", noon+second, api.String("shop", "s"), api.String("card", strings.Repeat("c", api.MaxStringBytes+1)))
			updates, _, _, err := r.codec.NewEncoder().AppendCheckEvent(nil, nil, &bad)
			if err != nil {
				t.Fatal(err)
			}
			var b codec.Builder
			b.ResetLive(r.codec)
			b.Add(updates[0].Data)
			r.must(b.AppendTo(nil))
			w.ask(cards, own)
			r.expect(codec.Duplicate, r.live(cardAt("old", noon+second, "s", 1)))
		},
		"the second part of an import's chunk": func(r *rig, w *waitingEvents) {
			imported := api.Import{Job: "j"}
			for i := range groupSize {
				imported.Events = append(imported.Events, cardAt(fmt.Sprint(i), noon-30*minute, "other", 1))
			}
			imported.Events = append(imported.Events, cardAt("old", noon-30*minute, "s", 1))
			r.applier.Pause = func() { w.ask(cards, own) }
			r.apply(r.chunk(imported))
		},
	} {
		r := newRig(t, visitorsSchema)
		r.apply(codec.SetRules(codec.NewestRules))
		r.openStream(codec.Stream{ID: 1})
		w := r.wait(own, cardAt("other", noon, "s", 2), cardAt("a third", noon, "s", 2), cardAt("a fourth", noon, "s", 2))
		bring(r, w)
		if got := show(r.ask(cards)); got != "1" {
			t.Fatalf("%s has saved %s cards", name, got)
		}
		if got, _ := w.ask(cards, own); got != "2" {
			t.Errorf("after %s, the shop has %s cards, and should have 2", name, got)
		}
	}
}

// A hot entity's entry has many groups, and its checks would otherwise stop their event loop for all of them.
func TestACheckThatCountsPendingUpdatesIsAnsweredInTheMidstOfItsEntitysEntry(t *testing.T) {
	const groups = 4
	r, events := newRig(t, visitorsSchema), []api.Event(nil)
	for i := range groups * groupSize {
		events = append(events, cardAt(fmt.Sprint(i), noon, "s", int64(i%100)))
	}
	w, reads := r.wait(events...), 0
	r.applier.Pause = func() {
		var plan codec.Plan
		r.codec.Plan(&plan, []api.Question{question("shop", "s", "cards", hour)})
		r.codec.SaveAfter(&plan, r.updatesOf(events[0]))
		if r.shard.store.inEntry && r.shard.partial.bearsOn(r.shard.store, codec.ParseQuery(plan.Queries[0].Data)) {
			t.Error("the read would wait for the entry")
		} else if got, _ := w.ask(question("shop", "s", "cards", hour), events[0]); got != "100" {
			t.Errorf("after %d reads, the shop has %s cards, and should have 100", reads, got)
		}
		reads++
	}
	if r.apply(r.live(events...)); reads < groups-1 {
		t.Errorf("only %d reads fell between the groups", reads)
	}
}

// The work of an answer must not grow with the updates that are pending, or a sale would cost the square of its rate.
func TestABusyEntitysEventsAreEachJudgedOnce(t *testing.T) {
	const checks, pending = 2000, 300
	r, events := newRig(t, visitorsSchema), []api.Event(nil)
	w := r.wait()
	for i := range checks {
		e := cardAt(fmt.Sprint(i), noon, "s", int64(i))
		if got, _ := w.ask(question("shop", "s", "cards", hour), e); got != fmt.Sprint(i+1) {
			t.Fatalf("check %d counts %s cards", i+1, got)
		}
		if w.add(e); i >= pending && i%50 == 0 {
			r.apply(r.live(events[:50]...))
			events = events[50:]
		}
		events = append(events, e)
	}
	for _, o := range w.overlays {
		if o.judged != checks || len(o.inputs) != checks {
			t.Errorf("since it last started over, the overlay has judged %d updates and counted %d, of %d", o.judged, len(o.inputs), checks)
		}
	}
}
