package eventloop

import (
	"testing"
	"time"
)

func TestANodeWithMoreDataPurgesSoonerAndThenFaster(t *testing.T) {
	const fullSpeed = 200 << 20
	for gigabytes := int64(0); gigabytes <= 400; gigabytes += 10 {
		beginAfter, hurryAfter := planPurges(gigabytes<<30, time.Hour)
		left := max(gigabytes<<30-int64((hurryAfter-beginAfter).Seconds())*pacedMergeBytesPerSecond, 0)
		if end := hurryAfter + time.Duration(left/fullSpeed)*time.Second; end > 45*time.Minute || gigabytes == 0 && beginAfter != 30*time.Minute {
			t.Errorf("a purge of %d GiB begins after %v, and ends after %v", gigabytes, beginAfter, end)
		}
	}
}
