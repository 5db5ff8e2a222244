package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/transport"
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
