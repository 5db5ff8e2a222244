package codec

import "testing"

func TestNamedEventsGrowTheirBufferOnce(t *testing.T) {
	all := make(NamedEvents, MaxNamedEvents)
	if allocations := testing.AllocsPerRun(10, func() { all.AppendTo(nil) }); allocations > 2 { // the race detector adds one
		t.Errorf("%v allocations", allocations)
	}
}
