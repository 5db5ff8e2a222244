package transport

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

func TestWritesGetSlackOnlyWhileReadsHaveATail(t *testing.T) {
	var s strain
	far := &peer{}
	for i, second := range []struct {
		reads, slow int
		want        wire.Slack
	}{
		{5000, 0, 0}, // far away is not slow
		{5000, 10, 0},
		{100, 50, 0}, // too few to tell
		{5000, 50, 1}, {5000, 50, 2}, {5000, 50, 3}, {5000, 50, 3},
		{5000, 10, 3},
		{5000, 2, 2}, {0, 0, 1}, {5000, 0, 0},
	} {
		for read := range second.reads {
			roundTrip := 20 * time.Millisecond
			if second.slow > 0 && read%(second.reads/second.slow) == 1 {
				roundTrip *= 2
			}
			s.observe(far, roundTrip)
		}
		if s.review(); s.slack() != second.want {
			t.Fatalf("second %d: slack %d, want %d", i, s.slack(), second.want)
		}
	}
}
