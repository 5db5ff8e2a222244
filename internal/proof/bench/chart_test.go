package bench

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/proof/bench/report"
)

func TestBadDaysAreLinedUpByTrouble(t *testing.T) {
	day := func(file string, good []float64, rows ...report.Trouble) savedRun {
		return savedRun{file: file, Summary: report.Summary{Troubles: rows, Series: report.Timeline{GoodPercent: good}}}
	}
	chart := ofBadDays([]savedRun{
		day("a", []float64{99, 98, 97}, report.Trouble{Name: "kill", To: 1}, report.Trouble{Name: "bot", From: 1, To: 2}, report.Trouble{Name: "sale", From: 2, To: 3}),
		day("b", []float64{90, 80, 70}, report.Trouble{Name: "sale", To: 1}, report.Trouble{Name: "kill", From: 1, To: 3}),
	})
	const want = "[{0 kill} {2 bot} {3 sale}] [{a [0.5] [1] false} {b [0.5 1.5] [20 30] false} {a [2.5] [2] false} {a [3.5] [3] false} {b [3.5] [10] false}]"
	if got := fmt.Sprint(chart.Marks, chart.Lines); got != want {
		t.Errorf("the chart is\n%s\nwant\n%s", got, want)
	}
}
