package follow

import (
	"bytes"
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
	Client *transport.Client

	source    *Source
	admin     *admin.Client
	addrs     []string // as configured
	isStandby bool
	// settings and revoked are the last that the cluster was given, and doneJobs has each job that it is known to have.
	settings *archive.Catalog
	revoked  []string
	doneJobs map[string]bool
	requests checkpointRequests
	// mirroring orders the calls of mirrorCatalog, which shards make as they load.
	mirroring sync.Mutex
}

// Attach creates a cluster out of the empty nodes at config.Addrs, or finds the one that an earlier call has created.
//
// A standby has the archived cluster's ID, so that callers can follow its promotion. A restore has a new one, and disturbs nobody.
func (s *Source) Attach(ctx context.Context, config transport.Config, asStandby bool) (*Cluster, error) {
	settings, err := s.settings(ctx, 0, "")
	if err != nil {
		return nil, err
	}
	c := &Cluster{source: s, admin: admin.NewClient(config.Addrs, config.Token, config.TLS), addrs: config.Addrs, isStandby: asStandby}
	m, err := c.findOrCreate(ctx, settings.Map)
	if err == nil {
		config.Timeout = requestTimeout
		c.Client, err = transport.DialCluster(ctx, config, transport.Binding{Cluster: m.Cluster, Lineage: m.Lineage(), OneJob: true})
	}
	if err != nil {
		c.admin.Close()
		return nil, explainToken(err)
	}
	c.admin, c.Follower = c.admin.Of(m.Cluster).In(m.Lineage), s.Follower(c.Client)
	c.beforeAdvance, c.erasuresFrom, c.mayLoseArchive = c.mirrorCatalog, m.Takeover.ErasuresFrom, asStandby
	return c, nil
}

func explainToken(err error) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.DeniesToken() {
		return fmt.Errorf("%w; new nodes take their first admin token, and once they have the archive's tokens, only an admin token of those", err)
	}
	return err
}

// Close closes the connections.
func (c *Cluster) Close() {
	_ = c.Client.Close() // it has no events to lose
	c.admin.Close()
}

func (c *Cluster) findOrCreate(ctx context.Context, archived *shardmap.Map) (*shardmap.Map, error) {
	request := admin.InitRequest{
		Schema: archived.Schema, Shards: len(archived.Shards), Secret: archived.Secret, Restoring: true, Needs: archived.Rules,
		Forks: append(slices.Clip(archived.Forks), shardmap.Fork{ID: rand.Uint64(), Replaced: archived.NodesEver(), Standby: c.isStandby}),
	}
	if c.isStandby {
		request.Cluster, request.BackupID = archived.Cluster, archived.Cluster[:]
		request.ReplacedAt, request.RestoredAt = archived.ReplacedAt, archived.RestoredAt
	} else {
		sum := sha256.Sum256(fmt.Append(nil, archived.Cluster, c.source.lineage, c.source.until))
		request.BackupID = sum[:6]
	}
	call, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	existing, mapErr := c.admin.Map(call)
	if mapErr == nil {
		if bytes.HasSuffix(existing.Cluster[:], request.BackupID) && (existing.FollowsArchive() || existing.FoundingLineage() != shardmap.Lineage{}) {
			return existing, nil
		}
		return nil, api.Errorf(api.CodeInvalid, "the nodes at --addr already belong to a cluster; give only new nodes, with empty directories and no lately init")
	}
	var err error
	if request.ShardBytes, err = c.source.shardBytes(ctx, request.Shards); err != nil {
		return nil, err
	}
	call, cancel = context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	created, err := c.admin.Init(call, request)
	if errors.Is(err, admin.ErrInitialised) {
		return nil, mapErr
	}
	return created, err
}

// IsOpen reports whether the cluster serves.
func (c *Cluster) IsOpen() bool { return !c.Client.Map().Restoring }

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
	return c.syncJobs(ctx, c.settings.Jobs)
}

// mirrorCatalog runs before any shard advances, so the cluster has every revocation that was archived before the shards' stamps.
func (c *Cluster) mirrorCatalog(ctx context.Context) error {
	c.mirroring.Lock()
	defer c.mirroring.Unlock()
	return c.mirrorAsOf(ctx, 0)
}

func (c *Cluster) mirrorAsOf(ctx context.Context, oldestStamp int64) error {
	settings, err := c.source.settings(ctx, oldestStamp, c.catalog)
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

func (c *Cluster) syncJobs(ctx context.Context, jobs []admin.Job) error {
	if c.doneJobs == nil {
		var held []admin.Job
		if err := retry.Within(ctx, requestTimeout, func(ctx context.Context) (err error) {
			held, err = c.admin.Jobs(ctx)
			return err
		}); err != nil {
			return err
		}
		c.doneJobs = map[string]bool{}
		for _, job := range held {
			c.doneJobs[job.Name] = job.Done
		}
	}
	for _, job := range jobs {
		if done, held := c.doneJobs[job.Name]; held && (done || !job.Done) {
			continue
		}
		job.Repair = true // the archived catalog may have used that room too
		if err := retry.Within(ctx, requestTimeout, func(ctx context.Context) error {
			_, err := c.admin.Job(ctx, job)
			return err
		}); err != nil {
			return fmt.Errorf("restoring the record of the import %s: %w", job.Name, err)
		}
		c.doneJobs[job.Name] = job.Done
	}
	return nil
}
