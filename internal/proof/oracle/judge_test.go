package oracle

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/wire/codec"
)

// story plays out around one entity that has one object.
type story struct {
	*Judge
	spec workload.Object
	now  int64
}

const window = time.Hour

func (s *story) event(age time.Duration, value uint64) *workload.Event {
	e := &workload.Event{Time: s.now - age.Milliseconds(), Followed: 1}
	e.Set(0, 42)
	e.Set(1, value)
	return e
}

func (s *story) saved(age time.Duration, value uint64) Item {
	e := s.event(age, value)
	s.Sent(e)
	s.Acked(e)
	return Item{e.Time, e.Digest(s.spec.Items)}
}

func (s *story) ask() *Check { return s.Asked(s.event(0, 0), SaveNo) }

func (s *story) answer(c *Check, a Answer) {
	a.From += roundDown(s.now-window.Milliseconds(), s.spec.Bucket)
	s.Answered(c, []Answer{a})
}

func wrong(spec workload.Object, play func(*story)) bool {
	spec.Keep = window
	if spec.Kind != workload.Sequence {
		spec.Bucket = time.Minute
	}
	w := &workload.Workload{Fields: make([]workload.Field, 2), Objects: []workload.Object{spec}, Questions: []workload.Question{{Window: window}}}
	s := &story{NewJudge(New(w), time.Minute), spec, time.Now().UnixMilli()}
	play(s)
	return s.Finish().Wrong > 0
}

func TestAnAnswerLiesBetweenAcknowledgedAndSent(t *testing.T) {
	for value := range int64(18) {
		got := wrong(workload.Object{Kind: workload.Sum, Input: 1}, func(s *story) {
			s.saved(2*window, 100) // outside the window
			s.saved(0, 3)
			racing := s.event(0, 4)
			s.Sent(racing)
			c := s.ask()
			s.Acked(racing)
			s.saved(0, 8)
			s.answer(c, Answer{Value: value})
			s.saved(0, 100)
		})
		if want := value < 3 || value > 15; got != want {
			t.Errorf("%d judged wrong: %t", value, got)
		}
	}
}

func TestDistinctCountsEachMemberAtItsLatest(t *testing.T) {
	for value := range int64(4) {
		got := wrong(workload.Object{Kind: workload.Distinct, Input: 1}, func(s *story) {
			s.saved(time.Minute, 1)
			s.saved(2*window, 1)
			s.saved(2*window, 2)
			s.saved(10*time.Minute, 3)
			s.saved(0, 3)
			s.answer(s.ask(), Answer{Value: value})
		})
		if got != (value != 2) {
			t.Errorf("%d judged wrong: %t", value, got)
		}
	}
}

func TestAFlagNeedsAFullSet(t *testing.T) {
	for limit, want := range map[int]bool{2: false, 4: true} {
		got := wrong(workload.Object{Kind: workload.Distinct, Input: 1, Limit: limit}, func(s *story) {
			for member := range uint64(3) {
				s.saved(0, member)
			}
			s.answer(s.ask(), Answer{Value: 2, LowerBound: true})
		})
		if got != want {
			t.Errorf("max_members %d: judged wrong: %t", limit, got)
		}
	}
}

func TestTheFlagForPendingEventsNeedsACheckThatSavesAfterAndExcusesNoWrongValue(t *testing.T) {
	saves := []Save{SaveNo, SaveFirst, SaveAfter}
	for _, earlier := range saves {
		for _, save := range saves {
			for gap := range codec.Gaps {
				for value := range int64(5) {
					got := wrong(workload.Object{Kind: workload.Count}, func(s *story) {
						s.saved(0, 0)
						own, unsaved := s.event(0, 0), s.event(0, 0)
						s.Sent(unsaved)
						s.Answered(s.Asked(unsaved, earlier), nil)
						s.Sent(own)
						s.answer(s.Asked(own, save), Answer{Value: value, LowerBound: true, Reason: gap.Reason()})
					})
					mayBeFlagged := gap == codec.GapPending && (earlier == SaveAfter || save == SaveAfter)
					inBounds := value == 2 || value == 3 || value == 1 && save == SaveNo
					if right := mayBeFlagged && inBounds; got == right {
						t.Errorf("save mode %d after %d, %d flagged with %q: judged wrong: %t", save, earlier, value, gap.Reason(), got)
					}
				}
			}
		}
	}
}

func TestTheFlagForTheDiskExcusesOnlyALowValueOfAnObjectOnDisk(t *testing.T) {
	for _, onDisk := range []bool{false, true} {
		for gap := range codec.Gaps {
			for value := range int64(3) {
				got := wrong(workload.Object{Kind: workload.Count, OnDisk: onDisk}, func(s *story) {
					s.saved(0, 0)
					s.answer(s.ask(), Answer{Value: value, LowerBound: true, Reason: gap.Reason()})
				})
				if right := onDisk && gap == codec.GapDisk && value <= 1; got == right {
					t.Errorf("on disk: %t, %d flagged with %q: judged wrong: %t", onDisk, value, gap.Reason(), got)
				}
			}
		}
	}
}

func TestACheckSeesTheEventThatItSaves(t *testing.T) {
	for value := range int64(3) {
		got := wrong(workload.Object{Kind: workload.Count}, func(s *story) {
			e := s.event(0, 0)
			s.Sent(e)
			s.answer(s.Asked(e, SaveFirst), Answer{Value: value})
		})
		if got != (value != 1) {
			t.Errorf("%d judged wrong: %t", value, got)
		}
	}
}

func TestAWindowMustStartWhereItShould(t *testing.T) {
	for shift, want := range map[time.Duration]bool{0: false, time.Second: true, 3 * time.Minute: true, -3 * time.Minute: true} {
		if got := wrong(workload.Object{Kind: workload.Count}, func(s *story) { s.answer(s.ask(), Answer{From: shift.Milliseconds()}) }); got != want {
			t.Errorf("shifted by %v: judged wrong: %t", shift, got)
		}
	}
}

func TestSequences(t *testing.T) {
	// Items 0 to 4 are saved, oldest first; 2 and 3 have one time. Item 5 was never sent.
	right := [][]int{{4, 3, 2}, {4, 2, 3}}
	for _, shown := range append([][]int{{4, 3}, {4, 3, 1}, {3, 2, 1}, {4, 4, 3}, {3, 4, 2}, {5, 4, 3}, {4, 3, 2, 1}, {}}, right...) {
		got := wrong(workload.Object{Kind: workload.Sequence, Items: workload.Fields(1), Limit: 3}, func(s *story) {
			var items, answer []Item
			for i, age := range []int{9, 8, 5, 5, 1} {
				items = append(items, s.saved(time.Duration(age)*time.Second, uint64(i)))
			}
			items = append(items, Item{Time: s.now})
			for _, i := range shown {
				answer = append(answer, items[i])
			}
			s.answer(s.ask(), Answer{Items: answer})
		})
		if isRight := slices.ContainsFunc(right, func(r []int) bool { return slices.Equal(r, shown) }); got == isRight {
			t.Errorf("%v judged wrong: %t", shown, got)
		}
	}
}
