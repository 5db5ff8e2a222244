package jsonhttp

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsThatAreGivenUpLeaveOneDialAtAFrozenNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		c := New("", nil, func(ctx context.Context, _, _ string) (net.Conn, error) {
			dials.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}).WithOneConnection()
		defer c.Close()
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := c.Open(ctx, "frozen:1", http.MethodGet, "/v1/map", nil); err == nil {
				t.Error("the request succeeded")
			}
			cancel()
		}
		if dials.Load() != 1 {
			t.Errorf("there were %d dials", dials.Load())
		}
	})
}
