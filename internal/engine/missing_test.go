package engine

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (r *rig) giveUp(events ...api.Event) {
	r.t.Helper()
	var missing codec.Missing
	encoder := r.codec.NewEncoder()
	for i := range events {
		updates, _, _, _ := encoder.Append(nil, nil, &events[i])
		r.codec.AddMissing(&missing, updates[0])
	}
	if err := codec.Validate(missing.Command()); err != nil {
		r.t.Fatal(err)
	}
	r.must(missing.Command())
}

// repairNothing runs a repair whose files agree with what the shard has.
func (r *rig) repairNothing(p codec.Period, key []byte) {
	r.t.Helper()
	step := codec.RepairStep{Version: r.codec.Schema().Version, Run: r.index + 1, Period: p, Key: key, Revision: r.shard.store.revision}
	r.must(step.Command())
	step.Action, step.Number = codec.RepairEnd, 1
	r.must(step.Command())
}

func attemptsOf(key string, window int64) api.Question {
	return question("card", key, "attempts", window)
}

func newestTallowmere(t *testing.T) *rig {
	r := tallowmere(t)
	r.must(codec.SetRules(codec.NewestRules))
	return r
}

func TestAnEventThatIsGivenUpMakesItsWindowsIncomplete(t *testing.T) {
	saved, lost := payment("saved", noon, "c1", "m1", 1), payment("lost", noon-2*minute, "c1", "m1", 1)
	for name, c := range map[string]struct {
		clear func(*rig)
		want  string
	}{
		"nothing":                     {func(*rig) {}, "1+"},
		"saving it":                   {func(r *rig) { r.must(r.live(lost)) }, "2"},
		"saving it with another time": {func(r *rig) { r.must(r.live(payment("lost", noon, "c1", "m1", 1))) }, "2"},
		"saving another":              {func(r *rig) { r.must(r.live(payment("other", noon-2*minute, "c1", "m1", 1))) }, "2+"},
		"a repair": {func(r *rig) {
			r.pass(10 * minute)
			r.repairNothing(codec.Period{From: noon - 5*minute, To: noon - minute}, nil)
		}, "1"},
		"a repair of another period": {func(r *rig) {
			r.pass(10 * minute)
			r.repairNothing(codec.Period{From: noon - 5*minute, To: noon - 3*minute}, nil)
		}, "1+"},
		"an erasure": {func(r *rig) { r.erase("card", "c1") }, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newestTallowmere(t)
			r.must(r.live(saved, payment("other card", noon, "c2", "m1", 1)))
			r.giveUp(lost, payment("other card", noon, "c2", "m1", 1), payment("too early", noon+hour, "c3", "m1", 1))
			r.giveUp(lost)
			digest := r.shard.Digest()
			r.restart()
			if r.shard.Digest() != digest {
				t.Error("a restart changed the digest")
			}
			r.want(attemptsOf("c1", hour), "1+")
			r.want(attemptsOf("c1", minute), "1")
			r.want(attemptsOf("c2", hour), "1")
			r.want(attemptsOf("c3", hour), "0")
			c.clear(r)
			r.want(attemptsOf("c1", hour), c.want)
		})
	}
}

func TestAFloodOfEventsThatAreGivenUpTakesBoundedMemory(t *testing.T) {
	const flood = 5 * maxMissingEvents
	r := newestTallowmere(t)
	for _, size := range []int{flood / 2, flood / 20} { // the first is more than a sender lists
		for from := 0; from < flood/2; from += size {
			var events []api.Event
			for n := range size {
				events = append(events, payment("e", noon, fmt.Sprint(size, "-", from+n), "m1", 1))
			}
			r.giveUp(events...)
		}
	}
	r.restart()
	if marks := len(r.shard.store.missing.marks); marks > maxMissingEvents {
		t.Errorf("the shard has %d marks", marks)
	}
	others := 0
	for n := range flood / 2 {
		r.want(attemptsOf(fmt.Sprint(flood/2, "-", n), hour), "0+")
		r.want(attemptsOf(fmt.Sprint(flood/20, "-", n), hour), "0+")
		if !r.ask(attemptsOf(fmt.Sprint("other", n), hour)).Complete {
			others++
		}
	}
	if others > flood/200 {
		t.Errorf("%d other cards of %d are incomplete", others, flood/2)
	}
	r.pass(400 * 24 * hour)
	if m := &r.shard.store.missing; len(m.marks)+len(m.spans.MissingSpans)+len(m.unlisted) > 0 || r.shard.store.hasMissing {
		t.Error("marks outlast every window")
	}
}

// A check counts an event that is just too early, and its mark may get an earlier stamp than that check's clock showed.
func TestAnEventThatIsJustTooEarlyIsMarked(t *testing.T) {
	for _, c := range []struct {
		rules codec.Rules
		ahead int64
		want  string
	}{
		{codec.RulesV4, maxEarliness + 800, "0+"},
		{codec.RulesV4, maxEarliness + 2*stampDoubt, "0+"},
		{codec.RulesV4, maxEarliness + 2*stampDoubt + 1, "0"},
		{codec.RulesV3, maxEarliness + 800, "0"},
	} {
		r := tallowmere(t)
		r.must(codec.SetRules(c.rules))
		r.giveUp(payment("early", noon+c.ahead, "c1", "m1", 1))
		r.want(attemptsOf("c1", hour), c.want)
	}
}
