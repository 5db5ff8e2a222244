package judge

import (
	"slices"

	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/workload"
)

// example is the workload's own statement of the example schema.
var example = workload.Tallowmere(1, 0)

// specOf returns an object of the example schema, or nil. A record tells a sequence's items by their amounts alone.
func specOf(entity, name string) *workload.Object {
	i := slices.IndexFunc(example.Objects, func(o workload.Object) bool { return o.Entity == entity && o.Name == name })
	if i < 0 {
		return nil
	}
	spec := example.Objects[i]
	spec.Items = workload.Fields(workload.FieldAmount)
	return &spec
}

// number gives each distinct key or member a number, which is how the oracle knows it.
func (j *judge) number(text string) uint64 {
	if j.numbers[text] == 0 {
		j.numbers[text] = uint64(len(j.numbers) + 1)
	}
	return j.numbers[text]
}

// forOracle restates a recorded event.
func (j *judge) forOracle(e *history.Event) *workload.Event {
	restated := &workload.Event{Time: e.TimeMs}
	restated.Set(workload.FieldAmount, uint64(e.Amount))
	for name, text := range e.TextFields() {
		if text == "" {
			continue
		}
		field := slices.IndexFunc(example.Fields, func(f workload.Field) bool { return f.Name == name })
		if example.Fields[field].Type == workload.Key {
			restated.Set(field, j.number(text))
		} else {
			example.SetText(restated, name, text)
		}
	}
	return restated
}

// oracleReading is a reading in the oracle's terms.
type oracleReading struct {
	*oracle.Question
	// answer covers the shortest window that the reading may have, and widest the longest.
	answer, widest *oracle.Answer
}

// toOracle leaves out whether the answer is flagged: only events that were never acknowledged may cause a flag, so it excuses nothing.
func (j *judge) toOracle(r reading, spec *workload.Object) oracleReading {
	q := &oracle.Question{Spec: spec, Window: r.Window, Last: r.Last, AboutMember: r.Member != "", Member: j.number(r.Member)}
	a := &oracle.Answer{Value: r.Value, From: r.FromMs, At: r.AtMs}
	for _, item := range r.Items {
		var e workload.Event
		e.Set(workload.FieldAmount, uint64(item.Amount))
		a.Items = append(a.Items, oracle.Item{Time: item.TimeMs, Digest: e.Digest(workload.AllFields)})
	}
	return oracleReading{q, a, q.Widest(a, j.WallMs(r.call.Start-clockTolerance))}
}
