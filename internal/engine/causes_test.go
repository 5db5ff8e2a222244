package engine

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnAnswerNamesTheStreamThatItsObjectWaitsFor(t *testing.T) {
	r := newestTallowmere(t)
	r.openStream(codec.Stream{ID: 1, Carries: schema.Declaration{{Field: "type", Values: []string{"login"}}}})
	r.openStream(codec.Stream{ID: 2})
	r.pass(10 * minute) // so that no reading of both streams together is proved
	r.heartbeat(2, true)
	logins := question("device", "d1", "failed_logins", minute)
	for _, behind := range []string{"", "s2"} {
		r.restart()
		if got := r.ask(logins); got.Cause() != (api.Cause{Code: "stream_behind", Source: "s1", From: codec.TimeOrOpen(noon)}) {
			t.Errorf("the logins' cause is %+v", got.Cause())
		}
		if got := r.ask(attemptsOf("c1", hour)); got.Cause().Source != behind {
			t.Errorf("the payments' cause is %+v, and want the stream %q", got.Cause(), behind)
		}
		r.pass(61 * second)
	}
}

func TestOnlyAClientThatAsksForACauseGetsOne(t *testing.T) {
	r := newestTallowmere(t)
	r.rejectAll(noon, "c1")
	var plan codec.Plan
	r.codec.Plan(&plan, []api.Question{attemptsOf("c1", hour), attemptsOf("c1", minute)})
	query := &plan.Queries[0]
	const askBytes, answerBytes = 11, 8
	for _, want := range []string{"dead_letter", "event_unsaved"} {
		answers := make([]api.Answer, 2)
		data, _, err := r.shard.Read(nil, query.Data, r.now)
		if err != nil || query.Decode(data, answers) != nil || answers[1].Cause().Code != want || (len(data) == 2*answerBytes) != (want == "event_unsaved") {
			t.Errorf("got %x and %+v, want %s: %v", data, answers[1].Cause(), want, err)
		}
		query.Data[len(query.Data)-askBytes] &^= 128 // as the last release's clients ask
		query.Data[len(query.Data)-2*askBytes] &^= 128
	}
	if got := r.shard.pool.FlaggedReads(); len(got) != 1 || got[0].Why != api.WhyDeadLetter || got[0].Source != "s1" || got[0].Reads != 2 {
		t.Errorf("after two reads of two answers each, the counts are %+v", got)
	}
}

func TestDeadLettersTakeBoundedMemoryAndStayFlagged(t *testing.T) {
	r := newestTallowmere(t)
	r.rejectAll(noon-minute, "c1")
	r.displaceRecordMarks(noon)
	r.restart()
	if marks := len(r.shard.store.missing.records); marks > maxRecordMarks {
		t.Errorf("the shard has %d marks", marks)
	}
	r.want(attemptsOf("c1", hour), "0+")
	r.want(attemptsOf("c2", hour), "0")
	for n := range maxRecordMarks {
		r.want(attemptsOf(fmt.Sprint("other", n), hour), "0+")
	}
	r.pass(400 * 24 * hour)
	if !r.shard.store.missing.isEmpty() || len(r.shard.Gaps(r.now)) > 0 {
		t.Error("marks outlast every window")
	}
}

func TestTheLastReleasesRulesTakeNoNewCommandOfAConsumer(t *testing.T) {
	r := tallowmere(t)
	r.must(codec.SetRules(codec.RulesV6))
	stream := codec.Stream{Name: "s1", ID: 1, Partitions: []codec.Partition{{}}}
	r.must(codec.OpenStream(&stream, 0))
	for _, command := range [][]byte{
		codec.Declaring(codec.OpenStream(&stream, 0), nil), (&codec.Rejected{Stream: "s1"}).Command(), (&codec.StreamLacks{Stream: "s1", AreCarried: true}).Command(),
		new(codec.Builder).AppendStream(nil, &codec.Progress{Stream: 1, MarksRejections: true, Stretches: []codec.Stretch{{}}}),
	} {
		if got := r.apply(command); got[0] != codec.Invalid || codec.RulesOfCommand(command) != codec.RulesV7 {
			t.Errorf("%s gave %v, and needs rules %d", codec.KindOf(command), got, codec.RulesOfCommand(command))
		}
	}
}
