package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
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

func TestARetryOnABusyShardGetsDuplicate(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 1, shards: 1, rules: codec.RulesV4})
		event, others := attempt("e1", "c1"), f.dial(t, transport.Config{Gather: -1})
		save(t, others, event)
		for i := range 9000 {
			save(t, others, attempt(fmt.Sprint(i), "c2"))
			time.Sleep(5 * time.Millisecond)
		}
		client := f.dial(t, transport.Config{})
		f.setScript(func(x *exchange) bool {
			x.hangUp, f.script = true, nil
			return true
		})
		if results, _ := client.Record(t.Context(), event); results[0].Status != api.Duplicate {
			t.Errorf("the retry of a saved event got %v", results[0].Status)
		}
	})
}
