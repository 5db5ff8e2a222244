package flow

import "testing"

func TestABackloggedNodeGivesItsWritesAQuarterOfItsTime(t *testing.T) {
	if slice := Slice(ApplyBacklog{}, AnswerBudget, 0); slice != MinSlice {
		t.Errorf("without a backlog the slice is %v", slice)
	}
	if slice := Slice(ApplyBacklog{Lag: MaxBacklog}, AnswerBudget, 0.5); slice != AnswerBudget/3 {
		t.Errorf("with a backlog the slice is %v", slice)
	}
	if slice := Slice(ApplyBacklog{Lag: MaxBacklog}, AnswerBudget, 1); slice < 2*AnswerBudget {
		t.Errorf("with a backlog of checks' events the slice is %v", slice)
	}
}

func TestAfterAShortStallOnlyAwaitedEntriesTakeTimeFromChecks(t *testing.T) {
	var q ApplyQueue[int]
	q.Push(start, 0, 100, false)
	if slice := Slice(q.Backlog(start+NodeDeadline), AnswerBudget, 0); slice != MinSlice {
		t.Errorf("for a secondary's entry the slice is %v", slice)
	}
	q.Push(start, 1, 100, true)
	if slice := Slice(q.Backlog(start+NodeDeadline), AnswerBudget, 0); slice != AnswerBudget/3 {
		t.Errorf("for an awaited entry the slice is %v", slice)
	}
}
