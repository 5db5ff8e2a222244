package engine

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnEventWithNoTimeCannotBeLeftOutOfAWindowWhoseIDsAreForgotten(t *testing.T) {
	r := newestTallowmere(t)
	r.must(r.live(payment("e1", noon, "c1", "m1", 1)))
	r.pass(30 * minute)
	r.pass(second) // a leap of the clock expires no ID by itself
	for _, c := range []struct {
		id, card     string
		time, window int64
		complete     bool
	}{
		{"e1", "c1", 0, hour, false},
		{"e1", "c1", 0, minute, true},
		{"e1", "c2", 0, hour, true},
		{"e2", "c1", r.now, hour, true},
	} {
		var plan codec.Plan
		q, answers := attemptsOf(c.card, c.window), make([]api.Answer, 1)
		q.ExcludeEvent = true
		r.codec.Plan(&plan, []api.Question{q})
		r.codec.NewEncoder().SaveNo(&plan, c.id, c.time)
		data, _, err := r.shard.Read(nil, plan.Queries[0].Data, r.now)
		if err != nil || plan.Queries[0].Decode(data, answers) != nil {
			t.Fatalf("%+v got no answer: %v", c, err)
		}
		if answers[0].Complete != c.complete {
			t.Errorf("%+v: the answer is complete: %t", c, answers[0].Complete)
		}
	}
}
