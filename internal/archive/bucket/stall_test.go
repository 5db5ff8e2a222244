package bucket_test

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
)

func TestAGetOutlastsASlowOrBrokenReplyButNotAStall(t *testing.T) {
	const limit, size = 2 * time.Second, 30
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	var hasBroken atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "30")
		for range size {
			_, _ = w.Write([]byte("x"))
			_ = http.NewResponseController(w).Flush()
			switch name := path.Base(r.URL.Path); {
			case name == "slow":
				time.Sleep(limit / 20)
			case name == "stalled":
				<-r.Context().Done()
			case !hasBroken.Swap(true):
				panic(http.ErrAbortHandler)
			}
		}
	}))
	defer server.Close()
	b, err := bucket.Open(t.Context(), "s3://b/p?endpoint="+server.URL)
	if err != nil {
		t.Fatal(err)
	}
	for name, arrives := range map[string]bool{"slow": true, "broken": true, "stalled": false} {
		ctx, cancel := bucket.WithStallTimeout(t.Context(), limit)
		if data, err := b.Get(ctx, name); (err == nil) != arrives || arrives && string(data) != strings.Repeat("x", size) {
			t.Errorf("the %s object gave %q and %v", name, data, err)
		}
		cancel()
	}
}
