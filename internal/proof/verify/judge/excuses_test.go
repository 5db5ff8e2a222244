package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// excuseCase alters a story, and says whether the judge must still pass it.
type excuseCase struct {
	name    string
	alter   func(*story)
	excused bool
}

func testExcuses(t *testing.T, promise Promise, base func() *story, cases []excuseCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := base()
			c.alter(s)
			report := Judge(&s.History)
			if found := report.Verdicts[promise].Violations; (found == 0) != c.excused || found != report.Violations() {
				t.Errorf("want excused: %t, got\n%s", c.excused, report)
			}
		})
	}
}

// flaggedAfterRestart ends with an unknown write, a change of the schema, a restart of n3, and a flagged answer of n3's.
func flaggedAfterRestart() *story {
	s := newStory()
	first := len(s.Events)
	s.Events = append(s.Events, history.Event{TimeMs: s.WallMs(s.now), Card: "old", Amount: 200}, history.Event{TimeMs: s.WallMs(s.now), Card: "old", Amount: 201})
	s.call("unsaved", history.Call{Writes: wrote(first, history.Unknown, "unavailable")})
	s.SchemaChanges = []history.Span{{Start: s.now + time.Second, End: s.now + 2*time.Second}}
	s.Faults = append(s.Faults, history.Fault{Kind: "kill", Start: s.now + 3*time.Second, End: s.now + 4*time.Second, Restarted: []string{"n3"}})
	s.now += 5 * time.Second
	flagged := server{"n3", history.RolePrimary, 3, 30}.answer("card", "old", "attempts", 1)
	flagged.Incomplete = true
	s.call("flagged", history.Call{SaveAfter: true, Writes: wrote(first+1, history.Pending, ""), Reads: []history.Read{flagged}})
	return s
}

func TestAFlagAfterASchemaChangeNeedsACopyThatForgotTheSchema(t *testing.T) {
	changesWithoutRestart := func(n int) func(*story) {
		return func(s *story) { s.Faults[1].Restarted, s.SchemaChanges = nil, slices.Repeat(s.SchemaChanges, n) }
	}
	unsavedEarlier := func(by time.Duration) func(*story) {
		return func(s *story) { s.at("unsaved").Start -= by; s.at("unsaved").End -= by }
	}
	testExcuses(t, WellFormed, flaggedAfterRestart, []excuseCase{
		{"its node restarted", func(*story) {}, true},
		{"no change", func(s *story) { s.SchemaChanges = nil }, false},
		{"no restart", changesWithoutRestart(1), false},
		{"eight changes", changesWithoutRestart(8), false},
		{"nine changes", changesWithoutRestart(9), true},
		{"another node restarted", func(s *story) { s.Faults[1].Restarted = []string{"n1"} }, false},
		{"restart before the change", func(s *story) { s.Faults[1].Start, s.Faults[1].End = s.at("unsaved").Start, s.at("unsaved").End }, false},
		{"restart after the answer", func(s *story) { s.Faults[1].Start += time.Minute; s.Faults[1].End += time.Minute }, false},
		{"the event is 36 s old", unsavedEarlier(30 * time.Second), true},
		{"the event is 46 s old", unsavedEarlier(40 * time.Second), false},
	})
}

func TestAFlagForALateEventNeedsOneThatWasOnTimeWhenItCame(t *testing.T) {
	sentAtAge := func(age time.Duration, more ...func(*story)) func(*story) {
		return func(s *story) {
			s.SchemaChanges = nil
			unsaved := s.at("unsaved")
			s.Events[unsaved.Writes[0].Event].TimeMs = s.WallMs(unsaved.Start - age)
			for _, alter := range more {
				alter(s)
			}
		}
	}
	testExcuses(t, WellFormed, flaggedAfterRestart, []excuseCase{
		{"it became too late", sentAtAge(299 * time.Second), true},
		{"it is still on time", sentAtAge(280 * time.Second), false},
		{"it was too late when it came", sentAtAge(310 * time.Second), false},
		{"it was rejected at once", sentAtAge(299*time.Second, func(s *story) {
			unsaved := s.at("unsaved")
			unsaved.End, unsaved.Writes = unsaved.Start+time.Millisecond, wrote(unsaved.Writes[0].Event, history.Rejected, "too_late")
		}), false},
		{"no copy keeps it any more", sentAtAge(339*time.Second, func(s *story) {
			s.at("unsaved").Start -= 40 * time.Second
			s.at("unsaved").End -= 40 * time.Second
		}), false},
	})
}

// unknownRetry ends with a retry that is unknown at once, long after the story's fault.
func unknownRetry() *story {
	s := newStory()
	s.now += time.Minute
	s.call("last retry", history.Call{Timeout: time.Second, Writes: wrote(0, history.Unknown, "unavailable")})
	return s
}

func TestAnUnknownRetryNeedsACause(t *testing.T) {
	lasting := func(timeout, length time.Duration) func(*story) {
		return func(s *story) { c := s.at("last retry"); c.Timeout, c.End = timeout, c.Start+length }
	}
	watched := func(others ...history.Call) func(*story) {
		return func(s *story) {
			s.Faults, s.UnlistedFaults = nil, true
			for _, other := range others {
				s.call("other", other)
			}
		}
	}
	answerIn := func(epoch uint64) history.Call {
		return history.Call{Reads: server{"n3", history.RolePrimary, epoch, 30}.traced(3, 7)}
	}
	testExcuses(t, Once, unknownRetry, []excuseCase{
		{"no cause", func(*story) {}, false},
		{"out of time", lasting(time.Second, time.Second), true},
		{"a check's event ends at once", lasting(0, time.Second), false},
		{"a check's event is given up", lasting(0, 30*time.Second), true},
		{"during a fault", func(s *story) { s.Faults[0].Whole = s.now }, true},
		{"the run had no fault", func(s *story) { s.Faults = nil }, false},
		{"watched, and all else is well", watched(answerIn(3), answerIn(3), history.Call{Only: "n1", Failure: "not_primary"}), false},
		{"watched, and another call fails", watched(history.Call{Failure: "unavailable"}), true},
		{"watched, and a primary changes", watched(answerIn(3), answerIn(4)), true},
		{"a record that lacks the causes", func(s *story) { s.Format = 3 }, true},
	})
}

// answeredUnknown ends with a check that saves first and is answered beside an unknown result, and with an audit of its merchant.
func answeredUnknown() *story {
	s, by := newStory(), server{"n3", history.RolePrimary, 3, 30}
	s.Events = append(s.Events, history.Event{TimeMs: s.WallMs(s.now), Card: "new", Merchant: "new", Amount: 200})
	s.call("check", history.Call{Writes: wrote(len(s.Events)-1, history.Unknown, "unavailable"), Reads: []history.Read{by.answer("card", "new", "attempts", 1)}})
	s.call("last audit", history.Call{Purpose: history.Audit, Reads: []history.Read{by.answer("card", "new", "attempts", 1), by.answer("merchant", "new", "cards", 1)}})
	return s
}

func TestAnswersBesideAnUnknownEventSayThatEveryEntityHoldsIt(t *testing.T) {
	lose := func(s *story) { s.at("last audit").Reads[1].Value = 0 }
	testExcuses(t, Durable, answeredUnknown, []excuseCase{
		{"every entity has it", func(*story) {}, true},
		{"an entity that the check didn't ask lacks it", lose, false},
		{"the check had no answers", func(s *story) { lose(s); s.at("check").Reads = nil }, true},
	})
}
