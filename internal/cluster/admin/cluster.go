package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Map gives the whole map as the node knows it, without tokens.
func (c *Client) Map(ctx context.Context) (*shardmap.Map, error) { return c.Refresh(ctx, nil) }

// Refresh gives the node's map if it is newer than m, which may be nil, else m.
func (c *Client) Refresh(ctx context.Context, m *shardmap.Map) (*shardmap.Map, error) {
	var since uint64
	if m != nil {
		since, c = m.Version, c.Of(m.Cluster).In(m.Lineage)
	}
	delta, err := call[shardmap.Delta](ctx, c, http.MethodGet, fmt.Sprint("/v1/map?since=", since), nil)
	if err != nil {
		return nil, err
	}
	return m.Merge(&delta)
}

// NewestMap asks the nodes at once, and gives the newest among known and the maps of those that answer in time.
func (c *Client) NewestMap(ctx context.Context, known *shardmap.Map, nodes []shardmap.Node, timeout time.Duration) *shardmap.Map {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	maps := make([]*shardmap.Map, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { maps[i], _ = c.At(node.Addr).Refresh(ctx, known) })
	}
	asking.Wait()
	for _, m := range maps {
		if m != nil && m.Supersedes(known) {
			known = m
		}
	}
	return known
}

// Schema gives the present schema.
func (c *Client) Schema(ctx context.Context) (*schema.Schema, error) {
	return call[*schema.Schema](ctx, c, http.MethodGet, "/v1/schema", nil)
}

// SchemaOfVersion gives the present schema or an earlier one.
func (c *Client) SchemaOfVersion(ctx context.Context, version uint32) (*schema.Schema, error) {
	s, err := call[*schema.Schema](ctx, c, http.MethodGet, fmt.Sprint("/v1/schema?version=", version), nil)
	if err == nil && s.Version != version {
		return nil, fmt.Errorf("a node gave version %d in place of %d, so it runs a release that keeps no earlier schemas", s.Version, version)
	}
	return s, err
}

// SchemaRequest asks for a new version of the schema.
type SchemaRequest struct {
	YAML      string `json:"yaml"`
	AllowDrop bool   `json:"allow_drop,omitempty"`
	// DryRun only reports the difference.
	DryRun bool `json:"dry_run,omitempty"`
	// IfVersion, unless 0, refuses the change if the schema has another version. With 0, the file's own comment counts; see schema.RefuseStale.
	IfVersion uint32 `json:"if_version,omitempty"`
}

// SchemaResult gives the difference, and the schema's version after the call.
type SchemaResult struct {
	Version uint32          `json:"version"`
	Changes []schema.Change `json:"changes"`
}

// ApplySchema changes the schema of a running cluster.
func (c *Client) ApplySchema(ctx context.Context, r SchemaRequest) (SchemaResult, error) {
	return call[SchemaResult](ctx, c, http.MethodPost, "/v1/admin/schema", r)
}

// Job is the catalog's record of an import.
type Job = catalog.Job

// Job records an import job unless its name is known, and gives the stored record.
func (c *Client) Job(ctx context.Context, job Job) (Job, error) {
	return call[Job](ctx, c, http.MethodPost, "/v1/jobs", job)
}

// JobList holds the import jobs, oldest first.
type JobList struct {
	Jobs []Job `json:"jobs"`
}

// Jobs lists the import jobs, oldest first.
func (c *Client) Jobs(ctx context.Context) ([]Job, error) {
	list, err := call[JobList](ctx, c, http.MethodGet, "/v1/jobs", nil)
	return list.Jobs, err
}

// Backup streams a fresh checkpoint of a shard. Only its primary gives one, so
// call it on At(the addresses of the shard's holders).
func (c *Client) Backup(ctx context.Context, shard shardmap.ShardID) (io.ReadCloser, error) {
	return c.open(ctx, http.MethodGet, fmt.Sprintf("/v1/admin/backup?shard=%d", shard), nil)
}

// Mirror gives a cluster that follows an archive the archived cluster's settings.
func (c *Client) Mirror(ctx context.Context, mirror catalog.Mirror) error {
	return c.Call(ctx, http.MethodPost, "/v1/admin/mirror", mirror, nil)
}

// DeclareReplacement has callers move to a restored cluster from the one that it is a restore of.
func (c *Client) DeclareReplacement(ctx context.Context) error {
	return c.Call(ctx, http.MethodPost, "/v1/admin/replace", nil, nil)
}

// NoteTakeover records how far a promotion or a restore is.
func (c *Client) NoteTakeover(ctx context.Context, takeover shardmap.Takeover) error {
	return c.Call(ctx, http.MethodPost, "/v1/admin/takeover", takeover, nil)
}

// RepeatRevocations revokes the tokens with these fingerprints for good, whether or not the cluster has them.
func (c *Client) RepeatRevocations(ctx context.Context, fingerprints []string) error {
	return c.Call(ctx, http.MethodPost, "/v1/admin/revocations", fingerprints, nil)
}

// FinishRestore opens a restored cluster to its users. It returns the version of a map that has the change.
func (c *Client) FinishRestore(ctx context.Context) (uint64, error) {
	return c.changeMap(ctx, "/v1/admin/finish-restore")
}

// Drain has a node's copies moved to others. It returns before they have moved.
// It returns the version of a map that has the order.
func (c *Client) Drain(ctx context.Context, node string) (uint64, error) {
	return c.changeMap(ctx, nodePath(node)+"/drain")
}

func (c *Client) changeMap(ctx context.Context, path string) (uint64, error) {
	reply, err := call[struct {
		MapVersion uint64 `json:"map_version"`
	}](ctx, c, http.MethodPost, path, nil)
	return reply.MapVersion, err
}

// Undrain lets a node hold copies again.
func (c *Client) Undrain(ctx context.Context, node string) error {
	return c.Call(ctx, http.MethodDelete, nodePath(node)+"/drain", nil, nil)
}

// PauseMoves keeps copies from beginning to move, or lets them again.
func (c *Client) PauseMoves(ctx context.Context, pauses bool) error {
	method := http.MethodDelete
	if pauses {
		method = http.MethodPost
	}
	return c.Call(ctx, method, "/v1/admin/moves/pause", nil, nil)
}

// Remove takes a drained node out of the cluster for good.
func (c *Client) Remove(ctx context.Context, node string) error {
	return c.Call(ctx, http.MethodDelete, nodePath(node), nil, nil)
}

func nodePath(name string) string { return "/v1/admin/nodes/" + url.PathEscape(name) }

// TokenName describes a token without giving access.
type TokenName struct {
	Name   string   `json:"name"`
	Rights []string `json:"rights"`
	// Fingerprint is empty in a backup from before RulesV4.
	Fingerprint string `json:"fingerprint"`
}

// TokenList describes a cluster's tokens.
type TokenList struct {
	Tokens []TokenName `json:"tokens"`
	// Revoked holds the fingerprints of the first tokens, in the node's certificate directory, that the cluster doesn't accept.
	Revoked []string `json:"revoked,omitempty"`
}

// Tokens lists the cluster's tokens.
func (c *Client) Tokens(ctx context.Context) (TokenList, error) {
	return call[TokenList](ctx, c, http.MethodGet, "/v1/admin/tokens", nil)
}

// AddToken makes a token valid. The cluster sees only its hash.
func (c *Client) AddToken(ctx context.Context, token shardmap.Token) error {
	return c.Call(ctx, http.MethodPost, "/v1/admin/tokens", token, nil)
}

// Revoked is the reply to a revocation.
type Revoked struct {
	MapVersion uint64 `json:"map_version"`
	// NotArchived says that the cluster's archive lacks the revocation so far, so that a restore or a promotion would undo it.
	NotArchived bool `json:"not_archived,omitempty"`
	// Unconfirmed names the nodes that may still honour the token.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
}

// RevokeToken ends a token's rights, on open connections too.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := c.Revoke(ctx, name)
	return err
}

// Revoke is RevokeToken with its reply.
func (c *Client) Revoke(ctx context.Context, name string) (Revoked, error) {
	if err := shardmap.ValidateName("token", name); err != nil {
		return Revoked{}, api.Errorf(api.CodeInvalid, "%v", err)
	}
	return call[Revoked](ctx, c, http.MethodDelete, "/v1/admin/tokens/"+name, nil)
}
