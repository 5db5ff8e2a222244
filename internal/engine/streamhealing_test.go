package engine

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

// openStream registers a stream of one partition that is current, as a consumer of RulesV7 does.
func (r *rig) openStream(s codec.Stream) {
	r.t.Helper()
	s.Name, s.Partitions = fmt.Sprint("s", s.ID), []codec.Partition{{Position: codec.Position{Clock: r.now}}}
	r.must(codec.Declaring(codec.OpenStream(&s, 0), s.Carries))
}

// heartbeat tells the shard that a stream is current.
func (r *rig) heartbeat(stream uint64, marksRejections bool) {
	r.t.Helper()
	progress := codec.Progress{Stream: stream, Schema: 1, MarksRejections: marksRejections, Stretches: []codec.Stretch{{To: codec.Position{Clock: r.now}}}}
	r.must(new(codec.Builder).AppendStream(nil, &progress))
}

func (r *rig) keyOf(card string) []byte {
	event := payment("any", noon, card, "m1", 1)
	updates, _, _, _ := r.codec.NewEncoder().Append(nil, nil, &event)
	key, _, _ := codec.SplitUpdate(updates[0].Data)
	return key
}

// rejectAll reports a dead letter of each card, with no ID.
func (r *rig) rejectAll(at int64, cards ...string) {
	r.t.Helper()
	rejected := codec.Rejected{Stream: "s1"}
	for _, card := range cards {
		rejected.Updates = append(rejected.Updates, codec.RejectedUpdate{Key: r.keyOf(card), Period: codec.Period{From: at, To: at + 1}, Objects: []codec.MissingObject{codec.AllObjects}})
	}
	r.must(rejected.Command())
}

// displaceRecordMarks reports more dead letters of other cards than a shard keeps one by one.
func (r *rig) displaceRecordMarks(at int64) {
	for n := range maxRecordMarks {
		r.rejectAll(at+int64(n%100), fmt.Sprint("other", n))
	}
}

func TestStreamsThatCarryAllEventsEndTheMarksOfLostEvents(t *testing.T) {
	markSpan := func(r *rig, object codec.MissingObject) {
		var missing codec.Missing
		missing.AddSpan(codec.MissingSpan{Entity: r.codec.EntityHash(r.keyOf("c1")), Object: object, Period: codec.Period{From: noon, To: noon + 1}})
		r.must(missing.Command())
	}
	marks := map[string]struct {
		make            func(*rig)
		ends, isOfSpans bool
	}{
		"lost pending events": {func(r *rig) {
			r.must(codec.PendingNote{Silent: codec.Roster{codec.Anyone}, LostIn: codec.Period{From: noon - 5*minute, To: noon + minute}}.Command())
		}, true, false},
		"a span of events that were given up": {func(r *rig) { markSpan(r, codec.AllObjects) }, true, true},
		"the filter": {func(r *rig) {
			missing := codec.Missing{UnlistedIn: codec.Period{From: noon, To: noon + 1}}
			missing.Unlisted.Add(r.codec.EntityHash(r.keyOf("c1")))
			r.must(missing.Command())
		}, true, true},
		"an event that no stream has brought": {func(r *rig) { r.giveUp(payment("lost", noon, "c1", "m1", 1)) }, false, false},
		"a span of one object":                {func(r *rig) { markSpan(r, codec.OnlyObject(r.codec.Schema().Entity("card").Objects[0].ID)) }, false, true},
		"a dead letter":                       {func(r *rig) { r.rejectAll(noon, "c1") }, false, false},
		"a dead letter that became a span":    {func(r *rig) { r.rejectAll(noon, "c1"); r.displaceRecordMarks(noon + 1) }, false, true},
	}
	carrying, named := codec.Stream{ID: 2, CarriesAll: true, Since: noon - hour}, codec.VouchForStreams(0)
	for name, c := range map[string]struct {
		second     codec.Stream
		then       [][]byte
		isBehind   bool
		isOfRules6 bool
		mayEnd     bool
	}{
		"all events":                     {second: carrying, then: [][]byte{named}, mayEnd: true},
		"a consumer of the last release": {second: carrying, then: [][]byte{named}, isOfRules6: true, mayEnd: true},
		"nobody has named the streams":   {second: carrying},
		"one has been retired since":     {second: carrying, then: [][]byte{named, codec.RetireStream("s1")}},
		"one has only some events":       {second: codec.Stream{ID: 2, Since: noon - hour}, then: [][]byte{named}},
		"one is too young":               {second: codec.Stream{ID: 2, CarriesAll: true, Since: noon}, then: [][]byte{named}},
		"one is behind":                  {second: carrying, then: [][]byte{named}, isBehind: true},
	} {
		for markName, mark := range marks {
			t.Run(name+"/"+markName, func(t *testing.T) {
				r := newestTallowmere(t)
				r.openStream(codec.Stream{ID: 1, CarriesAll: true, Since: noon - hour})
				r.openStream(c.second)
				for _, command := range c.then {
					r.must(command)
				}
				mark.make(r)
				for _, step := range []int64{5*minute - 10*second, 9 * second, 2 * minute, 10 * second} {
					r.restart()
					r.pass(step)
					for _, s := range r.shard.Streams() {
						if s.ID != 2 || !c.isBehind {
							r.heartbeat(s.ID, !c.isOfRules6)
						}
					}
					if r.now < noon+5*minute && r.shard.store.missing.isEmpty() {
						t.Fatal("the mark has ended while its events may still reach a stream")
					}
				}
				want := mark.ends && c.mayEnd && (!c.isOfRules6 || !mark.isOfSpans)
				if got := r.ask(attemptsOf("c1", hour)); got.Complete != want || want != r.shard.store.missing.isEmpty() {
					t.Errorf("the answer is %+v", got.Cause())
				}
			})
		}
	}
}

func TestAGivenUpEventThatTheStreamsHavePassedIsListedForARepair(t *testing.T) {
	r := newestTallowmere(t)
	r.openStream(codec.Stream{ID: 1, CarriesAll: true, Since: noon - hour})
	r.must(codec.VouchForStreams(0))
	r.giveUp(payment("lost", noon, "c1", "m1", 1))
	for _, needsCure := range []bool{false, true} {
		r.pass(4 * minute)
		r.heartbeat(1, true)
		if gaps := r.shard.Gaps(r.now); len(gaps) != 1 || gaps[0].NeedsCure != needsCure {
			t.Errorf("after %d ms the shard lists %+v", r.now-noon, gaps)
		}
	}
}
