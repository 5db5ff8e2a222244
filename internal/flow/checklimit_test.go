package flow

import (
	"testing"
	"time"
)

func TestOneBurstOfRefusalsLimitsNoCheck(t *testing.T) {
	var l CheckLimit
	for now := time.Second; now < time.Second+limitCutInterval*3/2; now += time.Microsecond {
		l.Refused(now, 0)
		if share := l.Share(now); share < 1 {
			t.Fatalf("the share is %v after %v", share, now-time.Second)
		}
	}
}

func TestLastingRefusalsLimitChecksUntilASecondAfterTheLast(t *testing.T) {
	var l CheckLimit
	now := time.Second
	for ; now < 2*time.Second; now += time.Millisecond {
		l.Refused(now, 0)
	}
	if share := l.Share(now); share < minAdmitted || share > 0.2 {
		t.Errorf("the share is %v after a second of refusals", share)
	}
	if share := l.Share(now + DecayTime); share < 1 {
		t.Errorf("the share is still %v a second later", share)
	}
}
