package transport_test

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestATooEarlyEventMayCountOnlyWhileATryIsOut(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 3})
		client := f.dial(t, transport.Config{Timeout: 200 * time.Millisecond})
		_, primary := f.cardShard("c1")
		for _, frozen := range []bool{false, true} {
			if frozen {
				primary.freeze()
			}
			check, event := attemptsOf("c1"), attempt("e1", "c1")
			event.Time = time.Now().Add(api.MaxEarliness + 10*time.Second)
			check.Event, check.Save = &event, api.SaveAfter
			got, _ := client.Check(t.Context(), check) // the result has the error too
			wantResults(t, []api.Result{*got.Result}, "rejected too_early")
			if got.Result.MayCount != frozen {
				t.Errorf("with the primary frozen: %v, the result is %+v", frozen, got.Result)
			}
		}
		primary.resume()
	})
}
