package follow

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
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
	isStandby bool
	// settings are the last that the cluster was given, and doneJobs has each job that it is known to have.
	settings *archive.Catalog
	doneJobs map[string]bool
}

// Attach creates a cluster out of the empty nodes at config.Addrs, or finds the one that an earlier call has created.
//
// A standby has the archived cluster's ID, so that callers can follow its promotion. A restore has a new one, and disturbs nobody.
func (s *Source) Attach(ctx context.Context, config transport.Config, asStandby bool) (*Cluster, error) {
	settings, err := s.settings(ctx, 0, "")
	if err != nil {
		return nil, err
	}
	c := &Cluster{source: s, admin: admin.NewClient(config.Addrs, config.Token, config.TLS), isStandby: asStandby}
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
	} else {
		sum := sha256.Sum256(fmt.Append(nil, archived.Cluster, c.source.timelines[0].Lineage, c.source.until))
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
func (c *Cluster) Sync(ctx context.Context) error {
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
	if err := c.CatchUp(ctx); err != nil {
		return explainToken(err)
	}
	if c.Status().Open == c.Client.Shards() {
		return nil
	}
	return explainToken(c.syncCatalog(ctx))
}

func (c *Cluster) syncCatalog(ctx context.Context) error {
	settings, err := c.source.settings(ctx, c.Status().Oldest, c.catalog)
	if err != nil {
		return err
	}
	m, own := settings.Map, c.Client.Map()
	if _, descends := own.ForkFrom(m.Lineage()); !descends || !own.FollowsArchive() {
		return fmt.Errorf("the archived cluster or this one has been recovered or replaced: %w", ErrObsolete)
	}
	if c.settings == nil || c.settings.Map.Version != m.Version {
		mirror := catalog.Mirror{Version: m.Version, SchemaChanged: m.SchemaChanged, Nodes: m.NodesEver(), Schema: m.Schema, Tokens: m.Tokens}
		if err := retry.Within(ctx, requestTimeout, func(ctx context.Context) error { return c.admin.Mirror(ctx, mirror) }); err != nil {
			return err
		}
	}
	c.settings = settings
	return c.syncJobs(ctx, settings.Jobs)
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

// Open follows Sync, and makes the cluster serve.
func (c *Cluster) Open(ctx context.Context) error {
	if err := c.findErasuresFrom(ctx); err != nil {
		return err
	}
	err := c.Stop(ctx)
	for errors.Is(err, errOvertaken) { // a standby's process has begun to load a checkpoint
		if err = c.CatchUp(ctx); err == nil {
			err = c.Stop(ctx)
		}
	}
	if err != nil {
		return err
	}
	return finish(ctx, c.admin, c.Client)
}

// finish returns once the client has the open cluster's map.
func finish(ctx context.Context, cluster *admin.Client, client *transport.Client) error {
	return retry.Within(ctx, requestTimeout, func(ctx context.Context) error {
		version, err := cluster.FinishRestore(ctx)
		if err := errors.Join(err, client.Refresh(ctx)); err != nil || client.Map().Version >= version {
			return err
		}
		return api.Errorf(api.CodeUnavailable, "some nodes have yet to hear that the cluster is open")
	})
}

// Fence follows a standby's Open. It begins the cluster's timeline, which stops each replaced node that can reach the archive.
func (c *Cluster) Fence(ctx context.Context) error {
	own := c.Client.Map().Clone()
	t := c.source.archive.TimelineOf(own)
	begun, successor, err := t.Survey(ctx)
	if successor != nil {
		return fmt.Errorf("this cluster has itself been replaced: %w", ErrObsolete)
	} else if begun || err != nil {
		return err
	}
	settings, err := c.source.settings(ctx, 0, "")
	if err != nil {
		return err
	}
	own.Tokens = settings.Map.Tokens
	_, err = t.PutCatalog(ctx, &archive.Catalog{Map: own, Jobs: settings.Jobs}, 0, time.Now().UnixMilli())
	return err
}

// OpenAsItIs promotes a standby with what it has, for when the archive can't be reached.
func OpenAsItIs(ctx context.Context, config transport.Config) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	cluster := admin.NewClient(config.Addrs, config.Token, config.TLS)
	defer cluster.Close()
	m, err := cluster.Map(ctx)
	if err != nil {
		return Status{}, err
	} else if !m.FollowsArchive() {
		return Status{}, errors.New("the cluster at --addr is no standby, or has been promoted already")
	}
	client, err := transport.DialCluster(ctx, config, transport.Binding{Cluster: m.Cluster, Lineage: m.Lineage(), OneJob: true})
	if err != nil {
		return Status{}, err
	}
	defer client.Close()
	f := &Follower{source: new(Source), cluster: client, shards: newShards(client.Shards())}
	if err := f.each(ctx, replaysAtOnce, func(ctx context.Context, s *shard) error {
		if err := f.inspect(ctx, s); err != nil || s.Phase >= codec.PhaseFollowing {
			return err
		}
		return errors.New("it is still loading a checkpoint, and needs the archive; nothing was promoted")
	}); err != nil {
		return Status{}, err
	}
	if err := f.Stop(ctx); err != nil {
		return Status{}, err
	}
	return f.Status(), finish(ctx, cluster.Of(m.Cluster).In(m.Lineage), client)
}
