package flow

import (
	"testing"
	"time"
)

// turns runs turns of a length until a time, and returns when the next begins.
func turns(s *Shedder, from, until Instant, length time.Duration) Instant {
	for ; from < until; from += length {
		s.BeginTurn(from)
		s.EndTurn(from + length)
	}
	s.BeginTurn(from)
	return from
}

func TestAReadIsShedOnceItsDeadlineHasPassed(t *testing.T) {
	const ms = time.Millisecond
	var s Shedder
	now := turns(&s, time.Second, time.Second, ms)
	if s.Sheds(now, now-9*ms, 10*ms) || !s.Sheds(now, now-10*ms, 10*ms) || s.Sheds(now, now-time.Second/2, 0) {
		t.Error("only the read that has waited for all of its timeout should be shed")
	}
}

func TestOnlyALastingOverloadShedsReadsThatCouldWait(t *testing.T) {
	const ms = time.Millisecond
	var s Shedder
	began := turns(&s, time.Second, time.Second+200*ms, 10*ms)
	early, late := began+AnswerBudget/2, began+2*AnswerBudget
	switch {
	case s.Sheds(early, began, 100*ms):
		t.Error("a read was shed within the turn's budget")
	case !s.Sheds(late, began, 100*ms):
		t.Error("a read with a timeout of 100 ms was answered past the budget, after 200 ms of overload")
	case s.Sheds(late, began, 2*time.Second) || s.Sheds(late, began, 0):
		t.Error("a read that could outwait a stall was shed")
	}
	began = turns(&s, began, began+20*ms, ms)
	if s.Sheds(began+2*AnswerBudget, began, 100*ms) {
		t.Error("one long turn shed a read after the overload had ended")
	}
}

func TestABackloggedNodeGivesItsWritesAThirdOfItsTime(t *testing.T) {
	if slice := Slice(0, AnswerBudget, 0); slice != MinSlice {
		t.Errorf("without a backlog the slice is %v", slice)
	}
	if slice := Slice(MaxBacklog, AnswerBudget, 0); slice != AnswerBudget/2 {
		t.Errorf("with a backlog the slice is %v", slice)
	}
	if slice := Slice(MaxBacklog, AnswerBudget, 1); slice < 2*AnswerBudget {
		t.Errorf("with a backlog of checks' events the slice is %v", slice)
	}
}

func TestSlowTurnsShedNoReadWithALongTimeout(t *testing.T) {
	const turn = 20 * time.Millisecond
	var (
		s   Shedder
		now Instant
	)
	for now = time.Second; now < 5*time.Second; now += turn {
		s.BeginTurn(now)
		s.EndTurn(now + turn)
	}
	s.BeginTurn(now)
	if s.Sheds(now+turn, now, 30*time.Second) || !s.Sheds(now+turn, now, 100*time.Millisecond) {
		t.Error("turns of 20 ms must shed a read that has 100 ms, and not one that has 30 s")
	}
}
