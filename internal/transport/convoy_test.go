package transport

import (
	"testing"
	"time"
)

func TestOnlyManyChecksOfManyCallersFormConvoys(t *testing.T) {
	for _, load := range []struct {
		callers int
		gap     time.Duration
		want    bool
	}{{1, 50 * time.Microsecond, false}, {8, 10 * time.Millisecond, false}, {8, time.Millisecond, true}} {
		var v convoys
		joins, at := false, time.Second
		for ; at < 2*time.Second; at += load.gap {
			for range load.callers {
				joins = v.begin(at)
			}
			for range load.callers {
				v.end()
			}
		}
		if joins != load.want || v.begin(at+time.Second) {
			t.Errorf("%+v: joins is %t, or a check after a pause waits", load, joins)
		}
	}
}

func TestEvenFewChecksJoinConvoysDuringAnOverload(t *testing.T) {
	var v convoys
	v.noteOverload(time.Second)
	if at := time.Second + convoyWindow/2; !v.begin(at) || v.wait(at) != overloadedConvoyWait {
		t.Error("a check left without a long convoy")
	}
	if at := time.Second + convoyWindow; v.begin(at) || v.wait(at) != convoyWait {
		t.Error("the overload has not ended")
	}
}
