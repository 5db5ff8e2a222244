// Package ship writes a node's part of an archive.
//
// Every copy keeps its latest applied entries in memory, in a tail. Twice a second, the node puts the new entries of all the shards
// that it leads into one segment. Nodes ask their peers how far the archive is whole, and drop that much of their tails. So a new
// primary goes on where the last one stopped.
//
// Tails are bounded. If the archive is down for long, a shard's archived log gets a gap, and its primary closes that with a
// checkpoint. Nothing on an event loop waits for any of this, and the node's disk keeps nothing for it.
package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// DefaultRetention is the default of Config.Retention.
	DefaultRetention = 7 * 24 * time.Hour

	// segmentInterval leaves three quarters of the 2 seconds that a lost region may cost to the upload.
	segmentInterval = 500 * time.Millisecond
	// inboxInterval is how often a node looks whether its inbox can wait for the next segment.
	inboxInterval = 50 * time.Millisecond
	// surveyInterval is how often a node looks for a promotion, and peerInterval how often it asks its peers.
	surveyInterval, peerInterval = time.Second, 2 * time.Second
	auditInterval                = 5 * time.Second
)

// Config sets up a Shipper.
type Config struct {
	Archive *archive.Archive
	// Retention is how far back a restore can go, until the map says so.
	Retention time.Duration
	Self      shardmap.NodeID
	Map       *shardmap.Map
	// TailBytes bounds the entries that wait in memory.
	TailBytes int64
	// MayWrite, if set, is false while the node's history may not be the archived one. Each step asks before it writes.
	MayWrite func(context.Context) bool
	// Compare, if set, brings MayWrite up to date. It is called when the location seems to have lost objects, as it does when another
	// archive has taken its place.
	Compare func(context.Context) error
	// AwaitsShards, if set, is true while the shards may yet turn MayWrite false. Only the catalog waits for that, since a shard has
	// been compared by the time that it serves.
	AwaitsShards func() bool
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Node is what a Shipper needs of its node.
type Node interface {
	Map() *shardmap.Map
	// Serves reports whether the node is a group's primary under a lease, and trusts its clock.
	Serves(shardmap.ShardID) bool
	// ConfirmedAgo is for a shard that the node serves. It has applied all that was acknowledged over so long before the call.
	ConfirmedAgo(shardmap.ShardID) time.Duration
	// SendCheckpoint streams a shard's checkpoint: the one on disk if that suffices, or else a new one. It leaves out the data files that aren't wanted.
	SendCheckpoint(ctx context.Context, shard shardmap.ShardID, suffices func(replica.Base) bool, out io.Writer, wants func(file uint64) bool) error
	// ShardBytes returns the memory of the node's copy of a shard, or 0.
	ShardBytes(shardmap.ShardID) int64
	// CatalogAfter is as in store.Machine.
	CatalogAfter(replica.Index) (replica.Index, catalog.Contents)
	// RepeatRevocations has the catalog revoke the tokens with these fingerprints for good.
	RepeatRevocations(ctx context.Context, fingerprints []string) error
	// AskPeers gives use the Progress of each peer that answers.
	AskPeers(ctx context.Context, use func(*Progress))
	// Replace tells the node of a standby that was promoted in its cluster's place.
	Replace(successor *shardmap.Map)
}

// Shipper is safe for concurrent use.
type Shipper struct {
	config   Config
	timeline archive.Timeline
	node     Node
	inbox    inbox
	// mayBegin says that the last survey found the archive to be this cluster's.
	mayBegin       atomic.Bool
	failedSegments atomic.Int64 // in a row
	// requestedAt is the time of a standby's last request for checkpoints.
	requestedAt atomic.Int64
	// jobListAt is the time of the list of jobs on which the node's last catalog relies, or 0.
	jobListAt atomic.Int64
	// backlog wakes the log's step before its next turn.
	backlog      chan struct{}
	leadsCatalog atomic.Bool
	bytes        prometheus.Counter
	failures     *prometheus.CounterVec
	// catalogWentBack is what refuseOlderCatalog last found.
	catalogWentBack atomic.Bool
	// confirmedPeers has Progress.Started of the peers that are known to write to the node's location.
	confirmedPeers sync.Map

	// Each of these belongs to one step.
	segment                                         archive.Segment
	namedCatalog                                    archive.CatalogName // by the last segment
	lastUpload                                      time.Duration       // of a segment
	catalog                                         catalogState
	failedCheckpoints                               int // in a row
	nextCheckpointAt, askedAt, verifiedAt, prunedAt time.Time
	ownCatalogs                                     map[string]bool // as in Timeline.RivalLineage
	audits                                          int
	auditedSegment                                  int64
	answeredSizeRequest                             int64

	mu       sync.Mutex
	tails    []tail
	budget   budget
	progress Progress
	sent     map[shardmap.ShardID]sentLog // of the shards that the node leads
	writer   archive.LogWriter            // zero until the node has chosen its folder
	seen     sight
	written  []int64 // the times of the node's recent segments
	// uncollected counts the bytes that the node's primaries have logged since the last segment was made.
	uncollected int
	// owedSince is the node's start, or when the cluster could first be archived.
	owedSince int64
}

// New returns a shipper that takes entries at once, and writes nothing until Run.
func New(config Config) *Shipper {
	s := &Shipper{
		config: config, timeline: config.Archive.TimelineOf(config.Map), tails: make([]tail, len(config.Map.Shards)),
		sent: map[shardmap.ShardID]sentLog{}, owedSince: time.Now().UnixMilli(), backlog: make(chan struct{}, 1), ownCatalogs: map[string]bool{},
	}
	s.inbox.limit, s.budget.limit = config.TailBytes/4, config.TailBytes*3/4
	s.progress = Progress{Timeline: s.timeline.String(), Started: time.Now().UnixNano(), Shards: map[shardmap.ShardID]ShardProgress{}}
	metrics := promauto.With(config.Metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lately_archive_age_seconds", Help: "The archive has all that the node's primaries had acknowledged this long ago.",
	}, func() float64 { return s.Age().Seconds() })
	s.bytes = metrics.NewCounter(prometheus.CounterOpts{Name: "lately_archive_bytes_total", Help: "Bytes of log and checkpoints written to the archive."})
	s.failures = metrics.NewCounterVec(prometheus.CounterOpts{Name: "lately_archive_failures_total", Help: "Failed steps of archiving."}, []string{"step"})
	return s
}

// Applied is for store.Config.OnApplied.
func (s *Shipper) Applied(shard shardmap.ShardID, entries []replica.Entry) {
	s.inbox.add(shard, entries)
}

// fillTails empties the inbox. The caller holds s.mu.
func (s *Shipper) fillTails() {
	s.inbox.drain(func(h head, entry []byte) {
		t := &s.tails[h.shard]
		if t.append(h, entry, &s.budget); t.leads {
			s.uncollected += len(entry)
		}
	})
}

// Run archives until the context ends.
func (s *Shipper) Run(ctx context.Context, node Node) {
	s.node, s.prunedAt = node, time.Now()
	var steps sync.WaitGroup
	steps.Go(func() {
		for retry.Sleep(ctx, inboxInterval) {
			if s.inbox.isWorthDraining() {
				s.mu.Lock()
				if s.fillTails(); s.uncollected >= segmentBytes && len(s.backlog) == 0 { // an import could fill the tails within a segmentInterval
					s.backlog <- struct{}{}
				}
				s.mu.Unlock()
			}
		}
	})
	steps.Go(func() { s.repeat(ctx, "survey", surveyInterval, nil, s.survey) })
	_ = s.askPeers(ctx) // or a restarted node would archive a checkpoint of each shard that it takes back
	steps.Go(func() { s.repeat(ctx, "peers", segmentInterval, nil, s.askPeers) })
	steps.Go(func() { s.repeat(ctx, "catalog", segmentInterval, nil, s.shipCatalog) })
	steps.Go(func() { s.repeat(ctx, "log", segmentInterval, s.backlog, s.shipLog) })
	steps.Go(func() { s.repeat(ctx, "checkpoint", segmentInterval, nil, s.shipCheckpoints) })
	steps.Go(func() { s.repeat(ctx, "checkpoint", archive.CheckpointRequestPoll, nil, s.readCheckpointRequest) })
	steps.Go(func() { s.repeat(ctx, "checkpoint", archive.CheckpointRequestPoll, nil, s.reportSizes) })
	steps.Go(func() { s.repeat(ctx, "verify", segmentInterval, nil, s.verifyCatalog) })
	steps.Go(func() { s.repeat(ctx, "audit", auditInterval, nil, s.audit) })
	steps.Go(func() { s.repeat(ctx, "prune", segmentInterval/2, nil, s.prune) })
	steps.Wait()
}

func (s *Shipper) repeat(ctx context.Context, name string, interval time.Duration, sooner <-chan struct{}, step func(context.Context) error) {
	failures, warnings := s.failures.WithLabelValues(name), rate.Sometimes{Interval: time.Minute}
	for ticks := time.Tick(interval); ; {
		if err := step(ctx); err != nil && ctx.Err() == nil {
			failures.Inc()
			warnings.Do(func() { s.config.Logger.Warn("archiving failed; trying again", "step", name, "error", err) })
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-sooner:
		}
	}
}

func (s *Shipper) retention() time.Duration {
	return cmp.Or(s.node.Map().ArchiveRetention.InForce, s.config.Retention)
}

// checkpointInterval bounds the log that a restore replays, and how long erased data outlasts the retention.
func (s *Shipper) checkpointInterval() time.Duration { return min(time.Hour, s.retention()/4) }

// owes reports whether the node is to archive a group now.
func (s *Shipper) owes(group shardmap.ShardID) bool {
	return isArchivable(s.node.Map()) && s.node.Serves(group)
}

func isArchivable(m *shardmap.Map) bool { return !m.Restoring && m.Rules >= codec.RulesV5 }

// survey decides whether the node may write. If the archive can't be reached, the last decision stands.
func (s *Shipper) survey(ctx context.Context) error {
	if s.node.Map().Restoring {
		return nil
	}
	_, successor, err := s.timeline.Survey(ctx)
	if err == nil || errors.Is(err, archive.ErrForeign) {
		s.mayBegin.Store(err == nil && successor == nil)
	}
	if successor != nil {
		s.node.Replace(successor)
		return errors.New("a standby has been promoted in this cluster's place")
	}
	return err
}

func (s *Shipper) prune(ctx context.Context) error {
	now, m := time.Now(), s.node.Map() // before owes vouches for the clock
	if now.Sub(s.prunedAt) < s.checkpointInterval()/4 {
		return nil
	}
	if s.prunedAt = now; !s.mayWrite(ctx) || !s.owes(shardmap.Catalog) {
		return nil
	}
	if m.Rules >= codec.RulesV7 && m.ArchiveRetention.InForce == 0 {
		return errors.New("the catalog has no retention yet, which needs --archive on every node")
	}
	horizon := now.Add(-s.retention())
	// Pruning might keep a rival's checkpoints in place of this cluster's, or take the catalogs that show the rival.
	if rival, found, err := s.timeline.RivalLineage(ctx, s.node.Map(), map[string]bool{}); err != nil {
		return err
	} else if found {
		return fmt.Errorf("lineage %v has written to the archive too", rival.Lineage())
	}
	return s.timeline.Prune(ctx, len(s.tails), horizon.UnixMilli())
}
