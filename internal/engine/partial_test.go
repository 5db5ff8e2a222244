package engine

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const attemptsSchema = `
fields: {card: string}
entities:
  card: {key: card, seen: {keep: 1h}, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}
`

func attemptsOn(card string, first, count int) (events []api.Event) {
	for i := range count {
		events = append(events, event(fmt.Sprint(first+i), noon, api.String("card", card)))
	}
	return events
}

func TestOnePositionHasOneAnswer(t *testing.T) {
	const entries, batch = 60, 1000
	r := newRig(t, attemptsSchema)
	empty, done := r.index, make(chan struct{})
	go func() {
		defer close(done)
		for index := empty; index < empty+entries; {
			var value int64
			if value, index = r.readAttempts("c1"); value != int64(index-empty)*batch {
				t.Errorf("after %d entries of %d events, the card has %d", index-empty, batch, value)
				return
			}
		}
	}()
	for i := range entries {
		r.apply(r.live(attemptsOn("c1", i*batch, batch/2)...), r.live(attemptsOn("c1", i*batch+batch/2, batch/2)...))
	}
	<-done
}

func TestAnApplierPausesBetweenGroupsUntilAReadWaitsForItsEntry(t *testing.T) {
	const groups = 10
	r := newRig(t, attemptsSchema)
	pauses := 0
	r.applier.Pause = func() { pauses++ }
	if r.apply(r.live(attemptsOn("c1", 0, groups*groupSize)...)); pauses < groups-1 {
		t.Errorf("%d groups had %d pauses", groups, pauses)
	}

	var reader sync.WaitGroup
	pauses = 0
	r.applier.Pause = func() {
		if pauses++; pauses > 1 {
			return
		}
		reader.Go(func() { r.readAttempts("c1") })
		for !r.shard.entryIsAwaited.Load() {
			runtime.Gosched()
		}
	}
	r.apply(r.live(attemptsOn("c1", groups*groupSize, groups*groupSize)...))
	if reader.Wait(); pauses != 1 {
		t.Errorf("a read waited through %d pauses", pauses)
	}
}

func TestAClosedShardIsFreedInPieces(t *testing.T) {
	r := newRig(t, attemptsSchema)
	var events []api.Event
	for i := range 4096 {
		events = append(events, attemptsOn(fmt.Sprint("c", i), i, 1)...)
	}
	r.apply(r.live(events...))
	pauses := 0
	if r.shard.BeginClose()(func() { pauses++ }); pauses < 4 {
		t.Errorf("freeing %d records took %d pauses", len(events), pauses)
	}
}

func (r *rig) readAttempts(card string) (value int64, index uint64) {
	var plan codec.Plan
	r.codec.Plan(&plan, []api.Question{question("card", card, "n", hour)})
	answers := make([]api.Answer, 1)
	data, index, err := r.shard.Read(nil, plan.Queries[0].Data, noon)
	if err != nil || plan.Queries[0].Decode(data, answers) != nil {
		r.t.Errorf("the read failed: %v", err)
	}
	return answers[0].Value, index
}

// withAndWithout asks for a card's attempts with and without a check's event, in one read.
func (w *waitingEvents) withAndWithout(own api.Event) string {
	w.t.Helper()
	with, without := question("card", "c1", "n", hour), question("card", "c1", "n", hour)
	without.ExcludeEvent = true
	var plan codec.Plan
	w.codec.Plan(&plan, []api.Question{with, without, {Entity: "card", Key: "c1", Seen: api.SeenLast}})
	w.codec.SaveAfter(&plan, w.updatesOf(own))
	query, answers := &plan.Queries[0], make([]api.Answer, 3)
	data, _, err := w.shard.ReadOver(nil, codec.ParseQuery(query.Data), w.overlayOf(query.Key()), w.now)
	if err != nil || query.Decode(data, answers) != nil || answers[2].Time.UnixMilli() != noon || answers[2].Complete != answers[0].Complete {
		w.t.Fatalf("got %+v, %v", answers, err)
	}
	return show(answers[0]) + " " + show(answers[1])
}

// The two answers differ by the event alone, even if others were admitted after its first try.
func TestOneReadAnswersWithAndWithoutTheEvent(t *testing.T) {
	r, events := newRig(t, attemptsSchema), attemptsOn("c1", 0, 5)
	r.must(r.live(events[0]))
	for own, want := range []string{"4 4+", "4 3", "4 3", "4 3", "5 4"} {
		if got := r.wait(events[1:4]...).withAndWithout(events[own]); got != want {
			t.Errorf("with and without event %d: got %s, want %s", own, got, want)
		}
	}
}

func TestAResentEventCountsThoughItsFirstTryCannot(t *testing.T) {
	card := api.String("card", "c1")
	r := newRig(t, attemptsSchema)
	if got := r.wait(event("e1", noon-6*minute, card), event("e2", noon, card)).withAndWithout(event("e1", noon, card)); got != "2 1" {
		t.Errorf("after a try that is too late: got %s, want 2 1", got)
	}

	w := r.wait(event("e1", noon, card), event("e2", noon, card))
	r.evolve(attemptsSchema + "remember_ids: 11m")
	if got := w.withAndWithout(event("e1", noon, card)); got != "1 0" {
		t.Errorf("after tries that the shard will refuse for their schema: got %s, want 1 0", got)
	}
}
