package reduce

import (
	"math/rand/v2"
	"testing"

	"github.com/latelydb/lately/internal/expr"
)

func TestAWeightCountsAsSoManyRows(t *testing.T) {
	columns := []Column{{"amount", expr.Type{Kind: expr.Int}}, {"count", expr.Type{Kind: expr.Int}}}
	quantileOf := func(d Definition, rows [][2]int64) expr.Value {
		reduction, mistake := Compile(&d, columns, new(expr.Program), nil)
		if mistake != nil {
			t.Fatal(mistake.Cause)
		}
		reducer := reduction.NewReducer()
		reducer.Begin()
		for _, row := range rows {
			cells, _ := reducer.Rows.Grow(1)
			cells[0], cells[1], cells[2] = Cell{0, true}, Cell{row[0], true}, Cell{row[1], true}
		}
		reducer.Add()
		return reducer.Finish(nil)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var weighted, repeated [][2]int64
		for range random.IntN(8) {
			row := [2]int64{random.Int64N(20) - 5, random.Int64N(5)}
			for weighted = append(weighted, row); row[1] > 0; row[1]-- {
				repeated = append(repeated, row)
			}
		}
		d := Definition{Function: Quantile, Of: "amount", Q: []string{"0", "0.25", "0.5", "0.999", "1"}[random.IntN(5)]}
		want := quantileOf(d, repeated)
		d.Weight = "count"
		if got := quantileOf(d, weighted); got != want {
			t.Fatalf("the quantile %s of %v is %v, want %v", d.Q, weighted, got, want)
		}
	}
	if got := quantileOf(Definition{Function: Quantile, Of: "amount", Q: "0.5", Weight: "count"}, [][2]int64{{1, -1}}); !got.IsUnknown() {
		t.Errorf("a negative weight gives %v", got)
	}
}
