package consume

import (
	"context"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestARecordThatASearchPassedOverStandsInForTheEarlierEvent(t *testing.T) {
	const unjudged = 1799100000000
	f := &Feed{recall: func(context.Context, map[int32]offsetRange, func(*Reader, *kgo.Record)) (int64, error) {
		return unjudged, nil
	}}
	if at, err := f.earlierEventTime(t.Context(), new(partition)); at != unjudged || err != nil {
		t.Errorf("got %d and %v, want the record's timestamp", at, err)
	}
}
