package transport_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestRefreshEndsAtTheClientsTimeout(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 3})
		client := f.dial(t, transport.Config{Timeout: time.Second})
		for _, n := range f.nodes {
			n.freeze()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		if client.Refresh(ctx) == nil {
			t.Fatal("a frozen node gave a map")
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("with a timeout of 1 s, Refresh took %v", took)
		}
	})
}

func TestKnownARetryOnABusyShardGetsDuplicate(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		bug := knownbug.Open(t, "a-plain-retry-gets-unknown")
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
			bug.Errorf("the retry of a saved event got %v", results[0].Status)
		}
	})
}
