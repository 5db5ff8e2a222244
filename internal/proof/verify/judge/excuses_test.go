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

// flaggedCheck ends with an incomplete answer to a check whose event is a little older than its window.
func flaggedCheck() *story {
	s := newStory()
	flagged := server{"n3", history.RolePrimary, 3, 30}.answer("card", "old", "attempts", 0)
	flagged.Incomplete, flagged.Window = true, time.Minute
	s.Events = append(s.Events, history.Event{TimeMs: s.WallMs(s.now - 2*time.Minute), Card: "old", Amount: 200})
	s.call("flagged", history.Call{SaveAfter: true, Writes: wrote(len(s.Events)-1, history.Pending, ""), Reads: []history.Read{flagged}})
	return s
}

func TestAFlagForTheChecksOwnEventNeedsOneBeforeTheWindow(t *testing.T) {
	testExcuses(t, WellFormed, flaggedCheck, []excuseCase{
		{"it is before the window", func(*story) {}, true},
		{"it is inside", func(s *story) {
			s.Events[len(s.Events)-1].TimeMs, s.at("flagged").Reads[0].Value = s.WallMs(s.at("flagged").Start), 1
		}, false},
	})
}

func TestAShardsMarkNeedsTheLossOfTwoMemoriesAndAWindowThatReachesIt(t *testing.T) {
	ago := func(s *story, age time.Duration, several bool) {
		at := s.at("flagged").Start - age
		s.Faults = append(s.Faults, history.Fault{Kind: "kill", Majority: true, LosesMemories: several, Start: at, End: at, Whole: at})
	}
	crash := func(age time.Duration) func(*story) { return func(s *story) { ago(s, age, true) } }
	flagged := func() *story {
		s := &story{History: history.History{Header: newStory().Header}, named: map[string]int{}, now: time.Hour}
		r := server{"n3", history.RolePrimary, 3, 30}.answer("card", "idle", "attempts", 0)
		r.Incomplete, r.Window = true, time.Minute
		s.call("flagged", history.Call{Reads: []history.Read{r}})
		return s
	}
	besideComplete := func(window time.Duration, position uint64) func(*story) {
		return func(s *story) {
			ago(s, time.Minute, true)
			r := server{"n3", history.RolePrimary, 3, position}.answer("card", "other", "attempts", 0)
			r.Window = window
			s.call("complete", history.Call{Reads: []history.Read{r}})
		}
	}
	testExcuses(t, WellFormed, flagged, []excuseCase{
		{"another card of the shard is complete", besideComplete(time.Hour, 30), false},
		{"only before the crash is over", func(s *story) {
			besideComplete(time.Hour, 30)(s)
			s.Faults[0].End = s.at("complete").Start + 1
		}, true},
		{"also after a further crash", func(s *story) {
			besideComplete(time.Hour, 30)(s)
			s.at("complete").Start, s.at("complete").End = s.at("flagged").End+1, s.at("flagged").End+1
			ago(s, s.at("flagged").Start-s.at("complete").Start, true)
		}, false},
		{"only for a shorter window", besideComplete(time.Second, 30), true},
		{"only later in the log", besideComplete(time.Hour, 31), true},
		{"no fault", func(*story) {}, false},
		{"another fault of a majority", func(s *story) { ago(s, time.Minute, false) }, false},
		{"after the crash", crash(time.Minute), true},
		{"soon after it", crash(time.Second), true},
		{"before the crash", crash(-time.Minute), false},
		{"the window begins after the period", crash(3 * time.Minute), false},
		{"elections prolong the period", func(s *story) {
			ago(s, 3*time.Minute, true)
			ago(s, 150*time.Second, false)
			ago(s, 2*time.Minute, false)
		}, true},
		{"one after the mark doesn't", func(s *story) { ago(s, 3*time.Minute, true); ago(s, time.Minute, false) }, false},
	})
}

// unknownRetry ends with a retry that is unknown at once, long after the story's fault.
func unknownRetry() *story {
	s := newStory()
	s.now += time.Minute
	s.call("last retry", history.Call{Timeout: time.Second, Writes: wrote(0, history.Unknown, "unavailable")})
	return s
}

func TestAnAlteredRetryIsUnknownOnlyIfItsSecondTryMetTheConflict(t *testing.T) {
	const resent = "one try got no reply and may count, and the next was refused: "
	saying := func(variant history.Variant, message string) func(*story) {
		return func(s *story) { w := &s.at("last retry").Writes[0]; w.Variant, w.Message = variant, message }
	}
	testExcuses(t, Once, unknownRetry, []excuseCase{
		{"the conflict", saying(history.OtherAmount, resent+"id_conflict: id"), true},
		{"another refusal", saying(history.OtherAmount, resent+"too_early: time"), false},
		{"no cause", saying(history.OtherAmount, "n1 did not reply"), false},
		{"a true retry", saying(history.Unaltered, resent+"id_conflict: id"), false},
	})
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
		{"its key is hot in an overload", func(s *story) { c := s.at("last retry"); c.Failure, c.Writes[0].Code = "hot_key", "hot_key" }, true},
		{"watched, and all else is well", watched(answerIn(3), answerIn(3), history.Call{Only: "n1", Failure: "not_primary"}), false},
		{"watched, and another call fails", watched(history.Call{Failure: "unavailable"}), true},
		{"watched, and a primary changes", watched(answerIn(3), answerIn(4)), true},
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

func TestACheckThatSavesFirstHasNoAnswersBesideUnknown(t *testing.T) {
	testExcuses(t, WellFormed, answeredUnknown, []excuseCase{
		{"it is unknown", func(*story) {}, false},
		{"it is saved", func(s *story) { s.at("check").Writes = wrote(len(s.Events)-1, history.Saved, "") }, true},
		{"it has no answers", func(s *story) { s.at("check").Reads = nil }, true},
	})
}

func TestARetryThatSavesFirstGetsSavedOnlyBesideAFault(t *testing.T) {
	savedTwice := func() *story {
		s := answeredUnknown()
		s.at("check").Writes = wrote(len(s.Events)-1, history.Saved, "")
		s.now += time.Minute
		s.call("again", history.Call{Writes: s.at("check").Writes, Reads: []history.Read{server{"n3", history.RolePrimary, 3, 30}.answer("card", "new", "attempts", 1)}})
		return s
	}
	testExcuses(t, Once, savedTwice, []excuseCase{
		{"no cause", func(*story) {}, false},
		{"during a fault", func(s *story) { s.Faults[0].Whole = s.now }, true},
	})
}

func TestAFlaggedRacerMissesAnAttemptOnlyAcrossAChangeOfTheSchema(t *testing.T) {
	missed := func() *story {
		s := newStory()
		second := &s.at("after 2").Reads[0]
		second.Value, second.MayMiss = 1, true
		return s
	}
	changesDuring := func(call string) func(*story) {
		return func(s *story) { s.SchemaChanges = []history.Span{{Start: s.at(call).Start, End: s.at(call).End}} }
	}
	testExcuses(t, Bursts, missed, []excuseCase{
		{"no change", func(*story) {}, false},
		{"before the race", changesDuring("sequence"), false},
		{"during it", changesDuring("after 2"), true},
		{"after it", changesDuring("retry after"), false},
	})
}

func TestHotKeyNeedsABusyKey(t *testing.T) {
	refusals := func(card string, count int) func(*story) {
		return func(s *story) {
			question := server{}.answer("card", card, "attempts", 0).Question
			s.call("refused", history.Call{Failure: "hot_key", Unanswered: []history.Question{question}})
			s.Calls = append(s.Calls, slices.Repeat(s.Calls[len(s.Calls)-1:], count-1)...)
		}
	}
	refused := func() *story {
		s := newStory()
		refusals("honest", 1)(s)
		s.now -= 2 * time.Second
		return s
	}
	testExcuses(t, WellFormed, refused, []excuseCase{
		{"it is busy", refusals("honest", hotReads), true},
		{"it is half as busy", refusals("honest", hotReads/2), false},
		{"it has half the rate for twice as long", func(s *story) {
			refusals("honest", hotReads)(s)
			for i, end := 0, s.now; i < hotReads; i++ {
				c := &s.Calls[len(s.Calls)-1-i]
				c.Failure, c.Start = "overloaded", end+history.Instant(i)*2*time.Second/hotReads-2*time.Second
				c.End = c.Start + time.Millisecond
			}
		}, false},
		{"another key is busy", refusals("bot", hotReads), false},
		{"it was busy earlier", func(s *story) { s.now -= 5 * time.Second; refusals("honest", hotReads)(s) }, false},
	})
}

func TestMayMissNeedsARecentCause(t *testing.T) {
	flagged := func() *story {
		s := flaggedCheck()
		c := s.at("flagged")
		c.Start, c.End = c.Start+2*time.Minute, c.End+2*time.Minute
		s.Events[len(s.Events)-1].TimeMs = s.WallMs(c.Start)
		r := &c.Reads[0]
		r.Incomplete, r.MayMiss, r.Value, r.FromMs = false, true, 1, s.WallMs(c.Start-r.Window)
		return s
	}
	refusalAgo := func(ago time.Duration) func(*story) {
		return func(s *story) {
			s.now = s.at("flagged").Start - ago
			s.call("refused", history.Call{Failure: "overloaded"})
		}
	}
	slowCallAgo := func(ago time.Duration) func(*story) {
		return func(s *story) {
			end := s.at("flagged").Start - ago
			s.Calls = append(s.Calls, history.Call{Via: "go", Start: end - silenceThatMayMiss, End: end})
		}
	}
	unknownEventOf := func(card string, thenSaved bool) func(*story) {
		return func(s *story) {
			s.now = s.at("flagged").Start - 70*time.Second
			s.Events = append(s.Events, history.Event{TimeMs: s.WallMs(s.now), Card: card, Amount: 300})
			s.call("unknown", history.Call{SaveAfter: true, Writes: wrote(len(s.Events)-1, history.Unknown, "unavailable")})
			if thenSaved {
				s.call("its retry", history.Call{Writes: wrote(len(s.Events)-1, history.Saved, "")})
				s.call("its audit", history.Call{Purpose: history.Audit, Reads: []history.Read{server{"n3", history.RolePrimary, 3, 30}.answer("card", card, "attempts", 1)}})
			}
		}
	}
	electionAgo := func(ago time.Duration, shard int) func(*story) {
		return func(s *story) {
			answer := server{"n3", history.RolePrimary, 3, 30}.answer("card", "idle", "attempts", 0)
			s.now, answer.Shard = s.at("flagged").Start-ago, answer.Shard+shard
			s.call("old primary", history.Call{Reads: []history.Read{answer}})
			answer.Epoch++
			if s.call("new primary", history.Call{Reads: []history.Read{answer}}); shard == 0 {
				s.at("flagged").Reads[0].Epoch++
			}
		}
	}
	testExcuses(t, WellFormed, flagged, []excuseCase{
		{"no cause", func(*story) {}, false},
		{"a recent fault", func(s *story) { s.Faults[0].Whole = s.at("flagged").Start - 30*time.Second }, true},
		{"a fault a minute ago", func(s *story) { s.Faults[0].Whole = s.at("flagged").Start - time.Minute }, false},
		{"a slow call just before", slowCallAgo(time.Second), true},
		{"a slow call a little earlier", slowCallAgo(2 * time.Second), false},
		{"an event that the load aimed at a secondary", func(s *story) {
			unknownEventOf("old", false)(s)
			s.at("unknown").Writes[0].Code = "not_primary"
		}, false},
		{"it has used half of its timeout", func(s *story) { s.at("flagged").Timeout = 2 * time.Millisecond }, true},
		{"its card has an unsaved event", unknownEventOf("old", false), true},
		{"that has been saved", unknownEventOf("old", true), false},
		{"another card has one", unknownEventOf("other", false), false},
		{"a recent election", electionAgo(40*time.Second, 0), true},
		{"an old election", electionAgo(44*time.Second, 0), false},
		{"another shard's election", electionAgo(10*time.Second, 1), false},
		{"a recent refusal", refusalAgo(time.Minute), true},
		{"an old refusal", refusalAgo(100 * time.Second), false},
		{"its event is nearly too early", func(s *story) { s.Events[len(s.Events)-1].TimeMs += 59_000 }, true},
	})
}

func TestAnAnswerThatLacksTheDiskMayOnlyBeLow(t *testing.T) {
	lacking := func() *story {
		s := newStory()
		s.OnDisk = true
		s.call("lacking", history.Call{Reads: []history.Read{server{"n3", history.RolePrimary, 3, 30}.answer("card", "c", "merchants", 0)}})
		r := &s.at("lacking").Reads[0]
		r.Incomplete, r.LacksDisk = true, true
		return s
	}
	testExcuses(t, Once, lacking, []excuseCase{
		{"low", func(*story) {}, true},
		{"high", func(s *story) { s.at("lacking").Reads[0].Value = 2 }, false},
	})
}

func TestPendingEventsAreUntestedUnlessAPowerCutHasMarkedEveryAudit(t *testing.T) {
	for losesMemories, want := range map[bool]string{false: "UNTESTED", true: "all marked"} {
		s := newStory()
		s.Faults[0].LosesMemories = losesMemories
		for i := range s.at("audit").Reads {
			s.at("audit").Reads[i].Incomplete = true
		}
		if got := Judge(&s.History).Verdicts[PendingCounts].word(); got != want {
			t.Errorf("with lost memories: %v, the verdict is %q", losesMemories, got)
		}
	}
}
