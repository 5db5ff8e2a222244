package follow

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/buildinfo"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/retry"
)

const pollInterval = 500 * time.Millisecond

// Standby keeps a cluster up to date with an archive.
type Standby struct {
	Archive *archive.Archive
	Config  transport.Config
	Logger  *slog.Logger
	// Lease is the length of the lease that the first region is offered.
	Lease time.Duration
	// Shards is as in Source.
	Shards int

	cluster  *Cluster
	offer    leaseOffer
	recent   recentErasures
	reporter sync.WaitGroup
	// asOf is the oldest of the shards' stamps. It is the start until there is one, and 0 after the promotion.
	asOf atomic.Int64
	// held is the first region's record of its lease, and cannotEndLease says that some location in it is out of this process's reach.
	held           atomic.Pointer[shardmap.Standby]
	cannotEndLease atomic.Bool
}

// Run returns nil once the cluster has been promoted, or the context has ended. It outlasts outages of the archive and of the nodes.
func (s *Standby) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		s.reporter.Wait()
		if s.cluster != nil {
			s.cluster.Close()
		}
	}()
	s.asOf.Store(time.Now().UnixMilli())
	warnings, reports := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: 10 * time.Minute}
	for running := true; running; running = retry.Sleep(ctx, pollInterval) {
		status, err := s.sync(ctx)
		switch {
		case ctx.Err() != nil:
		case s.cluster != nil && s.cluster.IsOpen():
			s.asOf.Store(0)
			s.finishRecentErasures(ctx)
			s.Logger.Info("the cluster has been promoted, and follows the archive no more")
			return nil
		case errors.Is(err, ErrObsolete), errors.Is(err, archive.ErrForeign), retry.IsFinalRefusal(err):
			return err
		case err != nil:
			warnings.Do(func() { s.Logger.Warn("following the archive failed; trying again", "error", err) })
		default:
			s.asOf.Store(status.Oldest)
			s.recent.forgetBefore(status.Oldest)
			if s.offer.isReported { // an operator takes this line to mean that a promotion would work
				reports.Do(func() { s.Logger.Info("the standby has caught up", "as_of", time.UnixMilli(status.Oldest).UTC()) })
			}
			if len(status.Gaps) > 0 {
				warnings.Do(func() {
					s.Logger.Warn("the archived log has a gap; these shards wait for their next checkpoints", "shards", len(status.Gaps))
				})
			}
		}
	}
	return nil
}

func (s *Standby) sync(ctx context.Context) (Status, error) {
	if s.cluster == nil {
		source, err := OpenSource(ctx, s.Archive, Newest, func(err error) { s.Logger.Error("passing over an object", "error", err) })
		if err == nil {
			source.Shards = s.Shards
			s.cluster, err = source.Attach(ctx, s.Config, true)
		}
		if err != nil {
			return Status{}, err
		}
		s.recent = recentErasures{map[loggedErasure]int64{}, schemaVersions{}}
		s.recent.note(nil, s.cluster.Client.Map()) // the standby's own schema may be older than the archive's
		s.cluster.onRuns = func(runs []archive.Run) { s.recent.note(runs, s.cluster.settings.Map) }
		s.reporter.Go(func() { s.reportToNodes(ctx) })
		s.reporter.Go(func() { s.watchLeaseArchives(ctx) })
	}
	if err := s.cluster.Client.Refresh(ctx); err != nil || s.cluster.IsOpen() {
		return Status{}, explainToken(err)
	}
	if s.cluster.settings == nil {
		if err := s.cluster.announceIfEmpty(ctx, s.Lease); err != nil {
			return Status{}, explainToken(err)
		}
	}
	if !s.cluster.Client.Map().Takeover.Unfinished {
		if err := s.cluster.Sync(ctx); err != nil {
			return Status{}, err
		}
	}
	if ended := s.cluster.Client.Map().EndedLease; !s.cluster.hasBegunToOpen() {
		if ended == 0 {
			s.offerLease(ctx)
			return s.cluster.Status(), nil
		}
		if hasOutlasted, err := s.hasOutlastedLease(ctx, ended); !hasOutlasted {
			return s.cluster.Status(), err
		}
	} else if s.cluster.IsOpen() {
		return Status{}, nil
	}
	return Status{}, s.completePromotion(ctx)
}

// completePromotion opens a standby whose promotion has begun, since the command may have been interrupted. Open shards take
// nothing more from the archive, so every moment for which the first region goes on would be lost.
func (s *Standby) completePromotion(ctx context.Context) error {
	withoutArchive := s.cluster.Client.Map().Takeover.WithoutArchive
	if err := s.cluster.Open(ctx); err != nil || withoutArchive {
		return err
	}
	return s.cluster.Fence(ctx)
}

func (s *Standby) lag() time.Duration {
	if asOf := s.asOf.Load(); asOf != 0 {
		return time.Since(time.UnixMilli(asOf))
	}
	return 0
}

// Handler serves the standby's metrics to Prometheus, at /metrics.
func (s *Standby) Handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(buildinfo.Collector("standby"), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lately_standby_lag_seconds", Help: "The age of the last entry of the standby's slowest shard.",
	}, func() float64 { return s.lag().Seconds() }))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return mux
}
