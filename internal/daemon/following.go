package daemon

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
)

// followerWatch is what a standby's node has last heard from the command that feeds it.
type followerWatch struct {
	mu         sync.Mutex
	reportedAt time.Time
	last       health.Follower
}

func (w *followerWatch) status() health.Follower {
	w.mu.Lock()
	defer w.mu.Unlock()
	status := w.last
	silence := time.Since(w.reportedAt)
	if status.Runs = silence < health.FollowerSilence; !status.Runs && !w.reportedAt.IsZero() {
		status.LagSinceStop = status.Lag + silence
	}
	return status
}

// noteFollowing reports whether the node's archive is known to be another than the command's.
func (m *member) noteFollowing(r *http.Request, f admin.Following) (hasOtherArchive bool, _ error) {
	if m.config.Archive != nil {
		ctx, cancel := context.WithTimeout(r.Context(), peerTimeout)
		defer cancel()
		followed := m.config.Archive.TimelineOf(m.latest.Load())
		followed.Lineage = f.Timeline
		isThere, err := followed.HasCatalog(ctx, archive.CatalogName(f.Catalog))
		hasOtherArchive = err == nil && !isThere
	}
	m.follower.mu.Lock()
	defer m.follower.mu.Unlock()
	if f.Lag != nil {
		m.follower.reportedAt, m.follower.last = time.Now(), health.Follower{Lag: *f.Lag, HasOtherArchive: hasOtherArchive, CannotEndLease: f.CannotEndLease}
	}
	return hasOtherArchive, nil
}
