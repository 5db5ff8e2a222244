package consume

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
)

func TestATimeInAWindowsFirstBucketIsNoPlaceholder(t *testing.T) {
	hour := time.Hour.Milliseconds()
	s, err := schema.Parse([]byte("fields: {card: string}\nentities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1h}}}}"))
	if err != nil {
		t.Fatal(err)
	}
	if got := longestReach(s); got != 2*hour {
		t.Errorf("windows reach back %d ms, want keep and a bucket", got)
	}
}
