package follow

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// requestTimeout is how long a request to the cluster may fail before the follower gives up: several failovers' worth.
const requestTimeout = 30 * time.Second

// ErrObsolete means that a standby can never be promoted.
var ErrObsolete = errors.New("build the standby again, on nodes with empty directories")

// Cluster is a cluster that is being built from a Source, or was.
type Cluster struct {
	*Follower
	*Target
	// OldRegionIsOff is an operator's word that lets a standby open although its seal may have been lifted.
	OldRegionIsOff bool

	source    *Source
	addrs     []string // as configured
	isStandby bool
	// settings and revoked are the last that the cluster was given.
	settings *archive.Catalog
	revoked  []string
	full     fullness
	// mirroring orders the calls of mirrorCatalog, which shards make as they load.
	mirroring sync.Mutex
}

// Attach creates a cluster out of the empty nodes at config.Addrs, or finds the one that an earlier call has created.
//
// A standby has the archived cluster's ID, so that callers can follow its promotion. A restore has a new one, and disturbs nobody.
func (s *Source) Attach(ctx context.Context, config transport.Config, asStandby bool) (*Cluster, error) {
	settings, err := s.Settings(ctx, 0, "")
	if err != nil {
		return nil, err
	}
	request := s.initRequest(settings.Map, asStandby)
	target, err := CreateTarget(ctx, config, request, s.Shards, func() ([]int64, error) { return s.shardBytes(ctx, request.Shards) })
	if err != nil {
		return nil, explainToken(err)
	}
	c := &Cluster{Follower: s.Follower(target.Client), Target: target, source: s, addrs: config.Addrs, isStandby: asStandby}
	c.Follows(request.Shards)
	c.beforeAdvance, c.erasuresFrom, c.mayLoseArchive = c.mirrorCatalog, c.Client.Map().Takeover.ErasuresFrom, asStandby
	return c, nil
}

func explainToken(err error) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.DeniesToken() {
		return fmt.Errorf("%w; new nodes take their first admin token, and once they have the archive's tokens, only an admin token of those", err)
	}
	return err
}

func (s *Source) initRequest(archived *shardmap.Map, asStandby bool) admin.InitRequest {
	request := admin.InitRequest{
		Schema: archived.Schema, Shards: len(archived.Shards), Secret: archived.Secret, Needs: archived.Rules,
		Forks: append(slices.Clip(archived.Forks), shardmap.Fork{ID: rand.Uint64(), Replaced: archived.NodesEver(), Standby: asStandby}),
	}
	if asStandby {
		request.Cluster, request.BackupID = archived.Cluster, archived.Cluster[:]
		request.ReplacedAt, request.RestoredAt = archived.ReplacedAt, archived.RestoredAt
	} else {
		sum := sha256.Sum256(fmt.Append(nil, archived.Cluster, s.lineage, s.until))
		request.BackupID = sum[:6]
	}
	return request
}

// Sync brings the shards, the schema, the tokens and the records of imports up to date.
func (c *Cluster) Sync(ctx context.Context) error { return c.unlessOpen(ctx, c.sync(ctx)) }

// unlessOpen drops an error if another process has opened the cluster, which then refuses a follower's commands.
func (c *Cluster) unlessOpen(ctx context.Context, err error) error {
	if retry.IsFinalRefusal(err) {
		retry.Sleep(ctx, pollInterval) // so that every node has the map
		_ = c.Client.Refresh(ctx)      // if that fails too, the first failure is reported
	}
	if c.IsOpen() {
		return nil
	}
	return err
}

func (c *Cluster) sync(ctx context.Context) error {
	if c.isStandby {
		_, successor, err := c.timeline.Survey(ctx)
		if err != nil {
			return err
		} else if successor != nil && !successor.Continues(c.Client.Map().Lineage()) {
			return fmt.Errorf("another standby has been promoted: %w", ErrObsolete)
		}
	}
	if c.settings == nil { // a first token that was revoked must not work while the shards load
		if err := c.syncCatalog(ctx); err != nil {
			return explainToken(err)
		}
	}
	if err := c.catchUpPastBursts(ctx); err != nil {
		return explainToken(err)
	}
	return explainToken(c.syncCatalog(ctx))
}

func (c *Cluster) syncCatalog(ctx context.Context) error {
	status := c.Status()
	if status.Open == c.Client.Shards() {
		return nil
	}
	if err := c.mirrorAsOf(ctx, status.Oldest); err != nil {
		return err
	}
	return c.CopyJobs(ctx, c.settings.Jobs)
}

// mirrorCatalog runs before any shard advances, so the cluster has every revocation that was archived before the shards' stamps.
func (c *Cluster) mirrorCatalog(ctx context.Context) error {
	c.mirroring.Lock()
	defer c.mirroring.Unlock()
	return c.mirrorAsOf(ctx, 0)
}

func (c *Cluster) mirrorAsOf(ctx context.Context, oldestStamp int64) error {
	settings, err := c.source.Settings(ctx, oldestStamp, c.catalog)
	if err != nil {
		return err
	}
	m, own := settings.Map, c.Client.Map()
	if _, descends := own.ForkFrom(m.Lineage()); !descends || !own.FollowsArchive() {
		return fmt.Errorf("the archived cluster or this one has been recovered or replaced: %w", ErrObsolete)
	}
	if c.settings == nil || c.settings.Map.Version != m.Version {
		mirror := catalog.Mirror{Version: m.Version, SchemaChanged: m.SchemaChanged, Nodes: m.NodesEver(), Schema: m.Schema, Tokens: m.Tokens, Revoked: m.Revoked}
		if err := retry.Within(ctx, requestTimeout, func(ctx context.Context) error { return c.admin.Mirror(ctx, mirror) }); err != nil {
			return err
		}
	}
	if c.settings = settings; m.Rules > own.Rules {
		return fmt.Errorf("the archived cluster has switched to rules %d, and the standby has %d: upgrade the standby's nodes", m.Rules, own.Rules)
	}
	return c.syncRevocations(ctx, settings)
}

func (c *Cluster) syncRevocations(ctx context.Context, archived *archive.Catalog) error {
	revoked := slices.Clip(archived.Revoked)
	for _, r := range archived.Map.Revoked { // the release with rules 5 has archived only these
		if !slices.Contains(revoked, r.Fingerprint()) {
			revoked = append(revoked, r.Fingerprint())
		}
	}
	if slices.Equal(revoked, c.revoked) {
		return nil
	}
	err := retry.Within(ctx, requestTimeout, func(ctx context.Context) error { return c.admin.RepeatRevocations(ctx, revoked) })
	if err == nil {
		c.revoked = revoked
	}
	return err
}
