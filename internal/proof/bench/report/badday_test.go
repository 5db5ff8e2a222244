package report

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
)

// dayPart returns a part with a warm-up of 2 s and room for a minute. Each of its first 42 seconds has 1,000 checks, of which bad gives
// the grades of those that aren't good. Its seconds count from the end of the warm-up.
func dayPart(bad map[int]Score) *Part {
	p := NewPart(&workload.Workload{}, workload.Plan{Length: time.Minute, Workers: 1}, 0)
	p.Warmup = 2 * time.Second
	for second := range 42 {
		score := bad[second-2]
		score[Good] = 1000 - score.Checks()
		for grade, count := range score {
			for range count {
				p.Score(time.Duration(second)*time.Second+time.Millisecond, Grade(grade))
			}
		}
	}
	return p
}

func summarizeDay(main, bare *Part) *Summary {
	return (&BadDay{Main: main, Bare: bare, Troubles: []Trouble{{Name: "none", To: 10}, {Name: "kill", From: 10, To: 30}}}).Summary()
}

func TestABadDayIsScoredByRowAndByItsWorstTenSeconds(t *testing.T) {
	s := summarizeDay(dayPart(map[int]Score{
		-1: {Unanswered: 1000}, // in the warm-up
		9:  {Late: 100},
		18: {Flagged: 200, Unanswered: 300}, // in one window with second 9
		28: {Late: 1},
		30: {Unanswered: 1000}, // after the last row
	}), dayPart(map[int]Score{12: {Late: 3}}))
	for figure, want := range map[string]float64{
		"good_percent": 97.996, "worst_10s_good_percent": 94, "bare_good_percent": 99.99, "bare_worst_10s_good_percent": 99.97,
	} {
		if got := s.Figures[figure]; got != want {
			t.Errorf("%s is %v, want %v", figure, got, want)
		}
	}
	want := Trouble{
		Name: "kill", From: 10, To: 30, Checks: 20_000, GoodPercent: 97.495, WorstSecond: 50,
		LatePercent: 0.005, FlaggedPercent: 1, UnansweredPercent: 1.5, BareGoodPercent: 99.985,
	}
	if s.Troubles[1] != want || s.Troubles[0].GoodPercent != 99 || len(s.Series.GoodPercent) != 30 {
		t.Errorf("the rows are %+v, with %d seconds", s.Troubles, len(s.Series.GoodPercent))
	}
}

func TestWhenABadDayIsHeld(t *testing.T) {
	spread := func(late uint64) map[int]Score {
		return map[int]Score{0: {Late: late}, 10: {Late: late}, 20: {Late: late}}
	}
	for name, c := range map[string]struct {
		checks, bare map[int]Score
		eventFailsAt time.Duration
		held         bool
	}{
		"99.9%":                          {checks: spread(10), held: true},
		"99.89%":                         {checks: spread(11)},
		"0.05 points under bare packets": {checks: spread(25), bare: spread(20), held: true},
		"0.06 points under them":         {checks: spread(26), bare: spread(20)},
		"ten seconds under 99%":          {checks: map[int]Score{5: {Late: 101}}, bare: map[int]Score{5: {Late: 101}}},
		"an event fails in the warm-up":  {eventFailsAt: time.Second},
		"one fails after the last row":   {eventFailsAt: 33 * time.Second},
	} {
		main := dayPart(c.checks)
		if c.eventFailsAt > 0 {
			main.Acks.At(c.eventFailsAt).Fail()
		}
		if s := summarizeDay(main, dayPart(c.bare)); s.Held != c.held || (len(s.Violations) > 0) != (c.eventFailsAt > 0) {
			t.Errorf("%s: held is %v, with the violations %q", name, s.Held, s.Violations)
		}
	}
}

func TestChecksThatAreLeftOutAreNeitherGoodNorBad(t *testing.T) {
	lost := dayPart(map[int]Score{9: {Late: 60}, 10: {Unanswered: 1000}, 29: {Unanswered: 1000}})
	lost.LeaveOutChecks(10, 30)
	main := dayPart(map[int]Score{15: {Flagged: 20}})
	main.Continue(lost)
	if rows := summarizeDay(main, dayPart(nil)).Troubles; rows[0].GoodPercent != 99.7 || rows[1].Checks != 20_000 || rows[1].GoodPercent != 99.9 {
		t.Errorf("the rows are %+v", rows)
	}
}
