package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestACallIsNotSentToAFrozenNode(t *testing.T) {
	var calls [3]atomic.Int32
	var addrs []string
	for i := range calls {
		node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/change" {
				calls[i].Add(1)
			}
			if i < 2 {
				<-r.Context().Done()
			}
		}))
		defer node.Close()
		addrs = append(addrs, node.Listener.Addr().String())
	}
	client := NewClient(addrs, "", nil)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()

	if err := client.Call(ctx, http.MethodPost, "/change", nil, nil); err != nil {
		t.Fatal(err)
	}
	if frozen, awake := calls[0].Load()+calls[1].Load(), calls[2].Load(); frozen != 0 || awake != 1 {
		t.Errorf("the frozen nodes got the call %d times, and the other %d times", frozen, awake)
	}
}
