package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

func TestADownloadWaitsForANodeThatShowsProgress(t *testing.T) {
	t.Parallel()
	const limit = 3 * time.Second
	m := &Manifest{Cluster: [16]byte{1}}
	stream := writeShard(t, t.TempDir(), m, 0, "a page")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for start := time.Now(); time.Since(start) < limit+time.Second; time.Sleep(50 * time.Millisecond) {
			w.WriteHeader(http.StatusProcessing)
		}
		_, _ = w.Write(stream) // the download reports a failure
	}))
	defer server.Close()
	node := admin.NewClient([]string{server.Listener.Addr().String()}, "", nil)
	defer node.Close()
	must(t, download(t.Context(), node, m.Cluster, 0, io.Discard, limit))
}

// slowStore takes long over its first write.
type slowStore struct{ wait func() }

func (s slowStore) Write(p []byte) (int, error) {
	s.wait()
	return len(p), nil
}

func TestADownloadWaitsForASlowStore(t *testing.T) {
	t.Parallel()
	const limit = 3 * time.Second
	m := &Manifest{Cluster: [16]byte{1}}
	stream := writeShard(t, t.TempDir(), m, 0, "a page")
	stored := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(stream[:1]) // the download reports a failure
		_ = http.NewResponseController(w).Flush()
		<-stored
		_, _ = w.Write(stream[1:])
	}))
	defer server.Close()
	node := admin.NewClient([]string{server.Listener.Addr().String()}, "", nil)
	defer node.Close()
	must(t, download(t.Context(), node, m.Cluster, 0, slowStore{sync.OnceFunc(func() {
		time.Sleep(limit + time.Second)
		close(stored)
	})}, limit))
}
