package transport_test

import (
	"testing"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestAResendOfABatchThatWasSavedInPartIsNoDuplicate(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 1, shards: 1})
		client := f.dial(t, transport.Config{})
		f.setScript(func(x *exchange) bool {
			if x.hangUp = x.pushBack("refused"); x.hangUp {
				f.script = nil
			}
			return x.hangUp
		})
		results, _ := client.Record(t.Context(), attempt("e1", "taken"), attempt("e2", "refused"))
		wantAttempts(t, client, "taken", 1)
		if results[0].Status != api.Saved {
			t.Errorf("an event that was sent once got %v", results[0].Status)
		}
	})
}
