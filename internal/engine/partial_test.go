package engine

import (
	"fmt"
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

func TestOneReadAnswersWithAndWithoutTheEvent(t *testing.T) {
	r, events := newRig(t, attemptsSchema), attemptsOn("c1", 0, 5)
	r.must(r.live(events[0]))
	with, without := question("card", "c1", "n", hour), question("card", "c1", "n", hour)
	without.ExcludeEvent = true
	for own, want := range []string{"4 4+", "2 1", "3 2", "4 3", "5 4"} {
		var plan codec.Plan
		r.codec.Plan(&plan, []api.Question{with, without, {Entity: "card", Key: "c1", Seen: api.SeenLast}})
		plan.Join(func(int) bool { return true })
		r.codec.SaveAfter(&plan, r.updatesOf(events[own]))
		query, answers := &plan.Queries[0], make([]api.Answer, 3)
		data, _, err := r.shard.ReadOver(nil, query.Data, r.wait(events[1:4]...).overlayOf(query.Key()), r.now)
		if err != nil || query.Decode(data, answers) != nil {
			t.Fatal(err)
		}
		if got := show(answers[0]) + " " + show(answers[1]); got != want || show(answers[2]) != fmt.Sprint(noon) {
			t.Errorf("with and without event %d: got %s, want %s", own, got, want)
		}
	}
}
