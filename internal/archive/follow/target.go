package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// ErrNotNew means that the nodes belong to a cluster which the command may not load.
var ErrNotNew = api.Errorf(api.CodeInvalid, "the nodes at --addr already belong to a cluster; give only new nodes, with empty directories and no lately init")

// Target is a cluster that is built from a backup or an archive. It has the steps that a restore of either, a standby and
// a promotion share: they differ only in how they load the shards.
type Target struct {
	Client *transport.Client
	JobCopier

	admin *admin.Client
}

// CreateTarget creates a closed cluster out of the empty nodes at config.Addrs, or finds the one that an earlier call has created
// for the request's BackupID. It calls shardBytes, for the request's ShardBytes, only in the first case. Both are by the source's shards.
// shards is how many the cluster must have. With 0, a new one gets the source's number.
func CreateTarget(ctx context.Context, config transport.Config, request admin.InitRequest, shards int, shardBytes func() ([]int64, error)) (*Target, error) {
	if err := CheckShards(shards, request.Shards); err != nil {
		return nil, err
	}
	nodes := admin.NewClient(config.Addrs, config.Token, config.TLS)
	defer nodes.Close()
	m, err := mapOf(ctx, nodes)
	if err != nil {
		m, err = create(ctx, nodes, request, shards, shardBytes)
	}
	if err != nil {
		return nil, err
	}
	// A standby's BackupID is all of the first region's ID, so only the lineage tells the two apart.
	if !bytes.HasSuffix(m.Cluster[:], request.BackupID) || request.Forks != nil && m.FoundingLineage() == (shardmap.Lineage{}) {
		return nil, ErrNotNew
	}
	if CheckShards(len(m.Shards), request.Shards) != nil { // as after a promotion of this very cluster to more shards
		return nil, ErrNotNew
	}
	if err := checkBuiltWith(len(m.Shards), shards); err != nil {
		return nil, err
	}
	return dialTarget(ctx, config, m)
}

// FindTarget returns the cluster that CreateTarget has created for a backup's ID. It returns nil if no node at config.Addrs shows one.
func FindTarget(ctx context.Context, config transport.Config, backupID []byte) (*Target, error) {
	nodes := admin.NewClient(config.Addrs, config.Token, config.TLS)
	defer nodes.Close()
	m, err := mapOf(ctx, nodes)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.DeniesToken() {
		return nil, err
	} else if err != nil || !bytes.HasSuffix(m.Cluster[:], backupID) {
		return nil, nil
	}
	return dialTarget(ctx, config, m)
}

func mapOf(ctx context.Context, nodes *admin.Client) (*shardmap.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return nodes.Map(ctx)
}

// create returns the map of whatever cluster the nodes belong to afterwards.
func create(ctx context.Context, nodes *admin.Client, request admin.InitRequest, shards int, shardBytes func() ([]int64, error)) (m *shardmap.Map, err error) {
	if request.ShardBytes, err = shardBytes(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request.Restoring = true
	if m, err = nodes.Init(ctx, withShards(request, shards)); !errors.Is(err, admin.ErrInitialised) {
		return m, err
	}
	if err := retry.Until(ctx, func(ctx context.Context) (err error) { // the nodes may be restarting
		m, err = nodes.Map(ctx)
		return err
	}); err != nil {
		return nil, fmt.Errorf("the nodes belong to a cluster, which may be this command's, but asking them failed: %w", err)
	}
	return m, nil
}

func dialTarget(ctx context.Context, config transport.Config, m *shardmap.Map) (*Target, error) {
	config.Timeout = requestTimeout
	client, err := transport.DialCluster(ctx, config, transport.Binding{Cluster: m.Cluster, Lineage: m.Lineage(), OneJob: true})
	if err != nil {
		return nil, err
	}
	nodes := admin.NewClient(config.Addrs, config.Token, config.TLS).Of(m.Cluster).In(m.Lineage)
	return &Target{Client: client, JobCopier: JobCopier{To: nodes}, admin: nodes}, nil
}

// Redial returns the same cluster, reached with another configuration. The caller closes both.
func (t *Target) Redial(ctx context.Context, config transport.Config) (*Target, error) {
	return dialTarget(ctx, config, t.Client.Map())
}

// Admin is valid until Close.
func (t *Target) Admin() *admin.Client { return t.admin }

// Close closes the connections.
func (t *Target) Close() {
	_ = t.Client.Close() // it has no events to lose
	t.admin.Close()
}

// IsOpen reports whether the cluster has been opened to callers.
func (t *Target) IsOpen() bool { return !t.Client.Map().Restoring }

// OpenCatalog opens the cluster, whose shards must be loaded. It returns once the client has the open cluster's map.
func (t *Target) OpenCatalog(ctx context.Context) error {
	return retry.Within(ctx, requestTimeout, func(ctx context.Context) error {
		version, err := t.admin.FinishRestore(ctx)
		if err := errors.Join(err, t.Client.Refresh(ctx)); err != nil || t.Client.Map().Version >= version {
			return err
		}
		return api.Errorf(api.CodeUnavailable, "some nodes have yet to hear that the cluster is open")
	})
}

// Finish records that the erasures which the cluster lacked have been repeated. A restored cluster then answers checks.
func (t *Target) Finish(ctx context.Context) error { return t.noteTakeover(ctx, shardmap.Takeover{}) }

func (t *Target) noteTakeover(ctx context.Context, takeover shardmap.Takeover) error {
	return retry.Within(ctx, requestTimeout, func(ctx context.Context) error { return t.admin.NoteTakeover(ctx, takeover) })
}
