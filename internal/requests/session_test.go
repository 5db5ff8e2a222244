package requests

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

func TestARequestsArrivalAllowsForASlowClockAndStillShowsAStall(t *testing.T) {
	const pollGap = 100 * time.Millisecond
	s := newAdmitting(t).session
	// clientClock loses 500 parts in a million, the most that NTP slews.
	clientClock := func(now time.Duration) time.Duration { return now - now/2000 }
	now := time.Minute
	for ; now < time.Hour; now += time.Minute {
		if waited := now - s.arrival(&wire.Request{SentAt: clientClock(now)}, now-pollGap, now); waited != 0 {
			t.Fatalf("a request that had just arrived seemed to have waited for %v", waited)
		}
	}
	sent := now
	now += time.Second
	if waited := now - s.arrival(&wire.Request{SentAt: clientClock(sent)}, sent-pollGap, now); waited < 950*time.Millisecond || waited > time.Second {
		t.Errorf("a request that waited for 1 s seemed to have waited for %v", waited)
	}
}
